package rejoin

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// leansOnCopy reports whether the disks that may be old are a majority only together with a copy that nobody has
// adopted.
//
// A majority of rebooted disks is believed, because that is how a power cut looks. A minority has no such claim. It may
// be snapshots, and then a write that only their originals and the copy's held is on no running node. A demoted voter
// counts here, since it too shows whether the power was cut. model/copy_and_snapshot.pml checks the rule.
func (s *State) leansOnCopy(f Facts) bool {
	if s.phase != Recovering {
		return false
	}
	voters, noWitness := s.newestGroup(f).GetVoters(), s.noWitness(f)
	copied := func(v *api.Member) bool { return s.recovery.answers[v.Replica].GetCopied() && s.mayBeOld(v.Replica, f) }
	believed := 0
	for _, v := range voters {
		if !copied(v) && noWitness(v.Replica) || s.recovery.answers[v.Replica].GetPresumed() {
			believed++
		}
	}
	return slices.ContainsFunc(voters, copied) && believed <= len(voters)/2
}

// presumed reports whether a replica whose log ends at last has gone on from an unwitnessed recovery, and has got no
// further since. It still counts as rebooted to the others. Otherwise the first to go on after a power cut would leave
// the second alone with the copy, and both would wait for ever.
func (s *State) presumed(last Position) bool {
	return s.presumedAt != nil && !s.presumedAt.Before(last)
}

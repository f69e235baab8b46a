package rejoin

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// leansOnCopy reports whether a voter has answered from a copy that has neither been adopted nor caught up.
//
// An unwitnessed recovery needs every voter's answer, since the other disks may be snapshots. A copy cannot give that
// answer for its node's own disk, which may alone have a write. So the replica waits as if that node were absent, even
// if all the others have rebooted as in a power cut. model/copy_and_snapshot.pml checks the rule.
func (s *State) leansOnCopy(f Facts) bool {
	copied := func(v *api.Member) bool { return s.recovery.answers[v.Replica].GetCopied() && s.mayBeOld(v.Replica, f) }
	return s.phase == Recovering && slices.ContainsFunc(s.newestGroup(f).GetVoters(), copied)
}

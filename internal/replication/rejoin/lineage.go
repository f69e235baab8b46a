package rejoin

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A shard that goes on from old copies abandons the entries that those lack, and uses their terms again. A disk of the
// abandoned history may come back later. Its log and its vector would then pass for this history's, and Raft could not
// tell them apart.
//
// So a leader logs a restart whenever two replicas have rebooted, with the vector. That names the incarnation of each
// replica on whose disk the shard went on. A disk that has not lived through that incarnation is another copy, and
// stale: whoever has applied the restart has all that the shard has kept of it. Nobody heeds it, and it empties itself.
// If two disks are each stale to the other they wait, for a third that is current or for an operator.

// A replica remembers so many of its incarnations, and a group so many restarts.
const maxNonces, maxRestarts = 512, 256

// RestartDue returns the restart that a leader has to log, or nil.
func (s *State) RestartDue(group *wire.Group, term api.Term) *wire.Restart {
	if !s.MayHaveForgotten(lastOf(group.GetRestarts()).GetVector(), group) {
		return nil
	}
	return &wire.Restart{Id: s.hash, Term: term, Vector: s.vector}
}

// WithRestart returns a group's restarts once another has been applied at an index.
func WithRestart(restarts []*wire.Restart, next *wire.Restart, index uint64) (all []*wire.Restart) {
	for _, r := range restarts[max(len(restarts)+1-maxRestarts, 0):] {
		all = append(all, &wire.Restart{Id: r.Id, Term: r.Term, Index: r.Index})
	}
	return append(all, &wire.Restart{Id: next.Id, Term: next.Term, Index: index, Vector: next.Vector})
}

// withNonce returns the nonces of a replica's incarnations once it has begun another.
func withNonce(nonces []uint64, next uint64) []uint64 {
	return append(slices.Clone(nonces[max(len(nonces)+1-maxNonces, 0):]), next)
}

// stale reports whether a replica's disk is no part of the history that another's has.
func stale(replica api.ReplicaID, disk, other *wire.Lineage) bool {
	restart, known := lastOf(other.GetRestarts()), disk.GetRestarts()
	if disk == nil || disk.Trusted || restart == nil || includes(known, restart) {
		return false
	}
	then := vector(restart.Vector).of(replica)
	if len(known) == maxRestarts && restart.Index < known[0].Index && (then == nil || len(disk.Nonces) == maxNonces) {
		return false // It may have forgotten both that restart and its own part in it.
	}
	if then == nil {
		// Any copy descends from the first incarnation.
		// But two disks have parted if each has a restart which the other lacks.
		return len(known) > 0 && !includes(other.Restarts, lastOf(known))
	}
	// One that was given up is told so.
	return then.Number != givenUp && !slices.Contains(disk.Nonces, then.Nonce)
}

// misinformed reports whether an empty replica has its vector from a disk that is stale by what another knows for sure.
// An empty replica has no history of its own, so that vector could otherwise supersede the one intact replica by its
// own abandoned past. A disk that may be old knows nothing for sure. It is heard all the same if it contests a give-up
// of itself in that vector, as that cannot be taken back.
func misinformed(empty, other *wire.Lineage, contests bool) bool {
	from, restarts := empty.GetInformant(), other.GetRestarts()
	if len(restarts) == 0 {
		restarts = other.GetTold()
	}
	return from != nil && (other.GetTrusted() || contests && !other.GetGivenUp()) &&
		stale(from.Replica, from.Lineage, &wire.Lineage{Restarts: restarts})
}

// names reports whether another's last restart names an incarnation that a replica's disk has lived through.
func names(replica api.ReplicaID, disk, other *wire.Lineage) bool {
	then := vector(lastOf(other.GetRestarts()).GetVector()).of(replica)
	return then != nil && slices.Contains(disk.Nonces, then.Nonce)
}

// namesAnotherCopy reports whether another's last restart names an incarnation of a replica that its disk has not lived
// through. A restart that this one has applied shows nothing, since it has been rebuilt in that history.
func namesAnotherCopy(replica api.ReplicaID, disk, other *wire.Lineage) bool {
	restart := lastOf(other.GetRestarts())
	then := vector(restart.GetVector()).of(replica)
	return then != nil && then.Number != givenUp && !includes(disk.Restarts, restart) &&
		len(disk.Nonces) < maxNonces && !slices.Contains(disk.Nonces, then.Nonce)
}

// mayMend reports whether a replica may heed another's question or answer about lost entries. A hole may have swallowed
// the restart by which one of the two would be found stale. But a shard goes on from old copies only under a vector
// that names them, so a disk that may be old must have lived through its incarnation in the vector under which the
// other's entries were logged. Each of the two judges its own disk.
func mayMend(replica api.ReplicaID, disk Disk, nonces []uint64, m *wire.Mend) bool {
	return disk.Current || !m.Unsure && livedThrough(replica, nonces, m.LoggedUnder)
}

// livedThrough reports whether a replica's disk has lived through its incarnation in a vector.
func livedThrough(replica api.ReplicaID, nonces []uint64, stored []*wire.Incarnation) bool {
	then := vector(stored).of(replica)
	return then == nil || slices.Contains(nonces, then.Nonce)
}

// passed reports whether a log has gone past one of another's restarts without it, as no log of that history can have:
// it has committed something else there, or is as up to date. That shows a stale disk which no restart names, as that
// of a replica which was made again later.
func passed(logged []*wire.Restart, commit, last Position, other *wire.Lineage) bool {
	return slices.ContainsFunc(other.GetRestarts(), func(r *wire.Restart) bool {
		forgotten := len(logged) == maxRestarts && r.Index < logged[0].Index
		// A restart follows an entry of its own term.
		parted := commit.Index >= r.Index || commit.Index == r.Index-1 && commit.Term != r.Term
		return !forgotten && !includes(logged, r) && (parted || !last.Before(Position{r.Term, r.Index}))
	})
}

func includes(restarts []*wire.Restart, restart *wire.Restart) bool {
	return slices.ContainsFunc(restarts, func(r *wire.Restart) bool { return r.Id == restart.Id })
}

func lastOf(restarts []*wire.Restart) *wire.Restart {
	if len(restarts) == 0 {
		return nil
	}
	return restarts[len(restarts)-1]
}

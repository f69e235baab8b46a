package replica

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// A bug in Apply stops every replica of its shard at the same entry, and again at each start. Their nodes would take all their
// other shards along. To skip the entry would change the shard's history. So a replica that has crashed its node twice at
// one entry is closed as soon as it is loaded, and kept. It answers nothing, so to the others it has merely crashed again.

// Crashes remembers the entries at which this program has panicked. Any lane may call it.
type Crashes interface {
	// Note is called as the process ends.
	Note(replica api.ReplicaID, index uint64)
	// Repeated reports whether a replica has crashed twice at one entry.
	Repeated(replica api.ReplicaID) bool
}

// noteCrash must be deferred. It lets the panic go on.
func (r *replica) noteCrash(index uint64, applied *bool) {
	if !*applied && r.set.Crashes != nil {
		r.set.Crashes.Note(r.id, index)
	}
}

func (r *replica) keepsCrashing() bool {
	return r.set.Crashes != nil && r.set.Crashes.Repeated(r.id) && !r.meta.Shelved
}

// closeCrashing takes a replica that has just been opened, so its meta has whatever its log has lost.
func (s *Set) closeCrashing(id api.ShardID) {
	r := s.byShard[id]
	if r == nil || !r.keepsCrashing() {
		return
	}
	r.logger.Error("this replica has crashed the node twice at one entry, so it stays closed until the program is replaced; please report this")
	s.takeOut(r)
	s.crashing = append(s.crashing, r)
	s.releaseOnceSynced(r)
}

func (s *Set) isCrashing(id api.ReplicaID) bool {
	return slices.ContainsFunc(s.crashing, func(r *replica) bool { return r.id == id })
}

// Crashing returns the shards of those replicas.
func (s *Set) Crashing() (shards []api.ShardID) {
	for _, r := range s.crashing {
		shards = append(shards, r.shard)
	}
	return shards
}

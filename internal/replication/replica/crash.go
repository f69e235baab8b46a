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

// crashing holds a lane's replicas that are closed for that, and kept for another program.
type crashing struct {
	set      *Set
	replicas []*replica
}

// note must be deferred. It lets the panic go on.
func (c *crashing) note(r *replica, index uint64, applied *bool) {
	if !*applied && c.set.Crashes != nil {
		c.set.Crashes.Note(r.id, index)
	}
}

func (c *crashing) repeats(r *replica) bool {
	return c.set.Crashes != nil && c.set.Crashes.Repeated(r.id) && !r.meta.Shelved
}

// close takes a replica that has just been opened, so its meta has whatever its log has lost.
func (c *crashing) close(id api.ShardID) {
	s := c.set
	r := s.byShard[id]
	if r == nil || !c.repeats(r) {
		return
	}
	r.logger.Error("this replica has crashed the node twice at one entry, so it stays closed until the program is replaced; please report this")
	s.takeOut(r)
	c.replicas = append(c.replicas, r)
	s.releaseOnceSynced(r)
}

func (c *crashing) has(id api.ReplicaID) bool {
	return slices.ContainsFunc(c.replicas, func(r *replica) bool { return r.id == id })
}

// Crashing returns the shards of those replicas.
func (s *Set) Crashing() (shards []api.ShardID) {
	for _, r := range s.crashing.replicas {
		shards = append(shards, r.shard)
	}
	return shards
}

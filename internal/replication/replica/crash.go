package replica

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A bug in Apply stops every replica of its shard at the same entry, and again at each start. Their nodes would take all their
// other shards along. To skip the entry would change the shard's history. So a replica that has crashed its node twice at
// one entry is closed as soon as it is loaded, and kept. It answers nothing, so to the others it has merely crashed again.
//
// A bug in a leader's code goes from node to node too, with the lead, but only for as long as its cause lasts, such as a request
// that is tried again. So a replica that keeps crashing as the leader stays a voter, and only does not campaign for a while.
// It still takes a hand-over, since a leader that has lived to make one shows that the shard can be led.

// Crashes remembers where this program has panicked. Any lane may call it.
type Crashes interface {
	// Note is called as the process ends, with the entry that was to be applied next. NoteLeading is called instead for a leader's own work.
	Note(replica api.ReplicaID, index uint64)
	NoteLeading(replica api.ReplicaID)
	// Repeated reports whether a replica has crashed twice at one entry.
	Repeated(replica api.ReplicaID) bool
	// Rest returns for how long after this start a replica must not campaign.
	Rest(replica api.ReplicaID) time.Duration
}

// crashing holds a lane's replicas that are closed for that, and kept for another program.
type crashing struct {
	set      *Set
	replicas []*replica
	// noted says that the panic which is under way has been put down to a replica. One's work may run inside another's.
	noted bool
}

// note must be deferred. It lets the panic go on.
func (c *crashing) note(r *replica, index uint64, applied *bool) {
	if !*applied && c.isNews() {
		c.set.Crashes.Note(r.id, index)
	}
}

func (c *crashing) isNews() bool {
	news := !c.noted && c.set.Crashes != nil
	c.noted = true
	return news
}

// guard runs a piece of this replica's work, and puts a panic down to it.
func (r *replica) guard(work func()) {
	done := false
	defer r.noteCrash(&done)
	work()
	done = true
}

func (r *replica) noteCrash(done *bool) {
	switch c := &r.set.crashing; {
	case *done:
	case r.term == nil:
		c.note(r, r.applied.Index+1, done)
	case c.isNews():
		r.set.Crashes.NoteLeading(r.id)
	}
}

// restsUntil returns the time before which this replica does not campaign.
func (r *replica) restsUntil() time.Duration {
	if r.set.Crashes == nil {
		return 0
	}
	return r.set.Crashes.Rest(r.id) // A lane's clock begins with its run.
}

func (c *crashing) repeats(r *replica) bool {
	return c.set.Crashes != nil && c.set.Crashes.Repeated(r.id) && !r.meta.Shelved
}

// close takes a replica that has just been opened, so its meta has whatever its log has lost.
func (c *crashing) close(id api.ShardID) {
	s := c.set
	r := s.byShard[id]
	if r != nil && r.restsUntil() > 0 {
		r.logger.Error("this replica keeps crashing the node as its shard's leader, so it does not campaign for a while; please report this", "for", r.restsUntil())
	}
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

package replica

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A read that goes to the disk would hold up every shard of its lane. So while
// the node's data does not fit in memory, a request's reads are first made off
// the lane, many at once. The request is then served as if it had just arrived, and the engine
// repeats only the reads that a write may have overtaken, so no answer depends on any of this.

// readsOf returns what serving a request here would read from the engine, or nil.
func (r *replica) readsOf(req *shard.Request) func(kv.Reader) {
	if r.term != nil && r.term.leader != nil {
		return r.term.leader.Prefetch(req)
	}
	if follower, ok := r.reader.(shard.Prefetcher); ok && r.normal() {
		return follower.Prefetch(req)
	}
	return nil
}

// prefetch reports whether it has taken the request, and will serve it later.
func (r *replica) prefetch(req *shard.Request) bool {
	s := r.set
	if !s.Cold() || !r.hasPlaces(req.Account, 1) {
		return false
	}
	read := r.readsOf(req)
	if read == nil {
		return false
	}
	req.Timeline.Await(shard.AwaitsDisk, s.Lane)
	r.countPlace(req)
	r.followed = append(r.followed, req)
	r.expireSoon(req, s.Lane.Now())
	class, since := cause.Write, s.Lane.Now()
	if req.Priority() == wire.Urgent {
		class = cause.Lookup
	}
	s.Lane.Read(class, req, func() (work, done func()) {
		reads := r.space.Prefetch()
		var took time.Duration
		work = func() {
			began := s.Lane.Now()
			read(reads)
			took = s.Lane.Now() - began
		}
		return work, func() {
			s.Meter.Add(r.shard, req.Request, took)
			if !req.Answered() {
				s.Lane.Causes().Wait(req.Class(), cause.DiskReads, s.Lane.Now()-since)
				req.Prefetched = reads
				s.Meter.Resume(r.shard, req, func() { reads.Use(func() { r.serve(req) }) })
			}
		}
	})
	return true
}

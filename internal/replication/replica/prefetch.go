package replica

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A read that goes to the disk would hold up every shard of its lane. So while
// the node's data does not fit in memory, a request's reads are first made ahead of time,
// without waiting (sched/reads.go). The request is then served as if it had just arrived, and the engine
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
	shortcut.Took(shortcut.Prefetch)
	class, p := cause.Write, &prefetchRead{replica: r, req: req, read: read, reads: r.space.Prefetch(), since: s.Lane.Now()}
	if req.Priority() == wire.Urgent {
		class = cause.Lookup
	}
	if s.Lane.Read(class, req, p) {
		p.serve()
		return true
	}
	req.Timeline.Await(shard.AwaitsDisk, s.Lane)
	r.countPlace(req)
	r.followed = append(r.followed, req)
	r.expireSoon(req, p.since)
	return true
}

// A prefetchRead is a sched.DiskRead.
type prefetchRead struct {
	replica *replica
	req     *shard.Request
	read    func(kv.Reader)
	reads   kv.Prefetch
	// took is the time of its reads that the meter has yet to count.
	since, took time.Duration
}

func (p *prefetchRead) Try() (done, again bool) {
	began := p.replica.set.Lane.Now()
	outcome := p.reads.Try(p.read)
	if p.replica.set.Meter.Running() == nil {
		p.took += p.replica.set.Lane.Now() - began
	}
	return outcome == kv.Read, outcome == kv.Fetching
}

func (p *prefetchRead) Wait() {
	began := p.replica.set.Lane.Now()
	p.read(p.reads)
	p.took += p.replica.set.Lane.Now() - began
}

func (p *prefetchRead) Done() {
	r, s := p.replica, p.replica.set
	s.Meter.Add(r.shard, p.req.Request, p.took)
	if !p.req.Answered() {
		s.Lane.Causes().Wait(p.req.Class(), cause.DiskReads, s.Lane.Now()-p.since)
		r.guard(func() { s.Meter.Resume(r.shard, p.req, p.serve) })
	}
}

func (p *prefetchRead) serve() {
	p.req.Prefetched = p.reads
	p.reads.Use(func() { p.replica.serve(p.req) })
}

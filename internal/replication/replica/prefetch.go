package replica

import (
"github.com/ledgerline/ledgerline/internal/sys/xx"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A read that goes to the disk would hold up every shard of its lane. So while
// the node's data does not fit in memory, a request's reads are first made off
// the lane, many at once. The request is then served as if it had just arrived, and the engine
// repeats only the reads that a write may have overtaken, so no answer depends on any of this.

// maxPrefetches bounds the reads of one queue that are under way. Each takes a thread.
const maxPrefetches = 16

// prefetcher has a lane's two queues of such reads, so that lookups never wait behind writes. Open requests bound them.
type prefetcher struct{ urgent, others prefetchQueue }

type prefetchQueue struct {
	waiting []prefetch
	running int
}

type prefetch struct {
	req   *shard.Request
	since time.Duration
	start func()
}

// DiskDelay returns how long reads now wait for their turn at the disk.
func (s *Set) DiskDelay() time.Duration {
	now := s.Lane.Now()
	return max(s.prefetcher.urgent.delay(now), s.prefetcher.others.delay(now))
}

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
	r.countPlace(req); tq:=time.Now()
	r.followed = append(r.followed, req)
	r.expireSoon(req, s.Lane.Now())
	q, offload := &s.prefetcher.others, (*sched.Lane).Offload
	if req.Priority() == wire.Urgent {
		q, offload = &s.prefetcher.urgent, (*sched.Lane).OffloadUrgent
	}
	q.waiting = append(q.waiting, prefetch{req, s.Lane.Now(), func() {
		if req.Answered() {
			return
		}
		q.running++
		reads := r.space.Prefetch()
		xx.H("queue",time.Since(tq)); t0:=time.Now(); offload(s.Lane, func() { t1:=time.Now(); xx.H("start",t1.Sub(t0)); read(reads); t0=time.Now(); xx.H(map[bool]string{true:"runU",false:"runW"}[q==&s.prefetcher.urgent],t0.Sub(t1)) }, func() { xx.H("back",time.Since(t0))
			q.running--
			if !req.Answered() {
				if !nokeep {req.Prefetched = reads}
				reads.Use(func() { r.serve(req) })
			}
			q.start()
		})
	}})
	q.start()
	return true
}

func (p *prefetcher) dropEnded() {
	for _, q := range []*prefetchQueue{&p.urgent, &p.others} {
		q.waiting = slices.DeleteFunc(q.waiting, func(p prefetch) bool { return p.req.Answered() })
	}
}

func (q *prefetchQueue) delay(now time.Duration) time.Duration {
	if len(q.waiting) == 0 {
		return 0
	}
	return now - q.waiting[0].since
}

func (q *prefetchQueue) start() {
	for len(q.waiting) > 0 && q.running < maxPrefetches {
		next := q.waiting[0]
		q.waiting[0], q.waiting = prefetch{}, q.waiting[1:]
		next.start()
	}
}

var _ = xx.N
var nokeep = xx.N("NOKEEP",0)==1
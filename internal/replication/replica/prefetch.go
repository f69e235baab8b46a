package replica

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A read that goes to the disk would hold up every shard of its lane. So while
// the node's data does not fit in memory, a request's reads are first made off
// the lane, many at once. The request is then served as if it had just arrived, and the engine
// repeats only the reads that a write may have overtaken, so no answer depends on any of this.

// maxPrefetches bounds the reads of one queue that are under way. Each takes a thread.
const maxPrefetches = 16

// A read keeps its place until the lane has heard of its end. So a lane whose turns are long needs more places for the
// same rate of reads: as many again for each delayPerPrefetches that its work waits, up to mostTimesPrefetches in all.
const delayPerPrefetches, mostTimesPrefetches = 4 * time.Millisecond, 6

func prefetchesAtOnce(laneDelay time.Duration) int {
	return maxPrefetches * min(1+int(laneDelay/delayPerPrefetches), mostTimesPrefetches)
}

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
	req.Timeline.Await(shard.AwaitsDisk, s.Lane)
	r.countPlace(req)
	r.followed = append(r.followed, req)
	r.expireSoon(req, s.Lane.Now())
	q, offload := &s.prefetcher.others, (*sched.Lane).Offload
	if req.Priority() == wire.Urgent {
		q, offload = &s.prefetcher.urgent, (*sched.Lane).OffloadUrgent
	}
	since := s.Lane.Now()
	q.waiting = append(q.waiting, prefetch{req, since, func() {
		if req.Answered() {
			return
		}
		q.running++
		reads := r.space.Prefetch()
		var took time.Duration
		offload(s.Lane, func() {
			began := s.Lane.Now()
			read(reads)
			took = s.Lane.Now() - began
		}, func() {
			q.running--
			s.Meter.Add(r.shard, req.Request, took)
			if !req.Answered() {
				s.Lane.Causes().Wait(req.Class(), cause.DiskReads, s.Lane.Now()-since)
				req.Prefetched = reads
				s.Meter.Resume(r.shard, req, func() { reads.Use(func() { r.serve(req) }) })
			}
			q.start(s.Lane)
		})
	}})
	q.start(s.Lane)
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

func (q *prefetchQueue) start(lane *sched.Lane) {
	for len(q.waiting) > 0 && q.running < prefetchesAtOnce(lane.Delay()) {
		next := q.waiting[0]
		q.waiting[0], q.waiting = prefetch{}, q.waiting[1:]
		next.start()
	}
}

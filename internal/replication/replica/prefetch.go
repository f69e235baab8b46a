package replica

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
)

// A read that goes to the disk would hold up every shard of its lane. So while
// the node's data does not fit in memory, a request's reads are first made off
// the lane, many at once. The request is then served as if it had just arrived, and the engine
// repeats only the reads that a write may have overtaken, so no answer depends on any of this.

// maxPrefetches bounds a lane's reads that are under way. Each takes a thread.
const maxPrefetches = 16

// prefetcher is a lane's queue of such reads. Open requests bound it.
type prefetcher struct {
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
	if len(s.prefetcher.waiting) == 0 {
		return 0
	}
	return s.Lane.Now() - s.prefetcher.waiting[0].since
}

// prefetch reports whether it has taken the request, and will serve it later.
func (r *replica) prefetch(req *shard.Request) bool {
	s := r.set
	if r.term == nil || r.term.leader == nil || !s.Cold() || !r.hasPlaces(req.Account, 1) {
		return false
	}
	read := r.term.leader.Prefetch(req)
	if read == nil {
		return false
	}
	r.countPlace(req)
	r.followed = append(r.followed, req)
	r.expireSoon(req, s.Lane.Now())
	s.prefetcher.waiting = append(s.prefetcher.waiting, prefetch{req, s.Lane.Now(), func() {
		if req.Answered() {
			return
		}
		s.prefetcher.running++
		reads := r.space.Prefetch()
		s.Lane.Offload(func() { read(reads) }, func() {
			s.prefetcher.running--
			if !req.Answered() {
				reads.Use(func() { r.serve(req) })
			}
			s.prefetcher.start()
		})
	}})
	s.prefetcher.start()
	return true
}

func (w *prefetcher) dropEnded() {
	w.waiting = slices.DeleteFunc(w.waiting, func(p prefetch) bool { return p.req.Answered() })
}

func (w *prefetcher) start() {
	for len(w.waiting) > 0 && w.running < maxPrefetches {
		next := w.waiting[0]
		w.waiting[0], w.waiting = prefetch{}, w.waiting[1:]
		next.start()
	}
}

package replica

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
)

// A read that goes to the disk would hold up every shard of its lane. So while
// the node's data does not fit in memory, a request's reads are first made off
// the lane, many at once, only to bring them into the engine's cache. The request
// is then served as if it had just arrived, so no answer depends on any of this.

// maxWarming bounds a lane's reads that are under way. Each takes a thread.
const maxWarming = 16

// warmer is a lane's queue of such reads. Open requests bound it.
type warmer struct {
	waiting []warming
	running int
}

type warming struct {
	since time.Duration
	start func()
}

// DiskDelay returns how long reads now wait for their turn at the disk.
func (s *Set) DiskDelay() time.Duration {
	if len(s.warmer.waiting) == 0 {
		return 0
	}
	return s.Lane.Now() - s.warmer.waiting[0].since
}

// warm reports whether it has taken the request, and will serve it later.
func (r *replica) warm(req *shard.Request) bool {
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
	s.warmer.waiting = append(s.warmer.waiting, warming{s.Lane.Now(), func() {
		if req.Answered() {
			return
		}
		s.warmer.running++
		committed := r.space.Committed()
		s.Lane.Offload(func() { read(committed) }, func() {
			s.warmer.running--
			if !req.Answered() {
				r.serve(req)
			}
			s.warmer.start()
		})
	}})
	s.warmer.start()
	return true
}

func (w *warmer) start() {
	for len(w.waiting) > 0 && w.running < maxWarming {
		next := w.waiting[0]
		w.waiting[0], w.waiting = warming{}, w.waiting[1:]
		next.start()
	}
}

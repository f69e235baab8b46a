package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/router"
)

// endWaitsFor stands in for the timer, but only for the inquiries that wait for one node as their first.
func (s *attestingShard) endWaitsFor(node api.NodeID) {
	s.timer.held.mu.Lock()
	open := slices.Clone(s.timer.held.open)
	s.timer.held.mu.Unlock()
	for _, q := range open {
		q.mu.Lock()
		waits, dueAt := q.call != nil && q.asked == 1 && q.followers[0].Node == node, q.dueAt
		q.mu.Unlock()
		if waits {
			q.tick(dueAt)
		}
	}
}

// The dispatcher's timer never fires. So no stall of the machine makes the sound follower late, and no query may give up.
func TestAMuteFollowerCostsOneQuestionAndNoAnswer(t *testing.T) {
	t.Parallel()
	const queries, shunned = 100, 5 * time.Second
	s := newAttestingShard(t, func(d *Dispatcher) { d.timer.timer = time.AfterFunc(router.Never, func() {}) })
	s.terms[2].Store(-1)
	to := func(*topology.View) (target, error) { return target{shard: attestedShard, attested: true}, nil }
	began := time.Now()
	for i := range queries {
		stood := make(chan bool, 1)
		go func() {
			k := s.newCall()
			k.request.Query = &api.QueryRequest{}
			reply, err := k.do(t.Context(), to)
			stood <- err == nil && reply.Query.StoppedEarly
		}()
		for deadline := time.Now().Add(time.Minute); len(stood) == 0; time.Sleep(100 * time.Microsecond) {
			if s.endWaitsFor(2); time.Now().After(deadline) {
				t.Fatalf("query %d waits, though one follower is sound", i)
			}
		}
		if !<-stood || s.endRests() {
			t.Fatalf("query %d gave up on both followers", i)
		}
	}
	// The mute one may be slow to count its question.
	for deadline := time.Now().Add(time.Minute); s.asked[2].Load() == 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	most := 1 + int64(time.Since(began)/shunned)
	if mute, other := s.asked[2].Load(), s.asked[3].Load(); mute == 0 || mute > most || other != queries {
		t.Errorf("the mute follower was asked %d times, and the other %d", mute, other)
	}
}

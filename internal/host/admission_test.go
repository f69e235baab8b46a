package host

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

var (
	write  = &wire.Request{Op: &wire.Request_Write{Write: &api.WriteRequest{}}}
	lookup = &wire.Request{Op: &wire.Request_Get{Get: &api.GetRequest{}}}
)

func crowded(t *testing.T) *worker {
	w := newSite(t).workers[0]
	w.admission.open.Store(fewOpen + 1)
	return w
}

func (w *worker) ticks(n int, delay time.Duration) {
	for range n {
		w.admission.tick(delay)
	}
}

// refuses returns the share that is refused, in percent.
func (w *worker) refuses(req *wire.Request) (n int) {
	for range 10_000 {
		if w.admit(req) != nil {
			n++
		}
	}
	return (n + 99) / 100
}

func TestHiccupsShedNothing(t *testing.T) {
	w := crowded(t)
	for range 10 {
		if w.ticks(patienceTicks-1, time.Second); w.refuses(write) > 0 {
			t.Fatal("writes are refused")
		}
		w.ticks(1, 0)
	}
}

func TestWritesAreShedBeforeLookupsAndBothComeBack(t *testing.T) {
	w := crowded(t)
	for range 2 * maxShed / shedStep {
		if w.ticks(1, defaultShedAfter); w.refuses(lookup) > 0 && w.refuses(write) < 100 {
			t.Fatal("a lookup is refused while writes are taken")
		}
	}
	if share := w.refuses(lookup); share < 85 || share > 95 {
		t.Errorf("%d%% of lookups are refused at worst, want about 90", share)
	}
	if err := w.admit(write); err.GetCode() != api.Error_OVERLOADED || err.RetryAfterMs == 0 {
		t.Errorf("a write gets %v", err)
	}
	if w.ticks(maxShed/shedStep, 0); w.refuses(write) > 0 {
		t.Error("shedding outlasts the overload")
	}
}

func TestFewClientsAreRefusedOnlyByAFullLane(t *testing.T) {
	w := crowded(t)
	w.ticks(100, time.Second)
	if w.admission.open.Store(fewOpen); w.refuses(write) > 0 {
		t.Error("a slow lane refuses its few clients")
	}
	for range maxBacklog {
		w.lane.Post(func() {})
	}
	if w.refuses(lookup) < 100 {
		t.Error("a full lane takes more")
	}
}

func TestAnAnsweredRequestIsNoLongerOpen(t *testing.T) {
	s, answered := newSite(t), 0
	for _, id := range []uint32{ownShard, ownShard + 1} {
		s.Submit(id, lookup, func(*wire.Reply) { answered++ })
	}
	s.now += defaultTimeout
	s.settle()
	if open := s.workers[0].admission.open.Load(); answered != 2 || open != 0 {
		t.Errorf("%d answered, %d open", answered, open)
	}
}

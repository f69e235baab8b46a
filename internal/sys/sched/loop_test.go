package sched

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

type realClock struct{ start time.Time }

func (c realClock) Now() time.Duration { return time.Since(c.start) }
func (c realClock) Wall() time.Time    { return time.Now() }

type flusher func()

func (f flusher) Flush()     { f() }
func (flusher) FlushUrgent() {}

// links lets a test see the loop's flushes.
type links struct {
	queued      atomic.Pointer[chan struct{}]
	polls       atomic.Int32
	interrupted atomic.Bool
}

func (k *links) Await(timeout time.Duration) {
	for start := time.Now(); !k.interrupted.Swap(false) && time.Since(start) < timeout; {
		time.Sleep(20 * time.Microsecond)
	}
}

func (k *links) Interrupt() { k.interrupted.Store(true) }

func (k *links) Poll()                   { k.polls.Add(1) }
func (*links) Readable() <-chan struct{} { return nil }

func (k *links) Flush() time.Duration {
	if sent := k.queued.Swap(nil); sent != nil {
		close(*sent)
	}
	return time.Hour
}

// send has a lane queue something, and returns a channel that is closed when that is flushed.
func (k *links) send(from *Lane) <-chan struct{} {
	sent := make(chan struct{})
	from.Post(func() { k.queued.Store(&sent) })
	return sent
}

// run starts a loop of two lanes, and returns a function that stops it.
func run(t *testing.T, cost time.Duration) (a, b *Lane, k *links, stop func()) {
	loop := NewLoop(realClock{time.Now()})
	a, b, k = loop.NewLane(1, nil, flusher(func() {})), loop.NewLane(2, nil, flusher(func() {})), &links{}
	a.cost.Store(int64(cost))
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { loop.Run(ctx, k) })
	t.Cleanup(running.Wait)
	return a, b, k, func() {
		cancel()
		running.Wait()
	}
}

func await(t *testing.T, what string, done <-chan struct{}) {
	t.Helper()
	select {
	case <-done:
	case <-time.After(20 * time.Second):
		t.Fatal("gave up waiting for " + what)
	}
}

// eitherWay runs a test with a lane whose turns the loop takes, and with one that takes its own.
func eitherWay(t *testing.T, test func(t *testing.T, cost time.Duration)) {
	t.Run("short turns", func(t *testing.T) { test(t, 0) })
	t.Run("long turns", func(t *testing.T) { test(t, time.Hour) })
}

// The race detector checks that they run one at a time.
func TestARunningLaneLosesNoPostAndNoTimer(t *testing.T) {
	eitherWay(t, func(t *testing.T, cost time.Duration) {
		const posters, each = 4, 500
		l, _, _, _ := run(t, cost)
		left, done := posters*each, make(chan struct{})
		count := func() {
			if left--; left == 0 {
				close(done)
			}
		}
		for range posters {
			go func() {
				for i := range each {
					l.Post(func() { l.After(time.Duration(i)*time.Microsecond, count) })
				}
			}()
		}
		await(t, "every timer", done)
	})
}

func TestWhatATurnQueuesIsFlushedWithNoOtherWakeUp(t *testing.T) {
	eitherWay(t, func(t *testing.T, cost time.Duration) {
		l, _, k, _ := run(t, cost)
		for range 500 {
			await(t, "a flush", k.send(l))
		}
	})
}

func TestALaneThatIsNeverIdleStarvesNoOtherAndStops(t *testing.T) {
	eitherWay(t, func(t *testing.T, cost time.Duration) {
		busy, other, k, stop := run(t, cost)
		var again func()
		again = func() { busy.Post(again) }
		again()
		await(t, "the other lane's flush", k.send(other))
		await(t, "its own flush", k.send(busy))
		stop()
	})
}

func TestUrgentEventsDoNotWaitForTheEndOfATurn(t *testing.T) {
	eitherWay(t, func(t *testing.T, cost time.Duration) {
		long, other, _, _ := run(t, cost)
		var served atomic.Int32
		done := make(chan struct{})
		long.Post(func() {
			long.PostUrgent(func() { served.Add(1) })
			other.PostUrgent(func() { served.Add(1) })
			for served.Load() < 2 && t.Context().Err() == nil {
				long.Yield()
			}
			close(done)
		})
		await(t, "the urgent events", done)
	})
}

// Otherwise one stall of the engine would stop the node's beats, and it would pass for dead.
func TestALaneThatIsStuckInATurnHoldsUpNoOther(t *testing.T) {
	eitherWay(t, func(t *testing.T, cost time.Duration) {
		stuck, other, k, _ := run(t, cost)
		stalled, stall := make(chan struct{}), make(chan struct{})
		resume := sync.OnceFunc(func() { close(stall) })
		defer resume()
		stuck.Post(func() {
			close(stalled)
			<-stall
		})
		await(t, "the stall", stalled)
		await(t, "the other lane", k.send(other))
		sent := k.send(stuck)
		resume()
		await(t, "the lane that was stuck", sent)
	})
}

// deafBell keeps its waiter asleep, as a kernel may.
type deafBell <-chan struct{}

func (deafBell) Ring()   {}
func (b deafBell) Wait() { <-b }

func TestTheLoopTakesTheTurnOfALaneWhoseThreadDoesNotRun(t *testing.T) {
	loop, k := NewLoop(realClock{time.Now()}), &links{}
	l := loop.NewLane(1, nil, flusher(func() {}))
	l.cost.Store(int64(time.Hour))
	l.handOff = deafBell(t.Context().Done())
	var running sync.WaitGroup
	running.Go(func() { loop.Run(t.Context(), k) })
	t.Cleanup(running.Wait)
	await(t, "the turn", k.send(l))
}

func TestALaneStandsInForALoopWhoseThreadDoesNotRun(t *testing.T) {
	loop, k := NewLoop(realClock{time.Now()}), &links{}
	busy, idle := loop.NewLane(1, nil, flusher(func() {})), loop.NewLane(2, nil, flusher(func() {}))
	loop.sockets = k
	served := false
	idle.PostUrgent(func() { served = true })
	busy.Post(func() {
		for start := time.Now(); !served && time.Since(start) < 20*time.Second; {
			busy.Yield()
		}
	})
	loop.help(t.Context(), busy)
	if !served || k.polls.Load() == 0 {
		t.Errorf("the idle lane was served: %v; the sockets were read %d times", served, k.polls.Load())
	}
}

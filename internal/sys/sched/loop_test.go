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
	onQueued    atomic.Pointer[func()]
	interrupted atomic.Bool
	// arrived, if set, is what the next Poll finds.
	arrived atomic.Pointer[func()]
}

func (k *links) Await(timeout time.Duration) {
	for start := time.Now(); !k.interrupted.Swap(false) && time.Since(start) < timeout; {
		time.Sleep(20 * time.Microsecond)
	}
}

func (k *links) OnQueued(f func()) { k.onQueued.Store(&f) }

func (k *links) Interrupt() { k.interrupted.Store(true) }

func (k *links) Poll() {
	k.polls.Add(1)
	if post := k.arrived.Swap(nil); post != nil {
		(*post)()
	}
}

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

// run starts a loop of two lanes, of which b is vital, and returns a function that stops it.
func run(t *testing.T) (a, b *Lane, k *links, stop func()) {
	loop := NewLoop(realClock{time.Now()})
	a, b, k = loop.NewLane(1, nil, flusher(func() {})), loop.NewLane(2, nil, flusher(func() {})), &links{}
	loop.Sockets, b.Vital = k, true
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { loop.Run(ctx) })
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

// The race detector checks that they run one at a time.
func TestARunningLaneLosesNoPostAndNoTimer(t *testing.T) {
	const posters, each = 4, 500
	l, _, _, _ := run(t)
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
}

func TestWhatATurnQueuesIsFlushedWithNoOtherWakeUp(t *testing.T) {
	l, _, k, _ := run(t)
	for range 500 {
		await(t, "a flush", k.send(l))
	}
}

func TestALaneThatIsNeverIdleStarvesNoOtherAndStops(t *testing.T) {
	busy, other, k, stop := run(t)
	var again func()
	again = func() { busy.Post(again) }
	again()
	await(t, "the other lane's flush", k.send(other))
	await(t, "its own flush", k.send(busy))
	stop()
}

func TestUrgentEventsDoNotWaitForTheEndOfATurn(t *testing.T) {
	long, other, _, _ := run(t)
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
}

// Otherwise one stall of the engine would stop the node's beats, and it would pass for dead.
func TestALaneThatIsStuckInATurnHoldsUpNoOther(t *testing.T) {
	stuck, other, k, _ := run(t)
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
}

func TestWhatAnotherGoroutineQueuesIsFlushed(t *testing.T) {
	l, _, k, _ := run(t)
	await(t, "the loop's start", k.send(l))
	for range 500 {
		sent := make(chan struct{})
		k.queued.Store(&sent)
		(*k.onQueued.Load())()
		await(t, "a flush", sent)
	}
}

// Rounds are answered by whoever reads the sockets, so other nodes' reads do not wait for this one's disk.
func TestTheSocketsOfEveryStuckLoopAreStillRead(t *testing.T) {
	clock, stall := realClock{time.Now()}, make(chan struct{})
	defer close(stall)
	var loops []*Loop
	var stalled, running sync.WaitGroup
	for range 3 {
		loop := NewLoop(clock)
		loop.Sockets = &links{}
		stalled.Add(1)
		loop.NewLane(1, nil, flusher(func() {})).Post(func() {
			stalled.Done()
			<-stall
		})
		loops = append(loops, loop)
		running.Go(func() { loop.Run(t.Context()) })
	}
	t.Cleanup(running.Wait)
	stalled.Wait()
	for _, loop := range loops {
		k := loop.Sockets.(*links)
		for polls, start := k.polls.Load(), time.Now(); k.polls.Load() == polls; time.Sleep(time.Millisecond) {
			if loop.rouse(); time.Since(start) > 20*time.Second {
				t.Fatal("gave up waiting for a poll")
			}
		}
	}
}

type setClock struct{ now time.Duration }

func (c *setClock) Now() time.Duration { return c.now }
func (*setClock) Wall() time.Time      { return time.Time{} }

func TestWhatArrivesDuringALongTurnSharesItsFlush(t *testing.T) {
	for took, want := range map[time.Duration]string{lookAgainAfter: "first flush ", lookAgainAfter + 1: "first second flush "} {
		clock, k, order := &setClock{}, &links{}, ""
		loop := NewLoop(clock)
		loop.Sockets = k
		l := loop.NewLane(1, nil, flusher(func() { order += "flush " }))
		l.Post(func() {
			order += "first "
			clock.now += took
			k.arrived.Store(new(func() { l.Post(func() { order += "second " }) }))
		})
		if l.Turn(); order != want {
			t.Errorf("after an event of %v the turn was %q, want %q", took, order, want)
		}
	}
}

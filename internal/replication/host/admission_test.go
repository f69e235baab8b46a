package host

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

var (
	write  = &wire.Request{Op: &wire.Request_Write{Write: &api.WriteRequest{}}}
	lookup = &wire.Request{Op: &wire.Request_Get{Get: &api.GetRequest{}}}
)

// crowd offers a lane some load, tick by tick.
type crowd struct {
	*worker
	now time.Duration
	// Of the last tick.
	lookups, writes int
}

func newCrowd(t *testing.T) *crowd {
	w := newSite(t).workers[0]
	w.admission.open.Store(lookupsQueued*fewOpen + 1)
	return &crowd{worker: w}
}

// offer has as many lookups as writes come in each tick. Delay says what those admitted cause.
func (c *crowd) offer(ticks, each int, delay func(admitted int) time.Duration) {
	admitted := func(req *wire.Request) (n int) {
		for range each {
			if c.admit(req) == nil {
				n++
			}
		}
		return n
	}
	for range ticks {
		c.lookups, c.writes = admitted(lookup), admitted(write)
		c.now += shard.TickInterval
		c.admission.tick(c.now, delay(c.lookups+c.writes))
	}
}

func always(delay time.Duration) func(int) time.Duration {
	return func(int) time.Duration { return delay }
}

// beyond is a lane that can take so many requests in a tick, and queues the rest.
func beyond(capacity int) func(int) time.Duration {
	queue := 0
	return func(admitted int) time.Duration {
		queue = max(queue+admitted-capacity, 0)
		return shard.TickInterval * time.Duration(queue) / time.Duration(capacity)
	}
}

func TestHiccupsShedNothing(t *testing.T) {
	c := newCrowd(t)
	for range 10 {
		for ticks, delay := range map[int]time.Duration{overloadTicks - 1: time.Second, 2*overloadTicks - 1: defaultShedAfter / 2} {
			c.offer(ticks, 500, always(delay))
			if c.offer(1, 500, always(0)); c.writes < 500 {
				t.Fatal("writes are refused")
			}
		}
	}
}

func TestTheExcessOfWritesIsShedAndNoneOnceTheLoadHasFallen(t *testing.T) {
	c, lane := newCrowd(t), beyond(1000)
	c.offer(60, 700, lane)
	served := 0
	for range 200 {
		if c.offer(1, 700, lane); c.lookups < 700 {
			t.Fatal("lookups are refused")
		}
		served += c.lookups + c.writes
	}
	if served < 200*900 || served > 200*1010 {
		t.Errorf("%d are served in a tick, of a capacity of 1000", served/200)
	}
	if c.offer(4, 300, lane); c.writes < 300 || c.admission.refusing() {
		t.Error("shedding outlasts the overload")
	}
}

func TestLookupsAreShedOnlyAfterAllWritesAndNeverAllOfThem(t *testing.T) {
	c := newCrowd(t)
	for range 100 {
		if c.offer(1, 500, always(time.Second)); c.lookups < 500 && c.writes > 0 {
			t.Fatal("a lookup is refused while writes are taken")
		}
	}
	if c.lookups < 25 || c.lookups > 75 {
		t.Errorf("%d of 500 lookups are served at worst, want about 50", c.lookups)
	}
	if err := c.admit(write); err.GetCode() != api.Error_OVERLOADED || err.RetryAfterMs == 0 {
		t.Errorf("a write gets %v", err)
	}
}

func TestFewClientsAreRefusedOnlyByAFullLane(t *testing.T) {
	c := newCrowd(t)
	c.admission.open.Store(fewOpen)
	if c.offer(100, 100, always(time.Second)); c.writes < 100 {
		t.Error("a slow lane refuses its few clients")
	}
	for range maxBacklog {
		c.lane.Post(func() {})
	}
	if c.offer(1, 100, always(0)); c.lookups > 0 {
		t.Error("a full lane takes more")
	}
}

func TestAPoolOfClientsIsRefusedWritesButNoLookups(t *testing.T) {
	c := newCrowd(t)
	c.admission.open.Store(fewOpen + 1)
	if c.offer(100, 100, always(time.Second)); c.writes > 0 || c.lookups < 100 {
		t.Errorf("of 100 each, a slow lane takes %d writes and %d lookups", c.writes, c.lookups)
	}
}

func TestAnAnsweredRequestIsNoLongerOpen(t *testing.T) {
	s, answered := newSite(t), 0
	for _, id := range []uint32{ownShard, ownShard + 1} {
		s.Submit(id, lookup, nil, func(*wire.Reply) { answered++ })
	}
	s.now += defaultTimeout
	s.settle()
	if open := s.workers[0].admission.open.Load(); answered != 2 || open != 0 {
		t.Errorf("%d answered, %d open", answered, open)
	}
}

func TestALaneThatSeldomGetsToTickStillShedsAtOnce(t *testing.T) {
	c := newCrowd(t)
	for range 3 {
		c.now += time.Second
		c.offer(1, 5000, always(time.Second))
	}
	if c.offer(1, 250, always(time.Second)); c.writes > 0 {
		t.Error("writes are still taken")
	}
	for range 1000 {
		c.lane.Post(func() {})
	}
	if c.offer(1, 250, always(time.Second)); c.lookups > 0 {
		t.Error("more than a few ticks' work may queue")
	}
}

func TestABulkLoadMayQueueForLonger(t *testing.T) {
	c := newCrowd(t)
	for range 100 {
		if c.admit(write) != nil {
			t.Fatal("a write is refused")
		}
		c.now += shard.TickInterval
		c.admission.tick(c.now, 2*defaultShedAfter)
	}
}

func TestAnOverloadedLaneRefusesOnlyTheAccountsThatLoadIt(t *testing.T) {
	c := newCrowd(t)
	c.host.cfg.Memory = quota.NewPool(1 << 20)
	for account, held := range map[quota.Account]int{1: 100_000, 2: 1000} {
		new(c.host.cfg.Memory.For(account)).Grow(held)
	}
	c.offer(100, 100, always(time.Second))
	heavy, light := c.admit(&wire.Request{Account: 1, Op: write.Op}), c.admit(&wire.Request{Account: 2, Op: write.Op})
	if heavy == nil || light != nil {
		t.Errorf("the heavy account got %v, and the light one %v", heavy, light)
	}
}

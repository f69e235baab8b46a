package quota

import (
	"context"
	"slices"
	"testing"
)

// These are about those of a node of 256 MiB, and of a put of the largest record by HTTP.
const testCapacity, largeCall, message = 42 << 20, 1600 << 10, 400 << 10

// stepsPerTick makes an honest call, which lasts one step, take 25 ms.
const stepsPerTick = 10

// caller has one large call open at most.
type caller struct {
	account Account
	// It pauses for so many steps after each call, and for a tick more after a refusal. One that stalls never ends a call.
	pause  int
	stalls bool

	memory                 *Reservation
	turn                   *Turn
	beganAt, nextAt        int
	served, refused, worst int
}

func (c *caller) end(step int) {
	c.memory.Release()
	c.memory, c.turn, c.nextAt = nil, nil, step+c.pause
}

func (c *caller) step(p *Pool, step int) {
	switch {
	case c.memory == nil, c.turn != nil && c.turn.decided.Err() == nil:
	case c.turn != nil && !c.turn.granted:
		c.refused++
		c.end(step + stepsPerTick)
	case !c.stalls:
		c.served, c.worst = c.served+1, max(c.worst, step-c.beganAt)
		c.end(step)
	}
	if c.memory != nil || step < c.nextAt {
		return
	}
	var ok bool
	c.memory, c.beganAt = new(p.For(c.account)), step
	if c.turn, ok = c.memory.GrowArriving(Body, largeCall, message, func() {}); !ok {
		c.refused++
		c.end(step + stepsPerTick)
	} else if c.turn != nil && !c.stalls {
		c.turn.Arrived(message)
	}
}

// compete runs some callers for 15 s beside one that makes a call each second, and returns that.
func compete(t *testing.T, others int, stall bool) *caller {
	p := NewPool(testCapacity).WithSpare(testCapacity / 2).WithQueues()
	var callers []*caller
	for key := range uint32(others) {
		callers = append(callers, &caller{account: OfKey(key + 2), stalls: stall})
	}
	seldom := &caller{account: OfKey(1), pause: 4 * stepsPerTick, nextAt: 4 * stepsPerTick}
	callers = append(callers, seldom)
	for step := range 60 * stepsPerTick {
		for _, c := range callers {
			c.step(p, step)
		}
		if p.Used() > testCapacity*2 {
			t.Fatalf("%d bytes are held", p.Used())
		}
		if step%stepsPerTick == 0 {
			for _, a := range p.Tick() {
				callers[slices.IndexFunc(callers, func(c *caller) bool { return c.account == a })].end(step)
			}
		}
	}
	for _, c := range callers {
		if c.memory != nil {
			c.memory.Release()
		}
	}
	if p.Used() != 0 {
		t.Errorf("%d bytes are never given back", p.Used())
	}
	return seldom
}

func TestAKeyThatSeldomWritesALargeRecordIsServedBesideAHundredThatAlwaysDo(t *testing.T) {
	for _, stall := range []bool{false, true} {
		if c := compete(t, 100, stall); c.refused > 0 || c.served < 12 || c.worst > stepsPerTick {
			t.Errorf("%d of its writes are served and %d refused, and one takes %d steps", c.served, c.refused, c.worst)
		}
	}
}

// In their first second it is not yet known which of them have had more.
func TestSuchAKeyIsServedBesideMoreKeysThanCanWait(t *testing.T) {
	for _, stall := range []bool{false, true} {
		if c := compete(t, 300, stall); c.refused > 1 || c.served < 12 {
			t.Errorf("%d of its writes are served and %d refused", c.served, c.refused)
		}
	}
}

func TestAMessageThatLosesItsPlaceIsNotReadOn(t *testing.T) {
	p, _ := fullPool(Body)
	aborted := make(chan struct{})
	new(p.For(OfKey(100))).GrowArriving(Body, largeCall, testCapacity, func() { close(aborted) })
	p.Tick()
	p.Tick()
	if turn, _ := new(p.For(OfKey(1))).GrowLarge(Body, largeCall, message); turn == nil {
		t.Fatal("one that stalls keeps another out")
	}
	<-aborted
}

func TestACallerThatReadsNoReplyHoardsItsTurn(t *testing.T) {
	p, holders := fullPool(Reply)
	new(p.For(OfKey(1))).GrowLarge(Reply, largeCall, message)
	for range hoardTicks {
		if hoarders := p.Tick(); len(hoarders) > 0 {
			t.Fatalf("%v hoard too soon", hoarders)
		}
	}
	if hoarders := p.Tick(); len(hoarders) != len(holders) {
		t.Errorf("only %v hoard", hoarders)
	}
}

// fullPool has no room for a large call, and its reserve at a stage is taken by the reservations that it returns.
func fullPool(stage Stage) (p *Pool, holders []*Reservation) {
	p = NewPool(testCapacity).WithQueues()
	new(p.For(0)).Overdraw(testCapacity)
	for key := range uint32(testCapacity / reserveDivisor / largeCall) {
		holders = append(holders, new(p.For(OfKey(key+2))))
		holders[key].GrowLarge(stage, largeCall, message)
	}
	return p, holders
}

func TestNobodyHoardsATurnWhileItsShardDoesNotAnswer(t *testing.T) {
	for _, stage := range []Stage{Body, Shard} {
		p, holders := fullPool(stage)
		for _, r := range holders {
			if stage == Body {
				r.SetAtShard(true)
			}
		}
		turn, _ := new(p.For(OfKey(1))).GrowLarge(stage, largeCall, message)
		for range waitTicks + 1 {
			// Account 0 does: it keeps the whole pool.
			if hoarders := p.Tick(); slices.ContainsFunc(hoarders, Account.IsKey) {
				t.Fatalf("%v hoard", hoarders)
			}
		}
		if turn.decided.Err() == nil || turn.Wait(t.Context()) {
			t.Error("a request that gets no turn is not refused")
		}
	}
}

func TestARequestThatLeavesItsQueueTakesNoTurn(t *testing.T) {
	p, holders := fullPool(Body)
	gone, next := new(p.For(OfKey(100))), new(p.For(OfKey(101)))
	lost, _ := gone.GrowLarge(Body, largeCall, message)
	turn, _ := next.GrowLarge(Body, largeCall, message)
	ended, end := context.WithCancel(t.Context())
	end()
	if lost.Wait(ended) {
		t.Error("a turn is granted without room")
	}
	gone.Release()
	holders[0].Release()
	holders[0].Release()
	if lost.Wait(t.Context()) || !turn.Wait(t.Context()) {
		t.Error("the turn goes to the wrong request")
	}
}

// One key keeps all that it may of the pool, and the calls of another keep every turn while they wait for a dead shard.
func TestTurnsThatWaitForADeadShardKeepNobodyOut(t *testing.T) {
	for _, stage := range []Stage{Body, Shard} {
		p := NewPool(testCapacity).WithSpare(testCapacity / 2).WithQueues()
		new(p.For(OfKey(2))).Grow(Most(testCapacity))
		for range testCapacity / reserveDivisor / largeCall {
			r := new(p.For(OfKey(3)))
			r.GrowLarge(stage, largeCall, message)
			r.SetAtShard(true)
		}
		for range hoardTicks {
			p.Tick()
		}
		before, r := p.Used(), new(p.For(OfKey(1)))
		turn, _ := r.GrowLarge(stage, largeCall, message)
		if hoarders := p.Tick(); len(hoarders) > 0 {
			t.Errorf("%v hoard", hoarders)
		}
		if turn.decided.Err() == nil || !turn.granted || p.Used() != before+largeCall {
			t.Error("a request waits, though the pool has room for it")
		}
		if r.Release(); p.Used() != before {
			t.Errorf("%d bytes are never given back", p.Used()-before)
		}
	}
}

func TestAKeyIsServedBesideAHundredWhoseLargeWritesWaitForADeadShard(t *testing.T) {
	p := NewPool(testCapacity).WithSpare(testCapacity / 2).WithQueues()
	waiting := map[Account]*Reservation{}
	seldom := &caller{account: OfKey(1), nextAt: 2 * hoardTicks * stepsPerTick}
	for tick := range 4 * waitTicks {
		for key := range uint32(100) {
			a := OfKey(key + 2)
			if r := waiting[a]; r != nil && len(r.Wanted()) > 0 {
				r.Release() // The call ends, and its caller asks again at once.
			} else if r != nil && (r.turn == nil || r.turn.granted || r.turn.decided.Err() == nil) {
				continue
			}
			r := new(p.For(a))
			if _, ok := r.GrowLarge(Body, largeCall, message); ok {
				r.SetAtShard(true)
				waiting[a] = r
			}
		}
		seldom.step(p, tick*stepsPerTick)
		for _, a := range p.Tick() {
			if r := waiting[a]; r != nil {
				r.Release()
				delete(waiting, a)
			}
		}
	}
	if seldom.refused > 0 || seldom.served == 0 {
		t.Errorf("%d of its writes are served and %d refused", seldom.served, seldom.refused)
	}
}

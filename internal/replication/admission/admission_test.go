package admission

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
)

const write, lookup = true, false

// crowd offers a lane some load, tick by tick.
type crowd struct {
	*Controller
	now     time.Duration
	backlog int
	// Of the last tick.
	lookups, writes int
}

func newCrowd() *crowd {
	c := &crowd{Controller: New(DefaultShedAfter, 1)}
	c.open.Store(lookupsQueued*fewOpen + 1)
	return c
}

// admit has the request answered at once.
func (c *crowd) admit(write bool) bool {
	admitted, _ := c.Admit(Arrival{Write: write, Backlog: c.backlog, Light: func() bool { return false }})
	if admitted {
		c.Done()
	}
	return admitted
}

// offer has as many lookups as writes come in each tick. Delay says what those admitted cause.
func (c *crowd) offer(ticks, each int, delay func(admitted int) time.Duration) {
	admitted := func(write bool) (n int) {
		for range each {
			if c.admit(write) {
				n++
			}
		}
		return n
	}
	for range ticks {
		c.lookups, c.writes = admitted(lookup), admitted(write)
		c.now += shard.TickInterval
		c.Tick(c.now, delay(c.lookups+c.writes))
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
	c := newCrowd()
	for range 10 {
		for ticks, delay := range map[int]time.Duration{overloadTicks - 1: time.Second, 2*overloadTicks - 1: 2 * DefaultShedAfter} {
			c.offer(ticks, 500, always(delay))
			if c.offer(1, 500, always(0)); c.writes < 500 {
				t.Fatal("writes are refused")
			}
		}
	}
}

func TestTheExcessOfWritesIsShedAndNoneOnceTheLoadHasFallen(t *testing.T) {
	c, lane := newCrowd(), beyond(1000)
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
	if c.offer(4, 300, lane); c.writes < 300 || c.Refusing() {
		t.Error("shedding outlasts the overload")
	}
}

func TestLookupsAreShedOnlyAfterAllWritesAndNeverAllOfThem(t *testing.T) {
	c := newCrowd()
	for range 100 {
		if c.offer(1, 500, always(time.Second)); c.lookups < 500 && c.writes > 0 {
			t.Fatal("a lookup is refused while writes are taken")
		}
	}
	if c.lookups < 25 || c.lookups > 75 {
		t.Errorf("%d of 500 lookups are served at worst, want about 50", c.lookups)
	}
}

func TestALaneThatIsFarBehindTakesNoMoreFromALargerCrowd(t *testing.T) {
	for _, each := range []int{1000, 10_000} {
		c, taken := accustomed(), 0
		c.offer(60, each, always(time.Second))
		for range 10 {
			c.offer(1, each, always(time.Second))
			taken += c.lookups
		}
		if taken < 10*50 || taken > 10*150 {
			t.Errorf("of %d lookups a tick it takes %d, want a tenth of the 1000 requests that it has carried", each, taken/10)
		}
	}
}

func TestFewClientsAreRefusedOnlyByAFullLane(t *testing.T) {
	c := newCrowd()
	c.open.Store(fewOpen)
	if c.offer(100, 100, always(time.Second)); c.writes < 100 {
		t.Error("a slow lane refuses its few clients")
	}
	c.backlog = maxBacklog + 1
	if c.offer(1, 100, always(0)); c.lookups > 0 {
		t.Error("a full lane takes more")
	}
}

func TestAPoolOfClientsIsRefusedWritesButNoLookups(t *testing.T) {
	c := newCrowd()
	c.open.Store(fewOpen + 1)
	if c.offer(100, 100, always(time.Second)); c.writes > 0 || c.lookups < 100 {
		t.Errorf("of 100 each, a slow lane takes %d writes and %d lookups", c.writes, c.lookups)
	}
}

func TestALaneThatSeldomGetsToTickStillShedsAtOnce(t *testing.T) {
	c := newCrowd()
	for range 3 {
		c.now += time.Second
		c.offer(1, 5000, always(time.Second))
	}
	if c.offer(1, 250, always(time.Second)); c.writes > 0 {
		t.Error("writes are still taken")
	}
	c.backlog = 1000
	if c.offer(1, 250, always(time.Second)); c.lookups > 0 {
		t.Error("more than a few ticks' work may queue")
	}
}

func TestABulkLoadMayQueueForLonger(t *testing.T) {
	c := newCrowd()
	for range 100 {
		if !c.admit(write) {
			t.Fatal("a write is refused")
		}
		c.now += shard.TickInterval
		c.Tick(c.now, 2*DefaultShedAfter)
	}
}

func TestAnEngineThatIsBehindHasItsShareOfWritesRefused(t *testing.T) {
	c, refused := newCrowd(), 0
	for range 1000 {
		if admitted, _ := c.Admit(Arrival{Write: true, EngineBehind: 0.3, Light: func() bool { return false }}); !admitted {
			refused++
		}
	}
	if refused < 250 || refused > 350 {
		t.Errorf("%d of 1000 are refused", refused)
	}
}

func TestTheBurstAfterAFailoverIsNoOverloadUnlessItLasts(t *testing.T) {
	c, behind := newCrowd(), func(int) time.Duration { return 4 * DefaultShedAfter }
	c.ExpectBurst(c.now)
	if c.offer(int(burstTime/shard.TickInterval), 1000, behind); c.writes != 1000 {
		t.Errorf("in the burst %d writes of 1000 were taken", c.writes)
	}
	c.ExpectBurst(c.now) // A peer that keeps going down must not switch the protection off.
	if c.offer(overloadTicks, 1000, behind); c.writes == 1000 {
		t.Error("after it all were still taken")
	}
}

// A busy lane's work waits for some milliseconds on average, although its queue drains all the time.
func TestRefusalsEndAtALoadThatWouldNotHaveBegunThem(t *testing.T) {
	c := newCrowd()
	c.offer(2*overloadTicks, 1000, func(int) time.Duration { return 4 * DefaultShedAfter })
	c.offer(200, 1000, func(admitted int) time.Duration { return c.Delay(time.Duration(admitted)*2*time.Microsecond, 0) })
	if c.writes != 1000 {
		t.Errorf("%d writes of 1000 are taken", c.writes)
	}
}

// The lane of a hot index shard has no writes to refuse. It is behind because its machine's host takes the CPU away.
func TestLookupsAreNotRefusedForADelayThatIsNotTheirDoing(t *testing.T) {
	for name, lane := range map[string]struct {
		share        float64
		queue, delay time.Duration
		refuses      bool
	}{
		"it is starved":             {0.2, 0, 100 * time.Millisecond, false},
		"it all but stands still":   {0.2, 0, time.Second, true},
		"lookups fill it":           {0.6, 0, 100 * time.Millisecond, true},
		"reads wait for each other": {0.2, 100 * time.Millisecond, 100 * time.Millisecond, true},
	} {
		c := newCrowd()
		c.WeighLookups(lane.share, lane.queue)
		c.backlog = 1200
		if c.offer(100, 200, always(lane.delay)); c.lookups < 200 != lane.refuses {
			t.Errorf("where %s, it takes %d lookups of 200", name, c.lookups)
		}
	}
}

func TestOnASlowNetworkWorkMayWaitLongerButNotWithoutBound(t *testing.T) {
	const ms = time.Millisecond
	for _, lane := range []struct {
		trip, delay time.Duration
		refuses     bool
	}{{ms / 5, 12 * ms, true}, {8 * ms, 12 * ms, false}, {8 * ms, 40 * ms, true}, {200 * ms, 40 * ms, true}} {
		c := newCrowd()
		c.SetRoundTrip(lane.trip)
		if c.offer(100, 200, always(lane.delay)); c.writes < 200 != lane.refuses {
			t.Errorf("with round trips of %v and a delay of %v, it takes %d writes of 200", lane.trip, lane.delay, c.writes)
		}
	}
}

// accustomed returns a lane that has carried 500 lookups and 500 writes a tick for ten seconds.
func accustomed() *crowd {
	c := newCrowd()
	c.offer(200, 500, always(0))
	return c
}

func TestAFamiliarLoadIsRefusedOnlyOnceItsDelayIsLongAndLasts(t *testing.T) {
	const second = int(time.Second / shard.TickInterval)
	for name, lane := range map[string]struct {
		ticks, each int
		delay       time.Duration
		refuses     bool
	}{
		"a queue stands":                  {60 * second, 600, 40 * time.Millisecond, false},
		"it is slow until it hands over":  {second * 3 / 2, 500, 500 * time.Millisecond, false},
		"it stays slow":                   {3 * second, 500, 100 * time.Millisecond, true},
		"it all but stands still":         {second / 2, 500, time.Second, true},
		"the clients have doubled theirs": {second, 1000, 10 * time.Millisecond, true},
	} {
		c := accustomed()
		if c.offer(lane.ticks, lane.each, always(lane.delay)); c.writes < lane.each != lane.refuses {
			t.Errorf("where %s, it takes %d writes of %d", name, c.writes, lane.each)
		}
	}
}

func TestTheLoadOfALostPeerIsFamiliar(t *testing.T) {
	c := accustomed()
	c.ExpectBurst(c.now)
	if c.offer(1000, 900, always(2*DefaultShedAfter)); c.writes < 900 {
		t.Errorf("it takes %d writes of 900", c.writes)
	}
}

func TestALaneThatHasBecomeSlowShedsItsExcessAndNoMore(t *testing.T) {
	c, lane, served := accustomed(), beyond(800), 0
	c.offer(200, 500, lane)
	for range 200 {
		if c.offer(1, 500, lane); c.lookups < 500 {
			t.Fatal("lookups are refused")
		}
		served += c.lookups + c.writes
	}
	if served < 200*720 || served > 200*810 {
		t.Errorf("%d are served in a tick, of a capacity of 800", served/200)
	}
}

func TestALaneSaysThatItIsStrainedBeforeItsPatienceEnds(t *testing.T) {
	c := accustomed()
	if c.offer(2*overloadTicks, 500, always(4*DefaultShedAfter)); !c.Strained() || c.Refusing() {
		t.Errorf("strained is %v, and refusing %v", c.Strained(), c.Refusing())
	}
	if c.offer(1, 500, always(0)); c.Strained() {
		t.Error("the strain outlasts the queue")
	}
}

// The follower that it depends on answers in bursts, so some milliseconds of work always wait.
func TestBesideAMissingPeerAShortQueueRefusesNothing(t *testing.T) {
	c := newCrowd()
	c.SetPeers(Peers{Missing: true})
	c.offer(2*overloadTicks, 1000, always(8*DefaultShedAfter))
	if c.offer(100, 1000, always(DefaultShedAfter/2)); c.writes < 1000 {
		t.Errorf("it takes %d writes of 1000", c.writes)
	}
}

func TestALaneWhoseFollowersAreHelplessRefusesWritesButNoLookups(t *testing.T) {
	c := accustomed()
	c.SetPeers(Peers{Helpless: true})
	if c.offer(20, 500, always(0)); c.writes > 0 || c.lookups < 500 || c.Helpless() {
		t.Errorf("it takes %d writes and %d lookups, and calls itself helpless: %t", c.writes, c.lookups, c.Helpless())
	}
	c.SetPeers(Peers{})
	if c.offer(20, 500, always(0)); c.writes < 500 {
		t.Errorf("a second later it takes %d writes", c.writes)
	}
}

func TestAllIsTakenAgainWithinTwoSecondsOfALongStall(t *testing.T) {
	c := accustomed()
	if c.offer(100, 500, always(time.Second)); !c.Helpless() {
		t.Error("it does not call itself helpless")
	}
	if c.offer(40, 500, always(0)); c.lookups+c.writes < 1000 || c.Helpless() {
		t.Errorf("it takes %d lookups and %d writes", c.lookups, c.writes)
	}
}

func TestLookupsThatEbbAndFlowAreShedByALaneThatStaysBehind(t *testing.T) {
	c := newCrowd()
	for tick := range 20 {
		c.offer(1, 1000+tick%2*1000, always(8*DefaultShedAfter))
	}
	if c.lookups > 1000 {
		t.Errorf("it takes %d lookups of 2000", c.lookups)
	}
}

func TestALaneWithAQueueTakesLargeTransactionsByTheirParts(t *testing.T) {
	c, now := New(DefaultShedAfter, 1), time.Duration(0)
	tick := func(delay time.Duration) {
		now += shard.TickInterval
		c.Tick(now, delay)
	}
	takes := func(parts int, light bool) bool {
		admitted, _ := c.Admit(Arrival{Write: true, Parts: parts, Light: func() bool { return light }})
		return admitted
	}
	for range 20 {
		if tick(0); !takes(20, false) {
			t.Fatal("a lane that keeps up refuses one, as it would if they only waited for other shards")
		}
	}
	if tick(DefaultShedAfter); takes(20, false) || !takes(3, false) || !takes(0, false) || !takes(20, true) {
		t.Fatal("a lane with a queue does not refuse just the large ones of a busy account")
	}
	for range 9 {
		c.DoneWithParts(20)
	}
	if !takes(100, false) || takes(20, false) {
		t.Fatal("it does not take one more once there is room")
	}
	for range queuedTicks {
		tick(0)
	}
	if !takes(20, false) {
		t.Error("it still refuses them long after its queue has gone")
	}
}

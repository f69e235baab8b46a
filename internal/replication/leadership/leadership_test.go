package leadership

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
)

// copyset is one lane of each of three nodes. A lane is late while it leads more than it can.
type copyset struct {
	now    time.Duration
	nodes  [3]*node
	shards []*led
	moves  int
	noisy  bool
}

type node struct {
	Lane
	member *api.Member
	// It is late beyond the first load, refuses beyond the second, and is slow beyond the third.
	lateFrom, refusesFrom, slowFrom Load
	// delay is its least.
	delay   time.Duration
	working float64
	// As in package liveness, it is sick from most of a second after it turns slow until four after that has ended.
	wellAt, sickUntil time.Duration
	room              Room
}

type led struct {
	load              Load
	leader, preferred int
	moves             int
	waited            time.Duration
}

// newCopyset deals the shards out in turn.
func newCopyset(loads ...Load) *copyset {
	c := &copyset{now: time.Hour}
	for i := range c.nodes {
		c.nodes[i] = &node{member: &api.Member{Node: api.NodeID(i + 1)}, lateFrom: Unlimited, refusesFrom: Unlimited, slowFrom: Unlimited, room: Ample}
	}
	for i, load := range loads {
		c.shards = append(c.shards, &led{load: load, leader: i % 3, preferred: i % 3})
	}
	return c
}

// evenly returns loads that differ a little, as real ones do.
func evenly(shards int, load Load) (loads []Load) {
	for i := range shards {
		loads = append(loads, load+Load(i))
	}
	return loads
}

func (c *copyset) signs(i int) Signs {
	n := c.nodes[i]
	s := Signs{Delay: n.delay, Working: n.working, Noisy: c.noisy, Replicas: len(c.shards)}
	for _, sh := range c.shards {
		if sh.leader == i {
			s.Load, s.Busiest = s.Load+sh.load, max(s.Busiest, sh.load)
		}
	}
	if s.Refusing = s.Load > n.refusesFrom; s.Load > n.lateFrom {
		s.Delay = max(s.Delay, 2*lateDelay)
	}
	if s.Load <= n.slowFrom {
		n.wellAt = c.now
	} else if c.now-n.wellAt > 800*time.Millisecond {
		n.sickUntil = c.now + 4*time.Second
	}
	for _, other := range c.nodes {
		s.PeerSick = s.PeerSick || other != n && c.now < other.sickUntil
	}
	s.Sick = c.now < n.sickUntil
	return s
}

// run returns how many hand-overs there were.
func (c *copyset) run(d time.Duration) int {
	before := c.moves
	members := []*api.Member{c.nodes[0].member, c.nodes[1].member, c.nodes[2].member}
	for end := c.now + d; c.now < end; c.now += shard.TickInterval {
		for i, n := range c.nodes {
			n.room = n.Room() // It is a tick old when the peers go by it.
			n.Tick(c.signs(i), c.now)
		}
		for id, sh := range c.shards {
			s := Shard{ID: api.ShardID(id), Load: sh.load, Waited: &sh.waited, Sick: c.nodes[sh.leader].signs.Sick}
			for m := range Order(api.ShardID(id), api.NodeID(sh.preferred+1), members) {
				if i := int(m.Node) - 1; i != sh.leader && !c.nodes[i].signs.Sick {
					s.Voters = append(s.Voters, Voter{m, c.nodes[i].room, i == sh.preferred, c.now - c.nodes[i].sickUntil})
				}
			}
			if to, _ := c.nodes[sh.leader].Choose(s, c.now); to != nil {
				sh.leader, sh.waited, sh.moves, c.moves = int(to.Node)-1, 0, sh.moves+1, c.moves+1
			}
		}
	}
	return c.moves - before
}

func (c *copyset) load(i int) Load { return c.signs(i).Load }

func (c *copyset) allAtHome() bool {
	return !slices.ContainsFunc(c.shards, func(s *led) bool { return s.leader != s.preferred })
}

// lose moves the first node's leaders, as elections would.
func (c *copyset) lose() {
	for i, s := range c.shards {
		if s.leader == 0 {
			s.leader = 1 + i%2
		}
	}
}

func TestAReturningNodeTakesItsLoadGradually(t *testing.T) {
	c := newCopyset(evenly(60, 300)...)
	whole := c.load(0)
	c.lose()
	c.nodes[0].sickUntil = c.now
	for last, second := Load(0), 0; !c.allAtHome(); second++ {
		c.run(time.Second)
		if gained := c.load(0) - last; gained > whole/4 || second > 10 {
			t.Fatalf("in second %d it has gained %d of its %d", second, gained, whole)
		}
		last = c.load(0)
	}
}

func TestThousandsOfIdleShardsReturnWithinSeconds(t *testing.T) {
	c := newCopyset(make([]Load, 9000)...)
	c.lose()
	if moved := c.run(shard.TickInterval); moved > 1500 {
		t.Errorf("%d have moved at once", moved)
	}
	if c.run(time.Second); !c.allAtHome() {
		t.Error("some are still away")
	}
}

func TestALateLaneGivesAwayLittleMoreThanItMustAndKeepsItsBusiestShard(t *testing.T) {
	c := newCopyset(append([]Load{2000}, evenly(59, 200)...)...)
	slow := c.nodes[0]
	slow.lateFrom = c.load(0) * 3 / 4
	c.run(3 * time.Second)
	if load := c.load(0); load > slow.lateFrom || load < slow.lateFrom*3/4 || c.shards[0].moves > 0 {
		t.Errorf("it leads %d where it could %d, and its busiest shard has moved %d times", load, slow.lateFrom, c.shards[0].moves)
	}
}

func TestANodeThatStaysSlowIsNotOverloadedAgain(t *testing.T) {
	t.Parallel()
	c := newCopyset(evenly(30, 300)...)
	slow, shards := c.nodes[0], 10
	slow.lateFrom = c.load(0) / 2
	c.run(3 * time.Minute)
	var late time.Duration
	for range 25 * time.Minute / shard.TickInterval {
		if c.run(shard.TickInterval); c.load(0) > slow.lateFrom {
			late += shard.TickInterval
		}
		if c.load(0) > slow.lateFrom*3/2 {
			t.Fatalf("it leads %d, and can %d", c.load(0), slow.lateFrom)
		}
	}
	if late > 15*time.Second || c.moves > 10*shards {
		t.Errorf("it was late for %v, and there were %d hand-overs", late, c.moves)
	}
	slow.lateFrom = Unlimited
	if c.run(longestHold + 10*time.Second); !c.allAtHome() {
		t.Error("it gets nothing back once it is well")
	}
}

// The node has given just enough away to stop, and is never quick with what it has kept.
func TestANodeThatStaysSlowWantsNoLeadershipsBack(t *testing.T) {
	t.Parallel()
	c := newCopyset(evenly(9, 300)...)
	c.nodes[0].delay = 7 * time.Millisecond
	c.run(10 * time.Second)
	c.shards[0].leader, c.shards[3].leader = 1, 2
	if moves := c.run(2 * longestHold); moves > 0 {
		t.Errorf("there were %d hand-overs", moves)
	}
}

func TestADelayThatAllShareNeitherMovesLeadersNorKeepsThemAway(t *testing.T) {
	c := newCopyset(evenly(30, 300)...)
	for i, n := range c.nodes {
		n.delay = time.Duration(20+4*i) * time.Millisecond
	}
	if moves := c.run(time.Minute); moves > 0 {
		t.Errorf("there were %d hand-overs", moves)
	}
	c.lose()
	if c.run(20 * time.Second); !c.allAtHome() {
		t.Error("a node that has returned gets nothing back")
	}
}

func TestAReturningNodeGetsItsShardsThoughItIsALittleLaterThanTheOthers(t *testing.T) {
	c := newCopyset(evenly(30, 300)...)
	for i, n := range c.nodes {
		n.delay = time.Duration(28-4*i) * time.Millisecond
	}
	c.run(10 * time.Second)
	c.lose()
	if c.run(20 * time.Second); !c.allAtHome() {
		t.Error("it gets nothing back")
	}
}

func TestLanesWithoutSpareTimeDoNotPassShardsRoundAsTheirQueuesComeAndGo(t *testing.T) {
	c := newCopyset(evenly(30, 300)...)
	for _, n := range c.nodes {
		n.working = 0.95
	}
	c.run(5 * time.Second)
	for turn := range 12 {
		n := c.nodes[turn%3]
		n.delay = 2 * lateDelay
		c.run(2 * time.Second)
		n.delay = 0
		c.run(3 * time.Second)
	}
	if c.moves > 0 {
		t.Errorf("there were %d hand-overs", c.moves)
	}
}

func TestWhenAllAreFullNothingMoves(t *testing.T) {
	c := newCopyset(evenly(30, 300)...)
	c.shards[0].leader = 1
	for _, n := range c.nodes {
		n.refusesFrom = 1000
	}
	c.nodes[2].slowFrom, c.nodes[2].wellAt = 0, c.now
	for _, n := range c.nodes {
		n.Tick(Signs{Refusing: true}, c.now)
	}
	if moves := c.run(time.Minute); moves > 0 {
		t.Errorf("there were %d hand-overs", moves)
	}
}

func TestALeaderThatMustGoDoesSoThoughAllAreFull(t *testing.T) {
	full := Voter{Member: &api.Member{Node: 2}}
	to, why := new(Lane).Choose(Shard{Load: 500, MustLeave: true, Leave: cause.HandOverStopping, Pinned: true, Voters: []Voter{full}}, 0)
	if to != full.Member || why != cause.HandOverStopping {
		t.Errorf("it hands over to %v, for %v", to, why)
	}
}

func TestASickNodeGivesAPeerNoMoreThanItsRoom(t *testing.T) {
	var l Lane
	peer, given := Voter{Member: &api.Member{Node: 2}, Room: Room{Load: 1000}}, 0
	for range 20 {
		if to, _ := l.Choose(Shard{Load: 300, Sick: true, Voters: []Voter{peer}}, 0); to != nil {
			given++
		}
	}
	if given != 3 {
		t.Errorf("it has given %d shards", given)
	}
}

func TestANodeThatIsSlowWheneverItLeadsRestsEverLonger(t *testing.T) {
	for _, load := range []Load{20, 2000} {
		c := newCopyset(load)
		c.nodes[0].slowFrom, c.nodes[0].wellAt = 0, c.now
		if relapses := (c.run(5*time.Minute) + 1) / 2; relapses == 0 || relapses > 7 {
			t.Errorf("at a load of %d it fell sick %d times in five minutes", load, relapses)
		}
	}
}

// Whichever node leads the shard is late, and the first is slow then as well.
func TestLoadedNodesDoNotPassAHotShardRound(t *testing.T) {
	c := newCopyset(5000)
	for _, n := range c.nodes {
		n.lateFrom, n.refusesFrom = 4000, 4000
	}
	c.nodes[0].slowFrom, c.nodes[0].wellAt = 0, c.now
	if moves := c.run(time.Minute); moves == 0 || moves > 5 {
		t.Errorf("the shard was handed over %d times in a minute", moves)
	}
}

func TestALimitEndsWhenAPeerIsLost(t *testing.T) {
	var l Lane
	l.Tick(Signs{Sick: true, Load: 1000}, time.Second)
	l.Tick(Signs{}, 2*time.Second)
	before := l.Room()
	if l.PeerLost(2 * time.Second); before.Load != 500 || l.Room() != Ample {
		t.Errorf("its room was %v, and is %v", before, l.Room())
	}
}

func TestARestThatIsCutShortDoesNotLengthenTheNext(t *testing.T) {
	var l Lane
	now := time.Hour
	for turn := range 24 { // It is sick in every other window, and a peer comes and goes.
		now += 200 * time.Millisecond
		l.PeerLost(now)
		l.Tick(Signs{Sick: turn%2 == 1, Load: 1000}, now)
	}
	if l.Tick(Signs{}, now+firstHold); l.Room() != Ample {
		t.Errorf("one spell of five seconds has earned a hold of %v", l.hold)
	}
}

func TestUnderAnySteadyLoadHandOversGrowRare(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		rng := rand.New(rand.NewPCG(seed, 0))
		loads, total := make([]Load, 1+rng.IntN(20)), Load(0)
		for i := range loads {
			loads[i] = Load(5000 / (1 + rng.IntN(100)))
			total += loads[i]
		}
		c := newCopyset(loads...)
		for _, n := range c.nodes {
			n.lateFrom, n.wellAt = rng.Uint32N(total), c.now
			n.refusesFrom, n.slowFrom = n.lateFrom+rng.Uint32N(total), rng.Uint32N(4*total)
		}
		c.run(10 * time.Minute)
		if moves := c.run(10 * time.Minute); moves > 6*len(loads) {
			t.Errorf("seed %d: %d shards moved %d times in ten minutes", seed, len(loads), moves)
		}
	}
}

func TestAMeterFollowsARateHoweverOftenItIsTicked(t *testing.T) {
	for _, interval := range []time.Duration{shard.TickInterval, 5 * time.Second} {
		var m Meter
		for now := interval; now <= 20*time.Second; now += interval {
			for range interval / time.Millisecond {
				m.Count()
			}
			m.Tick(now)
		}
		busy := m.Load()
		if m.Tick(time.Minute); busy < 990 || busy > 1000 || m.Load() != 0 {
			t.Errorf("ticked every %v it shows %d, and after a pause %d", interval, busy, m.Load())
		}
	}
}

func TestAmongNoiseALaneGivesNothingAwayForASpellButDoesIfItStaysLate(t *testing.T) {
	c := newCopyset(evenly(30, 500)...)
	c.noisy = true
	for turn := range 9 {
		n := c.nodes[turn%3]
		n.delay = mostTickDelay
		moves := c.run(1200 * time.Millisecond)
		n.delay = 0
		if moves += c.run(4 * time.Second); moves > 0 {
			t.Fatalf("%d moves in turn %d", moves, turn)
		}
	}
	before := c.load(0)
	c.nodes[0].lateFrom = before * 3 / 4
	if c.run(30 * time.Second); c.load(0) > before*3/4 || c.load(0) < before/4 {
		t.Errorf("a lane that can lead three quarters of %d has kept %d", before, c.load(0))
	}
}

func TestASickNodePassesOverAVoterThatIsNotReadyUnlessNoOtherIs(t *testing.T) {
	unready, ready := Voter{Member: &api.Member{Node: 2}, Room: Ample}, Voter{Member: &api.Member{Node: 3}, Room: Ample, ReadyFor: time.Hour}
	for _, voters := range [][]Voter{{unready, ready}, {unready}} {
		if to, _ := new(Lane).Choose(Shard{Load: 500, Sick: true, Voters: voters}, time.Hour); to != voters[len(voters)-1].Member {
			t.Errorf("of %d voters it chose %v", len(voters), to)
		}
	}
}

package liveness

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const step = 250 * time.Microsecond

// ward is some monitors that all watch each other. A node's delay holds up all that it sends, and its sync time its probes.
type ward struct {
	now    time.Duration
	nodes  []*patient
	events map[time.Duration][]func()
}

type patient struct {
	*Monitor
	ward           *ward
	id             api.NodeID
	delay, sync    time.Duration
	starved, late  time.Duration
	swamped        bool
	losses, stolen int64
	cpuShare       float64
	// skew is added to its clock, which no other knows.
	skew time.Duration
}

func newWard(size int) *ward {
	w := &ward{events: map[time.Duration][]func(){}}
	for i := range size {
		p := &patient{ward: w, id: api.NodeID(i + 1), delay: step, sync: time.Millisecond, skew: time.Duration(i+1) * time.Hour}
		p.Monitor = New(p, p.id, uint64(p.id), DefaultSilence, p.skew)
		w.nodes = append(w.nodes, p)
	}
	for _, p := range w.nodes {
		var others []api.NodeID
		for _, other := range w.nodes {
			if other != p {
				others = append(others, other.id)
			}
		}
		p.Watch(others, p.skew)
	}
	return w
}

func (w *ward) after(d time.Duration, f func()) { w.events[w.now+d] = append(w.events[w.now+d], f) }

func (p *patient) Changed(node api.NodeID, peer Peer) { p.ward.nodes[node-1].swamped = peer.Swamped }

func (p *patient) Retransmissions() int64 { return 1 + p.losses }

func (p *patient) Causes() *cause.Counter { return nil }

func (p *patient) Stolen() int64 { return 1 + p.stolen }

func (p *patient) CPUShare() float64 { return p.cpuShare }

func (p *patient) Sync(done func(time.Duration)) {
	p.ward.after(p.sync, func() { done(p.ward.now + p.skew) })
}

func (p *patient) Send(to api.NodeID, heartbeat *wire.PeerHeartbeat) {
	other := p.ward.nodes[to-1]
	p.ward.after(p.delay, func() { other.Heard(p.id, heartbeat, p.ward.now+other.skew) })
}

// run returns the nodes that were sick at any time.
func (w *ward) run(d time.Duration) (sick []api.NodeID) {
	for end := w.now + d; w.now < end; {
		w.now += step
		for _, f := range w.events[w.now] {
			f()
		}
		delete(w.events, w.now)
		if w.now%(Interval/2) != 0 {
			continue
		}
		for _, p := range w.nodes {
			p.NoteWrites()
			p.NoteWakeUp(step + p.starved)
			p.NoteLaneDelay(step+p.late, w.now+p.skew)
			p.Tick(w.now + p.skew)
			if p.Sick() && !slices.Contains(sick, p.id) {
				sick = append(sick, p.id)
			}
		}
	}
	return sick
}

func (w *ward) expect(t *testing.T, d time.Duration, want ...api.NodeID) {
	t.Helper()
	if got := w.run(d); !slices.Equal(got, want) {
		t.Fatalf("up to %v, nodes %v were sick, want %v", w.now, got, want)
	}
}

func TestOnlyTheSlowNodeIsSickAndOnlyForAWhile(t *testing.T) {
	for name, ail := range map[string]func(*patient, time.Duration){
		"network": func(p *patient, by time.Duration) { p.delay += by },
		"cpu":     func(p *patient, by time.Duration) { p.starved += by / 8 },
		"loss":    func(p *patient, by time.Duration) { p.losses += by.Microseconds() },
		"host":    func(p *patient, by time.Duration) { p.stolen += 6 * by.Microseconds() },
		"disk":    func(p *patient, by time.Duration) { p.sync += by },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWard(3)
			w.expect(t, 5*time.Second)
			ail(w.nodes[1], 40*time.Millisecond)
			w.expect(t, 1200*time.Millisecond, 2)
			if w.expect(t, 10*time.Second, 2); w.nodes[1].swamped {
				t.Error("its lanes keep up, and yet its peers would not wait for its hand-overs")
			}
			ail(w.nodes[1], -40*time.Millisecond)
			w.run(rest)
			w.expect(t, Interval, 2)
			w.run(2 * time.Second)
			w.expect(t, 10*time.Second)
		})
	}
}

func TestANodeThatWaitsOnlyForItsOwnWorkIsNotSick(t *testing.T) {
	w := newWard(3)
	w.run(time.Second)
	busy := w.nodes[1]
	busy.cpuShare, busy.starved, busy.delay = 0.9, 5*time.Millisecond, 10*time.Millisecond
	busy.late = 50 * time.Millisecond
	w.expect(t, 10*time.Second)
	busy.delay += 40 * time.Millisecond
	w.expect(t, 2*time.Second, 2)
}

func TestANodeWhoseLanesStayLateIsSickWithinFourTicks(t *testing.T) {
	const tick, late = Interval / 2, 50 * time.Millisecond
	w := newWard(3)
	w.run(time.Second)
	slow := w.nodes[1]
	for _, stalled := range [][]*patient{{slow}, w.nodes} { // For a moment, and then all together for long.
		for _, p := range stalled {
			p.late = late
		}
		w.expect(t, time.Duration(len(stalled)*len(stalled))*3*tick)
		for _, p := range stalled {
			p.late = 0
		}
		w.expect(t, 30*time.Second)
	}
	slow.late = late
	w.expect(t, 4*tick, 2)
	if w.run(2 * tick); !slow.swamped {
		t.Error("its peers would wait for its hand-overs")
	}
}

func TestASlownessThatAllShareAndASingleStallAreNoSickness(t *testing.T) {
	w := newWard(5)
	w.run(time.Second)
	w.nodes[0].sync = 300 * time.Millisecond
	w.expect(t, window)
	w.nodes[0].sync = time.Millisecond
	w.expect(t, 5*time.Second)
	for _, p := range w.nodes {
		p.delay, p.sync = 40*time.Millisecond, 50*time.Millisecond
	}
	w.expect(t, 10*time.Second)
}

func TestOfTwoSlowPeersOnlyOneActs(t *testing.T) {
	w := newWard(7)
	w.run(time.Second)
	w.nodes[2].sync, w.nodes[4].sync = 50*time.Millisecond, 50*time.Millisecond
	w.run(2*time.Second + rest)
	w.expect(t, 10*time.Second, 3)
}

// Its peers stop echoing the node with the fast clock, so all that it knows of round trips is from before they grew.
func TestANodeThatCanTimeNoTripMakesNoPeerLookSlow(t *testing.T) {
	w := newWard(3)
	w.expect(t, 4*usualWindows*window)
	for i := range 2000 {
		if i == 200 {
			for _, p := range w.nodes {
				p.delay = 8 * time.Millisecond
			}
		}
		w.nodes[2].skew += 3 * time.Millisecond
		if sick := w.run(10 * time.Millisecond); len(sick) > 0 {
			t.Fatalf("at %v, nodes %v are sick", w.now, sick)
		}
	}
}

func TestARestEndsWhenAPeerTurnsSlow(t *testing.T) {
	w := newWard(3)
	w.run(time.Second)
	for turn := range 12 {
		p := w.nodes[turn%3]
		p.sync = 50 * time.Millisecond
		w.run(1500 * time.Millisecond)
		w.expect(t, Interval, p.id)
		p.sync = time.Millisecond
		w.run(2 * time.Second)
	}
}

// On a machine that they share with other work, nodes are slow in turn. Whoever then waits for a shard to have its preferred leader waits for a rest.
func TestNodesThatAreSlowInTurnRestForNoLongerThanThatLasted(t *testing.T) {
	const spell, spells = 1500 * time.Millisecond, 20
	w := newWard(3)
	w.run(time.Second)
	for turn := range spells {
		p := w.nodes[turn%2]
		p.starved = 20 * time.Millisecond
		w.run(spell)
		p.starved = 0
	}
	w.run(spell * spells)
	w.expect(t, Interval)
}

func TestANodeThatIsBeingRebuiltMakesNoLoadedPeerLookSlow(t *testing.T) {
	w := newWard(3)
	w.nodes[2].SetCatchingUp(true)
	for _, loaded := range w.nodes[:2] {
		loaded.sync = 40 * time.Millisecond
	}
	w.expect(t, 10*time.Second)
	w.nodes[2].SetCatchingUp(false)
	if sick := w.run(2 * time.Second); len(sick) == 0 {
		t.Error("once it has caught up, it is still no measure for them")
	}
}

func TestARestEndsWhenAPeerGoesDown(t *testing.T) {
	w := newWard(3)
	w.run(time.Second)
	resting := w.nodes[0]
	resting.sync = 50 * time.Millisecond
	w.run(1500 * time.Millisecond)
	resting.sync = time.Millisecond
	w.run(1500 * time.Millisecond)
	w.expect(t, Interval, resting.id)
	w.nodes[2].delay = time.Hour
	if w.run(800 * time.Millisecond); resting.Sick() {
		t.Error("it leaves all the work to one peer")
	}
}

func TestTheNetworksRoundTripLeavesOutMostOfAnOverload(t *testing.T) {
	for _, c := range []struct{ atFirst, want time.Duration }{
		{step, 2 * step * mostTimesQuickest},
		{2 * time.Millisecond, 10 * time.Millisecond},
	} {
		w := newWard(3)
		for _, delay := range []time.Duration{c.atFirst, 5 * time.Millisecond, 5 * time.Millisecond} {
			for _, p := range w.nodes {
				p.delay = delay
			}
			w.run(15 * time.Second)
		}
		if got := w.nodes[0].RoundTrip(); got > c.want || got < c.want*9/10 {
			t.Errorf("after delays of %v the round trip is %v, want %v", c.atFirst, got, c.want)
		}
	}
}

func TestANodeStaysSickWhileItsHostWithholdsNearlyAsMuch(t *testing.T) {
	w := newWard(3)
	w.run(time.Second)
	p := w.nodes[1]
	p.stolen = margins[stolenTime] * 5 / 4
	w.expect(t, 2*time.Second, p.id)
	p.stolen = margins[stolenTime] * 3 / 4
	w.run(time.Minute)
	w.expect(t, Interval, p.id)

	w.nodes[2].delay = time.Hour
	if w.run(2 * time.Second); p.Sick() {
		t.Error("with a peer down, it leaves all the work to the other")
	}
}

// A node bears more stolen time while a peer is down. That must not end as soon as the peer is heard, for it leads
// nothing yet, and the third node still has a part of its work.
func TestASlowNodeLeadsOnUntilAPeerThatReturnsCanLead(t *testing.T) {
	const settleTime = 2 * time.Second // Package leadership gives a node none of its leaderships back any sooner.
	w := newWard(3)
	w.run(time.Second)
	slow, away := w.nodes[1], w.nodes[2]
	away.delay = time.Hour
	w.run(2 * time.Second)
	slow.stolen = margins[stolenTime] * 5 / 4
	if slices.Contains(w.run(30*time.Second), slow.id) {
		t.Fatal("it was sick while its peer was down")
	}

	away.delay = step
	if slices.Contains(w.run(settleTime), slow.id) {
		t.Error("it is sick before the peer can have any of its leaderships back")
	}
}

// stall has every node lose a timer to a stall of its host, once a second.
func (w *ward) stall(d time.Duration) (sick []api.NodeID) {
	for range d / time.Second {
		for _, p := range w.nodes {
			p.NoteWakeUp(2 * stallTime)
		}
		sick = append(sick, w.run(time.Second)...)
	}
	return sick
}

func TestAmongNoiseOnlyANodeThatStaysSlowIsSick(t *testing.T) {
	w := newWard(3)
	w.stall(15 * time.Second)
	for turn := range 6 {
		p := w.nodes[turn%3]
		p.stolen, p.late = 250_000, 50*time.Millisecond
		sick := w.stall(3 * time.Second)
		p.stolen, p.late = 0, 0
		if sick = append(sick, w.stall(2*time.Second)...); len(sick) > 0 {
			t.Fatalf("after a spell of 3 s, nodes %v were sick", sick)
		}
	}
	w.nodes[1].sync = 50 * time.Millisecond
	if w.stall(6 * time.Second); !w.nodes[1].Sick() || w.nodes[1].Finding().Sign != cause.SickSync {
		t.Errorf("a node whose disk stays slow is not sick for that: %+v", w.nodes[1].Finding())
	}
	if w.run(time.Minute); slices.ContainsFunc(w.nodes, (*patient).Noisy) {
		t.Error("the noise has outlasted the stalls by a minute")
	}
}

func TestOneNodeThatStallsMakesNoNoiseAndNorDoesOnePauseOfAll(t *testing.T) {
	w := newWard(3)
	for _, p := range w.nodes {
		p.NoteWakeUp(time.Minute)
	}
	for range 60 {
		w.nodes[0].NoteWakeUp(2 * stallTime)
		if w.run(time.Second / 2); slices.ContainsFunc(w.nodes, (*patient).Noisy) {
			t.Fatalf("there is noise at %v", w.now)
		}
	}
}

// These levels are those of rented machines, of which one in six lost over 30% for minutes, with lulls.
// Nine tenths of all refusals there were at the peers of one that had handed everything over.
func TestAmongNoiseARobbedNodeSoonKnowsItAndLeadsOn(t *testing.T) {
	w := newWard(3)
	for _, p := range w.nodes {
		p.stolen = 100_000
	}
	w.expect(t, 10*time.Second)
	robbed, second := w.nodes[0], w.nodes[1]
	robbed.stolen = 500_000
	if w.expect(t, 2500*time.Millisecond); !robbed.Robbed() {
		t.Error("it does not know that it is robbed")
	}
	second.stolen = 500_000
	if w.expect(t, time.Minute); !robbed.Robbed() || !second.Robbed() || w.nodes[2].Robbed() {
		t.Error("two nodes should know that they are robbed")
	}

	second.stolen, robbed.sync = 100_000, 50*time.Millisecond
	if w.run(6 * time.Second); !robbed.Sick() || second.Robbed() {
		t.Errorf("the one with a slow disk is sick: %t; the one in a lull is robbed: %t", robbed.Sick(), second.Robbed())
	}
}

// What it uses and what is stolen add up to a busy node's share.
func TestAmongNoiseAStarvedNodeIsSickAfterASecond(t *testing.T) {
	w := newWard(3)
	for _, p := range w.nodes {
		p.stolen = 100_000
	}
	w.expect(t, 10*time.Second)
	starved := w.nodes[1]
	starved.cpuShare, starved.late = 0.2, 300*time.Millisecond
	w.expect(t, noisyStarvedTime)
	if w.expect(t, 3*Interval, starved.id); !starved.swamped {
		t.Error("its peers would wait for its hand-overs")
	}
}

func TestAStarvedNodeStaysSickBesideAPeerThatIsBusyWithTheShardsOfADeadOne(t *testing.T) {
	w := newWard(3)
	w.expect(t, 5*time.Second)
	busy, starved := w.nodes[0], w.nodes[1]
	starved.starved, starved.cpuShare = 6*time.Millisecond, 0.15
	w.expect(t, 3*time.Second, 2)
	w.nodes[2].delay = time.Hour
	w.run(time.Second)
	busy.starved, busy.cpuShare = 3*time.Millisecond, 0.95
	if w.run(3 * rest); !starved.Sick() || busy.Sick() {
		t.Errorf("the starved node is sick: %t, and the busy one: %t", starved.Sick(), busy.Sick())
	}
	starved.starved = 0
	if w.run(2 * rest); starved.Sick() {
		t.Error("it stays sick once it has its CPU again")
	}
}

func TestANodeThatIsStarvedBesideAnOverloadedPeerAndADeadOneFallsSick(t *testing.T) {
	for share, want := range map[float64][]api.NodeID{0.2: {2}, 0.9: nil} {
		w := newWard(3)
		w.expect(t, 5*time.Second)
		w.nodes[2].delay = time.Hour
		busy, other := w.nodes[0], w.nodes[1]
		busy.late, busy.cpuShare, other.cpuShare = 100*time.Millisecond, 0.95, share
		busy.SetStrained(true)
		w.run(2 * time.Second)
		other.late = 100 * time.Millisecond
		if sick := slices.DeleteFunc(w.run(time.Second), func(id api.NodeID) bool { return id == 3 }); !slices.Equal(sick, want) {
			t.Errorf("with %v of its CPU for node 2, nodes %v were sick", share, sick)
		}
	}
}

func TestANodeThatRunsInBurstsIsFoundStarvedAndRestsThoughAPeerGoesDown(t *testing.T) {
	w := newWard(3)
	w.expect(t, 5*time.Second)
	starved := w.nodes[1]
	starved.late = 150 * time.Millisecond
	for tick := 0; !starved.Sick(); tick++ {
		starved.cpuShare = []float64{0.1, 0.1, 0.35}[tick%3]
		if w.run(Interval / 2); tick > 10 {
			t.Fatal("it is not found to be starved")
		}
	}
	starved.late, w.nodes[2].delay = 0, time.Hour
	if w.run(rest); !starved.Sick() {
		t.Error("it would take leaderships back at once")
	}
}

package rollback

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// snapshot does what a hypervisor does.
func (d *Detector) snapshot() *Detector {
	c := New(d.cfg)
	c.position.Store(d.position.Load())
	c.takenInAll.Store(d.takenInAll.Load())
	for id, p := range d.peers.Range {
		p := p.(*peer)
		c.peers.Store(id, &peer{taken: p.taken, stored: p.stored, challenges: p.challenges, heard: p.heard, other: p.other, ranks: ranks{slices.Clone(p.ranks.heard), p.ranks.echoed}})
	}
	return c
}

// nodes are indexed by their ids.
type nodes [3]*Detector

func newNodes() (n *nodes) {
	n = new(nodes)
	for i := range n {
		n[i] = New(Config{Incarnation: uint64(i + 1), Rank: 1, Run: uint64(i + 1)})
		n.sync(api.NodeID(i))
	}
	return n
}

func (n *nodes) sync(id api.NodeID) { n[id].Advance(n[id].position.Load() + 1) }

func (n *nodes) send(from, to api.NodeID) bool { return n.verdict(from, to, 0) != RolledBack }

func (n *nodes) verdict(from, to api.NodeID, now time.Duration) Verdict {
	return n[to].Take(from, n[from].Append(nil, to), now)
}

func (n *nodes) store(id api.NodeID) {
	for other := range api.NodeID(len(n)) {
		n[id].Stored(other, n[id].Record(other))
	}
}

func (n *nodes) restart(id api.NodeID, run uint64) {
	n.begin(id, Config{Incarnation: n[id].cfg.Incarnation, Rank: n[id].cfg.Rank, Run: run})
}

func (n *nodes) reboot(id api.NodeID, run uint64) {
	n.begin(id, Config{Incarnation: run, Rank: NextRank(n[id].HighestRank(), time.Time{}), Run: run})
}

func (n *nodes) begin(id api.NodeID, cfg Config) {
	old := n[id]
	cfg.Start = old.position.Load()
	n[id] = New(cfg)
	n[id].Advance(old.position.Load() + 1)
	for other := range api.NodeID(len(n)) {
		n[id].Recall(other, Record{old.Record(other).Heard, old.peer(other).stored})
	}
}

func TestARollbackIsNoticed(t *testing.T) {
	acknowledge := func(n *nodes) { n.send(1, 0); n.sync(0); n.send(0, 1) }
	countOn := func(n *nodes) {
		for range 100 {
			n.sync(0)
			n.send(0, 1)
		}
	}
	for name, c := range map[string]struct{ lost, resumed func(*nodes) }{
		"at once":                   {acknowledge, func(*nodes) {}},
		"after it has counted on":   {acknowledge, countOn},
		"after talk with a third":   {acknowledge, func(n *nodes) { n.send(2, 0); n.send(2, 0); countOn(n) }},
		"by a peer that only hears": {func(n *nodes) { n.send(2, 0); n.sync(0); n.send(0, 1) }, countOn},
		"by the next process":       {acknowledge, func(n *nodes) { n.restart(0, 7); countOn(n) }},
		"by the next process, after the resumed one has counted on": {
			func(n *nodes) { acknowledge(n); n.store(0); n.send(0, 1) },
			func(n *nodes) { countOn(n); n.store(0); n.restart(0, 7); countOn(n) },
		},
		"if a later run is lost": {func(n *nodes) { n.restart(0, 7); n.send(0, 1) }, countOn},
		"if a later run is lost, by the next process": {
			func(n *nodes) { n.restart(0, 7); n.send(0, 1) },
			func(n *nodes) { n.send(0, 1); n.restart(0, 8) },
		},
		"if a later incarnation is lost": {func(n *nodes) { n.reboot(0, 7); n.send(0, 1) }, countOn},
		"if a later incarnation is lost, by a peer that restarted": {
			func(n *nodes) { n.reboot(0, 7); n.send(0, 1) },
			func(n *nodes) { n.restart(1, 8); countOn(n) },
		},
		"if many incarnations are lost, by a peer that restarted": {
			func(n *nodes) {
				for run := range uint64(2 * keptRanks) {
					n.reboot(0, 10+run)
					n.send(0, 1)
				}
			},
			func(n *nodes) { n.restart(1, 8); countOn(n) },
		},
		"by a peer that restarted": {acknowledge, func(n *nodes) { n.restart(1, 7); countOn(n) }},
	} {
		n := newNodes()
		acknowledge(n)
		saved := n[0].snapshot()
		c.lost(n)
		n[0] = saved
		if c.resumed(n); n.send(1, 0) {
			t.Errorf("a rollback is not noticed %s", name)
		}
	}
}

func TestDelaysLossesAndRestartsRaiseNoAlarm(t *testing.T) {
	type frame struct {
		from, to api.NodeID
		stamps   []byte
	}
	for seed := range uint64(200) {
		r, n := rand.New(rand.NewPCG(seed, 0)), newNodes()
		var sent []frame
		for range 300 {
			from := api.NodeID(r.IntN(3))
			to := (from + 1 + api.NodeID(r.IntN(2))) % 3
			sent = append(sent, frame{from, to, n[from].Append(nil, to)})
			if f := sent[len(sent)-1-r.IntN(1+r.IntN(len(sent)))]; n[f.to].Take(f.from, f.stamps, 0) == RolledBack {
				t.Fatalf("seed %d: a false alarm at node %d", seed, f.to)
			}
			if r.IntN(10) == 0 {
				n.store(to)
			}
			if n.sync(to); r.IntN(30) == 0 {
				n.restart(from, r.Uint64())
			}
		}
	}
}

func TestALateFrameOfAnEarlierIncarnationRaisesNoAlarm(t *testing.T) {
	n := newNodes()
	n.send(0, 1)
	n.reboot(0, 7)
	late, lateEcho := n[0].Append(nil, 1), n[1].Append(nil, 0)
	n.reboot(0, 8)
	n.send(0, 1)
	if n[1].Take(0, late, 0) != Hold || n[0].Take(1, lateEcho, 0) != Heed || n.verdict(1, 0, 0) != Heed || n.verdict(0, 1, 0) != Heed {
		t.Error("the late frame counts, or the present incarnation does not")
	}
}

func TestAfterASilenceANodeIsHeededOnceItsPartnersHaveAnswered(t *testing.T) {
	n, now := newNodes(), time.Second
	if n.verdict(0, 1, now) != Heed {
		t.Fatal("a node that shares no shard is challenged")
	}
	n[1].Watch([]api.NodeID{0})
	heeded := func() bool {
		n[0].MeetChallenges(slices.Values([]api.NodeID{1, 2}), now)
		return n.verdict(0, 1, now) == Heed
	}
	talkWith := func(peer api.NodeID) {
		for range 2 {
			n.verdict(0, peer, now)
			n.verdict(peer, 0, now)
		}
	}
	for _, when := range []string{"at the start", "after a silence"} {
		buffered := n[2].Append(nil, 0)
		talkWith(1)
		if n[0].Take(2, buffered, now); heeded() {
			t.Fatalf("%s it is heeded without a fresh answer from its other partner", when)
		}
		if talkWith(2); !heeded() {
			t.Fatalf("%s it is not heeded although all have answered", when)
		}
		if now += SilenceBeforeChallenge - 1; !heeded() {
			t.Fatal("a short silence brings a challenge")
		}
		now += SilenceBeforeChallenge
	}
	talkWith(1)
	for due := now + Patience; now <= due; now += Patience / 4 {
		if got := heeded(); got != (now == due) {
			t.Fatalf("beside a dead partner, %v before its patience ends: heeded is %v", due-now, got)
		}
	}
}

func TestACopyOutranksItsOriginalOnlyOnceItHasTakenPart(t *testing.T) {
	for _, c := range []struct{ takesPart, resumed bool }{{false, false}, {true, false}, {false, true}} {
		n := newNodes()
		original := n[0].snapshot()
		if n.send(1, 0); !c.resumed {
			original = n[0]
		}
		n.send(0, 1)
		guest := true
		n.begin(0, Config{Incarnation: 7, Rank: 2, Run: 7, IsGuest: func() bool { return guest }})
		for range 2 {
			if !n.send(0, 1) || !n.send(1, 0) {
				t.Fatal("the copy raises an alarm")
			}
			guest = !c.takesPart
		}
		n[0] = original
		if n.send(0, 1); n.send(1, 0) == (c.takesPart || c.resumed) {
			t.Errorf("%+v: the original comes to the wrong verdict", c)
		}
	}
}

// The snapshot is from while the copy was a guest. It has since taken part, and perhaps rebooted.
func TestAResumedGuestIsNoticed(t *testing.T) {
	for _, reboots := range []bool{false, true} {
		n, guest := newNodes(), true
		n.begin(0, Config{Incarnation: 7, Rank: 2, Run: 7, IsGuest: func() bool { return guest }})
		n.send(0, 1)
		early := n[0].snapshot()
		if guest = false; reboots {
			n.send(0, 1)
			n.reboot(0, 8)
		}
		n.sync(0)
		n.send(0, 1)
		n[0], guest = early, true
		if n.send(0, 1); n.send(1, 0) {
			t.Errorf("with a reboot %v, the rollback goes unnoticed", reboots)
		}
	}
}

// Its clock is behind, so it takes a rank that it has had before.
func TestARestoredDiskStartsAgainOnlyOnce(t *testing.T) {
	n := newNodes()
	backup := n[0].snapshot()
	for run := range uint64(3) {
		n.reboot(0, 10+run)
		n.send(0, 1)
	}
	n[0] = backup
	if n.reboot(0, 20); n.verdict(0, 1, 0) != Hold || n.send(1, 0) {
		t.Fatal("an incarnation of too low a rank is heeded")
	}
	if n.reboot(0, 21); n.verdict(0, 1, 0) != Heed || !n.send(1, 0) {
		t.Error("the next one is not")
	}
}

func TestOfTwoIncarnationsFromOneDiskTheLaterIsHigherWhateverTheClockShows(t *testing.T) {
	present := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	disk := NextRank(0, present)
	for _, clock := range []time.Time{present, present.Add(-4 * time.Hour), time.Unix(0, 0), present.AddDate(50, 0, 0)} {
		if earlier, later := NextRank(disk, clock), NextRank(disk, clock.Add(time.Second)); earlier <= disk || later <= earlier {
			t.Errorf("at %v, rank %d is followed by %d, and a second later by %d", clock, disk, earlier, later)
		}
	}
	for _, clock := range []time.Time{{}, present.AddDate(9000, 0, 0)} {
		if first := NextRank(disk, clock); first <= disk || NextRank(first, clock) <= first || first >= guestFlag/4*3 {
			t.Errorf("at %v, rank %d is followed by %d", clock, disk, first)
		}
	}
}

// Node 2 never answers. Node 0 stands still for a while, and is challenged by node 1.
func TestOnlyABriefSilenceDoesWithoutAPartnerThatHadLapsed(t *testing.T) {
	const tick = 100 * time.Millisecond
	for _, c := range []struct {
		deadFor, silence, waits time.Duration
	}{
		{lapse, Patience - 2*tick, 0},
		{lapse, Patience, Patience},
		{0, Patience - 2*tick, Patience}, // The stall does not count towards the lapse.
	} {
		n, now := newNodes(), time.Duration(0)
		n[1].Watch([]api.NodeID{0})
		exchange := func() Verdict {
			n.verdict(0, 1, now)
			n.verdict(1, 0, now)
			n.verdict(0, 1, now)
			n.verdict(1, 0, now)
			n[0].MeetChallenges(slices.Values([]api.NodeID{1, 2}), now)
			return n.verdict(0, 1, now)
		}
		for now < Patience+tick+c.deadFor {
			if now += tick; now <= Patience+tick {
				n.verdict(0, 2, now)
				n.verdict(2, 0, now)
			}
			exchange()
		}
		now += c.silence
		began := now
		for ; exchange() == HeedIfNeeded; now += tick {
		}
		if verdict := exchange(); verdict != Heed || now-began != c.waits {
			t.Errorf("%+v: the verdict is %d after %v", c, verdict, now-began)
		}
	}
}

// Version 0.2.0 reads and sends only the first part of the stamps.
func TestEveryChallengeOfTheLastReleaseIsALongOne(t *testing.T) {
	n, now := newNodes(), time.Hour
	n[1].Watch([]api.NodeID{0})
	for began := now; ; now += SilenceBeforeChallenge / 4 {
		n[0].Take(1, n[1].Append(nil, 0)[:format6Bytes], now)
		n[0].MeetChallenges(slices.Values([]api.NodeID{1, 2}), now)
		verdict := n[1].Take(0, n[0].Append(nil, 1)[:format6Bytes], now)
		if met := now-began >= Patience; verdict != map[bool]Verdict{false: Hold, true: Heed}[met] {
			t.Fatalf("the verdict is %d after %v", verdict, now-began)
		} else if met {
			return
		}
	}
}

// The limit in docs/promises.md. Node 0 is resumed within a second, and node 2, which knows that, is not heard meanwhile.
// Nodes 0 and 1 exchange the very bytes that they would if node 2 had simply died.
func TestAYoungSnapshotLooksLikeTheDeathOfItsWitness(t *testing.T) {
	history := func(rolledBack bool) (exchanged []byte, n *nodes) {
		n = newNodes()
		n[1].Watch([]api.NodeID{0, 2})
		now := time.Second
		talk := func(a, b api.NodeID) {
			for range 3 {
				for _, way := range [][2]api.NodeID{{a, b}, {b, a}} {
					stamps := n[way[0]].Append(nil, way[1])
					exchanged = append(append(exchanged, stamps...), byte(n[way[1]].Take(way[0], stamps, now)))
				}
				n[0].MeetChallenges(slices.Values([]api.NodeID{1, 2}), now)
			}
		}
		talk(0, 1)
		talk(0, 2)
		talk(0, 1)
		if saved := n[0].snapshot(); rolledBack {
			n.sync(0)
			n.send(0, 2)
			n[0] = saved
		}
		now += SilenceBeforeChallenge - 1
		talk(0, 1)
		return exchanged, n
	}
	afterDeath, _ := history(false)
	afterRollback, n := history(true)
	if !slices.Equal(afterDeath, afterRollback) {
		t.Error("the two histories differ, so the rollback could be noticed")
	}
	if n.send(2, 0) {
		t.Error("the witness's first frame does not show the rollback")
	}
}

func BenchmarkAFrame(b *testing.B) {
	n, buffer := newNodes(), make([]byte, 0, Bytes)
	for b.Loop() {
		n[1].Take(0, n[0].Append(buffer, 1), 0)
	}
}

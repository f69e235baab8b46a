package liveness

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/wire"
)

const thisRun, diskRun, diskGeneration = 11, 10, 50

// node is a monitor that watches nodes 2 and 3, and all that it has concluded.
type node struct {
	*Monitor
	now               time.Duration
	peers             map[uint32]Peer
	announced         []uint64
	syncs             []func()
	vouched, objected bool
}

func newNode() *node {
	n := &node{now: time.Second, peers: map[uint32]Peer{}}
	n.Monitor = New(n, thisRun, &wire.NodeMeta{Run: diskRun, Generation: diskGeneration}, DefaultSilence, n.now)
	n.Watch([]uint32{2, 3}, n.now)
	return n
}

func (n *node) Send(_ uint32, beat *wire.Beat)     { n.announced = append(n.announced, beat.Generation) }
func (n *node) Changed(id uint32, peer Peer)       { n.peers[id] = peer }
func (n *node) Vouched(run uint64)                 { n.vouched = run == diskRun }
func (n *node) Objected()                          { n.objected = true }
func (n *node) Save(_ *wire.NodeMeta, done func()) { n.syncs = append(n.syncs, done) }

// live ticks for a while, hearing a beat from node 2 each time unless it is nil.
func (n *node) live(d time.Duration, beat *wire.Beat) {
	for end := n.now + d; n.now < end; {
		n.now += Interval / 2
		if beat != nil {
			n.Heard(2, beat, n.now)
		}
		n.Tick(n.now)
	}
}

func TestAPeerIsDownWhenSilentOrDeaf(t *testing.T) {
	n := newNode()
	for _, step := range []struct {
		beat *wire.Beat
		down bool
	}{{&wire.Beat{Run: 20, Hearing: true}, false}, {nil, true}, {&wire.Beat{Run: 20, Hearing: true}, false}, {&wire.Beat{Run: 20}, true}} {
		if n.live(DefaultSilence+Interval, step.beat); n.peers[2].Down != step.down {
			t.Fatalf("after beats of %v, down is %v", step.beat, n.peers[2].Down)
		}
	}
}

func TestANodeDoesNotBlameItsPeersForItsOwnPause(t *testing.T) {
	n := newNode()
	n.now += time.Minute
	if n.live(Interval, nil); n.peers[2].Down {
		t.Error("the peer is down")
	}
}

func TestAGenerationIsSyncedThenAnnouncedThenRaised(t *testing.T) {
	n := newNode()
	n.live(time.Second, nil)
	if len(n.syncs) != 1 || slices.Max(n.announced) != diskGeneration {
		t.Fatalf("before the first sync: %d begun, announced %v", len(n.syncs), n.announced)
	}
	for i := range 10 {
		n.syncs[i]()
		for len(n.syncs) < i+2 {
			n.live(Interval/2, nil)
		}
		if last := n.announced[len(n.announced)-1]; last != uint64(diskGeneration+i+1) {
			t.Fatalf("generation %d is being synced, and the last one announced is %d", diskGeneration+i+2, last)
		}
	}
}

func TestANodeThatCannotSyncFallsSilent(t *testing.T) {
	n := newNode()
	n.live(stuckAfter+2*Interval, nil)
	n.announced = nil
	if n.live(time.Second, nil); len(n.announced) > 0 {
		t.Error("it still beats")
	}
}

func TestWhichTestimonyVouchesForADisk(t *testing.T) {
	heard := func(run, generation uint64) *wire.Beat {
		return &wire.Beat{Run: 20, HeardRun: thisRun, WitnessedRun: run, WitnessedGeneration: generation}
	}
	whole := heard(diskRun, diskGeneration)
	for _, c := range []struct {
		name              string
		first, second     *wire.Beat
		vouched, objected bool
	}{
		{name: "heard to the end", first: whole, vouched: true},
		{name: "all but the last, which may never have been sent", first: heard(diskRun, diskGeneration-1), vouched: true},
		{name: "lost touch earlier", first: heard(diskRun, diskGeneration-2)},
		{name: "heard further", first: heard(diskRun, diskGeneration+1), objected: true},
		{name: "another witness heard further", first: whole, second: heard(diskRun, diskGeneration+1), objected: true},
		{name: "another heard a run that began from this disk", first: whole, second: heard(99, diskGeneration)},
		{name: "another missed the disk's run", first: whole, second: heard(9, 3), vouched: true},
		{name: "no witness", first: heard(0, 0)},
		{name: "said to an earlier run", first: &wire.Beat{Run: 20, HeardRun: 5, WitnessedRun: diskRun, WitnessedGeneration: diskGeneration}},
	} {
		n := newNode()
		n.live(objectionWait-Interval, c.first)
		if c.second != nil {
			n.Heard(3, c.second, n.now)
		}
		if n.live(time.Second, c.first); n.vouched != c.vouched || n.objected != c.objected {
			t.Errorf("%s: vouched %v, objected %v", c.name, n.vouched, n.objected)
		}
	}
}

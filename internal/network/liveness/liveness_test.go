package liveness

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/wire"
)

const thisRun = 11

// node is a monitor that watches nodes 2 and 3, and all that it has concluded.
type node struct {
	*Monitor
	now   time.Duration
	peers map[uint32]Peer
	beats int
	syncs []func()
}

func newNode() *node {
	n := &node{now: time.Second, peers: map[uint32]Peer{}}
	n.Monitor = New(n, thisRun, DefaultSilence, n.now)
	n.Watch([]uint32{2, 3}, n.now)
	return n
}

func (n *node) Send(uint32, *wire.Beat)      { n.beats++ }
func (n *node) Changed(id uint32, peer Peer) { n.peers[id] = peer }
func (n *node) Sync(done func())             { n.syncs = append(n.syncs, done) }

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

func TestABriskPeerIsMissedSoonerUnlessItHasLatelyBeenLate(t *testing.T) {
	const soon = DefaultSilence * 4 / 7
	brisk := &wire.Beat{Run: 20, Hearing: true, Brisk: true}
	n := newNode()
	for i, want := range []bool{true, false} { // The first silence is the lateness.
		n.live(time.Second, brisk)
		if n.live(soon, nil); n.peers[2].Down != want {
			t.Fatalf("after silence %d, down is %v", i, !want)
		}
	}
	n.live(time.Minute, brisk)
	n.live(Interval/2, &wire.Beat{Run: 20, Hearing: true})
	if n.live(soon, nil); n.peers[2].Down {
		t.Error("a peer that said it would slow down is down")
	}
	n.live(Interval, brisk)
	if n.live(soon, nil); !n.peers[2].Down {
		t.Error("the lateness is not forgotten")
	}
}

func TestANodeDoesNotBlameItsPeersForItsOwnPause(t *testing.T) {
	n := newNode()
	n.now += time.Minute
	if n.live(Interval, nil); n.peers[2].Down {
		t.Error("the peer is down")
	}
}

func TestANodeThatCannotSyncFallsSilent(t *testing.T) {
	n := newNode()
	n.live(stuckAfter+2*Interval, nil)
	n.beats = 0
	if n.live(time.Second, nil); n.beats > 0 {
		t.Error("it still beats")
	}
}

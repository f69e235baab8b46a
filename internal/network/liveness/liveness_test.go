package liveness

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const thisRun = 11

// node is a monitor that watches nodes 2 and 3, and all that it has concluded.
type node struct {
	*Monitor
	now        time.Duration
	peers      map[api.NodeID]Peer
	heartbeats int
	saidBehind bool
	syncs      []func(time.Duration)
}

func newNode() *node {
	n := &node{now: time.Second, peers: map[api.NodeID]Peer{}}
	n.Monitor = New(n, 1, thisRun, DefaultSilence, n.now)
	n.Watch([]api.NodeID{2, 3}, n.now)
	return n
}

func (n *node) Send(_ api.NodeID, heartbeat *wire.PeerHeartbeat) {
	n.heartbeats++
	n.saidBehind = heartbeat.Behind
}

func (n *node) Changed(id api.NodeID, peer Peer) { n.peers[id] = peer }
func (n *node) Sync(done func(time.Duration))    { n.syncs = append(n.syncs, done) }

func (n *node) Causes() *cause.Counter { return nil }

func (n *node) Stolen() int64 { return 0 }

func (n *node) Retransmissions() int64 { return 0 }

func (n *node) CPUShare() float64 { return 0 }

// live ticks for a while, hearing a heartbeat from node 2 each time unless it is nil.
func (n *node) live(d time.Duration, heartbeat *wire.PeerHeartbeat) {
	for end := n.now + d; n.now < end; {
		n.now += Interval / 2
		if heartbeat != nil {
			n.Heard(2, heartbeat, n.now)
		}
		n.Tick(n.now)
	}
}

func TestAPeerIsDownWhenSilentOrDeaf(t *testing.T) {
	n := newNode()
	for _, step := range []struct {
		heartbeat *wire.PeerHeartbeat
		down      bool
	}{{&wire.PeerHeartbeat{Run: 20, Hearing: true}, false}, {nil, true}, {&wire.PeerHeartbeat{Run: 20, Hearing: true}, false}, {&wire.PeerHeartbeat{Run: 20}, true}} {
		if n.live(DefaultSilence+Interval, step.heartbeat); n.peers[2].Down != step.down {
			t.Fatalf("after heartbeats of %v, down is %v", step.heartbeat, n.peers[2].Down)
		}
	}
}

func TestAPeerWithFastHeartbeatsIsMissedSoonerUnlessItHasLatelyBeenLate(t *testing.T) {
	const soon = DefaultSilence * 4 / 7
	fast := &wire.PeerHeartbeat{Run: 20, Hearing: true, Fast: true}
	n := newNode()
	for i, want := range []bool{true, false} { // The first silence is the lateness.
		n.live(time.Second, fast)
		if n.live(soon, nil); n.peers[2].Down != want {
			t.Fatalf("after silence %d, down is %v", i, !want)
		}
	}
	n.live(time.Minute, fast)
	n.live(Interval/2, &wire.PeerHeartbeat{Run: 20, Hearing: true})
	if n.live(soon, nil); n.peers[2].Down {
		t.Error("a peer that said it would slow down is down")
	}
	n.live(Interval, fast)
	if n.live(soon, nil); !n.peers[2].Down {
		t.Error("the lateness is not forgotten")
	}
}

func TestAPeerWithFastHeartbeatsIsMissedOnlyAtASecondLook(t *testing.T) {
	const stall = 80 * time.Millisecond
	fast := &wire.PeerHeartbeat{Run: 20, Hearing: true, Fast: true}
	n := newNode()
	for range 10 {
		n.now += FastInterval
		n.Heard(2, fast, n.now)
		n.Tick(n.now)
	}
	n.now += stall
	n.Tick(n.now)
	if n.peers[2].Down {
		t.Fatal("it is blamed before this node has read its sockets")
	}
	n.now = n.Deadline(n.now)
	n.CheckSilence(n.now)
	if !n.peers[2].Down {
		t.Error("it is still up")
	}
}

func TestANodeDoesNotBlameItsPeersForItsOwnPause(t *testing.T) {
	n := newNode()
	n.now += time.Minute
	if n.live(Interval, nil); n.peers[2].Down {
		t.Error("the peer is down")
	}
}

// A timer for a deadline that has passed, and that CheckSilence leaves as it is, would be set again without end.
func TestANodeThatWasPausedHasNoDeadlineUntilItsNextTick(t *testing.T) {
	n := newNode()
	n.now += time.Second
	if n.CheckSilence(n.now); n.Deadline(n.now) <= n.now {
		t.Error("the deadline has passed, and stays so")
	}
}

func TestANodeThatCannotSyncFallsSilent(t *testing.T) {
	n := newNode()
	n.live(stuckAfter+2*Interval, nil)
	n.heartbeats = 0
	if n.live(time.Second, nil); n.heartbeats > 0 {
		t.Error("it still sends heartbeats")
	}
}

func TestANodeThatIsNotWatchedIsSuspectedForAWhileAfterItsConnectionBreaks(t *testing.T) {
	n := newNode()
	n.Disconnected(4, n.now)
	if n.live(suspectFor/2, nil); n.peers[4] != (Peer{Suspect: true}) {
		t.Fatalf("at first it is %+v", n.peers[4])
	}
	if n.live(suspectFor, nil); n.peers[4] != (Peer{}) {
		t.Errorf("later it is %+v", n.peers[4])
	}
}

func TestANodeIsUnreadyForAsLongAsThatIsNoted(t *testing.T) {
	n := newNode()
	for range 60 {
		n.live(time.Second-2*Interval, nil)
		if n.saidBehind {
			t.Fatal("it stays unready")
		}
		n.NoteUnready(n.now)
		n.syncs[len(n.syncs)-1](n.now) // A node whose disk is stuck sends nothing.
		if n.live(2*Interval, nil); !n.saidBehind {
			t.Fatal("a detour has ceased to count")
		}
	}
}

func TestARestingPeerMayBeSilentForLongerAndARestingNodeSendsFewerHeartbeats(t *testing.T) {
	n := newNode()
	n.live(time.Second, &wire.PeerHeartbeat{Run: 20, Hearing: true, Resting: true})
	if n.live(DefaultSilence+RestingInterval-Interval, nil); n.peers[2].Down {
		t.Error("the peer is down too soon")
	}
	if n.live(Interval/2, nil); !n.peers[2].Down {
		t.Error("the peer is still up")
	}
	before := n.heartbeats
	if n.SetResting(true, n.now); n.heartbeats != before+2 {
		t.Error("the peers were not told of the rest before it began")
	}
	if n.live(4*RestingInterval, nil); n.heartbeats != before+2+2*4 {
		t.Errorf("%d heartbeats went to two peers in four intervals", n.heartbeats-before-2)
	}
}

// By a clock that runs 1.7 times too fast, a resting peer's heartbeats are 425 ms apart, and no trip can be timed.
func TestAFastClockDoesNotMakeANodeSickBesideRestingPeers(t *testing.T) {
	n := newNode()
	resting := &wire.PeerHeartbeat{Run: 20, Hearing: true, Resting: true, Usual: []int64{roundTrip: 1000}}
	for i := range 400 {
		if n.now += 25 * time.Millisecond; i%17 == 0 {
			n.Heard(2, resting, n.now)
		} else if i%17 == 8 {
			n.Heard(3, resting, n.now)
		}
		if n.judgeSelf(n.now); n.Sick() {
			t.Fatalf("the node is sick at %v", n.now)
		}
	}
}

func TestASecondOpinionEndsThePatienceThatGapsHaveEarned(t *testing.T) {
	n, beat := newNode(), &wire.PeerHeartbeat{Run: 1, Fast: true, Hearing: true}
	n.live(Interval, beat)
	n.live(3*Interval, nil)
	n.live(Interval, beat)
	n.Reported(2, n.now)
	if n.live(DefaultSilence, beat); n.peers[2].Down {
		t.Fatal("a peer that is heard is down by another's word")
	}
	if n.live(Interval, nil); n.peers[2].Down {
		t.Fatal("the gap has earned no patience")
	}
	n.Reported(2, n.now)
	if n.CheckSilence(n.now + secondLookAfter); !n.peers[2].Down {
		t.Error("a silent peer that another has missed is not down")
	}
}

func TestOnePeersStallDoesNotDelayTheFailoverFromAnother(t *testing.T) {
	n, beat := newNode(), &wire.PeerHeartbeat{Run: 1, Fast: true, Hearing: true}
	n.Heard(3, beat, n.now)
	for end := n.now + 3*Interval; n.now < end; n.now += FastInterval {
		n.Heard(2, beat, n.now)
		n.Tick(n.now)
	}
	n.Heard(3, beat, n.now)
	if n.live(Interval, nil); !n.peers[2].Down || n.peers[3].Down {
		t.Errorf("the steady peer is down: %v, and the one that has stalled: %v", n.peers[2].Down, n.peers[3].Down)
	}
}

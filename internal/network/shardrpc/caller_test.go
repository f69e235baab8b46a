package shardrpc

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/liveness"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	shard = 7
	// These are the router's.
	resendAfter = 700 * time.Millisecond
)

// caller is a node that calls a shard on nodes 1 to 3, of which 1 should lead.
type caller struct {
	*Caller
	t      *testing.T
	now    time.Duration
	view   *topology.View
	peers  map[api.NodeID]liveness.Peer
	asked  []api.NodeID
	missed []api.NodeID
	id     uint64 // of the last call
	// last is the last envelope sent.
	last    *wire.Envelope
	replies []*wire.Reply
}

func newCaller(t *testing.T) *caller {
	listed := &api.Shard{Id: shard, PreferredLeader: 1, Members: []*api.Member{{Node: 1, Replica: 1}, {Node: 2, Replica: 2}, {Node: 3, Replica: 3}}}
	c := &caller{t: t, peers: map[api.NodeID]liveness.Peer{}, view: (&topology.View{}).Apply(&api.Delta{Version: 1, Shards: []*api.Shard{listed}})}
	c.Caller = New(sched.NewLoop(c).NewLane(1, nil, nil), c)
	c.call()
	c.hasAsked(1)
	return c
}

func (c *caller) Now() time.Duration                 { return c.now }
func (c *caller) Wall() time.Time                    { return time.Time{} }
func (c *caller) View() *topology.View               { return c.view }
func (c *caller) Peer(node api.NodeID) liveness.Peer { return c.peers[node] }

func (c *caller) Missed(node api.NodeID) { c.missed = append(c.missed, node) }

func (c *caller) Send(node api.NodeID, e *wire.Envelope) {
	if ask := e.GetReadIndex(); ask != nil && ask.From != 1 {
		c.t.Errorf("a follower is asked about replica %d, and not about the leader", ask.From)
	}
	c.asked, c.id, c.last = append(c.asked, node), e.Call, e
}

func (c *caller) call() {
	c.Call(0, shard, &wire.Request{}, time.Second, func(reply *wire.Reply) { c.replies = append(c.replies, reply) })
}

func (c *caller) tickAt(now time.Duration) {
	c.now = now
	c.Tick()
}

func (c *caller) repliedBy(node api.NodeID, reply *wire.Reply) {
	c.Receive(node, &wire.Envelope{Call: c.id, Body: &wire.Envelope_Reply{Reply: reply}})
}

func (c *caller) refusedBy(node, hint api.NodeID) {
	c.repliedBy(node, &wire.Reply{Error: &api.Error{Code: api.Error_NOT_LEADER, Leader: hint}})
}

func (c *caller) hasAsked(want ...api.NodeID) {
	c.t.Helper()
	if !slices.Equal(c.asked, want) {
		c.t.Fatalf("asked %v, want %v", c.asked, want)
	}
	c.asked = nil
}

func TestAHintIsFollowedAndTheLeaderRemembered(t *testing.T) {
	c := newCaller(t)
	c.refusedBy(1, 3)
	c.hasAsked(3)
	c.repliedBy(3, &wire.Reply{})
	c.call()
	c.hasAsked(3)
}

func TestAFollowerThatAnswersIsNotTakenForTheLeader(t *testing.T) {
	c := newCaller(t)
	c.repliedBy(2, &wire.Reply{Follower: true})
	c.call()
	c.hasAsked(1)
}

func TestReplicasThatPointAtEachOtherAreNotChasedWithoutPause(t *testing.T) {
	c := newCaller(t)
	for node := api.NodeID(1); len(c.asked) < 100; node = 3 - node {
		before := len(c.asked)
		if c.refusedBy(node, 3-node); len(c.asked) == before {
			break
		}
	}
	// After three hints comes one probe of all replicas, and then nothing until a pause has passed.
	c.hasAsked(2, 1, 2, 1, 2, 3)
	c.tickAt(time.Millisecond)
	c.hasAsked()
	c.tickAt(25 * time.Millisecond)
	if len(c.asked) == 0 {
		t.Error("the search has stopped")
	}
}

func TestCallsLeaveADeadNodeAtOnce(t *testing.T) {
	c := newCaller(t)
	c.peers[1] = liveness.Peer{Watched: true, Down: true}
	c.HealthChanged(1)
	c.hasAsked(2)
	c.refusedBy(2, 1)
	c.hasAsked(1, 2, 3) // a probe
	c.refusedBy(2, 1)
	c.hasAsked()
	c.call()
	c.hasAsked(2)
}

func TestOthersAreAskedOnlyIfTheSilentNodesHealthIsUnknown(t *testing.T) {
	c := newCaller(t)
	c.tickAt(slowAfter)
	c.hasAsked(2, 3)
	c.peers[1] = liveness.Peer{Watched: true}
	c.tickAt(2 * slowAfter)
	c.hasAsked()
	c.tickAt(resendAfter)
	c.hasAsked(1)
}

// All nodes send heartbeats to the catalog, so a busy one would get all their probes and searches too.
func TestASlowAnswerToAHeartbeatIsNoSignOfTrouble(t *testing.T) {
	c := newCaller(t)
	c.repliedBy(1, &wire.Reply{})
	heartbeat := &wire.CatalogRequest{Op: &wire.CatalogRequest_Heartbeat{Heartbeat: &wire.Heartbeat{}}}
	c.Call(0, shard, &wire.Request{Op: &wire.Request_Catalog{Catalog: heartbeat}}, 2*time.Second, func(*wire.Reply) {})
	c.hasAsked(1)
	c.tickAt(4 * slowAfter)
	c.hasAsked()
	c.tickAt(6 * slowAfter)
	c.hasAsked(2, 3)
}

func TestTheProbesOfALeaderThatStaysSlowGrowRarer(t *testing.T) {
	c := newCaller(t)
	c.repliedBy(1, &wire.Reply{})
	c.Call(0, shard, &wire.Request{}, time.Minute, func(*wire.Reply) {})
	probes := 0
	for c.now < 10*time.Second {
		c.asked = nil
		if c.tickAt(c.now + slowProbeInterval); slices.Contains(c.asked, 2) {
			probes++
			c.refusedBy(2, 1)
			c.refusedBy(3, 1)
		}
	}
	if probes < 20 || probes > 50 {
		t.Errorf("%d probes in ten seconds", probes)
	}
}

func TestASilentStrangerIsMissedAndAskedAgainOnceADetourIsFound(t *testing.T) {
	c := newCaller(t)
	if c.tickAt(slowAfter); !slices.Contains(c.missed, 1) {
		t.Fatalf("missed %v", c.missed)
	}
	c.hasAsked(2, 3)
	c.HealthChanged(1)
	c.hasAsked(1)
}

func TestACallEndsOnceAndLeavesNothing(t *testing.T) {
	c := newCaller(t)
	c.tickAt(time.Second)
	c.repliedBy(1, &wire.Reply{})
	c.tickAt(2 * time.Second)
	if len(c.replies) != 1 || c.replies[0].Error.GetCode() != api.Error_UNAVAILABLE || len(c.open)+len(c.router.Calls()) > 0 {
		t.Errorf("replies %v, with %d calls left", c.replies, len(c.open))
	}
}

func BenchmarkCall(b *testing.B) {
	c := newCaller(&testing.T{})
	req, done := &wire.Request{}, func(*wire.Reply) {}
	answer := &wire.Envelope{Body: &wire.Envelope_Reply{Reply: &wire.Reply{}}}
	b.ReportAllocs()
	for n := 0; b.Loop(); n++ {
		c.Call(0, shard, req, time.Second, done)
		answer.Call, c.asked = c.id, c.asked[:0]
		c.Receive(1, answer)
		if n%1000 == 0 {
			c.Tick()
		}
	}
}

func TestFollowersAreAskedLaterWhileAllAnswersAreLate(t *testing.T) {
	c := newCaller(t)
	for range 20 {
		c.now += 2 * slowAfter
		c.repliedBy(1, &wire.Reply{})
		for range 9 { // Ten calls at a time, since lateness is forgotten as time passes.
			c.late.note(2*slowAfter, c.now)
		}
		c.call()
	}
	c.asked = nil
	c.tickAt(c.now + 2*slowAfter)
	c.hasAsked()
	c.repliedBy(1, &wire.Reply{})

	c.now += 5 * time.Second
	c.call()
	c.tickAt(c.now + slowAfter)
	c.hasAsked(1, 2, 3)
}

func TestAShardThatStaysWithoutALeaderIsSeldomProbed(t *testing.T) {
	c, tries, joined := newCaller(t), 0, &api.Delta{Since: 1, Version: 2}
	for id := range api.NodeID(100) {
		joined.Nodes = append(joined.Nodes, &api.Node{Id: id + 1})
	}
	c.view = c.view.Apply(joined)
	for c.now < 4*time.Second {
		for len(c.asked) > 0 {
			if c.now >= 2*time.Second {
				tries++
			}
			node := c.asked[0]
			c.asked = c.asked[1:]
			c.refusedBy(node, 0)
		}
		if c.tickAt(c.now + 50*time.Millisecond); len(c.open) == 0 {
			c.call()
		}
	}
	if tries == 0 || tries > 18 {
		t.Errorf("%d tries in two seconds", tries)
	}
}

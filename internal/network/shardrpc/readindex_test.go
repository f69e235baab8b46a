package shardrpc

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/liveness"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const term = 5

// newReader has begun a read, of a shard whose nodes are its neighbours.
func newReader(t *testing.T) *caller {
	c := newCaller(t)
	c.repliedBy(1, &wire.Reply{})
	c.replies = nil
	for node := range api.NodeID(3) {
		c.peers[node+1] = liveness.Peer{Watched: true}
	}
	c.read()
	c.hasAsked(2, 3, 1)
	return c
}

func (c *caller) read() {
	read := &wire.Request{Op: &wire.Request_Read{Read: &wire.Read{}}}
	c.Call(0, shard, read, time.Second, func(reply *wire.Reply) { c.replies = append(c.replies, reply) })
}

func (c *caller) answeredBy(node api.NodeID, followers ...api.ReplicaID) {
	c.Receive(node, &wire.Envelope{Call: c.id, Leadership: &wire.Leadership{Term: term, Followers: followers}, Body: &wire.Envelope_Reply{Reply: &wire.Reply{}}})
}

func (c *caller) followerSays(replica api.ReplicaID, current api.Term) {
	c.Receive(2, &wire.Envelope{Call: c.id, Body: &wire.Envelope_ReadIndex{ReadIndex: &wire.ReadIndex{From: replica, Ack: true, Current: current}}})
}

func (c *caller) hasReplies(want int) {
	c.t.Helper()
	if len(c.replies) != want {
		c.t.Fatalf("%d replies, want %d", len(c.replies), want)
	}
}

func TestALeadershipStandsOnceAMajorityKnowsNoLaterTerm(t *testing.T) {
	c := newReader(t)
	c.answeredBy(1, 2, 3)
	c.hasReplies(0)
	c.followerSays(2, term+1)
	c.hasReplies(0)
	c.followerSays(3, term)
	c.hasReplies(1)
	c.followerSays(3, term)
	c.answeredBy(1, 2, 3)
	c.hasReplies(1)
}

func TestFollowersMayAnswerBeforeTheLeaderAndFromAnEarlierTerm(t *testing.T) {
	c := newReader(t)
	c.followerSays(2, term-1)
	c.hasReplies(0)
	c.answeredBy(1, 2, 3)
	c.hasReplies(1)
}

func TestOnlyTheLeadershipsOwnVotersCountAndEachOnce(t *testing.T) {
	c := newReader(t)
	c.answeredBy(1, 2, 4, 5) // In the middle of a move that the caller has not heard of.
	c.followerSays(2, term)
	c.followerSays(2, term)
	c.followerSays(3, term)
	c.hasReplies(0)
	c.followerSays(4, term)
	c.hasReplies(1)
}

func TestALoneVoterNeedsNobody(t *testing.T) {
	c := newReader(t)
	c.answeredBy(1)
	c.hasReplies(1)
}

func TestAnAnswerToAnEarlierCallDoesNotCount(t *testing.T) {
	c := newReader(t)
	earlier := c.id
	c.read()
	c.Receive(2, &wire.Envelope{Call: earlier, Body: &wire.Envelope_ReadIndex{ReadIndex: &wire.ReadIndex{From: 2, Ack: true, Current: term}}})
	c.answeredBy(1, 2, 3)
	c.hasReplies(0)
}

func TestALeaderWhoseLeadershipIsNotBorneOutMustConfirmItself(t *testing.T) {
	c := newReader(t)
	first := c.last
	c.answeredBy(1, 2, 3)
	c.tickAt(checkWithin)
	c.hasAsked(1)
	if !first.CallerChecks || c.last.CallerChecks {
		t.Fatal("only the first try may offer to check, and its envelope must not change")
	}
	c.answeredBy(1, 2, 3)
	c.hasReplies(0)
	c.repliedBy(1, &wire.Reply{})
	c.hasReplies(1)
}

func TestALateLeadershipIsNotTakenOnceTheCallHasMovedOn(t *testing.T) {
	c := newReader(t)
	c.followerSays(2, term)
	c.refusedBy(1, 3)
	c.hasAsked(3)
	c.answeredBy(1, 2, 3)
	c.hasReplies(0)
}

func TestFollowersAreNotAskedUnlessAllAreLiveNeighbours(t *testing.T) {
	for _, peer := range []liveness.Peer{{}, {Watched: true, Down: true}} {
		c := newReader(t)
		c.peers[3] = peer
		c.read()
		if c.hasAsked(1); c.last.CallerChecks {
			t.Error("the leader was told not to confirm itself")
		}
	}
}

func TestASlowLeadersAnswerStandsThoughTheReadWasSentAgain(t *testing.T) {
	c := newReader(t)
	c.followerSays(2, term)
	c.tickAt(resendAfter)
	if c.hasAsked(1); !c.last.CallerChecks {
		t.Error("the copy differs, so the leader would serve it too")
	}
	c.answeredBy(1, 2, 3)
	c.hasReplies(1)
}

func TestCopiesToALiveLeaderGrowRarer(t *testing.T) {
	c := newReader(t)
	c.tickAt(time.Second)
	c.asked = nil
	c.Call(0, shard, &wire.Request{}, 5*time.Second, func(*wire.Reply) {})
	for c.now < 6*time.Second {
		c.tickAt(c.now + 50*time.Millisecond)
	}
	if copies := len(slices.DeleteFunc(c.asked, func(node api.NodeID) bool { return node != 1 })); copies != 4 {
		t.Errorf("in 5 s the leader was sent %d copies", copies)
	}
}

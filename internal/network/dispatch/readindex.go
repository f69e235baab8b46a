package dispatch

import (
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// The rival of leader leases: the client asks a shard's followers for their terms while it asks the leader for a page.
// The leader answers unconfirmed, and the page stands once a majority of its voters, asked after the call began,
// has known no later term. Otherwise the query is sent again, for the leader to make the round.

var (
	// asksOne asks only as many followers as a majority needs. That saves packets, and waits for whichever is asked.
	asksOne    = os.Getenv("LEDGERLINE_LOOKUPS") == "client-one"
	clientAsks = os.Getenv("LEDGERLINE_LOOKUPS") == "client" || asksOne
)

// checkWithin is how long a page waits for the followers' answers.
const checkWithin = 25 * time.Millisecond

// check is one query's round.
type check struct {
	// answers has room for all that were asked for, so those that come late hold up nobody.
	answers inbox
	asked   int
}

// askFollowers begins the round with a call's first try, and reports whether it may find a majority.
// Later tries follow a redirect or a failure, so they leave the round to the leader.
func (k *call) askFollowers(leader api.NodeID) bool {
	c := k.check
	if c.answers != nil {
		return false
	}
	members := k.owner.View().Shard(k.request.Shard).GetMembers()
	c.answers = make(inbox, len(members))
	needed, first := len(members)/2, rand.IntN(max(len(members), 1))
	for i := range members {
		m := members[(first+i)%len(members)]
		if m.Node == leader || asksOne && c.asked == needed {
			continue
		}
		link := k.owner.link(m.Node)
		if link.suspect.Load() {
			continue
		}
		_, err := link.send(&api.NativeRequest{AskTerm: m.Replica}, c.answers)
		if err == nil {
			c.asked++
			k.stripe.flushLater(link)
		}
	}
	return c.asked >= needed
}

// bearsOut waits for a majority of a leader's voters to know no later term.
func (c *check) bearsOut(leadership *api.TermOf) bool {
	missing := (len(leadership.Replicas) + 1) / 2 // besides the leader
	var timeout <-chan time.Time
	for ; missing > 0 && c.asked >= missing; c.asked-- {
		if timeout == nil && len(c.answers) == 0 {
			timer := time.NewTimer(checkWithin)
			defer timer.Stop()
			timeout = timer.C
		}
		select {
		case e := <-c.answers:
			if agrees(e.reply.GetTerm(), leadership) {
				missing--
			}
		case <-timeout:
			return false
		}
	}
	return missing == 0
}

func agrees(follower, leadership *api.TermOf) bool {
	return len(follower.GetReplicas()) == 1 && slices.Contains(leadership.Replicas, follower.Replicas[0]) &&
		follower.Term <= leadership.Term && follower.VectorHash == leadership.VectorHash
}

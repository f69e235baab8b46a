package dispatch

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/router"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
)

// To refuse a lookup costs a node a good part of what an answer does, and a follower has attested for it too. So a large enough
// flood leaves no time for answers, however many are refused. While a lane refuses most of a client's lookups, the client therefore
// sends it only about twice as many as it has lately answered, and refuses the others itself.
//
// A lane draws lots among the lookups of one account, whatever their shards and keys. So the client refuses only calls that would
// most likely have been refused anyway. No other refusal counts, and a gateway, whose calls are on many accounts, refuses none.
// journal/bugs/bug-surge-collapses-a-lane.md has the measurements.

const (
	// For each answer so many lookups are sent, and spareLookups besides. At least one in leastSent is, so that a recovery soon shows.
	sentPerAnswer, spareLookups, leastSent = 2, 16, 16
	// The client refuses nothing once the lane has not for this long.
	throttleFor = 100 * time.Millisecond
	// The counts halve in this time, and are kept for so many of those after the last refusal.
	throttleHalfLife, throttleHalfLives = 200 * time.Millisecond, 5
)

// throttle is what a link knows of the refusals of its connection's lane.
type throttle struct {
	// until is when it stops refusing. It may be read without the link's lock, which the rest is under.
	until atomic.Int64
	// ended counts the lookups that either side has refused, and those that were answered.
	ended, answered float64
	countedAt       time.Duration
	// credit gathers the share of each lookup that is to be sent.
	credit float64
}

// heard takes the reply to a lookup.
func (t *throttle) heard(refused bool, now time.Duration) {
	if refused {
		t.until.Store(int64(now + throttleFor))
	}
	if until := time.Duration(t.until.Load()); until == 0 || now >= until+throttleHalfLives*throttleHalfLife {
		return
	}
	if t.count(now); !refused {
		t.answered++
	}
}

func (t *throttle) count(now time.Duration) {
	left := math.Exp2(-float64(max(now-t.countedAt, 0)) / float64(throttleHalfLife))
	t.ended, t.answered, t.countedAt = t.ended*left+1, t.answered*left, now
}

// refuses decides on a lookup.
func (t *throttle) refuses(now time.Duration) bool {
	if now >= time.Duration(t.until.Load()) {
		return false
	}
	t.credit += min(max((sentPerAnswer*t.answered+spareLookups)/t.ended, 1.0/leastSent), 1)
	if t.credit >= 1 {
		t.credit--
		return false
	}
	t.count(now)
	return true
}

// throttles reports whether a call is a lookup that this link's throttle is about. A link may carry the calls of other lanes too.
func (l *link) throttles(k *call) bool {
	open := l.open.Load()
	return (k.request.Query != nil || k.request.Get != nil) && k.request.NextHop == 0 && l.owner.config.Local == nil &&
		open != nil && api.LaneOf(k.request.Shard, open.lanes) == open.lane
}

// refusedByLane reports whether a reply is from a leader's admission, which alone names its own node beside such a refusal.
func (l *link) refusedByLane(reply *api.NativeReply) bool {
	return reply.Error.GetCode() == api.Error_OVERLOADED && reply.Leader == l.node
}

// holdBack returns the refusal of a call's first try, or nil if that is to be sent.
func (l *link) holdBack(k *call, t router.Try) *api.Error {
	if l.throttle.until.Load() == 0 || !t.ToLeader() || l.suspect.Load() || !l.throttles(k) {
		return nil
	}
	l.mu.Lock()
	refuses := l.throttle.refuses(l.owner.timer.now())
	l.mu.Unlock()
	if !refuses {
		return nil
	}
	cause.Process.Refuse(cause.Lookup, cause.LaneBusy)
	refusal := api.Errorf(api.Error_OVERLOADED, "node %d is overloaded, and refuses most lookups; slow down and try again", l.node)
	refusal.RetryAfterMs = 50 + rand.Uint32N(100) // As in the node's own.
	return refusal
}

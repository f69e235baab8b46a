package query

import (
	"bytes"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
)

// A total of many rows costs hundreds of times what a page does. If all of them went on side by side, too many would all
// run out of time together. Their callers would then take the values for too large, and each would scan the table instead.
// So a total that needs more than its first stretch waits for a turn, oldest first, and is refused if it waits for long.

const (
	// So many totals have a turn at once, each of another value, so that a huge value does not hold up the others.
	maxTurns = 4
	// A total whose checks have taken so long is only waiting, as for a locked record, and keeps no other from its turn.
	idleTurn = 100 * time.Millisecond
	// A total waits for its turn for one part in so many of its time.
	waitingShare = 4
	// A total that has had the shard to itself for so long in all has shown that its value is large.
	longTurn = time.Second
)

// turn is one total's place among those of its shard.
type turn struct {
	// resume is nil unless it waits, which it does until refuseAt.
	resume   func()
	refuseAt time.Duration
	// Once it has its turn, that began at since, and its last round ended at activeAt.
	has             bool
	since, activeAt time.Duration
	// own counts its rounds since then. The shard's totals had made roundsBefore.
	own, roundsBefore int
}

// inTurn calls resume, now or once the total has its turn.
func (sc *scan) inTurn(resume func()) {
	t, now := &sc.total.turn, sc.server.env.Now()
	if t.has {
		t.activeAt, t.own = now, t.own+1
		sc.server.roundsInTurn++
		resume()
		return
	}
	t.resume, t.refuseAt = resume, now+(sc.req.Deadline-now)/waitingShare
	sc.server.giveTurns()
}

// giveTurns must be called when a turn may have ended, and at each tick.
func (s *Server) giveTurns() {
	s.dropEndedTotals()
	now := s.env.Now()
	var values [][]byte
	for _, sc := range s.totals {
		t := &sc.total.turn
		if t.has && now-t.activeAt < idleTurn {
			values = append(values, sc.plan.Value)
		}
	}
	for _, sc := range s.totals {
		t := &sc.total.turn
		switch {
		case t.resume == nil:
		case len(values) < maxTurns && !slices.ContainsFunc(values, func(v []byte) bool { return bytes.Equal(v, sc.plan.Value) }):
			s.env.After(0, t.resume)
			t.resume, t.has, t.since, t.activeAt, t.roundsBefore = nil, true, now, now, s.roundsInTurn
			values = append(values, sc.plan.Value)
		case now >= t.refuseAt:
			s.env.After(0, sc.refuseTotal)
			t.resume = nil
		}
	}
}

// crowdedOut reports whether a total that has run out of time may have done so only because of others.
// That is so if they have made most of the rounds of its turn, unless its own share of that was long all the same.
func (sc *scan) crowdedOut() bool {
	t := &sc.total.turn
	all := sc.server.roundsInTurn - t.roundsBefore
	return t.has && all > 2*t.own && (sc.server.env.Now()-t.since)*time.Duration(t.own)/time.Duration(all) < longTurn
}

func (sc *scan) refuseTotal() {
	if !sc.req.Answered() {
		sc.req.Fail(shard.Overloaded(sc.server.env, cause.Lookup, cause.ShardRequests, "shard %d has too many large counts to make", sc.server.state.ID))
	}
}

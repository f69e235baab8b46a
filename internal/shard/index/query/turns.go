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
	// So many totals have a turn at once for their first rounds, and so many for all the rest. So huge ones do not hold up the others.
	firstTurns, firstRounds, laterTurns = 2, 16, 4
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
	// later says that it has had its first rounds.
	later bool
}

// inTurn calls resume, now or once the total has its turn.
func (sc *scan) inTurn(resume func()) {
	t, now := &sc.total.turn, sc.server.env.Now()
	if t.has {
		t.activeAt, t.own = now, t.own+1
		if sc.server.roundsInTurn++; t.later || t.own%firstRounds != 0 || sc.server.firstTurnMayLast() {
			resume()
			return
		}
		*t = turn{later: true}
	}
	t.resume, t.refuseAt = resume, now+(sc.req.Deadline-now)/waitingShare
	sc.server.giveTurns()
}

// firstTurnMayLast reports whether the later turns are all taken, while no total waits for a first one. Those may be held for many
// seconds, so a total of middling size would be refused for want of one.
func (s *Server) firstTurnMayLast() bool {
	s.dropEndedTotals()
	later := 0
	for _, sc := range s.totals {
		switch t := &sc.total.turn; {
		case t.resume != nil && !t.later:
			return false
		case t.has && t.later:
			later++
		}
	}
	return later >= laterTurns
}

// giveTurns must be called when a turn may have ended, and at each tick.
func (s *Server) giveTurns() {
	s.dropEndedTotals()
	now := s.env.Now()
	var holders []*scan
	var first, later int
	hold := func(sc *scan) {
		if holders = append(holders, sc); sc.total.turn.later {
			later++
		} else {
			first++
		}
	}
	for _, sc := range s.totals {
		if t := &sc.total.turn; t.has && now-t.activeAt < idleTurn {
			hold(sc)
		}
	}
	for _, sc := range s.totals {
		t := &sc.total.turn
		switch hasRoom := t.later && later < laterTurns || !t.later && first < firstTurns; {
		case t.resume == nil:
		case hasRoom && !slices.ContainsFunc(holders, sc.isLike):
			s.env.After(0, t.resume)
			t.resume, t.has, t.since, t.activeAt, t.roundsBefore = nil, true, now, now, s.roundsInTurn
			hold(sc)
		case now >= t.refuseAt:
			s.env.After(0, sc.refuseTotal)
			t.resume = nil
		}
	}
}

// isLike reports whether another total makes about the same work. Two such would end no sooner side by side.
func (sc *scan) isLike(other *scan) bool {
	a, b := sc.plan, other.plan
	return bytes.Equal(a.Lo, b.Lo) && bytes.Equal(a.Hi, b.Hi) && a.Whole == b.Whole && a.Filtered() == b.Filtered()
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

package query

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/sys/fifo"
)

// A page whose sources' leases have run out makes a call for nearly every row, which is fifty times its usual work.
// If every page did, the node would be too busy to renew the leases, and would stay so. Hence such pages take turns.
// One that waits loses little, for once the leases are back it has nothing to check. journal/bugs/bug-index-node-without-leases.md has the story.

const (
	// A page needs a turn if it would check more rows than this.
	fewUnleased = 8
	// So many pages have a turn at once. A turn ends after maxUnleasedTurn, so that a source which is down holds up no others.
	unleasedTurns   = 4
	maxUnleasedTurn = 50 * time.Millisecond
)

type unleasedScans struct {
	turns int
	// Open requests bound those that wait.
	waiting []unleasedScan
}

type unleasedScan struct {
	req  *shard.Request
	plan plan
	done func(page)
}

// joinUnleased takes over a scan that needs a turn, and reports whether it did.
func (s *Server) joinUnleased(req *shard.Request, p plan, done func(page)) bool {
	if !s.needsTurn(p) {
		return false
	}
	s.unleased.waiting = append(s.unleased.waiting, unleasedScan{req, p, done})
	s.startUnleased()
	return true
}

// needsTurn is false of a page that would check its rows under any lease.
func (s *Server) needsTurn(p plan) bool {
	if p.Whole || p.Filtered() || !s.entries.LacksLeases() {
		return false
	}
	rows, unchecked := 0, 0
	s.entries.Scan(p.Plan, p.Lo, p.Hi, func(_ state.Entry, trusted bool) bool {
		if rows++; !trusted {
			unchecked++
		}
		return rows < p.Limit && unchecked <= fewUnleased
	})
	return unchecked > fewUnleased
}

func (s *Server) startUnleased() {
	for u := &s.unleased; len(u.waiting) > 0 && u.turns < unleasedTurns; {
		next := fifo.Pop(&u.waiting)
		switch {
		case next.req.Abandoned():
			next.req.Fail(api.Errorf(api.Error_UNAVAILABLE, "the request was cancelled"))
		case s.needsTurn(next.plan):
			s.takeUnleasedTurn(next)
		default:
			s.startScan(next.req, next.plan, usualRecordBytes, next.done)
		}
	}
}

func (s *Server) takeUnleasedTurn(next unleasedScan) {
	s.unleased.turns++
	ended := false
	endTurn := func() {
		if !ended {
			ended = true
			s.unleased.turns--
			s.startUnleased()
		}
	}
	s.env.After(maxUnleasedTurn, endTurn)
	s.startScan(next.req, next.plan, usualRecordBytes, func(pg page) {
		next.done(pg)
		endTurn()
	})
}

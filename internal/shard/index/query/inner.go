package query

import (
	"bytes"
	"sync"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
)

// An inner page begins inside its value, at a bound or a cursor. Hardly any two are alike, so they are not shared. Those of a busy value
// also miss the top-N cache once they are late, and then cost many times what its first page does. If they all stood in the lane's queue, each
// first page would wait behind them for seconds, with the thousands of queries that share it. Those would fill the shard, and keep out its changes.
//
// So only a few inner pages wait for the lane or at its gate. The others wait in a line of their own, which refuses them once it is long.
// That line moves by a few in each of the lane's turns, so it takes least from a lane that is furthest behind.
// journal/bugs/bug-top-merchants-pages-collapse.md has the measurements.

// innerAtOnce is how many pages may have left that line and not yet begun.
const innerAtOnce = 8

func (p plan) isInner() bool {
	if p.Descending {
		return !p.Total && bytes.HasPrefix(p.Hi, p.Value)
	}
	return !p.Total && len(p.Lo) > len(p.Value)
}

// mustLineUp lets an inner page pass the line while the shard keeps up, or a line that had once formed might never end.
// So does one that is costly even then. The gate bounds those, and they would keep the cheap ones' turns while they wait there.
func (s *Server) mustLineUp(p plan) bool {
	alwaysCostly := s.checksEveryRow(p) && p.Limit > fewRows
	return p.isInner() && !alwaysCostly && (s.queuedScans >= innerAtOnce || s.entries.LacksLeases())
}

// lineUp calls begin once an inner page has its turn, unless the request is answered first.
func (s *Server) lineUp(req *shard.Request, p plan, begin func(plan)) {
	if s.innerLine == nil {
		s.innerLine = sched.NewGate(s.env, func(f func()) { s.env.After(0, f) })
		s.innerLine.Limit = innerAtOnce
	}
	req.Timeline.Await(shard.AwaitsLane, s.env)
	s.innerLine.Join(sched.Entrant{
		Account: req.Account, Request: req, Deadline: req.Deadline, Rows: 1,
		Enter: func(hold sched.Hold) {
			if p.endTurn = sync.OnceFunc(func() { s.innerLine.Release(hold) }); req.Answered() {
				p.leaveLine()
			} else {
				begin(p)
			}
		},
		Refuse: func() {
			if !req.Answered() {
				req.Fail(shard.Overloaded(s.env, cause.Lookup, cause.ShardRequests, "shard %d has too many pages with bounds or cursors to make", s.state.ID))
			}
		},
	})
}

// leaveLine is called when a page no longer waits for the lane. If it never is, the page's turn lapses.
func (p plan) leaveLine() {
	if p.endTurn != nil {
		p.endTurn()
	}
}

package query

import (
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
)

// A page that checks nearly every row is fifty times the usual work. That is so of full and filtered pages, and of any page
// whose sources' leases have run out. If all of those began at once, the nodes would be too busy to finish them or to renew the leases,
// and would stay so. Hence they wait for room at their lane's gate (sched/gate.go), as do the pages of a spread value.
// One that waits for lack of leases loses little, for once they are back it has nothing to check.

// A page is costly if it reads more rows than this at other shards.
const fewRows = 8

// joinCostly takes over a scan that is costly, and reports whether it did. A part of a spread value's page has been admitted with the whole.
func (s *Server) joinCostly(req *shard.Request, p plan, done func(page)) bool {
	rows := s.rowsToCheck(p)
	if rows <= fewRows || req.GetBucket() != nil || s.entries.Width(p.Value) > 1 {
		return false
	}
	s.fanOut(req, rows, func() { s.scanNow(req, p, usualRecordBytes, done) })
	return true
}

// fanOut runs work that reads some rows at other shards, unless its request is answered first.
func (s *Server) fanOut(req *shard.Request, rows int, work func()) {
	if rows <= fewRows {
		s.env.Share(req, work)
		return
	}
	if s.windows.atGate == nil {
		s.windows.atGate = map[*shard.Request]bool{}
	}
	s.windows.atGate[req] = true
	s.env.FanOut(req, rows, func() {
		if delete(s.windows.atGate, req); !req.Answered() {
			work()
		}
	})
}

// rowsToCheck guesses how many rows a scan's first round will check. It leaves out those with marks, which are few.
func (s *Server) rowsToCheck(p plan) int {
	if !s.checksEveryRow(p) && !s.meetsUnleased(p) {
		return 0
	}
	return min(p.Limit, maxChecks)
}

// checksEveryRow reports whether a page reads its rows at their sources even under leases.
func (s *Server) checksEveryRow(p plan) bool {
	return p.Whole || p.Filtered() || s.state.Index.Definition.CheckOnRead
}

// meetsUnleased reports whether more than a few of a page's rows lack a lease.
func (s *Server) meetsUnleased(p plan) bool {
	if !s.entries.LacksLeases() {
		return false
	}
	rows, unchecked := 0, 0
	s.entries.Scan(p.Plan, p.Lo, p.Hi, func(_ state.Entry, trusted bool) bool {
		if rows++; !trusted {
			unchecked++
		}
		return rows < p.Limit && unchecked <= fewRows
	})
	return unchecked > fewRows
}

package query

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
)

// Pages of large records are read one at a time. Side by side they would finish no sooner, but
// would each hold megabytes, and put them all in the links ahead of the other lookups' messages.

const (
	// A scan is large if one round of its checks may fetch this much.
	largePageBytes = MaxPageBytes / 2
	// maxLargeTurn keeps a page that waits for a source, or has failed, from holding up the rest.
	maxLargeTurn = 20 * time.Millisecond
)

// largeScans are the scans that wait for their turn. Open requests bound them.
type largeScans struct {
	waiting []largeScan
	running bool
}

type largeScan struct {
	req         *shard.Request
	plan        plan
	recordBytes int
	done        func(page)
}

// scanAgain starts a scan anew, with more room for each record, after a round that checked this many rows.
func (s *Server) scanAgain(next largeScan, checks int) {
	if next.recordBytes*checks < largePageBytes {
		s.startScan(next.req, next.plan, next.recordBytes, next.done)
		return
	}
	s.large.waiting = append(s.large.waiting, next)
	s.startNextLarge()
}

func (s *Server) startNextLarge() {
	for !s.large.running && len(s.large.waiting) > 0 {
		next := s.large.waiting[0]
		s.large.waiting[0] = largeScan{}
		s.large.waiting = s.large.waiting[1:]
		if next.req.Answered() {
			continue
		}
		s.large.running = true
		ended := false
		endTurn := func() {
			if !ended {
				ended = true
				s.large.running = false
				s.startNextLarge()
			}
		}
		s.env.After(maxLargeTurn, endTurn)
		s.startScan(next.req, next.plan, next.recordBytes, func(pg page) {
			next.done(pg)
			endTurn()
		})
	}
}

package query

import (
	"bytes"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/fifo"
)

// An account's pages of large records are read one at a time. Side by side they would finish no sooner,
// but would each hold megabytes, and put them all in the links ahead of the other lookups' messages.
// Even one delays the lookups that meet it, so while other accounts use the lane, each is followed by a rest.

const (
	// A scan is large if one round of its checks may fetch this much.
	largePageBytes = MaxPageBytes / 2
	// While other accounts use the lane, a large scan fetches no more in a round than an ordinary one may.
	sharedRoundBytes = maxChecks * usualRecordBytes
	// maxLargeTurn keeps a page that waits for a source, or has failed, from holding up the rest.
	maxLargeTurn = 20 * time.Millisecond
)

// largeScans are an account's scans that wait for their turn. Open requests bound them.
// It exists from the first one's turn until the rest after the last.
type largeScans struct {
	waiting []largeScan
	// The scan that came last was of this value, and needed this room for each record.
	value       []byte
	recordBytes int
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
	account := next.req.Account
	queue, busy := s.large[account]
	if !busy {
		queue = &largeScans{}
		s.large[account] = queue
	}
	queue.waiting = append(queue.waiting, next)
	queue.value, queue.recordBytes = next.plan.Value, next.recordBytes
	if !busy {
		s.startNextLarge(account)
	}
}

// joinLarge queues a scan that is like the account's last large one, and reports whether it did.
// To find out again that the records are large, every source would have to read one.
func (s *Server) joinLarge(req *shard.Request, p plan, done func(page)) bool {
	queue := s.large[req.Account]
	if queue == nil || len(queue.waiting) == 0 || !p.Whole || p.Limit*queue.recordBytes < largePageBytes || !bytes.Equal(p.Value, queue.value) {
		return false
	}
	queue.waiting = append(queue.waiting, largeScan{req, p, queue.recordBytes, done})
	return true
}

func (s *Server) startNextLarge(account uint64) {
	queue := s.large[account]
	for len(queue.waiting) > 0 {
		next := fifo.Pop(&queue.waiting)
		if !next.req.Abandoned() {
			s.takeTurn(account, next)
			return
		}
		next.req.Fail(api.Errorf(api.Error_UNAVAILABLE, "the request was cancelled"))
	}
	delete(s.large, account)
}

func (s *Server) takeTurn(account uint64, next largeScan) {
	began, ended := s.env.Now(), false
	endTurn := func() {
		if !ended {
			ended = true
			s.env.After(s.env.RestAfter(account, s.env.Now()-began), func() { s.startNextLarge(account) })
		}
	}
	s.env.After(maxLargeTurn, endTurn)
	if s.env.RestAfter(account, maxLargeTurn) > 0 {
		next.plan.roundBytes = sharedRoundBytes
	}
	s.startScan(next.req, next.plan, next.recordBytes, func(pg page) {
		next.done(pg)
		endTurn()
	})
}

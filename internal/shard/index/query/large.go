package query

import (
	"bytes"
	"cmp"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
)

// An account's pages of large records are read one at a time. Side by side they would finish no sooner,
// but would each hold megabytes, and put them all in the links ahead of the other lookups' messages.
// Even one delays the lookups that meet it, so while other accounts use the lane, each is followed by a rest.

const (
	// A scan is large if one round of its checks may fetch this much.
	largePageBytes = MaxPageBytes / 2
	// While other accounts use the lane, a large scan fetches no more in a round than an ordinary one may.
	sharedRoundBytes = maxChecks * usualRecordBytes
	// A scan that still waits with one part in so many of its time left is refused. In a crowd every turn would otherwise
	// go to one that is about to time out.
	readingShare = 3
)

// largeScans are an account's scans that wait for their turn.
type largeScans struct {
	count int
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
	s.queueLarge(next)
}

// joinLarge queues a scan that is like the account's last large one, and reports whether it did.
// To find out again that the records are large, every source would have to read one.
func (s *Server) joinLarge(req *shard.Request, p plan, done func(page)) bool {
	queued := s.large[req.Account]
	if queued == nil || !p.Whole || p.Limit*queued.recordBytes < largePageBytes || !bytes.Equal(p.Value, queued.value) {
		return false
	}
	s.queueLarge(largeScan{req, p, queued.recordBytes, done})
	return true
}

func (s *Server) queueLarge(next largeScan) {
	account := next.req.Account
	queued := cmp.Or(s.large[account], &largeScans{})
	s.large[account] = queued
	queued.count, queued.value, queued.recordBytes = queued.count+1, next.plan.Value, next.recordBytes
	leave := s.refuseIfLate(next.req)
	s.env.Schedule(cause.Lookup, next.req, func(finish func()) {
		leave()
		queued.count--
		if queued.count == 0 {
			delete(s.large, account)
		}
		if next.req.Abandoned() {
			finish()
			next.req.Fail(api.Errorf(api.Error_UNAVAILABLE, "the request was cancelled"))
			return
		}
		if s.env.Allowance(cause.Lookup, account) < 1 {
			next.plan.roundBytes = sharedRoundBytes
		}
		s.startScan(next.req, next.plan, next.recordBytes, func(pg page) {
			next.done(pg)
			finish()
		})
	})
}

// refuseIfLate returns what ends a request's wait. Its timer does not keep the request after that.
func (s *Server) refuseIfLate(waiting *shard.Request) (leave func()) {
	left := waiting.Deadline - s.env.Now()
	s.env.After(left-left/readingShare, func() {
		if waiting != nil && !waiting.Answered() {
			waiting.Fail(shard.Overloaded(s.env, cause.Lookup, cause.ShardRequests, "shard %d has too many pages of large records to read", s.state.ID))
		}
	})
	return func() { waiting = nil }
}

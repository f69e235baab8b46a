// Package consistency finds a replica whose state is not what the log should have made of it.
//
// A check goes through a shard one span of keys at a time, so that no snapshot is held for long.
//
//  1. The leader logs where the span begins. Every replica hashes it as of that entry (hasher.go).
//  2. The leader gathers the checksums (checker.go). The one that a majority of the voters share is right,
//     whether or not it is the leader's own. With no majority nobody is known to be wrong (verdict.go).
//     A recent copy of another replica adds nothing to it (copies.go).
//  3. It logs the verdict. A replica that applies a verdict against itself is rebuilt.
//
// A shard without such a majority is in dispute. Any copy may be the wrong one, so none answers or is
// copied, until an absent voter has returned and decided, or an operator has said which to trust (trust.go).
//
// Verdicts also keep the check's cursor and its findings, so both outlast leaders and restarts.
// The cursor passes a span only once all voters agree on it, so every repair is checked too.
package consistency

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
)

const (
	// DefaultInterval is how often each shard is checked, unless told otherwise.
	DefaultInterval = 24 * time.Hour
	// A checksum that takes longer is given up.
	checkTimeout = 45 * time.Second
	// The leaders of a lane check one span at a time, and rest between two.
	maxRest = time.Second
	// A new leader has cold caches, and a node that has just started has better things to do.
	maxDelay = 10 * time.Minute
)

// Options may be left zero.
type Options struct {
	// Interval is the time from the end of a shard's check to the start of its next.
	Interval time.Duration
	// SpanBytes may be fixed, to cut small shards into many spans.
	SpanBytes int
}

func (o Options) interval() time.Duration { return cmp.Or(o.Interval, DefaultInterval) }
func (o Options) rest() time.Duration     { return min(o.interval()/50, maxRest) }
func (o Options) delay() time.Duration    { return min(o.interval()/10, maxDelay) }

// Counters count a node's part in the checks.
type Counters struct {
	// Differences counts the spans in which a leader found one.
	CheckedBytes, Differences atomic.Uint64
}

// Site is what the checkers and hashers of one lane share.
type Site struct {
	Options
	Lane     *sched.Lane
	Counters *Counters

	// Routine checks take turns in the order of the shards, so that none keeps the others waiting.
	lastShard api.ShardID
	freeAt    time.Duration
}

// isTurnOf lets the shards up to the last one go again only once those after it have had a tick.
func (s *Site) isTurnOf(id api.ShardID, now time.Duration) bool {
	return now >= s.freeAt && (id > s.lastShard || now >= s.freeAt+2*shard.TickInterval)
}

func (s *Site) keepTurn(id api.ShardID, now time.Duration) {
	s.lastShard, s.freeAt = id, now+shard.TickInterval+s.rest()
}

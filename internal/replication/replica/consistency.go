package replica

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A consistency check finds a replica whose state is not what the log should have made of it.
// It goes through a shard one span of keys at a time, so that no snapshot is held for long.
//
//  1. The leader logs where the span begins. Every replica hashes it as of that entry (checksum.go).
//  2. The leader gathers the checksums. The one that a majority of the voters share is right,
//     whether or not it is the leader's own. With no majority nobody is known to be wrong.
//  3. It logs the verdict. A replica that applies a verdict against itself is rebuilt (rebuild.go).
//
// Verdicts also keep the check's cursor and its findings, so both outlast leaders and restarts.
// The cursor passes a span only once all voters agree on it, so every repair is checked too.

const (
	// DefaultCheckInterval is how often each shard is checked, unless told otherwise.
	DefaultCheckInterval = 24 * time.Hour
	// Hashing runs a hundred times slower under load or from disk, and slower still when a lane has
	// many spans at once. So a leader starts small, and sizes its spans to take about spanTime.
	minSpanBytes = 256 << 10
	maxSpanBytes = 16 << 20
	spanTime     = 4 * time.Second
	// A checksum that takes longer is given up.
	checkTimeout     = 45 * time.Second
	askChecksumAfter = 500 * time.Millisecond
	// The leaders of a lane check one span at a time, and rest between two.
	maxCheckRest = time.Second
	// A new leader has cold caches, and a node that has just started has better things to do.
	maxCheckDelay = 10 * time.Minute

	// hostCommand begins the commands that are not the machine's. No protobuf message begins with it.
	hostCommand = 0
)

// CheckOptions may be left zero.
type CheckOptions struct {
	// Interval is the time from the end of a shard's check to the start of its next.
	Interval time.Duration
	// SpanBytes may be fixed, to cut small shards into many spans.
	SpanBytes int
}

func (o CheckOptions) interval() time.Duration { return cmp.Or(o.Interval, DefaultCheckInterval) }
func (o CheckOptions) rest() time.Duration     { return min(o.interval()/50, maxCheckRest) }
func (o CheckOptions) delay() time.Duration    { return min(o.interval()/10, maxCheckDelay) }

// checks is a leader's part.
type checks struct {
	open *comparison
	// Operators' requests, which the replica bounds.
	requests []*shard.Request
	// No routine check begins before this.
	notBefore time.Duration
	spanBytes int
}

// checkTurn deals out a lane's routine checks in the order of the shards, so that none keeps the others waiting.
type checkTurn struct {
	last   uint32
	freeAt time.Duration
}

// isFor lets the shards up to the last one go again only once those after it have had a tick.
func (c checkTurn) isFor(id uint32, now time.Duration) bool {
	return now >= c.freeAt && (id > c.last || now >= c.freeAt+2*shard.TickInterval)
}

// comparison is the check of one span.
type comparison struct {
	from    []byte
	routine bool
	index   uint64 // 0 until the span is applied
	// Those whose checksums are still awaited, and those that have given one.
	awaited          []*api.Member
	sums             []memberSum
	beganAt, askedAt time.Duration
	judged           bool
}

type memberSum struct {
	*api.Member
	*wire.Checksum
}

func (t *term) tickChecks(now time.Duration) {
	c := &t.checks
	c.requests = slices.DeleteFunc(c.requests, (*shard.Request).Answered)
	switch {
	case c.open != nil:
		t.gatherChecksums(c.open, now)
	case len(c.requests) > 0:
		t.compare(&comparison{from: bytes.Clone(c.requests[0].GetCheckReplicas().Cursor), beganAt: now})
	case t.r.set.checkTurn.isFor(t.r.shard, now) && t.checkIsDue(now):
		t.compare(&comparison{from: t.r.applied.CheckCursor, beganAt: now, routine: true})
	}
	if c.open != nil && c.open.routine {
		t.r.set.checkTurn = checkTurn{t.r.shard, now + shard.TickInterval + t.r.set.Checks.rest()}
	}
}

// checkIsDue goes by the wall clock, which decides nothing else here.
func (t *term) checkIsDue(now time.Duration) bool {
	applied, found := t.r.applied, t.r.applied.Consistency
	repaired := len(found.GetDiffering()) > 0 && !found.GetNoMajority()
	if now < t.checks.notBefore && !repaired {
		return false
	}
	unfinished := len(applied.CheckCursor) > 0 || repaired || found.GetNoMajority()
	if !unfinished && t.Wall().Sub(time.Unix(found.GetCheckedAt(), 0)).Abs() < t.r.set.Checks.interval() {
		return false
	}
	return !slices.ContainsFunc(t.r.voters(), func(v *api.Member) bool { return !t.caughtUp(v.Replica) })
}

func (t *term) compare(c *comparison) {
	t.checks.open = c
	span := &wire.CheckSpan{From: c.from, Bytes: uint64(cmp.Or(t.r.set.Checks.SpanBytes, t.checks.spanBytes))}
	t.proposeCheck(&wire.CheckCommand{Span: span}, func() {
		group := t.r.applied.Group
		c.index, c.askedAt = t.r.applied.Index, t.Now()
		c.awaited = slices.Concat(group.Voters, group.Learners)
	})
}

func (t *term) proposeCheck(command *wire.CheckCommand, applied func()) {
	t.Propose(wire.Append([]byte{hostCommand}, command), func(any) { applied() })
}

func (t *term) takeChecksum(m *wire.Checksum) {
	c := t.checks.open
	if c == nil || c.index != m.Index {
		return
	}
	member := memberOf(c.awaited, m.From)
	if member == nil {
		return
	}
	c.awaited = slices.DeleteFunc(c.awaited, func(other *api.Member) bool { return other == member })
	if !m.Missed {
		c.sums = append(c.sums, memberSum{member, m.CloneVT()})
	}
}

func (t *term) gatherChecksums(c *comparison, now time.Duration) {
	if c.index == 0 || c.judged {
		return
	}
	c.awaited = slices.DeleteFunc(c.awaited, func(m *api.Member) bool {
		gone := memberOf(t.r.applied.Group.Voters, m.Replica) == nil && memberOf(t.r.applied.Group.Learners, m.Replica) == nil
		return gone || !t.alive(m.Replica) || t.transferTo(m.Replica) != nil || now-c.beganAt > checkTimeout
	})
	if len(c.awaited) == 0 {
		t.conclude(c)
	} else if now-c.askedAt >= askChecksumAfter {
		c.askedAt = now
		for _, m := range c.awaited {
			t.r.sendChecksum(m.Node, &wire.Checksum{Index: c.index})
		}
	}
}

func (t *term) conclude(c *comparison) {
	c.judged = true
	verdict := judge(t.r.voters(), c.sums)
	verdict.From, verdict.At = c.from, t.Wall().Unix()
	result := verdict.Result
	if len(result.Cursor) > 0 || len(result.Absent) > 0 { // The last span of a shard may be of any size.
		t.checks.resize(t.Now() - c.beganAt)
	}
	if result.Differs() {
		t.r.set.Counters.Differences.Add(1)
		t.r.logger.Error("replicas differ", "entry", c.index, "compared", result.Compared, "differing", result.Differing, "no_majority", result.NoMajority)
	}
	t.proposeCheck(&wire.CheckCommand{Verdict: verdict}, func() {
		t.checks.open = nil
		if result.NoMajority {
			t.checks.notBefore = t.Now() + t.r.set.Checks.delay()
		}
		for _, req := range t.checks.requests {
			if bytes.Equal(req.GetCheckReplicas().Cursor, c.from) {
				req.Reply(&wire.Reply{Result: &wire.Reply_CheckReplicas{CheckReplicas: result}})
			}
		}
	})
}

func (c *checks) resize(took time.Duration) {
	if took < spanTime/2 {
		c.spanBytes = min(2*c.spanBytes, maxSpanBytes)
	} else if took > 2*spanTime {
		c.spanBytes = max(c.spanBytes/4, minSpanBytes)
	}
}

// judge compares the checksums of one span. A learner is held to the majority, but is no part of it.
func judge(voters []*api.Member, sums []memberSum) *wire.CheckVerdict {
	result := &api.CheckReplicasReply{}
	verdict := &wire.CheckVerdict{Result: result}
	votes := map[uint64]int{}
	for _, v := range voters {
		at := slices.IndexFunc(sums, func(s memberSum) bool { return s.Replica == v.Replica })
		if at < 0 {
			result.Absent = append(result.Absent, v.Node)
		} else {
			votes[sums[at].Sum]++
		}
	}
	for _, s := range sums {
		result.Compared = append(result.Compared, s.Node)
	}
	if len(sums) == 0 {
		return verdict
	}
	commonest := slices.MaxFunc(sums, func(a, b memberSum) int { return votes[a.Sum] - votes[b.Sum] })
	others := slices.DeleteFunc(slices.Clone(sums), func(s memberSum) bool { return s.Sum == commonest.Sum })
	if len(others) > 0 && votes[commonest.Sum] <= len(voters)/2 {
		result.NoMajority = true
		return verdict
	}
	result.Cursor, result.Bytes = commonest.Next, commonest.Bytes
	for _, s := range others {
		result.Differing, verdict.Rebuild = append(result.Differing, s.Node), append(verdict.Rebuild, s.Replica)
	}
	return verdict
}

// applyCheck returns the span that the command names, if any. It must be hashed once the
// whole entry is applied, because state is never saved in the middle of one.
func (r *replica) applyCheck(data []byte) *wire.CheckSpan {
	command := &wire.CheckCommand{}
	wire.MustDecode(command, data)
	if command.Span == nil && command.Verdict == nil {
		r.set.Fatal(fmt.Errorf("entry %d of shard %d has a command that this version of Ledgerline does not know", r.applied.Index, r.shard))
	}
	if verdict := command.Verdict; verdict != nil {
		r.endHashing()
		record(r.applied, verdict)
		if slices.Contains(verdict.Rebuild, r.id) {
			r.after(0, func() { r.set.Rebuild(r.shard, "its checksum differs from that of the majority") })
		}
	}
	return command.Span
}

// record replaces the findings instead of changing them, since reports carry them.
func record(applied *wire.Applied, verdict *wire.CheckVerdict) {
	result, found := verdict.Result, cmp.Or(applied.Consistency.CloneVT(), &api.Consistency{})
	reached := bytes.Compare(verdict.From, applied.CheckCursor) <= 0
	switch {
	case result.Differs():
		found.Differences++
		found.DifferedAt, found.Differing, found.NoMajority = verdict.At, result.Differing, result.NoMajority
		if reached {
			applied.CheckCursor = bytes.Clone(verdict.From)
		}
	case !reached || len(result.Absent) > 0:
	case len(result.Cursor) == 0:
		found.CheckedAt, found.Differing, found.NoMajority = verdict.At, nil, false
		applied.CheckCursor = nil
	case bytes.Compare(result.Cursor, applied.CheckCursor) > 0:
		applied.CheckCursor = bytes.Clone(result.Cursor)
	}
	applied.Consistency = found
}

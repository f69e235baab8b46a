package consistency

import (
	"bytes"
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/liveness"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// Hashing runs a hundred times slower under load or from disk, and slower still when a lane has
	// many spans at once. So a leader starts small, and sizes its spans to take about spanTime.
	minSpanBytes = 256 << 10
	maxSpanBytes = 16 << 20
	spanTime     = 4 * time.Second
	askInterval  = 500 * time.Millisecond
	// A busy node counts as down after a stall of 50 ms. An operator's check waits for it until it has been down for this long.
	hiccup = 1500 * time.Millisecond
	// A shard in dispute serves nobody, so it soon looks again whether a voter has returned to decide.
	disputeRest = 5 * time.Second
)

// Leader is what a Checker needs of the replica that it checks for.
type Leader interface {
	Log() *slog.Logger
	// Applied has the log's position, the group, and what earlier checks have found.
	Applied() *wire.Applied
	// Voters leaves out any that were given up.
	Voters() []*api.Member
	CaughtUp(replica api.ReplicaID) bool
	// CanHash is false of a replica that is down, or is being sent a snapshot.
	CanHash(replica api.ReplicaID) bool
	// Peer returns what is known of a node's liveness.
	Peer(node api.NodeID) liveness.Peer
	// OffLog reports whether a replica lacks entries that the log no longer has.
	OffLog(replica api.ReplicaID) bool
	ProposeCheck(command *wire.CheckCommand, applied func())
	AskChecksum(node api.NodeID, index uint64)
	Alive(replica api.ReplicaID) bool
	// LeadFrom reports whether a voter is this leader, which then stays so for a while. Otherwise it hands over to that voter.
	LeadFrom(voter *api.Member) bool
}

// Checker runs the checks of one leader's term.
type Checker struct {
	site   *Site
	shard  api.ShardID
	leader Leader
	open   *comparison
	// Operators' requests, which the replica bounds.
	requests []*shard.Request
	// No routine check begins before the one, but for that of a difference. No dispute is checked again before the other.
	notBefore, disputeRestsUntil time.Duration
	spanBytes                    int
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

// NewChecker makes the checker of a term that has just begun.
func NewChecker(site *Site, shard api.ShardID, leader Leader) *Checker {
	return &Checker{site: site, shard: shard, leader: leader, notBefore: site.Lane.Now() + site.delay(), spanBytes: minSpanBytes}
}

// Serve takes an operator's request to check one span now.
func (k *Checker) Serve(req *shard.Request) { k.requests = append(k.requests, req) }

// Tick goes on with the span that is being checked, or begins the next one that is due.
func (k *Checker) Tick(now time.Duration) {
	k.requests = slices.DeleteFunc(k.requests, (*shard.Request).Answered)
	switch {
	case k.open != nil:
		k.gather(k.open, now)
	case len(k.requests) > 0 && k.requests[0].GetCheckReplicas().Trust != 0:
		k.trust(k.requests[0])
	case len(k.requests) > 0:
		k.begin(&comparison{from: bytes.Clone(k.requests[0].GetCheckReplicas().Cursor), beganAt: now})
	case k.site.isTurnOf(k.shard, now) && k.IsDue(now):
		k.begin(&comparison{from: k.leader.Applied().CheckCursor, beganAt: now, routine: true})
	}
	if k.open != nil && k.open.routine {
		k.site.keepTurn(k.shard, now)
	}
}

// Idle reports whether no check is under way.
func (k *Checker) Idle() bool {
	found := k.leader.Applied().Consistency
	settled := len(k.leader.Applied().CheckCursor) == 0 && len(found.GetDiffering()) == 0 && !found.GetNoMajority()
	return settled && k.open == nil && len(k.requests) == 0
}

// IsDue reports whether a routine check waits for its turn. It goes by the wall clock, which decides nothing else here.
func (k *Checker) IsDue(now time.Duration) bool {
	applied := k.leader.Applied()
	found := applied.Consistency
	differed := len(found.GetDiffering()) > 0 || found.GetNoMajority()
	if now < k.notBefore && !differed || now < k.disputeRestsUntil && found.GetNoMajority() {
		return false
	}
	unfinished := len(applied.CheckCursor) > 0 || differed
	if !unfinished && k.site.Lane.Wall().Sub(time.Unix(found.GetCheckedAt(), 0)).Abs() < k.site.interval() {
		return false
	}
	return !slices.ContainsFunc(k.leader.Voters(), func(v *api.Member) bool { return !k.leader.CaughtUp(v.Replica) })
}

func (k *Checker) begin(c *comparison) {
	k.open = c
	span := &wire.CheckSpan{From: c.from, Bytes: uint64(cmp.Or(k.site.SpanBytes, k.spanBytes))}
	k.leader.ProposeCheck(&wire.CheckCommand{Span: span}, func() {
		applied := k.leader.Applied()
		c.index, c.askedAt = applied.Index, k.site.Lane.Now()
		c.awaited = slices.Concat(applied.Group.Voters, applied.Group.Learners)
	})
}

// Take takes a replica's checksum, or its report that it has none.
func (k *Checker) Take(m *wire.Checksum) {
	c := k.open
	if c == nil || c.index != m.Index {
		return
	}
	member := membership.Find(c.awaited, m.From)
	if member == nil {
		return
	}
	c.awaited = slices.DeleteFunc(c.awaited, func(other *api.Member) bool { return other == member })
	if !m.Missed {
		c.sums = append(c.sums, memberSum{member, m.CloneVT()})
	}
}

func (k *Checker) gather(c *comparison, now time.Duration) {
	if c.index == 0 || c.judged {
		return
	}
	group := k.leader.Applied().Group
	c.awaited = slices.DeleteFunc(c.awaited, func(m *api.Member) bool {
		gone := membership.Find(group.Voters, m.Replica) == nil && membership.Find(group.Learners, m.Replica) == nil
		peer := k.leader.Peer(m.Node)
		patient := !c.routine && peer.Down && now-peer.Since < hiccup
		return gone || !patient && !k.leader.CanHash(m.Replica) || now-c.beganAt > checkTimeout
	})
	if len(c.awaited) == 0 {
		k.conclude(c, now)
	} else if now-c.askedAt >= askInterval {
		c.askedAt = now
		for _, m := range c.awaited {
			k.leader.AskChecksum(m.Node, c.index)
		}
	}
}

func (k *Checker) conclude(c *comparison, now time.Duration) {
	c.judged = true
	verdict := judge(k.witnesses(c.sums), c.sums)
	verdict.From, verdict.At = c.from, k.site.Lane.Wall().Unix()
	result := verdict.Result
	if len(result.Cursor) > 0 || len(result.Absent) > 0 { // The last span of a shard may be of any size.
		k.resize(now - c.beganAt)
	}
	if result.Differs() {
		k.site.Counters.Differences.Add(1)
		k.leader.Log().Error("replicas differ", "entry", c.index, "compared", result.Compared, "differing", result.Differing, "no_majority", result.NoMajority)
	}
	k.leader.ProposeCheck(&wire.CheckCommand{Verdict: verdict}, func() {
		k.open = nil
		if result.NoMajority || len(result.Absent) > 0 {
			k.disputeRestsUntil = k.site.Lane.Now() + disputeRest
		}
		for _, req := range k.requests {
			if asked := req.GetCheckReplicas(); asked.Trust == 0 && bytes.Equal(asked.Cursor, c.from) {
				req.Reply(&wire.Reply{Result: &wire.Reply_CheckReplicas{CheckReplicas: result}})
			}
		}
	})
}

// witnesses returns the voters, and a demoted one if it has given a checksum: its state is as much its own as theirs.
// In a dispute it counts even without, for the others may agree only because one is a copy.
func (k *Checker) witnesses(sums []memberSum) []*api.Member {
	voters, applied := k.leader.Voters(), k.leader.Applied()
	demoted := membership.Find(applied.Group.Voters, applied.Group.Demoted)
	if demoted == nil || membership.Find(voters, demoted.Replica) != nil {
		return voters
	}
	if applied.Consistency.GetNoMajority() || slices.ContainsFunc(sums, func(s memberSum) bool { return s.Replica == demoted.Replica }) {
		return append(slices.Clip(voters), demoted)
	}
	return voters
}

func (k *Checker) resize(took time.Duration) {
	if took < spanTime/2 {
		k.spanBytes = min(2*k.spanBytes, maxSpanBytes)
	} else if took > 2*spanTime {
		k.spanBytes = max(k.spanBytes/4, minSpanBytes)
	}
}

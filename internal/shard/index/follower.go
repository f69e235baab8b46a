package index

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/freshness"
	"github.com/ledgerline/ledgerline/internal/shard/index/query"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A follower has only what is logged. It has no leases and no leave marks, so it trusts no row, and every row of its
// pages is checked at its base shard (P4). It lacks the changes that its leader has made visible but not yet logged,
// and does not hear from the sources, so by itself it can neither reach a new token (P3) nor tell its lag (P5).
//
// For those it asks its leader for a flush. The leader waits for the tokens, notes its lag, and answers once all that
// was visible then has been applied. After a barrier the follower has applied that too. Its lag is then at most the
// leader's, plus the time since it asked. That holds even if the leader has been deposed, for what it applied is committed.

const (
	// A flush gives the lag of all the pages that come within this time, at the price of adding that much to it.
	reuseFlushFor = 100 * time.Millisecond
	// flushTimeout outlasts an election. Only a wait for tokens may take longer.
	flushTimeout = time.Second
)

// follower is the shard.Reader of a replica that does not lead.
type follower struct{ queries *query.Server }

func (f follower) Read(req *shard.Request) bool {
	return req.GetQuery() != nil && f.queries.TryServe(req, req.GetQuery())
}

// followerEntries is a follower's query.Entries.
type followerEntries struct {
	state *state.State
	env   shard.Replica
	// flushed is the latest flush that this replica is known to have applied.
	flushed flushed
}

type flushed struct {
	askedAt   freshness.Instant
	leaderLag freshness.Lag
}

func newFollowerEntries(s *state.State, env shard.Replica) *followerEntries {
	return &followerEntries{state: s, env: env, flushed: flushed{freshness.Never, freshness.Unknown}}
}

// Await needs its barrier even if it needs no flush, to know of every spread, and whether the build has been retired.
func (v *followerEntries) Await(req *shard.Request, positions []token.Position, read func()) {
	now := freshness.Now(v.env)
	reached := !slices.ContainsFunc(positions, v.lacks)
	if reached && v.flushed.leaderLag != freshness.Unknown && v.flushed.askedAt.Age(now) < freshness.Lag(reuseFlushFor) {
		v.env.Barrier(req, read)
		return
	}

	timeout := req.Deadline - v.env.Now() + query.DeadlineSlack
	ask := &wire.Flush{}
	if reached {
		timeout = min(timeout, flushTimeout)
	} else {
		for _, at := range positions {
			ask.Sources = append(ask.Sources, at.Shard)
			ask.Lsns = append(ask.Lsns, at.LSN)
		}
		req.Late = func() *api.Error { return freshness.NotCurrent(v.state.Index.Name, v.Lag(), v.env.Rand()) }
	}
	v.env.Call(v.state.ID, &wire.Request{Account: req.Account, Op: &wire.Request_Flush{Flush: ask}}, timeout, func(reply *wire.Reply) {
		switch {
		case reply.Error.GetCode() == api.Error_UNAVAILABLE: // It may be this replica that is cut off.
			req.Fail(api.Errorf(api.Error_NOT_LEADER, "this node does not lead shard %d, and has no answer from its leader", v.state.ID))
		case reply.Error != nil:
			req.Fail(reply.Error)
		case !req.Answered():
			v.env.Barrier(req, func() {
				v.noteFlushed(flushed{now, freshness.FromMilliseconds(reply.GetFlush().LagMs)})
				read()
			})
		}
	})
}

func (v *followerEntries) lacks(at token.Position) bool {
	source, _ := v.state.Source(at.Shard)
	return v.state.Checkpoint(source) < at.LSN
}

func (v *followerEntries) noteFlushed(f flushed) {
	if f.askedAt.Monotonic >= v.flushed.askedAt.Monotonic {
		v.flushed = f
	}
}

func (v *followerEntries) Scan(p *schema.Plan, lo, hi []byte, visit func(state.Entry, bool) bool) {
	v.state.Scan(lo, hi, p.Descending, func(e state.Entry) bool { return visit(e, false) })
}

func (v *followerEntries) Trusts(state.Entry) bool { return false }

func (v *followerEntries) Lag() freshness.Lag {
	return v.flushed.leaderLag.Plus(v.flushed.askedAt.Age(freshness.Now(v.env)))
}

// Expensive always holds, since every row is checked.
func (v *followerEntries) Expensive() bool { return true }

// flushForFollower is the leader's side.
func (l *leader) flushForFollower(req *shard.Request, ask *wire.Flush) {
	positions := make([]token.Position, min(len(ask.Sources), len(ask.Lsns)))
	for i := range positions {
		positions[i] = token.Position{Shard: ask.Sources[i], LSN: ask.Lsns[i]}
	}
	l.ingest.Await(req, positions, func() {
		reply := &wire.Reply{Result: &wire.Reply_Flush{Flush: &wire.FlushReply{LagMs: l.ingest.Lag().Milliseconds()}}}
		l.ingest.Flush(req, func() { req.Reply(reply) })
	})
}

package base

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A claim is given up after this long, since it holds back the resolved watermark.
const claimTimeout = 3 * time.Second

// maxClaimsAtOnce bounds the calls that one write has under way at an index shard.
const maxClaimsAtOnce = 32

const awaitIntentsPause = 5 * time.Millisecond

// listBranchesAfter is ample for a transaction whose shards all serve. A value that is listed stays out of use until
// its index shard is confirmed.
const listBranchesAfter = 2 * time.Second

// placeIntents places all the marks at once, and meanwhile the claims, one index shard after another.
// The attempt is decided only when all have ended, since a mark is counted until then (see removal).
func (l *leader) placeIntents(w *write) {
	if len(w.claims)+len(w.leaves) == 0 && !w.req.Answered() {
		l.throttle.commitInTurn(w)
		return
	}
	var refusal *api.Error
	left := len(w.leaves) + 1
	ended := func() {
		left--
		switch {
		case left > 0:
		case refusal != nil:
			l.abort(w, refusal)
		case w.req.Answered():
			l.abort(w, deadlinePassed())
		default:
			l.throttle.commitInTurn(w)
		}
	}
	for _, leave := range w.leaves {
		l.lessor.mark(w, leave.mutation, leave.feed, ended)
	}
	if len(w.claims) > 0 && !w.mustLog() && w.guard.Before() == nil {
		l.confirmAhead(w)
	}
	l.claim(w, func(err *api.Error) {
		refusal = err
		ended()
	})
}

func deadlinePassed() *api.Error { return api.Errorf(api.Error_UNAVAILABLE, "the deadline has passed") }

// claim calls done once all the claims are granted, one is refused, or the caller has gone.
//
// The elements of a list that lie on one index shard are claimed together, and share a commit there. So two writes
// may each get a value that the other waits for. One of them then gives way (index/unique/claims.go).
func (l *leader) claim(w *write, done func(refusal *api.Error)) {
	if len(w.claims) == 0 || w.req.Answered() {
		done(nil)
		return
	}
	count := 1
	for count < min(len(w.claims), maxClaimsAtOnce) && w.claims[count].Shard == w.claims[0].Shard {
		count++
	}
	var refusal *api.Error
	left := count
	answered := func(reply *wire.Reply) {
		if reply.Error == nil {
			failpoint.Hit("claim-granted")
			if capture := w.commit.Capture; capture != nil {
				capture.TimeUs = max(capture.TimeUs, reply.ReleasedUs+1)
			}
		} else if refusal.GetCode() != api.Error_DUPLICATE {
			refusal = refusalOfClaim(reply.Error)
		}
		switch left--; {
		case left > 0:
		case refusal != nil:
			done(refusal)
		default:
			w.claims = w.claims[count:]
			l.claim(w, done)
		}
	}
	timeout := min(w.req.Deadline-l.term.Now(), claimTimeout)
	several := (count > 1 || w.inTransaction) && version.Has(l.term.View().Format, version.SeveralClaims)
	for _, claim := range w.claims[:count] {
		w.intend(claim)
		failpoint.Hit("claim-sending")
		req := l.intentFor(claim, w, false)
		req.GetIntent().Several = several
		l.term.Call(claim.Shard, req, timeout, answered)
	}
}

func refusalOfClaim(err *api.Error) *api.Error {
	switch err.Code {
	case api.Error_DUPLICATE, api.Error_OVERLOADED, api.Error_INDEX_NOT_READY:
		return err.CloneVT() // It outlasts its reply.
	default:
		return api.Errorf(api.Error_UNAVAILABLE, "a unique value could not be claimed: %s", err.Message)
	}
}

func (l *leader) intentFor(e *wire.Mutation, w *write, mark bool) *wire.Request {
	req := l.intentRequest(e, w.commit.Attempt)
	req.GetIntent().Mark = mark
	for _, giver := range w.released {
		if !mark && giver.Shard == e.Shard && bytes.Equal(giver.Key[:giver.RecordAt], e.Key[:e.RecordAt]) {
			req.GetIntent().Giver = giver.Key
		}
	}
	return req
}

// intentRequest makes the request for an intent on a mutation's entry. It shares no memory with the write, since a copy
// of it may still be on its way when that has ended. Its parts are allocated together.
func (l *leader) intentRequest(e *wire.Mutation, attempt *wire.Attempt) *wire.Request {
	all := &struct {
		request wire.Request
		op      wire.Request_Intent
		intent  wire.Intent
		attempt wire.Attempt
	}{attempt: wire.Attempt{Term: attempt.Term, Sequence: attempt.Sequence}}
	all.intent = wire.Intent{Key: bytes.Clone(e.Key), RecordAt: e.RecordAt, Attempt: &all.attempt, Leader: l.timeline}
	all.request.Op, all.op.Intent = &all.op, &all.intent
	return &all.request
}

// awaitIntents answers an index shard that may have forgotten its intents (index/unique/witness.go), once the attempts
// that have sent it any have been applied. Those of earlier terms were before this leader began, unless they are
// prepared.
func (l *leader) awaitIntents(req *shard.Request) {
	isTheirs := func(e *wire.Mutation) bool { return e.Shard == req.From.Shard }
	var branches []*branch
	for g := range l.locks.All() {
		if b := branchOf(g); b != nil && b.hasIntentsAt(req.From.Shard) {
			branches = append(branches, b)
		}
	}
	open := l.attemptsWhere(func(w *write) bool { return slices.ContainsFunc(w.intended, isTheirs) })
	listAt := l.term.Now() + listBranchesAfter
	l.whenApplied(req, open, func() { l.replyWhenEnded(req, branches, listAt) })
}

// attemptsWhere returns the present attempts of some single writes.
func (l *leader) attemptsWhere(such func(*write) bool) map[*write]*wire.Attempt {
	open := map[*write]*wire.Attempt{}
	for g := range l.locks.All() {
		if w, isWrite := g.Owner.(*write); isWrite && such(w) {
			open[w], w.pinned = w.commit.Attempt.CloneVT(), true
		}
	}
	return open
}

// whenApplied calls then once some attempts have been applied, unless the request has ended.
func (l *leader) whenApplied(req *shard.Request, open map[*write]*wire.Attempt, then func()) {
	maps.DeleteFunc(open, func(w *write, attempt *wire.Attempt) bool {
		return !w.guard.Holds() || !w.commit.GetAttempt().EqualVT(attempt)
	})
	switch {
	case req.Answered():
	case len(open) == 0:
		then()
	default:
		l.term.After(awaitIntentsPause, func() { l.whenApplied(req, open, then) })
	}
}

func (l *leader) replyWhenEnded(req *shard.Request, branches []*branch, listAt time.Duration) {
	branches = slices.DeleteFunc(branches, func(b *branch) bool { return b.ended })
	switch {
	case req.Answered():
	case len(branches) == 0:
		req.Reply(&wire.Reply{})
	case req.GetAwaitOrListIntents() && l.term.Now() >= listAt:
		// The homes of these branches may be stalled, and each may have committed there.
		undecided := &wire.PendingValues{Through: l.state.Lsn, Copied: l.copiedAncestors()}
		version.Strip(l.term.View().Format, undecided)
		for _, b := range branches {
			undecided.Values = appendTaken(undecided.Values, b.whole.commit.Mutations, req.From.Shard)
		}
		req.Reply(&wire.Reply{Result: &wire.Reply_PendingValues{PendingValues: undecided}})
	default:
		l.term.After(awaitIntentsPause, func() { l.replyWhenEnded(req, branches, listAt) })
	}
}

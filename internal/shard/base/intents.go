package base

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const awaitIntentsPause = 5 * time.Millisecond

// awaitIntents answers an index shard that may have forgotten its intents (index/unique/vouch.go), once the attempts
// that have sent it any have been applied. Those of earlier terms were, before this leader began.
func (l *leader) awaitIntents(req *shard.Request) {
	open := map[*write]*wire.Attempt{}
	isTheirs := func(e *wire.Mutation) bool { return e.Shard == req.From.Shard }
	for g := range l.locks.All() {
		if w, isWrite := g.Owner.(*write); isWrite && slices.ContainsFunc(w.intended, isTheirs) {
			open[w] = w.commit.Attempt
		}
	}
	l.replyWhenApplied(req, open)
}

func (l *leader) replyWhenApplied(req *shard.Request, open map[*write]*wire.Attempt) {
	maps.DeleteFunc(open, func(w *write, attempt *wire.Attempt) bool { return !w.guard.Holds() || w.commit.Attempt != attempt })
	switch {
	case req.Answered():
	case len(open) == 0:
		req.Reply(&wire.Reply{})
	default:
		l.term.After(awaitIntentsPause, func() { l.replyWhenApplied(req, open) })
	}
}

package index

import (
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A leave mark is not logged. It only limits what a lease vouches for, and leases
// die with their leader, so it need last no longer than this term. The source is
// told which term that is, and grants a later one no lease until the marked
// attempt is decided (base/lease.go).

// mark answers only once confirmed. Otherwise a later leader might hold a lease
// already, from an earlier leader of the source, and would never hear of the mark.
func (l *leader) mark(req *shard.Request, source int, intent *wire.Intent) {
	l.indexer.marks.place(source, intent)
	l.term.Barrier(req, func() {
		failpoint.Hit("intent-placed")
		req.Reply(&wire.Reply{Result: &wire.Reply_MarkedInTerm{MarkedInTerm: l.term.Number()}})
	})
}

// endMarks must be called as a feed is shown, and no sooner.
func (x *indexer) endMarks(s *source, feed *wire.Feed) {
	if len(x.marks.bySource[s.position]) == 0 {
		return
	}
	for _, e := range feed.Mutations {
		x.marks.end(s.position, e)
	}
	x.marks.endBelow(s.position, feed.Resolved)
}

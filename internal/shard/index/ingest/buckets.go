package ingest

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A token's write concerns one bucket of a spread value at most. But every other would have to ask the source, only to hear
// that there is nothing for it. So the first bucket asks for all of them, with its own fetch. Each is then
// asked to reflect only the last change that concerns it, which it usually has.

// othersChanges is what a source has said of the build's shards, as of one change.
type othersChanges struct {
	era      uint64
	through  api.LSN
	quietFor []uint64
}

// asksForOthers reports whether the fetches for tokens should bring that.
func (in *Ingester) asksForOthers(now time.Duration) bool {
	return now < in.gathersUntil && version.Has(in.term.View().Format, version.QuietBuckets)
}

// noteOthersChanges takes the answer to a fetch, before any query that waits for it goes on.
func (in *Ingester) noteOthersChanges(s *source, feed *wire.Feed) {
	if len(feed.QuietFor) == len(in.state.Index.Ranges) && len(feed.Eras) == 0 && feed.After <= s.received {
		s.others = othersChanges{wire.ShardEraOf(s.eras, feed.Through), feed.Through, append(s.others.quietFor[:0], feed.QuietFor...)}
	}
}

// PositionsFor returns positions that demand as much of another shard of the build as some that this one has awaited.
// That shard is given by its place among the build's.
func (in *Ingester) PositionsFor(place int, awaited []token.Position) []token.Position {
	in.gathersUntil = in.queue.tickedAt + impatientFor
	lowered := make([]token.Position, 0, len(awaited))
	for _, at := range awaited {
		if s := in.sourceAt(at.Shard); s != nil && s.others.era == at.Era && s.others.through >= at.LSN && len(s.others.quietFor) > 0 {
			at.LSN = min(at.LSN, s.others.through-api.LSN(s.others.quietFor[place]))
			at.Era = wire.ShardEraOf(s.eras, at.LSN)
		}
		if at.LSN > 0 {
			lowered = append(lowered, at)
		}
	}
	return lowered
}

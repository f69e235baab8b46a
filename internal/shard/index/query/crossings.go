package query

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/sys/fifo"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A write that changes a row's sort fields reorders it. If that takes it from ahead of a walk's cursor to behind it, between
// two pages, then no page has the row. That is a crossing. The next page cannot reflect such a write, so with its token it fails.
//
// A leader remembers its latest reorderings, and a cursor's stamp says when its page was read, by the clock of the value's
// first bucket. Only a crossing that is remembered fails a page. To fail for what may have been forgotten would end the walks of
// quiet values on every busy shard. A page that has just the tokens of the page before always passes, since that reflected them.
// A leader that has seen no reordering stamps no cursor.

const (
	// These bound what a leader remembers.
	maxReorderingBytes = 1 << 20
	maxReorderingAge   = time.Hour
	// never is the time of a crossing that cannot have happened.
	never = time.Duration(math.MinInt64)
)

type reorderings struct {
	all   []reordering // the oldest first
	bytes int
	// clock tells this leader's stamps from those of any other.
	clock uint64
	// began is the start of its term, and any says that it has seen a reordering since.
	began time.Duration
	any   bool
}

type reordering struct {
	from, to []byte
	source   api.ShardID
	lsn      api.LSN
	recordAt int // in from
	at       time.Duration
}

func (m *reordering) size() int { return len(m.from) + len(m.to) + candidateBytes }

func newReorderings(s *state.State, term shard.Term) reorderings {
	name := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(s.ID)), uint64(term.Number()))
	return reorderings{clock: schema.Hash(binary.AppendVarint(name, term.Wall().UnixNano())), began: term.Now()}
}

// noteReordering takes the DELETE of a reordering, and the mutations after it, which have its PUT.
func (s *Server) noteReordering(leave *wire.Mutation, later []*wire.Mutation) {
	r, value, now := &s.reorderings, leave.Key[:leave.SortAt], s.env.Now()
	r.any = true
	i := slices.IndexFunc(later, func(put *wire.Mutation) bool {
		return put.Op == wire.Mutation_PUT && bytes.HasPrefix(put.Key, value) && bytes.Equal(put.Key[put.RecordAt:], leave.Key[leave.RecordAt:])
	})
	if i < 0 {
		return
	}
	m := reordering{
		from: bytes.Clone(leave.Key), to: bytes.Clone(later[i].Key), recordAt: int(leave.RecordAt),
		source: schema.RecordShard(s.state.Table, leave.Key[leave.RecordAt:]), lsn: leave.Version, at: now,
	}
	r.all, r.bytes = append(r.all, m), r.bytes+m.size()
	r.trim(now)
}

func (r *reorderings) trim(now time.Duration) {
	for len(r.all) > 0 && (r.bytes > maxReorderingBytes || now-r.all[0].at > maxReorderingAge) {
		oldest := fifo.Pop(&r.all)
		r.bytes -= oldest.size()
	}
}

// lastCrossing returns the latest time at which a write that a page's tokens cover is known to have taken one of this shard's rows
// behind that page's cursor. The Entries must have been awaited.
func (s *Server) lastCrossing(p plan) time.Duration {
	r := &s.reorderings
	if !r.any || !p.hasNewTokens() {
		return never
	}
	for i := len(r.all) - 1; i >= 0 && !s.precedesCursor(r.all[i].at, p); i-- {
		if m := &r.all[i]; p.Crosses(m.from, m.to) && s.covers(p, m) {
			return m.at
		}
	}
	return never
}

// hasNewTokens reports whether a page goes on from one that may not have reflected its tokens.
func (p plan) hasNewTokens() bool {
	return len(p.positions) > 0 && p.Resumes() && p.Stamp.Tokens != digestOf(p.positions)
}

// covers reports whether the tokens stand for a reordering's write. That of a later write to its shard, or to an heir of that, does.
func (s *Server) covers(p plan, m *reordering) bool {
	if schema.RecordShard(s.state.Table, m.from[m.recordAt:]) != m.source {
		return true
	}
	return p.latestOf(m.source).LSN >= m.lsn
}

// precedesCursor reports whether the page that gave a plan its cursor may have been read after some time.
func (s *Server) precedesCursor(at time.Duration, p plan) bool {
	if p.Stamp.Clock != s.reorderings.clock {
		return at < s.reorderings.began
	}
	return at < p.Stamp.At
}

func digestOf(positions []token.Position) uint64 {
	return schema.Hash([]byte(token.Token{Positions: positions}.String()))
}

func (s *Server) refuseCrossed(req *shard.Request, pg page) {
	err := api.Errorf(api.Error_NOT_CURRENT, "a write that the tokens cover may have moved a row of index %q behind the cursor: "+
		"begin again without the cursor, or go on without the tokens", s.state.Index.Name)
	err.LagMs = pg.lag.Milliseconds()
	req.Fail(err)
}

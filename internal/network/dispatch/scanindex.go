package dispatch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/network/lookback"
)

// A row of an index moves when its sort fields change. It stays on its shard, so one reply of that shard has it once,
// but two replies in a row may have it twice or not at all. Hence a page of an index takes one reply of each shard.
// A shard whose reply proves too short is asked again from the beginning of the page, and that reply replaces its first.
// A row whose value changes moves to another shard, and for that the shards look back.

// askStep is how many times as much a shard is then asked for.
const askStep = 4

// errOneShard ends the tries at a page that has needed no other shard. No row can have moved out of its sight, however long it took.
var errOneShard = errors.New("the page is of one shard")

// divideIndex begins with the shards at which the segment's values begin. A shard keeps its entries in the order of their values,
// and not of their hashes. So any other would pass over all that it has, for each segment, and as a rule find nothing.
func (s *scan) divideIndex(index *api.Index) {
	s.span, s.ranges = s.segment, index.Ranges
	homes := s.ranges[topology.Locate(s.ranges, s.span.First) : topology.Locate(s.ranges, s.span.Last)+1]
	for _, r := range homes {
		s.parts = append(s.parts, &scanPart{span: s.span, shard: r.Shard, end: s.at.after})
	}
	s.homes = len(homes)
}

// addBuckets reports whether the homes' replies have passed a value that is spread beyond the parts, and adds those shards.
// A value's buckets follow its home. That learns of a spread with the first change that uses it, so its lag holds for this too.
func (s *scan) addBuckets() bool {
	had, needed := len(s.parts), 0
	for i, p := range s.parts[:s.homes] {
		needed = max(needed, i+cmp.Or(int(p.widest), len(s.ranges)))
	}
	for len(s.parts) < min(needed, len(s.ranges)) {
		r := s.ranges[(topology.Locate(s.ranges, s.span.First)+len(s.parts))%len(s.ranges)]
		s.parts = append(s.parts, &scanPart{span: s.span, shard: r.Shard})
	}
	return len(s.parts) > had
}

// readSmallIndex spares a scan the reading of a large table for a few rows. One page of an index is exact, so if that holds
// all of it, that is the answer. Otherwise, or if the index does not answer soon and exactly, the result is nil.
func (s *scan) readSmallIndex(ctx context.Context) *api.ScanReply {
	if r := s.req; !s.at.readsTable || s.order.Local() || len(r.Cursor)+len(r.After) > 0 || r.Segments > 1 || r.Count {
		return nil
	}
	asked := s.req.CloneVT()
	asked.Inexact, asked.Limit = true, uint32(min(s.rows, schema.MaxLimit))
	ctx, cancel := context.WithTimeout(ctx, min(maxSearch, time.Until(s.Deadline(ctx, time.Now())))/4)
	defer cancel()
	try, err := s.newScan(asked)
	if err != nil {
		return nil
	}
	try.inTableOrder = true
	ended, err := try.step(ctx)
	s.charged = try.charged // The table's page takes the place of this one.
	if err != nil || !ended || try.page.LagMs == nil || try.page.Inexact {
		return nil
	}
	return try.page
}

// readIndex adds all the rows that the page gets of the span.
func (s *scan) readIndex(ctx context.Context) (spanEnded bool, _ error) {
	rows, horizon, err := s.readAmidMoves(ctx)
	if err != nil {
		return false, err
	}
	// A record that has changed its value may be in the replies of two shards.
	listed := make(map[string]bool, len(rows))
	if s.inTableOrder {
		s.sortAsInTable(rows)
	}
	for _, row := range rows {
		if s.full() {
			return false, nil
		}
		if id := string(s.order.ScanRowID(row.key)); !listed[id] {
			listed[id] = true
			s.add(row)
		}
	}
	s.at.after, s.page.StoppedEarly = horizon, horizon != nil && !s.full()
	return horizon == nil, nil
}

// sortAsInTable puts an index's rows in the order in which a scan of its table meets them.
func (s *scan) sortAsInTable(rows []scanRow) {
	spanOf := func(row scanRow) uint64 {
		return schema.ScanSpanAt(s.table, schema.RecordHash(s.table, s.order.RecordKey(row.key))).First
	}
	slices.SortStableFunc(rows, func(a, b scanRow) int {
		return cmp.Or(cmp.Compare(spanOf(a), spanOf(b)), bytes.Compare(s.order.PlaceInTable(a.key), s.order.PlaceInTable(b.key)))
	})
}

// readAmidMoves is readAtOnce, but lacks no row that moves from one shard to another.
// If the index is too far behind to make sure of that, the page says that it is inexact.
func (s *scan) readAmidMoves(ctx context.Context) (rows []scanRow, horizon []byte, _ error) {
	if len(s.parts) == 1 && len(s.ranges) <= 1 || s.order.Local() || version.Lacks(s.View().Format, version.MovedRows) {
		return s.readAtOnce(ctx)
	}
	margin := lookback.Quick
	if s.req.Filter != nil {
		margin = lookback.Slow
	}
	err := lookback.Read(ctx, margin, func(try *lookback.Try) (err error) {
		s.try = try
		if rows, horizon, err = s.readAtOnce(ctx); err == nil && len(s.parts) == 1 {
			return errOneShard
		}
		return err
	})
	s.try = nil
	if lookback.FellShort(err) {
		s.page.Inexact, err = true, nil
	} else if errors.Is(err, errOneShard) {
		err = nil
	}
	return rows, horizon, err
}

// readAtOnce returns the span's next rows, and the key up to which they are complete, or nil if they are the last.
func (s *scan) readAtOnce(ctx context.Context) (_ []scanRow, horizon []byte, _ error) {
	mostRows := min(s.rows, schema.MaxLimit)
	rows, size := min(mostRows/len(s.parts)+spareRows, mostRows), max(s.bytes/len(s.parts), 1)
	for short := s.parts; len(short) > 0; rows, size = min(askStep*rows, mostRows), min(askStep*size, s.bytes) {
		for _, p := range short {
			*p = scanPart{span: p.span, shard: p.shard, end: s.at.after}
		}
		if err := s.askInTurns(ctx, short, rows, size); err != nil {
			return nil, nil, err
		}
		if s.addBuckets() {
			return s.readAtOnce(ctx)
		}
		if rows == mostRows && size == s.bytes {
			break
		}
		// A shard that has stopped early would do so again, and the page can go no further than that.
		end := s.pageEnd()
		for _, p := range s.parts {
			if p.stoppedEarly && p.endsBefore(end) {
				end = p.end
			}
		}
		short = slices.DeleteFunc(slices.Clone(s.parts), func(p *scanPart) bool { return !p.endsBefore(end) })
	}
	horizon = earliestEnd(s.parts)
	return takeThrough(s.parts, horizon), horizon, nil
}

// endsBefore reports whether the part may have further rows up to a key. A nil key is the end of the span.
func (p *scanPart) endsBefore(key []byte) bool {
	return len(p.end) > 0 && (key == nil || bytes.Compare(p.end, key) < 0)
}

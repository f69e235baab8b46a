package schema

import (
	"math"
	"math/bits"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// MaxSegments bounds the parts of a parallel scan.
const MaxSegments = 1_000_000

// Segment returns one of so many equal spans of the hashes. Their bounds are those of a new table's shards.
func Segment(i, of uint32) *api.HashSpan {
	span := &api.HashSpan{Last: math.MaxUint64}
	span.First, _ = bits.Div64(uint64(i), 0, uint64(of))
	if i+1 < of {
		next, _ := bits.Div64(uint64(i+1), 0, uint64(of))
		span.Last = next - 1
	}
	return span
}

// SegmentAt returns the one of so many equal spans that holds a hash.
func SegmentAt(hash uint64, of uint32) *api.HashSpan {
	i, _ := bits.Mul64(hash, uint64(of))
	if span := Segment(uint32(i), of); hash <= span.Last {
		return span
	}
	return Segment(uint32(i)+1, of) // Its bound was rounded down.
}

// ScanSpanAt returns the span of a table's scans that holds a hash. Those are the shards with which it was created.
// A table of data format 3 has their number only from its first resharding on, and until then it has the shards.
func ScanSpanAt(table *api.Table, hash uint64) *api.HashSpan {
	if table.CreatedShards > 0 {
		return SegmentAt(hash, table.CreatedShards)
	}
	return spanOfRange(table, topology.Locate(table.Ranges, hash))
}

// SpanOf returns the hashes of a base shard, or nil if it is not among the table's ranges.
func SpanOf(table *api.Table, shard api.ShardID) *api.HashSpan {
	for at, r := range table.Ranges {
		if r.Shard == shard {
			return spanOfRange(table, at)
		}
	}
	return nil
}

func spanOfRange(table *api.Table, at int) *api.HashSpan {
	span := &api.HashSpan{First: table.Ranges[at].Start, Last: math.MaxUint64}
	if at+1 < len(table.Ranges) {
		span.Last = table.Ranges[at+1].Start - 1
	}
	return span
}

// SpanShard returns the base shard at which a span begins, and whether that holds all of it.
func SpanShard(table *api.Table, span *api.HashSpan) (_ api.ShardID, whole bool) {
	at := topology.Locate(table.Ranges, span.First)
	return table.Ranges[at].Shard, at == topology.Locate(table.Ranges, span.Last)
}

// SplitSpan cuts a span at the bounds of a table's shards.
func SplitSpan(table *api.Table, span *api.HashSpan) []*api.HashSpan {
	parts := []*api.HashSpan{{First: span.First, Last: span.Last}}
	for _, r := range table.Ranges[topology.Locate(table.Ranges, span.First)+1 : topology.Locate(table.Ranges, span.Last)+1] {
		parts[len(parts)-1].Last = r.Start - 1
		parts = append(parts, &api.HashSpan{First: r.Start, Last: span.Last})
	}
	return parts
}

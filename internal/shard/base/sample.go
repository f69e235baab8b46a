package base

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	sampleRows   = 512
	sampleValues = 16
	// The lane waits for a sample, so each of its halves ends once it has read so much.
	sampleBytes = 1 << 20
)

// sample counts the values of the shard's first and last records. Keys often
// rise with time, so these are its oldest and its newest. Any answer is safe,
// so an unindexable record is left to the scan.
func (l *leader) sample(req *shard.Request, s *wire.Sample) {
	x, counts := schema.NewIndex(l.table, s.Definition), map[string]uint32{}
	reply := &wire.SampleReply{Rows: l.state.Rows}
	for _, reverse := range []bool{false, true} {
		left, read := min(sampleRows, l.state.Rows)/2, 0
		l.space.Scan([]byte{recordPrefix}, []byte{recordPrefix + 1}, reverse, func(key, value []byte) bool {
			if left == 0 || read >= sampleBytes {
				return false
			}
			if l.hasTombstone(key[1:], l.space.Get) {
				left--
				return true
			}
			var stored wire.Stored
			l.recordReader().Decode(&stored, key[1:], value)
			entries, _ := x.Entries(stored.Record, key[1:])
			for _, entry := range entries {
				read += len(entry.Key)
				counts[string(valueOf(entry))]++
				reply.Entries++
			}
			reply.Sampled++
			read += len(value)
			left--
			return true
		})
	}
	values := slices.Sorted(maps.Keys(counts))
	slices.SortStableFunc(values, func(a, b string) int { return cmp.Compare(counts[b], counts[a]) })
	for _, v := range values[:min(len(values), sampleValues)] {
		reply.Values = append(reply.Values, []byte(v))
		reply.Counts = append(reply.Counts, counts[v])
	}
	req.Reply(&wire.Reply{Result: &wire.Reply_Sample{Sample: reply}})
}

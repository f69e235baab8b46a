package base

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/failpoint"
	"github.com/ledgerline/ledgerline/internal/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A backfill reads the shard once, a chunk at a time, from its present state.
// Each entry carries its record's version, which settles any race with the
// change log. The cursor is logged once every destination has the chunk.

const (
	// A chunk is read in slices of so many records, with other work in between.
	sliceRows     = 128
	maxChunkBytes = 512 << 10
	chunkTimeout  = 3 * time.Second
	// After a failure, the scan waits this long outside the lane's background slots.
	scanRetry = 250 * time.Millisecond
)

// chunk is one step of a scan.
type chunk struct {
	build    *build
	lsn      uint64 // when its first slice was read
	progress *wire.Scan
	entries  map[uint32][]*wire.Effect // by destination
	rows     int
	size     int
	finish   func()
}

func (l *leader) startScans() {
	for _, b := range l.builds {
		if b.State != api.Index_BUILDING || b.Paused || b.scan.Done || l.scanning[b.Build] {
			continue
		}
		l.scanning[b.Build] = true
		l.term.Background(func(finish func()) {
			l.readSlice(&chunk{build: b, lsn: l.state.Lsn, progress: b.scan.CloneVT(), entries: map[uint32][]*wire.Effect{}, finish: finish})
		})
	}
}

func (l *leader) readSlice(c *chunk) {
	b, atEnd, sliceEnd := c.build, true, min(c.rows+sliceRows, l.options.ChunkRows)
	l.scanRecords(c.progress.Cursor, func(key []byte, stored *wire.Stored) bool {
		if c.rows >= sliceEnd || c.size >= maxChunkBytes {
			c.progress.Cursor, atEnd = bytes.Clone(key), false
			return false
		}
		c.rows++
		if e := b.placed(key, stored); e != nil {
			e.Version = stored.Version
			c.entries[e.Shard] = append(c.entries[e.Shard], e)
			c.size += len(e.Key) + len(e.Fields)
		}
		return true
	})
	if !atEnd && c.rows < l.options.ChunkRows && c.size < maxChunkBytes {
		l.term.After(0, func() { l.readSlice(c) })
		return
	}
	c.progress.Rows += uint64(c.rows)
	l.sendChunk(c, func(to uint32) *wire.Chunk { return &wire.Chunk{Entries: c.entries[to], Lsn: c.lsn} }, func() {
		failpoint.Hit("chunk-delivered")
		if !atEnd {
			l.logProgress(c)
			return
		}
		// Only now, with every chunk delivered, may a destination drop its tombstones.
		c.progress.Cursor, c.progress.Done = nil, true
		lsn := l.state.Lsn
		l.sendChunk(c, func(uint32) *wire.Chunk { return &wire.Chunk{Done: true, Lsn: lsn} }, func() {
			failpoint.Hit("scan-done")
			l.logProgress(c)
		})
	})
}

// sendChunk calls delivered once every destination has logged its part.
// Otherwise the scan starts again from its logged cursor.
func (l *leader) sendChunk(c *chunk, partFor func(to uint32) *wire.Chunk, delivered func()) {
	waiting, failed := 1, false
	answered := func(reply *wire.Reply) {
		failed = failed || reply.Error != nil
		if waiting--; waiting > 0 {
			return
		}
		if !failed {
			delivered()
			return
		}
		c.finish()
		l.term.After(scanRetry, func() { delete(l.scanning, c.build.Build) })
	}
	for _, r := range c.build.Ranges {
		if part := partFor(r.Shard); part.Done || len(part.Entries) > 0 {
			waiting++
			l.term.Call(r.Shard, &wire.Request{Op: &wire.Request_Chunk{Chunk: part}}, chunkTimeout, answered)
		}
	}
	answered(&wire.Reply{})
}

func (l *leader) logProgress(c *chunk) {
	l.propose(&wire.BaseCommand{Scanned: c.progress}, func(any) {
		c.finish()
		delete(l.scanning, c.build.Build)
		l.startScans()
	})
}

const (
	sampleRows   = 512
	sampleValues = 16
)

// sample counts the values of the shard's first and last records. Keys often
// rise with time, so these are its oldest and its newest. Any answer is safe.
func (l *leader) sample(req *shard.Request, s *wire.Sample) {
	x, counts := schema.NewIndex(l.table, s.Definition), map[string]uint32{}
	reply := &wire.SampleReply{Rows: l.state.Rows}
	for _, reverse := range []bool{false, true} {
		left := min(sampleRows, l.state.Rows) / 2
		l.space.Scan([]byte{recordPrefix}, []byte{recordPrefix + 1}, reverse, func(key, value []byte) bool {
			if left == 0 {
				return false
			}
			var stored wire.Stored
			wire.MustDecode(&stored, value)
			if entry, ok, _ := x.Entry(stored.Record, key[1:]); ok {
				counts[string(valueOf(entry))]++
				reply.Entries++
			}
			reply.Sampled++
			left--
			return true
		})
	}
	values := slices.Sorted(maps.Keys(counts))
	slices.SortStableFunc(values, func(a, b string) int { return cmp.Compare(counts[b], counts[a]) })
	for _, v := range values[:min(len(values), sampleValues)] {
		reply.Values, reply.Counts = append(reply.Values, []byte(v)), append(reply.Counts, counts[v])
	}
	req.Reply(&wire.Reply{Result: &wire.Reply_Sample{Sample: reply}})
}

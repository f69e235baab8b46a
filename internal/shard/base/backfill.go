package base

import (
	"bytes"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A backfill reads the shard once, a chunk at a time, from its present state.
// Each entry carries its record's version, which decides between it and the
// change log. The cursor is logged once every destination has the chunk.
//
// With the cursor goes each destination's receipt, which counts the chunks that it has logged. The next chunk
// shows it that receipt, so one that has been restored from an older backup than this shard knows that it has a gap.
//
// An unindexable record is logged with the cursor, so no later leader forgets it. The scan
// goes on, to list the others, but never tells the destinations that it is done. So the
// index cannot become ready, whenever the catalog hears of the record and fails the build.
//
// Two things pace it. The lane spares it only the time that clients leave over,
// and each destination says when it wants the next chunk.

const (
	// A chunk is read in slices of this many records, with other work in between.
	sliceRows     = 128
	maxChunkBytes = 512 << 10
	// A destination applies its part in one go, so no part has more entries than this.
	maxPartEntries = 512
	// On a shard that is being written to, further parts wait while this many entries are on their
	// way. All parts at once would stop every lane of a small cluster at the same moment.
	entriesInFlight = 200
	// A scan's first chunk is one slice, and each is this many times the last until they
	// are full. All sources start together, before any destination could pace them.
	chunkGrowth  = 4
	chunkTimeout = 3 * time.Second
	// After a failure, the scan waits this long.
	scanRetry = 250 * time.Millisecond
)

// scanner is what a leader knows of a scan that it is running.
type scanner struct {
	busy   bool    // with a chunk
	rows   int     // of the last chunk, or 0 to start small
	lsn    api.LSN // when the last chunk's first slice was read
	nextAt time.Duration
}

// chunk is one step of a scan.
type chunk struct {
	*scanner
	build    *build
	inUse    bool // the shard has been written to since the last chunk
	progress *wire.Scan
	entries  map[api.ShardID][]*wire.Mutation // by destination
	read     int
	size     int
	full     bool
	finish   func()
}

func (l *leader) startScans() {
	for _, b := range l.builds {
		if b.State != api.Index_BUILDING || b.scan.Done {
			continue
		}
		if l.scanners[b.Build] == nil {
			l.scanners[b.Build] = &scanner{}
		}
		switch s := l.scanners[b.Build]; {
		case s.busy:
		case l.revealed() < b.scan.Start: // The new index must not show a change that is still hidden.
		case b.Paused, !l.roomToBackfill(b):
			s.rows = 0
		default:
			s.busy = true
			s.rows = min(max(chunkGrowth*s.rows, sliceRows), l.options.ChunkRows)
			l.term.Background(func(finish func()) { l.beginChunk(b, s, finish) })
		}
	}
}

// beginChunk may have waited long for its turn. If the build has gone meanwhile, so
// may its shards, and a chunk for those would hold up the lane's other scans until its timeout.
func (l *leader) beginChunk(b *build, s *scanner, finish func()) {
	c := &chunk{scanner: s, build: b, inUse: l.state.Lsn != s.lsn, progress: b.scan.CloneVT(), entries: map[api.ShardID][]*wire.Mutation{}, finish: finish}
	s.lsn = l.state.Lsn
	if topology.Build(l.term.View().Table(l.table.Id), b.Build).GetState() == api.Index_BUILDING {
		l.readSlice(c)
	} else {
		c.nextAt = l.term.Now() + scanRetry
		l.endChunk(c)
	}
}

func (l *leader) readSlice(c *chunk) {
	b, atEnd, sliceEnd := c.build, true, c.read+sliceRows
	l.scanRecords(c.progress.Cursor, func(key []byte, stored *wire.Stored) bool {
		if c.full || c.read == sliceEnd {
			c.progress.Cursor = bytes.Clone(key)
			atEnd = false
			return false
		}
		e, unindexable := b.putFor(key, stored)
		if listed := c.progress.Unindexable; unindexable != nil && len(listed) < api.MaxListed {
			c.progress.Unindexable = append(listed, &api.Unindexable{Key: keys.Document(l.table.Key, key), Reason: unindexable.Message})
		}
		if e != nil {
			e.Version = stored.Version
			c.entries[e.Shard] = append(c.entries[e.Shard], e)
			c.size += len(e.Key) + len(e.Fields)
			c.full = len(c.entries[e.Shard]) == maxPartEntries || c.size >= maxChunkBytes
		}
		c.read++
		c.full = c.full || c.read == c.rows
		return true
	})
	if !atEnd && !c.full {
		l.term.After(0, func() { l.readSlice(c) })
		return
	}
	c.progress.Rows += uint64(c.read)
	if atEnd && c.read < sliceRows {
		// What is left is mostly waiting, for every destination. If one is down,
		// the lane's other scans should not each queue behind this one's timeout.
		c.finish()
		c.finish = func() {}
	}
	l.sendChunk(c, func(to api.ShardID) *wire.Chunk { return &wire.Chunk{Entries: c.entries[to], Lsn: c.lsn} }, func() {
		failpoint.Hit("chunk-delivered")
		if atEnd {
			c.progress.Cursor = nil
			c.progress.Done = true
		}
		if !atEnd || len(c.progress.Unindexable) > 0 {
			l.logProgress(c)
			return
		}
		// Only now, with every chunk delivered, may a destination drop its tombstones.
		lsn := l.state.Lsn
		l.sendChunk(c, func(api.ShardID) *wire.Chunk { return &wire.Chunk{Done: true, Lsn: lsn} }, func() {
			failpoint.Hit("scan-done")
			l.logProgress(c)
		})
	})
}

// sendChunk calls delivered once every destination has logged its part.
// Otherwise the scan starts again from its logged cursor.
func (l *leader) sendChunk(c *chunk, partFor func(to api.ShardID) *wire.Chunk, delivered func()) {
	// Each chunk starts at another destination, or all sources would call on the same ones together.
	ranges := c.build.Ranges
	first := l.term.Rand().IntN(len(ranges))
	unsent := slices.Concat(ranges[first:], ranges[:first])
	if len(c.progress.Receipts) == 0 {
		c.progress.Receipts = make([]uint64, len(ranges))
	}
	readAt := l.position()
	waiting, entries := 0, 0 // the parts that are on their way, and their entries
	failed := false
	var send func()
	send = func() {
		for ; len(unsent) > 0 && (entries < entriesInFlight || !c.inUse) && !failed; unsent = unsent[1:] {
			part := partFor(unsent[0].Shard)
			if !part.Done && len(part.Entries) == 0 {
				continue
			}
			receipt := &c.progress.Receipts[topology.Locate(ranges, unsent[0].Start)]
			part.Receipt = *receipt
			part.ReadAt = readAt
			waiting++
			entries += len(part.Entries)
			l.term.Call(unsent[0].Shard, &wire.Request{Op: &wire.Request_Chunk{Chunk: part}}, chunkTimeout, func(reply *wire.Reply) {
				waiting--
				entries -= len(part.Entries)
				*receipt = max(*receipt, reply.GetChunk().GetReceipt())
				failed = failed || reply.Error != nil
				c.nextAt = max(c.nextAt, l.term.Now()+time.Duration(reply.GetChunk().GetWaitUs())*time.Microsecond)
				send()
			})
		}
		switch {
		case waiting > 0:
		case failed:
			c.rows = 0
			c.nextAt = max(c.nextAt, l.term.Now()+scanRetry)
			l.endChunk(c)
		default:
			delivered()
		}
	}
	send()
}

func (l *leader) logProgress(c *chunk) {
	if c.progress.Done {
		c.progress.Receipts = nil
	}
	l.propose(&wire.BaseCommand{Scanned: c.progress}, func(any) { l.endChunk(c) })
}

// endChunk waits for the next chunk's time outside the lane's background slots.
func (l *leader) endChunk(c *chunk) {
	c.finish()
	l.term.After(max(c.nextAt-l.term.Now(), 0), func() {
		c.busy = false
		l.startScans()
	})
}

package backfill

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/layout"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// A chunk is read off the lane, and then delivered to each of its builds: one part for each index shard.
//
// With the cursor goes each destination's receipt, which counts the chunks that it has logged. The next chunk
// shows it that receipt, so one that has been restored from an older backup than this shard knows that it has a gap.
//
// An unindexable record is logged with the cursor, so no later leader forgets it. The scan
// goes on, to list the others, but never tells the destinations that it is done. So the
// index cannot become ready, whenever the catalog hears of the record and fails the build, or waits for it to be mended.

const (
	// Sorting and packing so many entries takes about as long as reading a slice of records.
	sliceEntries  = 4 * layout.SliceRows
	maxChunkBytes = 1 << 20 // for all its builds together
	// One large record can have such an entry in every build. Those that come after so many more bytes are left to a later chunk.
	excessChunkBytes = maxChunkBytes / 2
	// A destination applies its part in one go, so no part has more entries than this.
	maxPartEntries = 512
	// Further parts wait while so many entries are on their way, for each job that the lane can spare.
	// All parts at once would stop every lane of a small cluster at the same moment.
	// With fewer than the least, small parts would each take a round of their own, to nobody's gain.
	entriesInFlight, leastInFlight = 1024, 256
	chunkTimeout                   = 3 * time.Second
)

// chunk is one step of a scan. While a slice is being read, only that goroutine touches it.
type chunk struct {
	table      *api.Table
	deliveries []*delivery
	lsn        api.LSN // when the first slice was read
	// It takes so many rows at most, from the cursor on, and stops before the limit unless that is nil.
	cursor, limit []byte
	rows          int
	bytes         int // it ends once it has so many
	// scale multiplies the bounds on its slices and its parts.
	scale int

	read  int
	size  int // of the entries that have been made
	full  bool
	atEnd bool // of the shard, or at the limit
	ready bool // Its parts have been made.
}

// delivery is one build's share of a chunk.
type delivery struct {
	build    *Build
	progress *wire.Scan
	// gathered has each destination's entries while the chunk is being read, and parts has them afterwards.
	gathered map[api.ShardID]*wire.ChunkBuilder
	parts    map[api.ShardID]chunkPart
	size     int
	scratch  []byte // has the entries of one record

	scale int // the chunk's

	failed bool
	// metClients says that some destination has other work.
	metClients bool
	nextAt     time.Duration // when its destinations want more
}

type chunkPart struct {
	*wire.Chunk
	entries int
}

// chunkBuilders are empty. One belongs to a delivery from its first entry until the parts have been made.
var chunkBuilders = sync.Pool{New: func() any { return new(wire.ChunkBuilder) }}

func (c *chunk) include(b *Build) {
	progress := b.Scan.CloneVT()
	if !begun(progress) {
		progress.Origin, progress.Cursor = c.cursor, c.cursor
	}
	if wrapped(progress) && (c.limit == nil || bytes.Compare(progress.Origin, c.limit) < 0) {
		c.limit = progress.Origin
	}
	d := &delivery{build: b, progress: progress, scale: c.scale, gathered: map[api.ShardID]*wire.ChunkBuilder{}}
	d.parts, c.deliveries = map[api.ShardID]chunkPart{}, append(c.deliveries, d)
}

func (f *Backfiller) readChunk(c *chunk, done func()) {
	f.term.ReadAside(c.workSlice, func() {
		if c.ready {
			done()
		} else {
			f.readChunk(c, done)
		}
	})
}

// workSlice reads some records. Once the chunk has them all, it sorts and packs some of the parts.
func (c *chunk) workSlice(space kv.Reader) {
	if !c.full && !c.atEnd {
		c.readSlice(space)
	}
	c.ready = (c.full || c.atEnd) && c.makeParts()
}

// makeParts reports whether every part has been made.
func (c *chunk) makeParts() (all bool) {
	entries := 0
	for _, d := range c.deliveries {
		for _, r := range d.build.Ranges {
			gathered := d.gathered[r.Shard]
			if gathered == nil {
				continue
			} else if entries >= c.scale*sliceEntries {
				return false
			}
			part := chunkPart{gathered.Chunk(), gathered.Len()}
			part.Lsn, d.parts[r.Shard], entries = c.lsn, part, entries+part.entries
			delete(d.gathered, r.Shard)
			gathered.Reset()
			chunkBuilders.Put(gathered)
		}
	}
	return true
}

func (c *chunk) readSlice(space kv.Reader) {
	left, next := c.scale*layout.SliceRows, c.limit
	c.atEnd = true
	layout.ReaderOf(space).Scan(c.cursor, c.limit, func(key []byte, stored *wire.Stored) bool {
		if c.full || left == 0 {
			next, c.atEnd = bytes.Clone(key), false
			return false
		}
		if left--; stored.Version == 0 {
			return true
		}
		c.read++
		c.full = c.read == c.rows
		for i, d := range c.deliveries {
			if c.size >= c.scale*maxChunkBytes+excessChunkBytes {
				c.deliveries = slices.Delete(c.deliveries, i, len(c.deliveries))
				break
			}
			before := d.size
			c.full = d.add(c.table, key, stored) || c.full
			c.size += d.size - before
		}
		c.full = c.full || c.size >= c.bytes
		return true
	})
	c.cursor = next
}

// add takes a record's entries, and reports whether some part has no room for another.
func (d *delivery) add(table *api.Table, key []byte, stored *wire.Stored) (full bool) {
	d.scratch = d.scratch[:0]
	entries, unindexable := d.build.Schema.AppendEntries(make([]schema.Entry, 0, 1), &d.scratch, stored.Record, key)
	if len(entries) == 0 {
		d.noteLeftOut(table, key, stored.Record, unindexable)
	}
	for _, e := range entries {
		full = d.gather(e, stored) || full
	}
	return full
}

// noteLeftOut lists a record that has no entry, if that is since it is unindexable, or of a type that the index forbids.
func (d *delivery) noteLeftOut(table *api.Table, key []byte, doc record.Doc, unindexable error) {
	p := d.progress
	list := func(first *[]*api.Unindexable, why error) {
		if len(*first) < api.MaxListed {
			*first = append(*first, &api.Unindexable{Key: keys.Document(table.Key, key), Reason: shard.AsError(why).Message})
		}
	}
	mistyped := d.build.Schema.CheckTypes(nil, doc)
	if unindexable != nil && d.build.PassesOver(doc) {
		mistyped, unindexable = unindexable, nil
	}
	switch {
	case unindexable != nil, mistyped != nil && d.build.Strict:
		list(&p.Unindexable, cmp.Or(unindexable, mistyped))
	case mistyped != nil && d.build.CountsMistyped:
		p.Mistyped = cmp.Or(p.Mistyped, &api.Mistyped{})
		p.Mistyped.Count++
		list(&p.Mistyped.First, mistyped)
	}
}

// gather copies an entry, and reports whether its part has no room for another.
func (d *delivery) gather(e schema.Entry, stored *wire.Stored) (full bool) {
	to := d.build.ShardOf(e, stored)
	part := d.gathered[to]
	if part == nil {
		part = chunkBuilders.Get().(*wire.ChunkBuilder)
		d.gathered[to] = part
	}
	before := part.Bytes()
	part.Add(&wire.Mutation{Key: e.Key, RecordAt: uint32(e.RecordAt), Fields: e.Fields, Version: stored.Version})
	d.size += part.Bytes() - before
	return part.Len() >= d.scale*maxPartEntries || part.Bytes() >= maxChunkBytes
}

// deliverChunk calls done once each build has either logged its progress or failed.
func (f *Backfiller) deliverChunk(c *chunk, done func()) {
	left := len(c.deliveries)
	for _, d := range c.deliveries {
		f.deliver(c, d, func() {
			if left--; left == 0 {
				done()
			}
		})
	}
}

func (f *Backfiller) deliver(c *chunk, d *delivery, done func()) {
	progress := d.progress
	progress.Cursor = c.cursor
	progress.Rows += uint64(c.read)
	// At the end of the shard the cursor is nil, and so is the origin of a build that began at its start.
	progress.Done = c.atEnd && bytes.Equal(c.cursor, progress.Origin)
	logProgress := func() {
		if progress.Done {
			progress.Origin, progress.Cursor, progress.Receipts = nil, nil, nil
		}
		f.shard.LogScan(progress, done)
	}
	f.sendParts(d, func(to api.ShardID) chunkPart { return d.parts[to] }, done, func() {
		failpoint.Hit("chunk-delivered")
		if !progress.Done || len(progress.Unindexable) > 0 {
			logProgress()
			return
		}
		// Only now, with every chunk delivered, may a destination drop its tombstones.
		last := f.shard.LastChunk()
		last.Unmoved = progress.Unmoved
		f.sendParts(d, func(api.ShardID) chunkPart { return chunkPart{Chunk: last.CloneVT()} }, done, func() {
			failpoint.Hit("scan-done")
			logProgress()
		})
	})
}

// sendParts calls delivered once every destination has logged its part.
// Otherwise it calls failed, and the build's scan starts again from its logged cursor.
func (f *Backfiller) sendParts(d *delivery, partFor func(to api.ShardID) chunkPart, failed, delivered func()) {
	// Each chunk starts at another destination, or all sources would call on the same ones together.
	ranges := d.build.Ranges
	first := f.term.Rand().IntN(len(ranges))
	unsent := slices.Concat(ranges[first:], ranges[:first])
	if len(d.progress.Receipts) == 0 {
		d.progress.Receipts = make([]uint64, len(ranges))
	}
	readAt := f.shard.Position()
	waiting, entries := 0, 0 // the parts that are on their way, and their entries
	var send func()
	send = func() {
		for ; len(unsent) > 0 && float64(entries/d.scale) < max(entriesInFlight*f.term.Allowance(cause.Bulk, 0), leastInFlight) && !d.failed; unsent = unsent[1:] {
			part := partFor(unsent[0].Shard)
			if part.Chunk == nil {
				continue
			}
			receipt := &d.progress.Receipts[topology.Locate(ranges, unsent[0].Start)]
			part.Receipt = *receipt
			part.ReadAt = readAt
			waiting++
			entries += part.entries
			f.term.Call(unsent[0].Shard, &wire.Request{Op: &wire.Request_Chunk{Chunk: part.Chunk}}, chunkTimeout, func(reply *wire.Reply) {
				waiting--
				entries -= part.entries
				*receipt = max(*receipt, reply.GetChunk().GetReceipt())
				d.failed, d.metClients = d.failed || reply.Error != nil, d.metClients || !reply.GetChunk().GetIdle()
				d.nextAt = max(d.nextAt, f.term.Now()+time.Duration(reply.GetChunk().GetWaitUs())*time.Microsecond)
				send()
			})
		}
		switch {
		case waiting > 0:
		case d.failed:
			failed()
		default:
			delivered()
		}
	}
	send()
}

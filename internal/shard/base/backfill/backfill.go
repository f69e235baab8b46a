// Package backfill scans a base shard's records for the indexes that are being built.
//
// A backfill reads the shard once, a chunk at a time, from its present state.
// Each entry carries its record's version, which decides between it and the
// change log. The cursor is logged once every destination has the chunk.
//
// Builds share a scan. One that begins while another is under way takes the present cursor as its origin, goes
// along to the end of the shard, and then from the start up to that origin. Each logs its own progress, so one that
// is paused, or whose destination is down, drops out and later goes on alone.
//
// Two things pace a scan. The lane spares it only the time that clients leave over,
// and each destination says when it wants the next chunk.
// A chunk that waits for its destinations leaves the lane, so its bytes are charged to its table until it ends.
package backfill

import (
	"bytes"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

const (
	// A scan's first chunk has so many records, and each is chunkGrowth times the last until
	// they are full. All sources start together, before any destination could pace them.
	firstChunkRows = 512
	chunkGrowth    = 4
	// A chunk's bounds are there for the clients' sake. Where there are none, a part's round of the log costs more than its
	// entries. So the bounds then double with each quick chunk, up to so many times. See journal/storage/sorted-tables.md.
	maxScale   = 8
	quickChunk = chunkTimeout / 6
	// They double only while the memory has room for so many chunks like the last.
	roomyChunks = 8
	// After a failure, a scan waits this long.
	scanRetry = 250 * time.Millisecond
	// A chunk that follows a failure is not paced by the lane, so all of a node's may be under way at once. They end at this size.
	retryChunkBytes = 32 << 10
)

// Build is an index that a base shard keeps, as of one definition of its table.
type Build struct {
	*api.Index
	Schema *schema.Index
	// Scan is the progress that the shard has logged.
	Scan *wire.Scan
	// ShardOf returns where an entry of a stored record belongs. It is called off the lane.
	ShardOf func(e schema.Entry, stored *wire.Stored) api.ShardID
	// CountsMistyped says that the cluster's data format can hold that count.
	CountsMistyped bool
}

// PassesOver reports whether the build counts an unindexable record as one of another type, and goes on.
func (b *Build) PassesOver(doc record.Doc) bool {
	return b.CountsMistyped && topology.PassesOverValueless(b.Index) && b.Schema.HasNoValue(doc)
}

// Shard is what a Backfiller needs of its leader.
type Shard interface {
	// Table returns the definition that the shard has logged.
	Table() *api.Table
	// Backfilled returns a build of that definition, or nil.
	Backfilled(id api.BuildID) *Build
	// MayScan reports whether that definition has a build, and the build can take a chunk now.
	MayScan(id api.BuildID) bool
	// Position returns the end of the change log.
	Position() *wire.Position
	// LastChunk returns the chunk that tells a destination that the scan has ended, as of now.
	LastChunk() *wire.Chunk
	// LogScan logs a build's progress.
	LogScan(progress *wire.Scan, done func())
}

// Backfiller runs the scans of one term of a leader.
type Backfiller struct {
	term      shard.Term
	shard     Shard
	chunkRows int
	memory    *quota.Pool
	scanners  []*scanner
}

// New makes a Backfiller whose chunks have at most so many records, and are charged to some memory.
func New(term shard.Term, s Shard, chunkRows int, memory *quota.Pool) *Backfiller {
	return &Backfiller{term: term, shard: s, chunkRows: chunkRows, memory: memory}
}

// Idle reports whether no scan is under way.
func (f *Backfiller) Idle() bool { return len(f.scanners) == 0 }

// Start finds a scanner for a build if that needs one. It is called for each unfinished build at every tick.
func (f *Backfiller) Start(id api.BuildID) {
	scans := func(s *scanner) bool { return slices.Contains(s.builds, id) }
	if !f.shard.MayScan(id) || slices.ContainsFunc(f.scanners, scans) {
		return
	}
	b := f.shard.Backfilled(id)
	if at := slices.IndexFunc(f.scanners, func(s *scanner) bool { return !s.alone && s.suits(b) }); at >= 0 {
		f.scanners[at].builds = append(f.scanners[at].builds, id)
	} else {
		f.addScanner(&scanner{builds: []api.BuildID{id}, cursor: b.Scan.Cursor}, 0)
	}
}

// scanner is one cursor that moves through the records. It always has a chunk under way, or waits for the next.
type scanner struct {
	builds []api.BuildID
	cursor []byte
	rows   int // of the last chunk
	// scale is how many times the usual bounds its next chunk has, or 0 at first.
	scale int
	// alone keeps other builds away from one whose last chunk failed, for they would wait for its timeouts.
	alone bool
	// needs is the size of a chunk that found no room. It is not read again before there is that much.
	needs int
}

// suits reports whether a build may take the scanner's next chunk.
func (s *scanner) suits(b *Build) bool { return !begun(b.Scan) || bytes.Equal(b.Scan.Cursor, s.cursor) }

func begun(scan *wire.Scan) bool { return len(scan.Origin) > 0 || len(scan.Cursor) > 0 }

// wrapped reports whether a scan has passed the end of the shard, and has only the records below its origin left.
func wrapped(scan *wire.Scan) bool { return bytes.Compare(scan.Cursor, scan.Origin) < 0 }

func (f *Backfiller) addScanner(s *scanner, wait time.Duration) {
	f.scanners = append(f.scanners, s)
	f.queueChunk(s, wait)
}

// queueChunk waits for the chunk's time outside the lane's background slots.
func (f *Backfiller) queueChunk(s *scanner, wait time.Duration) {
	f.term.After(wait, func() {
		class := cause.Bulk
		if f.onlyShadows(s) && f.term.Allowance(cause.Bulk, 0) < f.term.Allowance(cause.Copy, 0) {
			class = cause.Copy
		}
		f.term.Schedule(class, nil, func(finish func()) { f.beginChunk(s, finish) })
	})
}

// onlyShadows reports whether a scan serves only to reshard indexes. That may be the cure for an overload, so it gets
// the share of a copy if builds get less.
func (f *Backfiller) onlyShadows(s *scanner) bool {
	return !slices.ContainsFunc(s.builds, func(id api.BuildID) bool {
		b := f.shard.Backfilled(id)
		return b != nil && b.Replaces == 0
	})
}

// beginChunk may have waited long for its turn, so it is the one to decide which builds take part.
func (f *Backfiller) beginChunk(s *scanner, finish func()) {
	s.builds = slices.DeleteFunc(s.builds, func(id api.BuildID) bool {
		return !f.shard.MayScan(id) || !s.suits(f.shard.Backfilled(id))
	})
	if len(s.builds) == 0 {
		f.scanners = slices.DeleteFunc(f.scanners, func(other *scanner) bool { return other == s })
		finish()
		return
	}
	later := func() {
		finish()
		f.queueChunk(s, scanRetry)
	}
	room := f.chunkRoom()
	if room.LacksRoom(f.term.Rand(), s.needs) != nil {
		later()
		return
	}
	if s.scale == 0 || !shard.HasNoClients(f.term) {
		s.scale = 1
	}
	s.rows = min(max(chunkGrowth*s.rows, firstChunkRows), s.scale*f.chunkRows)
	c := &chunk{table: f.shard.Table(), cursor: s.cursor, rows: s.rows, bytes: s.scale * maxChunkBytes, scale: s.scale}
	c.lsn = f.shard.Position().Lsn
	if s.alone {
		c.bytes = retryChunkBytes
	}
	for _, id := range s.builds {
		c.include(f.shard.Backfilled(id))
	}
	f.readChunk(c, func() {
		release, charged := room.ReserveBeyond(f.term, c.size)
		if s.needs = 0; !charged {
			s.needs, s.scale = c.size/s.scale, 1
			later()
			return
		}
		leaveLane := shard.FinishWithin(f.term, shard.OtherShardsPatience, finish)
		if s.alone || c.atEnd && c.read < firstChunkRows {
			// What is left is mostly waiting, for every destination. If one is down,
			// the lane's other scans should not each queue behind this one's timeout.
			leaveLane()
		}
		sentAt := f.term.Now()
		f.deliverChunk(c, func() {
			release()
			leaveLane()
			s.scale = f.nextScale(c, f.term.Now()-sentAt)
			f.endChunk(s, c)
		})
	})
}

func (f *Backfiller) nextScale(c *chunk, took time.Duration) int {
	switch {
	case slices.ContainsFunc(c.deliveries, func(d *delivery) bool { return d.failed || d.metClients }):
		return 1
	case took > quickChunk || f.chunkRoom().LacksRoom(f.term.Rand(), roomyChunks*c.size) != nil:
		return max(c.scale/2, 1)
	}
	return min(2*c.scale, maxScale)
}

// chunkRoom returns a request that nobody has sent, by which a chunk is charged to the table.
func (f *Backfiller) chunkRoom() *shard.Request {
	account := quota.OfTable(uint32(f.shard.Table().Id))
	room := shard.NewRequest(&wire.Request{Account: uint64(account)}, shard.Address{}, 0, func(*wire.Reply) {})
	room.Memory = f.memory
	return room
}

func (f *Backfiller) endChunk(s *scanner, c *chunk) {
	var wait time.Duration
	for _, d := range c.deliveries {
		if !d.failed {
			wait = max(wait, d.nextAt-f.term.Now())
			continue
		}
		s.builds = slices.DeleteFunc(s.builds, func(id api.BuildID) bool { return id == d.build.Build })
		f.addScanner(&scanner{builds: []api.BuildID{d.build.Build}, cursor: s.cursor, alone: true}, max(d.nextAt-f.term.Now(), scanRetry))
	}
	s.cursor, s.alone = c.cursor, false
	f.queueChunk(s, wait)
}

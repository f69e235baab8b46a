// Package index is an index shard: the entries of some values, a checkpoint for
// each base shard that feeds it, and the intents that writes have placed.
//
// It promises that a value of a unique index has one owner (P2), that a page
// reflects its tokens (P3), holds no row that has stopped matching (P4) and says
// how far behind it may be (P5), and that it answers nothing before it covers
// every source (P6).
//
//	machine.go, entries.go, intents.go   the replicated state
//	leader.go    requests, and the build's life
//	indexer.go   fetching changes
//	waits.go     waiting until the entries reflect a source
//	intake.go    the queue of changes, and its backlog
//	chunks.go    taking a backfill's chunks, and pacing their sources
//	race.go      which of a chunk's entries a change may have overtaken
//	shown.go     showing changes to queries before they are logged
//	currency.go  lag and leases
//	marks.go     leave marks
//	unique.go    claims, and lookups by a unique value
//	validate.go  the last step of a unique build
//	page.go      one bucket's rows
//	heads.go     the ends of often-read values, in memory
//	query.go     a query's way, and its tokens
//	gather.go    merging the buckets of a spread value
//	share.go     one answer for identical queries, and relays
//	prefetch.go   what a request will read from the engine
//	inspect.go   showing entries to whoever verifies them
//	heat.go      finding the values that need spreading, or relays
package index

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/cache"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The first byte of each key in the space.
const (
	tablePrefix     = 'd' // → api.Table
	entryPrefix     = 'e' // + entry key → see entry
	tombstonePrefix = 't' // + source + entry key → version
)

// Options may be left zero.
type Options struct {
	// MaxChangesPerSecond limits what each shard takes in, to stand in for a slow machine.
	MaxChangesPerSecond int
	// HotRate is how many changes a second make a shard spread the value that causes them.
	HotRate int
	// HotReads is how many queries a second get a value relays.
	HotReads int
	// MaxShare may be lowered, so that even the buckets of a small value have to be asked twice.
	MaxShare int
	// CacheBytes bounds what a unique index keeps in memory of the values last asked for,
	// and what another's leader keeps of its values' first pages.
	CacheBytes cache.Size
}

type machine struct {
	id      uint32
	options Options
	space   kv.Space
	// Invariant, for each source: the entries reflect exactly its changes up to
	// Checkpoints[source], and besides those only chunks.
	state   *wire.IndexState
	intents intents
	// By unique value, the version and key of its one entry, or nothing if it
	// has none. Not replicated: it only saves reads.
	owners *cache.Cache
	races  map[int]*race // by source
	// The queries that this replica relays while it does not lead. Not replicated either.
	relaying sharing

	// Nil until defined.
	table   *api.Table
	index   *api.Index
	schema  *schema.Index
	sources map[uint32]int // by shard id

	// Scratch, so that applying a command allocates little.
	key, value []byte
	decoded    wire.IndexCommand
}

// Open makes an index shard's machine.
func Open(id uint32, space kv.Space, state []byte, options Options) shard.Machine {
	options.HotRate = cmp.Or(options.HotRate, options.MaxChangesPerSecond/2, defaultHotRate)
	options.HotReads = cmp.Or(options.HotReads, defaultHotReads)
	options.MaxShare = cmp.Or(options.MaxShare, schema.MaxLimit)
	m := &machine{id: id, options: options, space: space, state: &wire.IndexState{}, owners: cache.New(options.CacheBytes), races: map[int]*race{}, relaying: sharing{}}
	wire.MustDecode(m.state, state)
	if stored := space.Get([]byte{tablePrefix}); stored != nil {
		table := &api.Table{}
		wire.MustDecode(table, stored)
		m.adopt(table)
	}
	for _, c := range m.state.Intents {
		m.intents.place(int(c.Source), c.Intent)
	}
	m.state.Intents = nil
	return m
}

func (m *machine) State() []byte {
	m.state.Intents = m.intents.all()
	defer func() { m.state.Intents = nil }()
	return wire.Encode(m.state)
}

func (m *machine) Checksum(sum io.Writer) shard.Hasher { return shard.HashAsStored(sum, m.State()) }

func (m *machine) Begin(uint64) {}

func (m *machine) Apply(data []byte) any {
	c := &m.decoded
	*c = wire.IndexCommand{}
	wire.MustDecode(c, data)
	switch source := int(c.Source); {
	case c.Feed != nil:
		return m.applyFeed(source, c.Feed)
	case c.Intent != nil:
		if c.Vacant {
			m.owners.Set(c.Intent.Key[:c.Intent.RecordAt], nil)
		}
		return m.applyIntent(source, c.Intent)
	case c.Chunk != nil:
		m.applyChunk(source, c.Chunk)
	case c.Define != nil:
		m.define(c.Define.CloneVT())
	case c.Spread != nil:
		m.widen(c.Spread)
	case len(data) == 0: // It only orders an inspection after the commands before it.
	case !c.Validated && !c.Lost && !c.Retired:
		panic(fmt.Errorf("a command of index shard %d is %w", m.id, wire.ErrUnknown))
	default:
		m.state.Validated = m.state.Validated || c.Validated
		m.state.Lost = m.state.Lost || c.Lost
		m.state.Retired = m.state.Retired || c.Retired
	}
	return nil
}

func (m *machine) define(table *api.Table) {
	if m.table != nil {
		return
	}
	m.space.Set([]byte{tablePrefix}, wire.Encode(table))
	s, n := m.state, len(table.Ranges)
	s.Checkpoints, s.ResolvedTerms, s.ResolvedSequences, s.ScanEnds = make([]uint64, n), make([]uint64, n), make([]uint64, n), make([]uint64, n)
	s.Newest = make([]uint64, n)
	m.adopt(table)
	for _, frozen := range m.index.Frozen {
		if m.isFirstBucket(frozen.Value) {
			m.widen(frozen)
		}
	}
}

func (m *machine) adopt(table *api.Table) {
	m.table, m.index = table, table.Indexes[0]
	m.schema = schema.NewIndex(table, m.index.Definition)
	m.intents = newIntents(len(table.Ranges), m.unique())
	m.sources = map[uint32]int{}
	for i, r := range table.Ranges {
		m.sources[r.Shard] = i
	}
}

func (m *machine) unique() bool { return m.index.Definition.Unique }

// sourceOf returns the source that holds a record.
func (m *machine) sourceOf(recordKey []byte) int {
	return topology.Locate(m.table.Ranges, schema.Hash(recordKey))
}

func (m *machine) isFirstBucket(value []byte) bool {
	return schema.BucketShard(m.index.Ranges, value, 0) == m.id
}

// applyFeed reports whether the feed followed on from the checkpoint.
func (m *machine) applyFeed(source int, feed *wire.Feed) bool {
	s := m.state
	if feed.After > s.Checkpoints[source] {
		return false
	}
	for _, e := range feed.Mutations {
		if e.Version > s.Checkpoints[source] {
			if s.ScanEnds[source] == 0 {
				m.raceOf(source).noteChange(e)
			}
			m.applyMutation(source, e, e.Version < s.Newest[source])
			m.intents.end(source, e)
			s.Changes++
		}
	}
	s.Checkpoints[source] = max(s.Checkpoints[source], feed.Through)
	if m.resolved(source).Before(feed.Resolved) {
		s.ResolvedTerms[source], s.ResolvedSequences[source] = feed.Resolved.Term, feed.Resolved.Sequence
		m.intents.endBelow(source, feed.Resolved)
	}
	return true
}

func (m *machine) resolved(source int) *wire.Attempt {
	return &wire.Attempt{Term: m.state.ResolvedTerms[source], Sequence: m.state.ResolvedSequences[source]}
}

// covers reports whether the source's scan is done, and the checkpoint has reached its last chunk.
func (m *machine) covers(source int) bool {
	end := m.state.ScanEnds[source]
	return end != 0 && m.state.Checkpoints[source] >= end-1
}

func (m *machine) coversAll() bool {
	for source := range m.state.ScanEnds {
		if !m.covers(source) {
			return false
		}
	}
	return true
}

// width returns the spread of a value whose first bucket is here.
func (m *machine) width(value []byte) int {
	if at := m.findSpread(value); at >= 0 {
		return int(m.state.Spreads[at].Width)
	}
	return 1
}

func (m *machine) findSpread(value []byte) int {
	return slices.IndexFunc(m.state.Spreads, func(s *api.Spread) bool { return bytes.Equal(s.Value, value) })
}

// widen replaces the list instead of changing it, since fetches and reports carry it.
func (m *machine) widen(spread *api.Spread) {
	if int(spread.Width) <= m.width(spread.Value) {
		return
	}
	others := slices.DeleteFunc(slices.Clone(m.state.Spreads), func(s *api.Spread) bool { return bytes.Equal(s.Value, spread.Value) })
	m.state.Spreads = append(others, spread.CloneVT())
}

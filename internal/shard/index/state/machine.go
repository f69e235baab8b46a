package state

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/storage/cache"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The first byte of each key in the space.
const (
	ancestorPrefix  = 'a'        // + shard → wire.Ancestor
	tablePrefix     = 'd'        // → api.Table
	eraPrefix       = 'b'        // + source + the LSN before the era → wire.ShardEra
	entryPrefix     = kv.ByValue // + entry key → see Entry
	movePrefix      = 'm'        // + what package moves adds
	totalsPrefix    = 's'        // + value → see totals.go
	tombstonePrefix = 't'        // + source + entry key → version
)

// Machine is a State, and the only means of changing it.
type Machine struct {
	*State

	// prepared is held so that the shards which are defined later share the definition too.
	prepared *schema.Prepared
	recent   map[int]*recentWrites // by source, while it is being scanned
	// tableUnsaved says that the space lacks the latest cutovers of the definition.
	tableUnsaved bool

	// Scratch, so that applying a command allocates little.
	key, value []byte
	decoder    wire.IndexCommandDecoder
}

// Open makes a Machine from its space and the last result of Save, which is nil for a new shard.
func Open(id api.ShardID, space kv.Space, saved []byte, cacheBytes cache.Size) *Machine {
	m := &Machine{
		State:  &State{ID: id, space: space, saved: &wire.IndexState{}, cacheBytes: cacheBytes},
		recent: map[int]*recentWrites{},
	}
	m.owners = cache.New(m.ownersBytes)
	wire.MustDecode(m.saved, saved)
	if stored := space.Get([]byte{tablePrefix}); stored != nil {
		table := &api.Table{}
		wire.MustDecode(table, stored)
		m.adopt(table)
	}
	for _, c := range m.saved.Intents {
		m.claims.Place(int(c.Source), c.Intent)
	}
	m.saved.Intents = nil
	return m
}

// Save returns the part of the state that is kept in memory. The space is only ever committed together with that.
func (m *Machine) Save() []byte {
	if m.tableUnsaved {
		m.tableUnsaved = false
		m.space.Set([]byte{tablePrefix}, wire.Encode(m.Table))
	}
	m.value = wire.Emptied(m.value) // The last command may have had megabytes.
	m.decoder.Reset()
	m.saved.Intents = m.claims.asCommands()
	encoded := wire.Encode(m.saved)
	m.saved.Intents = nil
	return encoded
}

// Apply carries out an encoded wire.IndexCommand. The result of a claim is a [Verdict].
// That of a feed is a bool, which is false if it was refused for leaving a gap.
func (m *Machine) Apply(command []byte) any {
	c := m.decoder.Decode(command)
	source, isSource := m.SourceOfCommand(c)
	if c.RecordsMoves && !m.saved.RecordsMoves {
		// The sources of a build from data format 5 may go on moving rows without a record, until they hear of format 6.
		m.saved.RecordsMoves, m.saved.MovedBefore, m.saved.GaveUnstampedCursors = true, m.Index != nil, c.GaveUnstampedCursors
	}
	switch {
	case !isSource: // A cutover has overtaken a claim, or a chunk that was late anyway.
		return Stale
	case c.Cutover != nil:
		m.cutOver(c.Cutover.CloneVT())
	case c.Feed != nil:
		return m.applyFeed(source, c.Feed)
	case c.Intent != nil:
		return m.applyClaim(source, c.Intent, c.Vacant)
	case c.Permit != wire.IndexCommand_UNCHANGED:
		if m.unpermit(c.SourceShard); c.Permit == wire.IndexCommand_BEGINS {
			m.saved.Permitted = append(m.saved.Permitted, c.SourceShard)
		}
	case c.Chunk != nil:
		m.applyChunk(source, c.Chunk)
	case c.Define != nil:
		m.define(c.Define.CloneVT())
	case c.Spread != nil:
		m.widen(c.Spread)
	case c.Validated:
		invariant.Check(m.CoversAll(), "a build is validated only once its shard covers every source")
		m.saved.Validated, m.saved.Shared = true, c.CloneVT().Shared
	case c.Lost:
		m.saved.Lost = true
	case len(c.LoggedVector) > 0:
		m.saved.LoggedVector = c.CloneVT().LoggedVector
	case c.Cleared != 0:
		m.saved.Suspicions -= c.Cleared
	case c.Retired:
		m.saved.Retired, m.saved.Redundant = true, c.Redundant
	case !c.RecordsMoves:
		panic(fmt.Errorf("a command of index shard %d is %w", m.ID, wire.ErrUnknown))
	}
	return nil
}

// Released returns a commit time after which no value that is free here was let go. It is 0 unless the table's changes have been captured.
func (s *State) Released() int64 { return s.saved.ReleasedUs }

// MarkIncomplete has the index rebuilt, as if the shard had fallen off a change log.
func (m *Machine) MarkIncomplete() { m.saved.Lost = true }

func (m *Machine) define(table *api.Table) {
	if m.Defined() {
		return
	}
	m.space.Set([]byte{tablePrefix}, wire.Encode(table))
	sources := len(table.Ranges)
	m.saved.Checkpoints = make([]api.LSN, sources)
	m.saved.ResolvedTerms = make([]api.Term, sources)
	m.saved.ResolvedSequences = make([]uint64, sources)
	m.saved.ScanEnds = make([]api.LSN, sources)
	m.saved.Newest = make([]api.LSN, sources)
	m.saved.Timelines = make([]uint64, sources)
	m.saved.Receipts = make([]uint64, sources)
	m.adopt(table)
	for _, frozen := range m.Index.Frozen {
		if m.IsFirstBucket(frozen.Value) {
			m.widen(frozen)
		}
	}
}

// Definition returns what an index shard needs to know of its table, with its own build as the only index. It shares their fields.
func Definition(t *api.Table, build *api.Index) *api.Table {
	return &api.Table{Id: t.Id, Name: t.Name, Key: t.Key, PartitionFields: t.PartitionFields, Types: t.Types, Ranges: t.Ranges, Version: t.Version, Indexes: []*api.Index{build}}
}

func (m *Machine) adopt(table *api.Table) {
	m.prepared = schema.Prepare(table)
	m.Table, m.Index, m.Schema = m.prepared.Table, m.prepared.Table.Indexes[0], m.prepared.Indexes[0]
	m.claims = NewIntents(len(table.Ranges), m.Unique())
	m.sources = map[api.ShardID]int{}
	m.listSources(0)
	m.loadEras()
	m.loadAncestors()
}

// listSources notes the sources' positions, from one on.
func (m *Machine) listSources(from int) {
	for i, r := range m.Table.Ranges[from:] {
		m.sources[r.Shard] = from + i
	}
}

// applyFeed skips the changes that the checkpoint has passed. It refuses a feed that begins beyond it.
func (m *Machine) applyFeed(source int, feed *wire.Feed) (followedOn bool) {
	checkpoint := m.Checkpoint(source)
	if feed.After > checkpoint {
		return false
	}
	if invariant.On {
		m.checkFeed(source, feed)
	}
	for _, change := range feed.Mutations {
		if change.Version <= checkpoint {
			continue
		}
		if !m.Scanned(source) {
			m.recentWritesOf(source).noteChange(change)
		}
		if change.Claimed {
			m.suspectUnclaimed(change)
		}
		m.mutate(source, change, fed, change.Version < m.saved.Newest[source])
		if change.Op == wire.Mutation_SPREAD {
			m.widen(&api.Spread{Value: change.Key[:change.SortAt], Width: change.Width})
		}
		m.claims.End(source, change)
		m.saved.ReleasedUs = max(m.saved.ReleasedUs, change.TimeUs)
		m.saved.Changes++
	}
	m.recordMoves(feed.Mutations, checkpoint)
	if feed.Through > checkpoint {
		m.saved.Checkpoints[source] = feed.Through
		m.saved.Timelines[source] = cmp.Or(feed.Timeline, m.saved.Timelines[source])
		m.forgetChunksReached(source)
		m.noteEras(source, feed.Eras, checkpoint)
	}
	if m.resolved(source).Before(feed.Resolved) {
		m.saved.ResolvedTerms[source] = feed.Resolved.Term
		m.saved.ResolvedSequences[source] = feed.Resolved.Sequence
		m.claims.EndBelow(source, feed.Resolved)
	}
	return true
}

func (m *Machine) checkFeed(source int, feed *wire.Feed) {
	var last api.LSN
	for _, change := range feed.Mutations {
		invariant.Check(last <= change.Version && change.Version <= feed.Through, "a feed has its changes in order, and none beyond its end")
		invariant.Check(m.SourceOf(change.Key[change.RecordAt:]) == source, "only a record's own shard changes its entries")
		last = change.Version
	}
}

// widen replaces the list instead of changing it, since fetches and reports carry it.
func (m *Machine) widen(spread *api.Spread) {
	invariant.Check(!m.Unique(), "a unique value is never spread")
	if int(spread.Width) <= m.Width(spread.Value) {
		return
	}
	others := slices.DeleteFunc(slices.Clone(m.saved.Spreads), func(s *api.Spread) bool { return bytes.Equal(s.Value, spread.Value) })
	m.saved.Spreads = append(others, spread.CloneVT())
}

package base

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/captured"
	"github.com/ledgerline/ledgerline/internal/shard/base/layout"
	"github.com/ledgerline/ledgerline/internal/shard/base/txn"
	"github.com/ledgerline/ledgerline/internal/storage/cache"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The first byte of each key in the space.
const (
	changePrefix      = 'c'                    // + the last LSN of a batch → its changes
	tablePrefix       = 'd'                    // → api.Table
	capturedPrefix    = captured.Prefix        // + commit time + the record's key and hash → wire.StoredChange
	dirtyPrefix       = 'h'                    // + LSN → the keys of the rows that the commit touched
	idempotencyPrefix = 'i'                    // + epoch + request → wire.IdempotencyRecord
	packPrefix        = 'j'                    // + epoch + request → the results of that request and of some lesser ones
	timelinesPrefix   = 'l'                    // → wire.Timelines
	movePrefix        = 'm'                    // + what package moves adds
	patchPrefix       = layout.PatchPrefix     // + key → wire.Stored
	recordPrefix      = layout.RecordPrefix    // + key → wire.Stored
	tombstonePrefix   = layout.TombstonePrefix // + key → wire.Tombstone
	undoPrefix        = 'u'                    // + epoch + key + version → wire.Undo
	localPrefix       = 'x'                    // + a local index's position (1 byte) + entry key → 1
	trailPrefix       = 'y'                    // + the bytes of all earlier entries → api.TrailEntry
	ledgerPrefix      = 'z'                    // + what package txn adds → prepared branches and decisions
)

// Options may be left zero.
type Options struct {
	// MaxLogBytes bounds the change log. An index shard that is further behind is rebuilt.
	MaxLogBytes int64
	// ChunkRows is how many records a backfill sends at a time, at most.
	ChunkRows int
	// ChunkMemory is what the chunks of all of a node's backfills may hold. Tables share it.
	ChunkMemory *quota.Pool
	// MarkFirst has every write place all its marks before it commits, so that tests with one index meet those rules.
	// It gains only that coverage, which was not measured. It is off since pages then read base shards more: 0.056 to 0.098 reads for a
	// lookup, against 0.003 to 0.004. Turn it on only in tests. See journal/indexes/invalidation.md.
	MarkFirst bool
	// CacheBytes bounds what a leader keeps in memory of the records that it last used.
	CacheBytes cache.Size
	// PatchBytes is the size from which a record's changes are stored as patches.
	PatchBytes int
	// Retention is how long a result is kept at least.
	Retention time.Duration
	// PullRows is about how many rows a child gets in one pull from one parent, unless it is behind.
	PullRows int
	// MinDirtyCommits is how many commits a dirty log may hold however small its shard is.
	MinDirtyCommits int
	// MaxRecent may be lowered, so that even a small shard's leader forgets request ids.
	MaxRecent int
	// Timers is how many of the records that expire next a leader keeps in mind at least.
	Timers int
}

// mutationHints is more than most tables have index shards. Those of one index have consecutive ids.
const mutationHints = 256

type machine struct {
	id      api.ShardID
	options Options
	space   kv.Space
	state   *wire.BaseState
	// These are nil until the table is defined. The last three are parts of the first, which other shards share.
	prepared *schema.Prepared
	table    *api.Table
	primary  *schema.Index
	locals   []*schema.Index
	sealed   bool // the definition gives this shard's records to its children
	// The definition gives this shard the records with hashes from firstHash to lastHash, unless it is sealed.
	firstHash, lastHash uint64
	builds              []*build
	timelines           wire.Timelines
	ledger              *txn.Ledger

	// No change after lastMutation, or after openedAt if that is later, has a mutation for an index shard.
	// Shards whose ids have the same remainder share a place. Not replicated: it only saves reads.
	lastMutation [mutationHints]api.LSN
	openedAt     api.LSN
	deletes      lastDeletes

	// tail is nil unless somebody follows the change feed here.
	tail *captured.Tail
	// followed is nil unless an export reads the shard here.
	followed *followed
	minute   minuteUnderWay

	// The open change batch, which is not yet in the space, and the last one's LSN.
	batch    []byte
	batchEnd api.LSN
	starts   batchStarts

	// Scratch, so that applying a command allocates little.
	key, value []byte
	decoded    wire.CommitSlot
	stored     wire.Stored
	change     wire.ChangeBatch
}

// build is an index that this shard keeps.
type build struct {
	*api.Index
	schema *schema.Index
	// frozen has, by value, the number of buckets of the records that are older than the build.
	frozen map[string]uint32
	scan   *wire.Scan
}

// Open makes a base shard's machine.
func Open(id api.ShardID, space kv.Space, state []byte, options Options) shard.Machine {
	options.MaxLogBytes = cmp.Or(options.MaxLogBytes, 256<<20)
	options.ChunkRows = cmp.Or(options.ChunkRows, 8192)
	options.PatchBytes = cmp.Or(options.PatchBytes, defaultPatchBytes)
	options.Retention = cmp.Or(options.Retention, schema.DefaultRequestRetention)
	options.PullRows = cmp.Or(options.PullRows, defaultPullRows)
	options.MinDirtyCommits = cmp.Or(options.MinDirtyCommits, defaultMinDirtyCommits)
	m := &machine{id: id, options: options, space: space, state: &wire.BaseState{}}
	wire.MustDecode(m.state, state)
	m.openedAt, m.state.Gathered = m.state.Lsn, bytes.Clone(m.state.Gathered) // That is changed in place.
	m.loadTimelines()
	m.ledger = txn.OpenLedger(space, ledgerPrefix)
	if stored := space.Get([]byte{tablePrefix}); stored != nil {
		table := &api.Table{}
		wire.MustDecode(table, stored)
		m.adopt(table)
	}
	return m
}

func (m *machine) State() []byte {
	m.storeBatch()
	m.ledger.Save(m.space)
	m.dropScratch()
	return wire.Encode(m.state)
}

// dropScratch lets go of the last command, which may have megabytes. The host saves the state soon after any.
func (m *machine) dropScratch() {
	m.value, m.batch = wire.Emptied(m.value), wire.Emptied(m.batch)
	m.decoded.Reset()
	m.change = wire.ChangeBatch{}
	m.stored = wire.Stored{}
}

// Rows makes a base shard a shard.Counted.
func (m *machine) Rows() uint64 { return m.state.Rows }

// Table returns the definition that the shard has logged, or nil.
func (m *machine) Table() *api.Table { return m.table }

// Begin raises the resolved watermark past every attempt of an earlier leader.
// After a give-up it also skips the LSNs that lost entries may have used, unless a seal has fixed its last LSN.
func (m *machine) Begin(term api.Term) {
	if shard.GiveUpCount(term) > shard.GiveUpCount(m.state.Resolved.GetTerm()) {
		m.beginEraOfGiveUp()
		m.state.WrittenIn = term // The era's own skip stands for the jump in terms.
	}
	invariant.Check(term > m.state.Resolved.GetTerm(), "the resolved watermark only rises")
	m.state.Resolved = &wire.Attempt{Term: term}
	m.followed = nil
}

// Apply returns a commit that took effect, which is valid until the next call.
func (m *machine) Apply(data []byte) any {
	if c := m.decoded.Decode(data); c == nil {
		return m.applyOther(data)
	} else if m.commit(c) {
		return c
	}
	return nil
}

// applyOther takes any command but a write's commit.
func (m *machine) applyOther(data []byte) any {
	c := &wire.BaseCommand{}
	wire.MustDecode(c, data)
	if c.RecordsMoves {
		m.state.RecordsMoves, m.state.MovedOrders = true, m.state.MovedOrders|c.MovedOrders
	}
	switch {
	case c.Txn != nil:
		return m.applyTxn(c.Txn)
	case c.Define != nil:
		m.define(c.Define.CloneVT())
		if v := c.Resumption; v != nil {
			m.beginEra(v.Era, v.Timeline, v.Skipped)
		}
	case c.Scanned != nil:
		if b := m.build(c.Scanned.Build); b != nil {
			scanned := c.Scanned.CloneVT()
			b.scan.Origin, b.scan.Cursor = scanned.Origin, scanned.Cursor
			b.scan.Rows = scanned.Rows
			b.scan.Receipts = scanned.Receipts
			b.scan.Done = scanned.Done
			b.scan.Unindexable, b.scan.Mistyped = scanned.Unindexable, scanned.Mistyped
		}
	case c.Resumption != nil:
		m.resume(c.Resumption.CloneVT())
	case c.Reconciled:
		m.state.Unreconciled = false
	case c.CheckedEra != 0:
		m.state.CheckedEra = c.CheckedEra
	case c.Trim != 0:
		m.trim(c.Trim)
	case c.Revealed != 0:
		m.state.Revealed = max(m.state.Revealed, c.Revealed)
	case c.Lapses != nil:
		m.setLapses(c.Lapses)
	case c.Age:
		m.ageIdempotencyRecords()
	case len(c.Purge) > 0:
		m.purge(c.Purge)
	case c.Fill != nil:
		m.fill(c.Fill)
	case c.Advance != nil:
		m.advance(c.Advance)
	case c.Load != nil:
		return m.loadRecords(c.Load)
	case !c.RecordsMoves:
		panic(fmt.Errorf("a command of base shard %d is %w", m.id, wire.ErrUnknown))
	}
	return nil
}

// commit reports whether the attempt took effect. If not, it never will.
func (m *machine) commit(c *wire.Commit) bool {
	if !m.accept(c) {
		return false
	}
	m.takeLSN(c.Timeline)
	if m.state.Dirty != nil {
		defer m.logDirtyRows()()
	}
	if m.store(c); c.Capture != nil {
		m.capture(c)
	}
	if m.followed != nil {
		m.noteFollowed(c, c.Mutations, nil)
	}
	m.appendChange(c)
	return true
}

// accept takes in an attempt's watermarks, and reports whether it may take effect.
func (m *machine) accept(c *wire.Commit) bool {
	resolved := m.state.Resolved
	if c.Attempt.Term != resolved.Term || c.Attempt.Before(resolved) {
		return false
	}
	resolved.Sequence = max(resolved.Sequence, c.Resolved) // It changes in place, so a message must have a copy.
	m.state.Revealed = max(m.state.Revealed, c.Revealed)
	return c.TableVersion == m.table.Version
}

// takeLSN moves on to the next LSN. The leader's timeline may be 0 if an earlier command has begun that.
func (m *machine) takeLSN(timeline uint64) {
	if timeline != 0 {
		m.enterTimeline(timeline)
	}
	m.skipForTerm(m.state.Resolved.Term)
	m.state.Lsn++
}

// store keeps a commit's record and its result, at the present LSN.
func (m *machine) store(c *wire.Commit) {
	switch c.Op {
	case wire.Commit_CREATE:
		m.state.Rows++
		if bytes.Compare(c.Key, m.state.LastKey) > 0 {
			m.state.LastKey = bytes.Clone(c.Key)
		}
	case wire.Commit_DELETE:
		m.state.Rows--
		m.deletes.note(c.Key, m.state.Lsn)
	}
	if c.HadPatch {
		m.state.Patches--
	}
	if c.Op == wire.Commit_PATCH {
		m.state.Patches++
	}
	if c.HadTombstone {
		m.state.Tombstones--
	}
	if c.Tombstone != nil {
		m.state.Tombstones++
	}
	m.storeRows(c, m.space.Set, m.space.Delete)
	m.storeLocalRows(c)
	m.recordMoves(c)
	if c.Undo != nil {
		m.keepUndo(c)
	}
	if len(c.RefusedKey) > 0 {
		m.keepRefused(c.RefusedKey)
	}
	if len(c.Request) > 0 {
		m.keepIdempotencyRecord(c)
	}
}

func (m *machine) define(table *api.Table) {
	if table.Version <= m.table.GetVersion() {
		return
	}
	if m.table == nil {
		m.state.WrittenIn = m.state.Resolved.GetTerm()
	}
	if m.cutsOverAgain(table) {
		m.state.EraDue = true
	}
	m.set([]byte{tablePrefix}, table)
	m.adopt(table)
	m.skipOldVersions()
	m.keepDirtyLog(topology.ParentIn(table, m.id) != nil)
	m.keepChanges()
}

// adopt starts each new build's stream at the present LSN, and forgets the builds that are gone.
func (m *machine) adopt(table *api.Table) {
	topology.ShareRanges(table)
	old := m.state.Scans
	m.prepared = schema.Prepare(table)
	m.table, m.primary, m.locals = m.prepared.Table, m.prepared.Primary, m.prepared.Locals
	m.sealed = !topology.Has(table.Ranges, m.id)
	if at := topology.Position(table.Ranges, m.id); at >= 0 {
		m.firstHash, m.lastHash = table.Ranges[at].Start, topology.LastHash(table.Ranges, at)
	}
	m.builds = nil
	m.state.Scans = nil
	for i, x := range m.table.Indexes {
		if !kept(x) {
			continue
		}
		b := &build{Index: x, schema: m.prepared.Indexes[i], scan: &wire.Scan{Build: x.Build, Start: m.state.Lsn}}
		b.scan.Unmoved = m.state.RecordsMoves && m.state.MovedOrders&b.schema.OrderBit() == 0
		if at := slices.IndexFunc(old, func(s *wire.Scan) bool { return s.Build == x.Build }); at >= 0 {
			b.scan = old[at]
		}
		if len(x.Frozen) > 0 {
			b.frozen = map[string]uint32{}
		}
		for _, s := range x.Frozen {
			b.frozen[string(s.Value)] = s.Width
		}
		m.builds = append(m.builds, b)
		m.state.Scans = append(m.state.Scans, b.scan)
	}
}

// kept reports whether base shards log mutations for a build in this state.
func kept(x *api.Index) bool {
	return x != nil && (x.State == api.Index_BUILDING || x.State == api.Index_READY || x.State == api.Index_RETIRING)
}

func (m *machine) build(id api.BuildID) *build {
	for _, b := range m.builds {
		if b.Build == id {
			return b
		}
	}
	return nil
}

func (m *machine) set(key []byte, value wire.Message) {
	m.value = wire.Append(m.value[:0], value)
	m.space.Set(key, m.value)
}

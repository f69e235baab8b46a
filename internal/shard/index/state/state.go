// Package state is what an index shard replicates: its entries and their totals, a checkpoint for each source
// (a base shard that feeds it), the claims on unique values, and the spreads of hot values.
//
// Only a [Machine] changes it, by applying logged commands. The shard's other parts get a [State],
// which can only be read, and a [Proposer].
//
// It promises that the entries reflect exactly each source's changes up to that source's checkpoint,
// and besides those only the chunks of a backfill; that an older version of an entry never replaces a
// newer one; and that a claim is granted only if no other record holds its value (P2).
package state

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/cache"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// State is the replicated state of one replica, for reading.
// A source is named by its position among the table's ranges, which holds only until the next cutover.
type State struct {
	// ID is the shard's.
	ID api.ShardID
	// These are nil until the definition has been applied. Afterwards only a cutover replaces the Table, by one with other ranges.
	// Its version is one of the catalog that lists all of those.
	Table  *api.Table
	Index  *api.Index
	Schema *schema.Index

	space     kv.Space
	saved     *wire.IndexState
	claims    Intents
	sources   map[api.ShardID]int // by shard id
	eras      [][]*wire.ShardEra  // by source, up to its checkpoint
	ancestors map[api.ShardID]*wire.Ancestor
	transfers uint64
	// watched has a list for each call of Watch that is under way. A walk makes one at a time.
	watched []*[]Holder
	// recounts are the places at which scans of the entries have lately stopped, the latest last.
	recounts []*recount

	// owners holds, by unique value, the version, key and fields of its one entry, or nothing
	// if it has none. It is not replicated, and only saves reads.
	owners     *cache.Cache
	cacheBytes cache.Size
	presence   presence
	scratch    []byte
	// forgetCopies is nil, or what the leader has given to OnUnforeseen.
	forgetCopies func()
	// leads says that this replica has led the latest term of which it has applied anything.
	leads bool
}

// Defined reports whether the shard has logged what it is an index of. Nothing else may be asked before.
func (s *State) Defined() bool { return s.Table != nil }

// Unique reports whether the index is a unique one.
func (s *State) Unique() bool { return s.Index.Definition.Unique }

// Source returns the position of a base shard, and whether the table has such a shard.
func (s *State) Source(shard api.ShardID) (source int, ok bool) {
	// The shards of a table that has not been split have consecutive ids, which saves the map's waits for memory.
	if ranges := s.Table.GetRanges(); len(ranges) > 0 {
		if guess := int(shard) - int(ranges[0].Shard); guess >= 0 && guess < len(ranges) && ranges[guess].Shard == shard {
			return guess, true
		}
	}
	source, ok = s.sources[shard]
	return source, ok
}

// SourceOfCommand returns the source that a command is from. It has none if a cutover has overtaken the command.
func (s *State) SourceOfCommand(c *wire.IndexCommand) (source int, ok bool) {
	if c.SourceShard != 0 {
		return s.Source(c.SourceShard)
	}
	return int(c.Source), true
}

// SourceOf returns the source that holds a record.
func (s *State) SourceOf(recordKey []byte) int {
	return topology.Locate(s.Table.Ranges, schema.RecordHash(s.Table, recordKey))
}

// Checkpoint returns the LSN up to which the stored entries reflect a source. It only rises.
func (s *State) Checkpoint(source int) api.LSN { return s.saved.Checkpoints[source] }

// resolved returns a source's resolved watermark: every attempt below it has been decided.
func (s *State) resolved(source int) *wire.Attempt {
	return &wire.Attempt{Term: s.saved.ResolvedTerms[source], Sequence: s.saved.ResolvedSequences[source]}
}

// Changes returns how many mutations the shard has ever applied from its sources' logs.
func (s *State) Changes() uint64 { return s.saved.Changes }

// Scanned reports whether the last chunk of a source's backfill has been applied.
func (s *State) Scanned(source int) bool { return s.saved.ScanEnds[source] != 0 }

// ScannedAll reports whether that is so of every source.
func (s *State) ScannedAll() bool { return !slices.Contains(s.saved.ScanEnds, 0) }

// Covers reports whether a source has been scanned, and its checkpoint has reached its last chunk.
func (s *State) Covers(source int) bool {
	return s.Scanned(source) && s.Checkpoint(source) >= s.saved.ScanEnds[source]-1
}

// CoversAll reports whether the shard covers every source.
func (s *State) CoversAll() bool {
	for source := range s.Table.Ranges {
		if !s.Covers(source) {
			return false
		}
	}
	return true
}

// IsFirstBucket reports whether this shard is the one at which a value's queries begin.
func (s *State) IsFirstBucket(value []byte) bool {
	return schema.BucketShard(s.Index.Ranges, value, 0) == s.ID
}

// Spreads returns the spread values whose first bucket is here. The list is never changed, so a message may carry it.
func (s *State) Spreads() []*api.Spread { return s.saved.Spreads }

// Width returns over how many buckets a value is spread. Only its first bucket knows.
func (s *State) Width(value []byte) int {
	at := slices.IndexFunc(s.saved.Spreads, func(spread *api.Spread) bool { return bytes.Equal(spread.Value, value) })
	if at < 0 {
		return 1
	}
	return int(s.saved.Spreads[at].Width)
}

// Widest returns the greatest Width among some values.
func (s *State) Widest(among func(value []byte) bool) int {
	widest := 1
	for _, spread := range s.saved.Spreads {
		if among(spread.Value) {
			widest = max(widest, int(spread.Width))
		}
	}
	return widest
}

// Proposer logs a leader's commands.
type Proposer struct {
	state   *State
	term    shard.Term
	scratch []byte
	command wire.IndexCommand // scratch too
	// shifted says that a cutover has been proposed in this term, so that positions may change before a command applies.
	shifted bool
}

// NewProposer makes a Proposer for one term.
func NewProposer(s *State, term shard.Term) *Proposer { return &Proposer{state: s, term: term} }

// Propose logs a command. Unless it is nil, done gets the result of [Machine.Apply].
func (p *Proposer) Propose(c *wire.IndexCommand, done func(result any)) {
	p.shifted = p.shifted || c.Cutover != nil
	p.proposeEncoded(wire.Append(p.scratch[:0], c), done)
}

func (p *Proposer) proposeEncoded(command []byte, done func(result any)) {
	p.term.Propose(command, done)
	p.scratch = wire.Emptied(command)
}

// Hurry is that of shard.Term.
func (p *Proposer) Hurry() { p.term.Hurry() }

// ProposeFrom logs a command that a base shard has caused. It names the source by position for as long as no cutover
// can change that.
func (p *Proposer) ProposeFrom(source api.ShardID, c *wire.IndexCommand, done func(result any)) {
	p.nameSource(c, source)
	p.Propose(c, done)
}

// ProposeFeed is ProposeFrom for a feed that has been encoded.
func (p *Proposer) ProposeFeed(source api.ShardID, feed []byte, done func(result any)) {
	p.command = wire.IndexCommand{}
	p.nameSource(&p.command, source)
	p.proposeEncoded(wire.AppendWithFeed(p.scratch[:0], &p.command, feed), done)
}

func (p *Proposer) nameSource(c *wire.IndexCommand, source api.ShardID) {
	if position, isSource := p.state.Source(source); isSource && !p.shifted {
		c.Source = uint32(position)
	} else {
		c.SourceShard = source
	}
}

// Package index is an index shard: the entries of some values, kept in agreement with the base shards of their table.
//
// It promises that a value of a unique index has one owner (P2), that a page reflects its tokens (P3), holds
// no row that has stopped matching (P4) and says how far behind it may be (P5), and that a new index answers
// nothing before it covers every source (P6).
//
// This package only puts the parts together, once for a leader and once for a follower, and gives each request to its part:
//
//	state      what is replicated; the other parts can only read it, and propose commands
//	query      pages and lookups; a follower only relays, and finds owners
//	ingest     the leader's: fetching changes, tokens, lag, source leases and leave marks
//	unique     the leader's: claims, validating a unique build, and confirming it after reboots
//	hotspot    the leader's: finding the values that need spreading, or relays
//	topn       the ends of often-read values, in memory
//	freshness  lag, without synchronized clocks
package index

import (
	"cmp"
	"io"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/hotspot"
	"github.com/ledgerline/ledgerline/internal/shard/index/query"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/storage/cache"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

// Options may be left zero.
type Options struct {
	// MaxChangesPerSecond limits what each shard takes in, to stand in for a slow machine.
	// It is off by default. See --index-rate-limit in internal/cli/node.go, and journal/indexes/hot-values.md.
	MaxChangesPerSecond int
	// HotRate is how many changes a second make a shard spread the value that causes them.
	HotRate int
	// HotReads is how many queries a second get a value relays.
	HotReads int
	// MaxBucketRows may be lowered, so that even the buckets of a small value have to be asked twice.
	MaxBucketRows int
	// MaxChecked may be lowered, so that even the pages of a small value stop early.
	MaxChecked int
	// CacheBytes bounds what a unique index keeps in memory of the values last asked for, and another index's top-N cache.
	CacheBytes cache.Size
	// QueueMemory bounds the changes that all the node's index shards have received and not yet applied.
	QueueMemory *quota.Pool
	// SpanSources may be set, so that even the few shards of a small table are refreshed through aggregators.
	SpanSources int
	// ManyPairs may be lowered, so that summaries stand for their refreshes too.
	ManyPairs int
}

func (o Options) forQueries() query.Options {
	return query.Options{HotReads: o.HotReads, MaxBucketRows: o.MaxBucketRows, MaxChecked: cmp.Or(o.MaxChecked, query.DefaultMaxChecked)}
}

// machine is the shard.Machine of one replica.
type machine struct {
	replicated *state.Machine
	options    Options
}

// Open makes an index shard's machine.
func Open(id api.ShardID, space kv.Space, saved []byte, options Options) shard.Machine {
	options.HotRate = cmp.Or(options.HotRate, options.MaxChangesPerSecond/2, hotspot.DefaultHotRate)
	options.HotReads = cmp.Or(options.HotReads, hotspot.DefaultHotReads)
	options.MaxBucketRows = cmp.Or(options.MaxBucketRows, schema.MaxLimit)
	return &machine{replicated: state.Open(id, space, saved, options.CacheBytes), options: options}
}

func (m *machine) Begin(api.Term) { m.replicated.SetLeading(false) }

func (m *machine) Apply(command []byte) any { return m.replicated.Apply(command) }

func (m *machine) State() []byte { return m.replicated.Save() }

func (m *machine) Checksum(sum io.Writer) shard.Hasher { return shard.HashAsStored(sum, m.State()) }

func (m *machine) Lead(term shard.Term) shard.Leader {
	return newLeader(m.replicated.State, term, m.options)
}

func (m *machine) Read(env shard.Replica) shard.Reader {
	return query.NewFollower(m.replicated.State, env, m.options.forQueries())
}

// ReadBeside makes an index shard a shard.Standstill.
func (m *machine) ReadBeside(term shard.Term, undecided [][]byte) shard.StandstillReader {
	return query.NewStandstill(m.replicated.State, term, undecided, m.options.forQueries())
}

// MarkIncomplete makes an index shard a shard.Derived.
func (m *machine) MarkIncomplete() { m.replicated.MarkIncomplete() }

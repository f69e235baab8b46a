package ingest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/shard/index/topn"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// rig is the Ingester of a shard, beside a shard that applies each change at once.
type rig struct {
	*Ingester
	machine, plain *state.Machine
}

func building() *state.Machine {
	m := state.Open(1, memkv.New().Space(1), nil, nil)
	m.Apply(wire.Encode(&wire.IndexCommand{Define: &api.Table{
		Key: []string{"id"}, Ranges: []*api.Range{{Shard: 2}},
		Indexes: []*api.Index{{Definition: &api.IndexDefinition{Partition: []string{"v"}}, Ranges: []*api.Range{{Shard: 1}}}},
	}}))
	return m
}

func leadingABuild(cacheBytes int) rig {
	m := building()
	in := &Ingester{state: m.State}
	in.startCache(func() int { return cacheBytes })
	return rig{in, m, building()}
}

func leading(cacheBytes int) rig {
	m := leadingABuild(cacheBytes)
	m.takeChunk(&wire.Chunk{Done: true})
	return m
}

func (m rig) takeChunk(chunk *wire.Chunk) {
	command := wire.Encode(&wire.IndexCommand{Chunk: chunk})
	m.machine.Apply(command)
	m.plain.Apply(command)
}

func keyAt(value, n int) []byte { return fmt.Appendf(nil, "%04d%05d", value, n) }

// change makes a mutation visible. It stays in the queue until it is logged.
func (m rig) change(op wire.Mutation_Op, key []byte, size int) {
	lsn := m.plain.Checkpoint(0) + 1
	e := &wire.Mutation{Op: op, Key: key, SortAt: 4, RecordAt: 4, Version: lsn, Fields: bytes.Repeat([]byte{byte(size)}, size)}
	feed := &wire.Feed{After: lsn - 1, Through: lsn, Mutations: []*wire.Mutation{e}}
	m.plain.Apply(wire.Encode(&wire.IndexCommand{Feed: feed}))
	m.cache.Apply(e)
	m.queue.push(m.queue.newBatch(nil, feed, nil))
	m.queue.admitNext()
}

func (m rig) logSome(rng *rand.Rand) {
	for range rng.IntN(m.queue.admitted + 1) {
		m.logNext()
	}
}

func (m rig) logNext() {
	m.queue.proposed++
	m.machine.Apply(wire.Encode(&wire.IndexCommand{Feed: &m.queue.pop().feed}))
}

func wholeValue(value int, descending bool) *schema.Plan {
	prefix := keyAt(value, 0)[:4:4]
	return &schema.Plan{Value: prefix, Lo: prefix, Hi: keys.PrefixEnd(prefix), Descending: descending, Limit: 1000}
}

// bothWays reads a plan through the cache, and from the engine alone.
func (m rig) bothWays(p *schema.Plan) (cached, plain []state.Entry) {
	into := func(rows *[]state.Entry) func(state.Entry) bool {
		return func(e state.Entry) bool {
			*rows = append(*rows, e)
			return len(*rows) < p.Limit
		}
	}
	m.cache.Scan(p, p.Lo, p.Hi, into(&cached))
	m.plain.Scan(p.Lo, p.Hi, p.Descending, into(&plain))
	return cached, plain
}

func sameRows(a, b []state.Entry) bool { return slices.EqualFunc(a, b, state.Entry.SameRow) }

func TestTheTopNCacheAgreesWithAPlainScan(t *testing.T) {
	for seed := range uint64(12) {
		rng := rand.New(rand.NewPCG(seed, 0))
		m := leading([]int{1 << 10, 64 << 10, 16 << 20}[seed%3])
		span := []int{20, 200, 600, 2000}[seed%4]
		var lentCached, lentPlain []state.Entry
		for step := range 2100 {
			value := rng.IntN(3)
			filling := step/700 != 1
			switch key := keyAt(value, rng.IntN(span)); {
			case rng.IntN(200) == 0:
				m.change(wire.Mutation_PUT, key, rng.IntN(topn.MaxBytes*5/4))
			case rng.IntN(20) == 0:
				m.logSome(rng)
			case rng.IntN(20) == 0:
				m.change(wire.Mutation_RELEASE, key, 0)
			case rng.IntN(8) == 0 == filling:
				m.change(wire.Mutation_DELETE, key, 0)
			default:
				m.change(wire.Mutation_PUT, key, rng.IntN(40))
			}
			if rng.IntN(4) > 0 {
				continue
			}
			p := wholeValue(value, rng.IntN(2) == 0)
			p.Limit = 1 + rng.IntN(2*topn.MaxRows)
			if rng.IntN(3) == 0 {
				p.Lo = keyAt(value, rng.IntN(span/2))
			}
			if rng.IntN(3) == 0 {
				p.Hi = keyAt(value, span/2+rng.IntN(span/2))
			}
			if !sameRows(lentCached, lentPlain) {
				t.Fatalf("seed %d, step %d: rows changed after they were lent to a reply", seed, step)
			}
			if lentCached, lentPlain = m.bothWays(p); !sameRows(lentCached, lentPlain) {
				t.Fatalf("seed %d, step %d: [%s, %s) descending=%v has %d rows, and the cache gives %d",
					seed, step, p.Lo, p.Hi, p.Descending, len(lentPlain), len(lentCached))
			}
			if !m.cache.AuditCached(p.Value) {
				t.Fatalf("seed %d, step %d: an audit finds fault with the cache", seed, step)
			}
		}
	}
}

func TestAValueThatOutgrowsTheTopNCacheLosesNoRows(t *testing.T) {
	for _, descending := range []bool{false, true} {
		m, p := leading(1<<20), wholeValue(0, descending)
		m.bothWays(p) // The cache now holds the whole value.
		for n := range 2 * topn.MaxRows {
			m.change(wire.Mutation_PUT, keyAt(0, n), 1)
		}
		if cached, plain := m.bothWays(p); !sameRows(cached, plain) {
			t.Errorf("descending=%v: %d of %d rows", descending, len(cached), len(plain))
		}
	}
}

// chunkOf has one entry, as of some LSN.
func chunkOf(key []byte, lsn api.LSN) *wire.Chunk {
	var b wire.ChunkBuilder
	b.Add(&wire.Mutation{Op: wire.Mutation_PUT, Key: key, SortAt: 4, RecordAt: 4, Version: lsn})
	chunk := b.Chunk()
	chunk.Lsn = lsn
	return chunk
}

func TestTheTopNCacheHasTheEntriesOfALaterChunk(t *testing.T) {
	m, p := leadingABuild(1<<20), wholeValue(0, true)
	m.change(wire.Mutation_PUT, keyAt(0, 1), 1)
	m.bothWays(p)
	m.takeChunk(chunkOf(keyAt(0, 2), 1))
	if cached, plain := m.bothWays(p); len(plain) != 2 || !sameRows(cached, plain) {
		t.Errorf("the cache gives %d of %d rows", len(cached), len(plain))
	}
}

func TestTheTopNCacheKeepsNoChangeThatAChunkHadOvertaken(t *testing.T) {
	m, p := leadingABuild(1<<20), wholeValue(0, true)
	m.takeChunk(chunkOf(keyAt(0, 1), 5))
	m.bothWays(p)
	m.change(wire.Mutation_DELETE, keyAt(0, 1), 0)
	m.logNext()
	if cached, plain := m.bothWays(p); len(plain) != 1 || !sameRows(cached, plain) {
		t.Errorf("the cache gives %d of %d rows", len(cached), len(plain))
	}
}

func TestAnAuditFindsAndDropsCachedRowsThatAreMissingExtraOrWrong(t *testing.T) {
	for name, stray := range map[string]*wire.Mutation{
		"missing": {Op: wire.Mutation_DELETE, Key: keyAt(0, 1)},
		"extra":   {Op: wire.Mutation_PUT, Key: keyAt(0, 2)},
		"wrong":   {Op: wire.Mutation_PUT, Key: keyAt(0, 1), Fields: []byte("other")},
	} {
		for _, descending := range []bool{false, true} {
			m, p := leading(1<<20), wholeValue(0, descending)
			m.change(wire.Mutation_PUT, keyAt(0, 1), 1)
			m.bothWays(p)
			stray.SortAt, stray.RecordAt = 4, 4
			if m.cache.Apply(stray); m.cache.AuditCached(p.Value) || !sameRows(m.bothWays(p)) {
				t.Errorf("descending=%v: a row that is %s was overlooked, or kept", descending, name)
			}
		}
	}
}

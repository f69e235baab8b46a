package index

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// rig is a leader of a covered shard, beside a shard that applies each change at once.
type rig struct {
	*leader
	plain *machine
}

func covered() *machine {
	m := Open(1, memkv.New().Space(1), nil, Options{}).(*machine)
	m.define(&api.Table{
		Key: []string{"id"}, Ranges: []*api.Range{{Shard: 2}},
		Indexes: []*api.Index{{Definition: &api.IndexDefinition{Partition: []string{"v"}}, Ranges: []*api.Range{{Shard: 1}}}},
	})
	m.applyChunk(0, &wire.Chunk{Done: true})
	return m
}

func leading(headBytes int) rig {
	return rig{&leader{machine: covered(), heads: newHeads(func() int { return headBytes }), indexer: &indexer{}}, covered()}
}

func keyAt(value, n int) []byte { return fmt.Appendf(nil, "%04d%05d", value, n) }

// change shows a mutation, which stays in the intake until it is logged.
func (m rig) change(op wire.Mutation_Op, key []byte, size int) {
	e := &wire.Mutation{Op: op, Key: key, SortAt: 4, RecordAt: 4, Version: 1, Fields: bytes.Repeat([]byte{byte(size)}, size)}
	m.plain.applyMutation(0, e, false)
	m.heads.apply(e)
	m.indexer.pending = append(m.indexer.pending, &piece{feed: &wire.Feed{Mutations: []*wire.Mutation{e}}})
	m.indexer.taken++
}

func (m rig) logSome(rng *rand.Rand) {
	x := m.indexer
	for range rng.IntN(x.taken + 1) {
		m.applyMutation(0, x.pending[0].feed.Mutations[0], false)
		x.pending, x.taken = x.pending[1:], x.taken-1
	}
}

func wholeValue(value int, descending bool) *schema.Plan {
	prefix := keyAt(value, 0)[:4:4]
	return &schema.Plan{Value: prefix, Lo: prefix, Hi: keys.PrefixEnd(prefix), Descending: descending, Limit: 1000}
}

// bothWays reads a plan through the heads, and from the engine alone.
func (m rig) bothWays(p *schema.Plan) (cached, plain []entry) {
	into := func(rows *[]entry) func(entry) bool {
		return func(e entry) bool {
			*rows = append(*rows, e)
			return len(*rows) < p.Limit
		}
	}
	m.scanPlan(p, p.Lo, p.Hi, into(&cached))
	m.plain.scanEntries(p.Lo, p.Hi, p.Descending, into(&plain))
	return cached, plain
}

func sameRows(a, b []entry) bool {
	return slices.EqualFunc(a, b, func(a, b entry) bool {
		return bytes.Equal(a.key, b.key) && bytes.Equal(a.fields, b.fields) && a.recordAt == b.recordAt
	})
}

func TestHeadsAgreeWithAPlainScan(t *testing.T) {
	for seed := range uint64(12) {
		rng := rand.New(rand.NewPCG(seed, 0))
		m := leading([]int{1 << 10, 64 << 10, 16 << 20}[seed%3])
		span := []int{20, 200, 600, 2000}[seed%4]
		var lentCached, lentPlain []entry
		for step := range 2100 {
			value := rng.IntN(3)
			filling := step/700 != 1
			switch key := keyAt(value, rng.IntN(span)); {
			case rng.IntN(200) == 0:
				m.change(wire.Mutation_PUT, key, rng.IntN(maxHeadBytes*5/4))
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
			p.Limit = 1 + rng.IntN(2*maxHeadRows)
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
				t.Fatalf("seed %d, step %d: [%s, %s) descending=%v has %d rows, and the heads give %d",
					seed, step, p.Lo, p.Hi, p.Descending, len(lentPlain), len(lentCached))
			}
		}
	}
}

func TestAValueThatOutgrowsItsHeadLosesNoRows(t *testing.T) {
	for _, descending := range []bool{false, true} {
		m, p := leading(1<<20), wholeValue(0, descending)
		m.bothWays(p) // The head now holds the whole value.
		for n := range 2 * maxHeadRows {
			m.change(wire.Mutation_PUT, keyAt(0, n), 1)
		}
		if cached, plain := m.bothWays(p); !sameRows(cached, plain) {
			t.Errorf("descending=%v: %d of %d rows", descending, len(cached), len(plain))
		}
	}
}

func TestHeadsStayWithinTheirBoundAsValuesGrow(t *testing.T) {
	const limit, values = 256 << 10, 700
	m := leading(limit)
	for value := range values {
		m.bothWays(wholeValue(value, true))
	}
	for n := range 20 * values {
		m.change(wire.Mutation_PUT, keyAt(n%values, n), 200)
	}
	held := 0
	for _, generation := range []map[string]*ends{m.heads.young, m.heads.old} {
		for _, both := range generation {
			held += cap(both[1].data)
		}
	}
	if held > limit+2*maxHeadBytes {
		t.Errorf("the heads hold %d bytes, and their bound is %d", held, limit)
	}
}

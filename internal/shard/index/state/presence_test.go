package state

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// uniqueShard is a validated shard, and the term of its leader. A read aside ends only when the test says so.
type uniqueShard struct {
	shard.Term
	*Machine
	space   countedSpace
	endRead func()
}

type countedSpace struct {
	kv.Space
	scans int
}

func (c *countedSpace) Scan(lo, hi []byte, reverse bool, visit func(key, value []byte) bool) {
	c.scans++
	c.Space.Scan(lo, hi, reverse, visit)
}

func newUniqueShard(cacheBytes int) *uniqueShard {
	s := &uniqueShard{space: countedSpace{Space: memkv.New().Space(1)}}
	s.Machine = Open(1, &s.space, nil, func() int { return cacheBytes })
	x := &api.Index{Definition: &api.IndexDefinition{Partition: []string{"v"}, Unique: true}}
	table := &api.Table{Key: []string{"id"}, Ranges: []*api.Range{{Shard: 2}}, Indexes: []*api.Index{x}}
	for _, c := range []*wire.IndexCommand{{Define: table}, {Chunk: &wire.Chunk{Done: true}}, {Validated: true}} {
		s.Apply(wire.Encode(c))
	}
	return s
}

func (*uniqueShard) Schedule(_ cause.Class, _ *shard.Request, job func(finish func())) {
	job(func() {})
}

func (s *uniqueShard) ReadAside(read func(kv.Reader), done func()) {
	read(s.space.Space)
	s.endRead = done
}

func (s *uniqueShard) tick() {
	if done := s.endRead; done != nil {
		s.endRead = nil
		done()
	}
	s.FillFilter(s)
}

func valueAt(n int) []byte { return fmt.Appendf(nil, "%07d", n) }

func (s *uniqueShard) change(op wire.Mutation_Op, value, owner int) {
	lsn, key := s.Checkpoint(0)+1, append(valueAt(value), byte(owner))
	e := &wire.Mutation{Op: op, Key: key, RecordAt: 7, Version: lsn, Fields: fmt.Append(nil, lsn)}
	s.Apply(wire.Encode(&wire.IndexCommand{Feed: &wire.Feed{After: lsn - 1, Through: lsn, Mutations: []*wire.Mutation{e}}}))
}

func TestWhatMemoryTellsOfAValueAgreesWithTheEngine(t *testing.T) {
	for seed := range uint64(6) {
		rng, s := rand.New(rand.NewPCG(seed, 0)), newUniqueShard([]int{1 << 10, 1 << 20}[seed%2])
		values := []int{10, 1000, 5000}[seed%3]
		for step := range 8000 {
			s.change(wire.Mutation_Op(rng.IntN(2)), rng.IntN(values), rng.IntN(2))
			if step < 2000 { // So the walk has entries to find.
				continue
			}
			value := valueAt(rng.IntN(values))
			if got, want := s.EntriesOf(value), s.readEntriesOf(value); !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, step %d: memory has %v, and the engine %v", seed, step, got, want)
			}
			if rng.IntN(10) == 0 { // A new term begins.
				s.endRead = nil
				s.SetLeading(true)
			} else if rng.IntN(2) == 0 {
				s.tick()
			}
		}
		if !s.presence.complete {
			t.Errorf("seed %d: the filter was never used", seed)
		}
	}
}

func TestFewAbsentValuesReachTheEngine(t *testing.T) {
	const values = 20_000
	s := newUniqueShard(1 << 20)
	for n := range values {
		s.change(wire.Mutation_PUT, n, 0)
	}
	s.space.scans = 0
	for n := range values {
		s.EntriesOf(valueAt(values + n))
		s.tick()
	}
	if s.space.scans > values/25 {
		t.Errorf("%d of %d absent values were looked for in the engine", s.space.scans, values)
	}
}

func TestAnAuditFindsAndDropsWhatMemoryHasWrongOfAValue(t *testing.T) {
	for name, spoil := range map[string]func(*uniqueShard){
		"a former owner":   func(s *uniqueShard) { s.space.Delete(entryKey(nil, append(valueAt(1), 1))) },
		"a hidden owner":   func(s *uniqueShard) { s.owners.Set(valueAt(1), nil) },
		"an outdated copy": func(s *uniqueShard) { s.setOwner(Entry{Key: append(valueAt(1), 1), RecordAt: 7, Version: 1}) },
	} {
		s := newUniqueShard(1 << 20)
		s.change(wire.Mutation_PUT, 1, 1)
		s.EntriesOf(valueAt(1))
		if cached := slices.Collect(s.CachedValues()); len(cached) != 1 || !s.AuditCached(cached[0]) {
			t.Fatalf("%q are cached, or the audit of a sound one fails", cached)
		}
		if spoil(s); s.AuditCached(valueAt(1)) || !s.AuditCached(valueAt(1)) {
			t.Errorf("%s was overlooked, or kept", name)
		}
	}
}

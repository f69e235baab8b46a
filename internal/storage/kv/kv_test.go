package kv_test

import (
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/pebblekv"
)

// A machine returns an engine on what its last one left after a loss of power.
type machine func(t *testing.T, rng *rand.Rand) kv.Engine

func memMachine() machine {
	e := memkv.New()
	return func(_ *testing.T, rng *rand.Rand) kv.Engine {
		e = e.Crash(rng)
		return e
	}
}

func pebbleMachine() machine {
	fs := vfs.NewCrashableMem()
	return func(t *testing.T, rng *rand.Rand) kv.Engine {
		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: rng.IntN(2) * 50, RNG: rand.New(rand.NewPCG(rng.Uint64(), 0))})
		e, err := pebblekv.Open(pebblekv.Config{FS: fs, Dir: "node/state", MemoryBytes: 1, Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = e.Close() })
		return e
	}
}

// Both engines must behave like a few maps, through random use and crashes.
func TestConformance(t *testing.T) {
	for name, newMachine := range map[string]func() machine{"memkv": memMachine, "pebblekv": pebbleMachine} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, " seed ", seed), func(t *testing.T) {
				t.Parallel()
				r := &rig{t: t, rng: rand.New(rand.NewPCG(seed, 0)), commits: []state{{}}}
				boot := newMachine()
				for range 8 {
					r.recover(boot(t, r.rng))
					for range 1000 {
						r.step(r.rng.IntN(len(ids)))
					}
					r.close()
				}
			})
		}
	}
}

func TestAFilledSpaceIsDurableOnceFlushedAndLeavesItsNeighboursAlone(t *testing.T) {
	for name, newMachine := range map[string]func() machine{"memkv": memMachine, "pebblekv": pebbleMachine} {
		t.Run(name, func(t *testing.T) {
			boot, r := newMachine(), &rig{t: t, rng: rand.New(rand.NewPCG(1, 0))}
			e, neighbour, filled := boot(t, r.rng), contents{"a": "1"}, contents{}
			for _, id := range []uint64{1, 4} {
				s := e.Space(id)
				s.Set([]byte("a"), []byte("1"))
				s.Commit()
			}
			e.Flush()
			for range 100 {
				filled[string(r.key())] = fmt.Sprint(r.rng.Int())
			}
			kept, abandoned := e.Fill(2), e.Fill(3)
			for _, key := range slices.Sorted(maps.Keys(filled)) {
				kept.Add([]byte(key), []byte(filled[key]))
				abandoned.Add([]byte(key), []byte(filled[key]))
			}
			kept.Flush()
			for i, key := range slices.Sorted(maps.Keys(filled)) { // A second pass deletes some, and changes some.
				switch i % 3 {
				case 0:
					kept.Add([]byte(key), nil)
					delete(filled, key)
				case 1:
					filled[key] = "changed"
					kept.Add([]byte(key), []byte(filled[key]))
				}
			}
			kept.Flush()

			e = boot(t, r.rng)
			for id, want := range map[uint64]contents{1: neighbour, 2: filled, 3: {}, 4: neighbour} {
				s := e.Space(id)
				for range 1000 {
					r.read(s.Prefetch(), want)
				}
			}
			kept.Close()
			abandoned.Close()
		})
	}
}

func TestASpaceCanBeFilledFurtherAfterACrash(t *testing.T) {
	for name, newMachine := range map[string]func() machine{"memkv": memMachine, "pebblekv": pebbleMachine} {
		t.Run(name, func(t *testing.T) {
			boot, r := newMachine(), &rig{t: t, rng: rand.New(rand.NewPCG(1, 0))}
			for _, pass := range []contents{{"a": "1", "b": "1", "c": "1"}, {"b": "", "c": "2", "d": "2"}} {
				filler := boot(t, r.rng).Fill(2)
				for _, key := range slices.Sorted(maps.Keys(pass)) {
					filler.Add([]byte(key), []byte(pass[key]))
				}
				filler.Flush()
				filler.Close()
			}
			got := contents{}
			boot(t, r.rng).Space(2).Scan(nil, nil, false, func(key, value []byte) bool {
				got[string(key)] = string(value)
				return true
			})
			if want := (contents{"a": "1", "c": "2", "d": "2"}); !maps.Equal(got, want) {
				t.Errorf("got %v, want %v", got, want)
			}
		})
	}
}

// The ids are neighbours and extremes, where one space might leak into another.
var ids = [...]uint64{0, 1, 256, math.MaxUint64}

type (
	contents map[string]string
	state    [len(ids)]contents
)

type rig struct {
	t       *testing.T
	rng     *rand.Rand
	engine  kv.Engine
	spaces  [len(ids)]kv.Space
	written state
	commits []state // from the last Flush on

	snapshot kv.Snapshot
	frozen   contents
}

func (r *rig) recover(e kv.Engine) {
	r.engine = e
	for i, id := range ids {
		r.spaces[i], r.written[i] = e.Space(id), contents{}
		r.spaces[i].Scan(nil, nil, false, func(key, value []byte) bool {
			r.written[i][string(key)] = string(value)
			return true
		})
	}
	if !slices.ContainsFunc(r.commits, func(s state) bool { return slices.EqualFunc(s[:], r.written[:], maps.Equal) }) {
		r.t.Fatal("the state after a crash is that of no commit since the last flush")
	}
	r.commits = []state{{}}
	for i := range ids {
		r.commits[0][i] = maps.Clone(r.written[i])
	}
	r.snapshot, r.frozen = r.spaces[0].Snapshot(), r.committed()[0]
}

func (r *rig) close() {
	r.snapshot.Close()
	for _, s := range r.spaces {
		s.Close()
	}
}

func (r *rig) committed() state { return r.commits[len(r.commits)-1] }

func (r *rig) commit(i int) {
	next := r.committed()
	next[i] = maps.Clone(r.written[i])
	r.commits = append(r.commits, next)
}

func (r *rig) key() []byte {
	key := make([]byte, r.rng.IntN(4))
	for i := range key {
		key[i] = "\x00\x01a\xff"[r.rng.IntN(4)]
	}
	return key
}

func (r *rig) bound() []byte {
	if r.rng.IntN(4) == 0 {
		return nil
	}
	return r.key()
}

func within(key string, lo, hi []byte) bool {
	return key >= string(lo) && (hi == nil || key < string(hi))
}

func (r *rig) step(i int) {
	s, written := r.spaces[i], r.written[i]
	switch n := r.rng.IntN(1000); {
	case n < 400:
		key, value := r.key(), []byte(strings.Repeat(fmt.Sprint(n), 1+r.rng.IntN(1000)))
		written[string(key)] = string(value)
		s.Set(key, value)
		clear(key)
		clear(value)
		if s.Pending() < len(value) {
			r.t.Fatalf("%d bytes are pending after a write of %d", s.Pending(), len(value))
		}
	case n < 410:
		pairs, table := contents{}, kv.Table{}
		for range r.rng.IntN(200) {
			pairs[string(r.key())] = strings.Repeat("t", r.rng.IntN(3)*r.rng.IntN(3000))
		}
		for _, key := range slices.Sorted(maps.Keys(pairs)) {
			table, written[key] = table.With([]byte(key), []byte(pairs[key])), pairs[key]
		}
		maps.DeleteFunc(written, func(_, value string) bool { return value == "" })
		s.Ingest(table)
		clear(table)
	case n < 480:
		key := r.key()
		delete(written, string(key))
		s.Delete(key)
	case n < 500:
		lo, hi := r.bound(), r.bound()
		maps.DeleteFunc(written, func(key, _ string) bool { return within(key, lo, hi) })
		s.DeleteRange(lo, hi)
	case n < 680:
		r.commit(i)
		if s.Commit(); s.Pending() != 0 {
			r.t.Fatal("bytes are pending after a commit")
		}
	case n < 880:
		r.read(s, written)
	case n < 960:
		r.read(r.snapshot, r.frozen)
	case n < 975:
		r.snapshot.Close()
		r.snapshot, r.frozen = s.Snapshot(), r.committed()[i]
	case n < 985:
		r.reopen(i, n < 978)
	case n < 998:
		r.listSpaces()
	default:
		r.engine.Flush()
		r.commits = []state{r.committed()}
	}
}

func (r *rig) reopen(i int, drop bool) {
	r.spaces[i].Close()
	r.written[i] = maps.Clone(r.committed()[i])
	if drop {
		r.engine.Drop(ids[i])
		clear(r.written[i])
		r.commit(i)
	}
	r.spaces[i] = r.engine.Space(ids[i])
}

func (r *rig) listSpaces() {
	var want []uint64
	for i, c := range r.committed() {
		if len(c) > 0 {
			want = append(want, ids[i])
		}
	}
	if got := r.engine.Spaces(); !slices.Equal(got, want) {
		r.t.Fatalf("spaces are %v, want %v", got, want)
	}
}

func (r *rig) read(reader kv.Reader, c contents) {
	get := func(key []byte) {
		if got := reader.Get(key); string(got) != c[string(key)] || got != nil && len(got) == 0 {
			r.t.Fatalf("Get(%q) is wrong", key)
		}
	}
	get(r.key())

	lo, hi, reverse, limit := r.bound(), r.bound(), r.rng.IntN(2) == 0, 1+r.rng.IntN(40)
	want := slices.DeleteFunc(slices.Sorted(maps.Keys(c)), func(key string) bool { return !within(key, lo, hi) })
	if reverse {
		slices.Reverse(want)
	}
	var got []string
	reader.Scan(lo, hi, reverse, func(key, value []byte) bool {
		get(r.key()) // a visitor may read
		if string(value) != c[string(key)] {
			r.t.Fatalf("Scan has the wrong value for %q", key)
		}
		got = append(got, string(key))
		return len(got) < limit
	})
	if want = want[:min(limit, len(want))]; !slices.Equal(got, want) {
		r.t.Fatalf("Scan(%q, %q, %v) visits %q, want %q", lo, hi, reverse, got, want)
	}
}

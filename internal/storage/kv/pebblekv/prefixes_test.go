package pebblekv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/record"
)

// valueKey makes texts of odd numbers, so that some values begin with the letters of others.
func valueKey(n int) []byte {
	value := record.Int(int64(n - 100))
	if n%2 == 1 {
		value = record.Text(fmt.Sprint(n))
	}
	key, _ := keys.Append([]byte{kv.ByValue}, value)
	return slices.Clip(key)
}

func rowsIn(r kv.Reader, lo, hi []byte, reverse bool) (rows []string) {
	r.Scan(lo, hi, reverse, func(key, value []byte) bool {
		rows = append(rows, string(key)+string(value))
		return true
	})
	return rows
}

func TestAScanOfOneValueReadsOnlyTheLevelsThatHaveIt(t *testing.T) {
	t.Parallel()
	const levels, values = 8, 800
	files, reads := countingReads()
	e, err := open(Config{FS: files, Dir: "data"}, func(o *pebble.Options) { o.DisableAutomaticCompactions = true })
	must(t, err)
	defer e.Close()
	s := e.Space(1)
	for level := range levels {
		for n := level; n < values; n += levels {
			s.Set(append(valueKey(2*n), 1), make([]byte, 8<<10)) // Each has a block of its own.
		}
		s.Commit()
		e.Flush()
	}
	scans, before := int64(0), reads.Load()
	for n := 0; n < values; n += levels + 1 {
		scans++
		if rows := rowsIn(s, valueKey(2*n), keys.PrefixEnd(valueKey(2*n)), n%2 == 0); len(rows) != 1 {
			t.Fatalf("value %d has %d rows", n, len(rows))
		}
	}
	if made := reads.Load() - before; made > 3*scans {
		t.Errorf("%d scans made %d reads", scans, made)
	}
}

// Tables with and without lists of prefixes lie over each other, as they do after an upgrade or a step back.
func TestPrefixFiltersChangeNoScan(t *testing.T) {
	t.Parallel()
	e, err := open(Config{FS: vfs.NewMem(), Dir: "data"}, func(o *pebble.Options) {
		o.Levels[0].BlockSize, o.Levels[0].IndexBlockSize = 64, 256
	})
	must(t, err)
	defer e.Close()
	rng, collectors := rand.New(rand.NewPCG(1, 1)), e.tables.BlockPropertyCollectors
	entry := func(value []byte) []byte { return append(value, byte(rng.IntN(6))) }
	bound := func(value []byte) []byte {
		cut := value[:1+rng.IntN(len(value))]
		return [][]byte{value, keys.PrefixEnd(value), entry(value), cut, keys.PrefixEnd(cut)}[rng.IntN(5)]
	}
	got, want := e.Space(1), memkv.New().Space(1)
	for round := range 40 {
		for range 200 {
			value, op := valueKey(rng.IntN(200)), rng.IntN(20)
			key := entry(value)
			for _, s := range []kv.Space{got, want} {
				switch {
				case op == 0:
					s.DeleteRange(key, keys.PrefixEnd(value))
				case op < 8:
					s.Delete(key)
				default:
					s.Set(key, fmt.Append(nil, round))
				}
			}
		}
		got.Commit()
		e.tables.BlockPropertyCollectors = collectors[:min(round%5, 1)]
		e.Flush()
		for range 400 {
			value, reverse := valueKey(rng.IntN(200)), rng.IntN(2) == 0
			lo, hi := bound(value), bound(value)
			if !slices.Equal(rowsIn(got, lo, hi, reverse), rowsIn(want, lo, hi, reverse)) {
				t.Fatalf("round %d: [%x, %x) reads differently", round, lo, hi)
			}
		}
	}
}

// A hole ends the cursor's first stretch within one value, but the same iterator then goes on to other values.
func TestAScanOfManyValuesIsNotFilteredByItsFirst(t *testing.T) {
	t.Parallel()
	e := uncompacted(t)
	s, first, second := e.Space(1).(*space), valueKey(2), valueKey(4)
	s.Set(second, []byte{1})
	s.Commit()
	e.Flush()
	hole, _ := storedRange(1, append(bytes.Clone(first), 1), append(bytes.Clone(first), 2))
	s.holes.add(hole, minHoleKeys)
	if rows := rowsIn(s, first, nil, false); len(rows) != 1 {
		t.Errorf("the scan found %d rows", len(rows))
	}
}

package pebblekv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/resident"
)

// layers is an engine of tiny blocks and tables, beside a model of it.
type layers struct {
	*Engine
	rng       *rand.Rand
	got, want []kv.Space
	// cached is how many blocks in a hundred a try finds in the page cache.
	cached int
}

func newLayers(t *testing.T, seed uint64, files vfs.FS, limit func(*resident.Config)) *layers {
	l := &layers{rng: rand.New(rand.NewPCG(seed, 1))}
	tryRead := func(file vfs.File, into []byte, offset int64) (filled, fetching bool) {
		if l.rng.IntN(100) >= l.cached {
			return false, true
		}
		_, err := file.ReadAt(into, offset)
		return err == nil, false
	}
	e, err := open(Config{FS: files, Dir: "data", tryRead: tryRead, limitResident: limit}, func(o *pebble.Options) {
		o.Levels[0].BlockSize, o.Levels[0].IndexBlockSize, o.TargetFileSizes[0], o.LBaseMaxBytes = 128, 256, 2<<10, 8<<10
	})
	must(t, err)
	t.Cleanup(func() { must(t, e.Close()) })
	model := memkv.New()
	for id := range uint64(3) {
		l.got, l.want = append(l.got, e.Space(2*id)), append(l.want, model.Space(2*id))
	}
	l.Engine = e
	return l
}

func (l *layers) value() []byte           { return valueKey(l.rng.IntN(1 + l.rng.IntN(60))) }
func (l *layers) key(value []byte) []byte { return append(value, byte(l.rng.IntN(40))) }

func (l *layers) write(round int, clears bool) {
	for range 1 + l.rng.IntN(300) {
		space, value, op := l.rng.IntN(len(l.got)), l.value(), l.rng.IntN(200)
		key, end := l.key(value), l.key(value)
		for _, s := range []kv.Space{l.got[space], l.want[space]} {
			switch {
			case op == 0 && clears:
				s.DeleteRange(key, keys.PrefixEnd(value[:len(value)-round%2]))
			case op < 3 && clears:
				s.DeleteRange(key, end)
			case op < 60:
				s.Delete(key)
			default:
				s.Set(key, bytes.Repeat(fmt.Append(nil, round, op), 1+op/190*50))
			}
		}
	}
	for _, s := range l.got {
		s.Commit()
	}
}

// excise leaves Pebble with tables that are only parts of their files, as a compaction may for a deleted range.
func (l *layers) excise(t *testing.T) {
	i, value := l.rng.IntN(len(l.got)), l.value()
	lo, hi := l.key(value), l.key(value)
	if r, ok := storedRange(uint64(2*i), lo, hi); ok {
		l.Flush()
		must(t, l.db.Excise(context.Background(), pebble.KeyRange{Start: r.lower, End: r.upper}))
		must(t, l.refreshResident())
		l.want[i].DeleteRange(lo, hi)
	}
}

// read returns a random get and scan, and what they must find.
func (l *layers) read() (space kv.Space, read func(kv.Reader) []string, want []string) {
	i, value, reverse, limit := l.rng.IntN(len(l.got)), l.value(), l.rng.IntN(2) == 0, 1+l.rng.IntN(50)
	key, lo, hi := l.key(value), value, keys.PrefixEnd(value)
	if l.rng.IntN(2) == 0 {
		lo, hi = l.key(value), l.key(value)
	}
	read = func(r kv.Reader) []string {
		found := []string{string(r.Get(key))}
		r.Scan(lo, hi, reverse, func(key, value []byte) bool {
			found = append(found, string(key)+string(value))
			return len(found) <= limit
		})
		return found
	}
	return l.got[i], read, read(l.want[i])
}

// Snapshots keep old entries in the tables, fillers cut tables in two, and compactions run all the while.
func TestResidentTablesReadAsPebbleDoes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := newLayers(t, seed, vfs.NewMem(), func(c *resident.Config) {
				switch seed {
				case 4:
					c.MaxBytes, c.MaxFiles = 32<<10, 8
				case 5:
					c.MaxFiles = 6
				}
			})
			var snapshots []kv.Snapshot
			tried := map[kv.Outcome]int{}
			for round := range 30 {
				l.write(round, seed%2 == 0)
				if l.rng.IntN(4) > 0 {
					l.Flush()
				}
				switch l.rng.IntN(8) {
				case 0, 1:
					snapshots = append(snapshots, l.got[0].Snapshot())
				case 2:
					must(t, l.db.Compact(context.Background(), storedKey(nil, 0, l.value()), storedKey(nil, 2, l.value()), false))
				case 4, 5:
					l.excise(t)
				case 3:
					filler, key := l.Fill(1), valueKey(2*round)
					filler.Add(key, key)
					if filler.Flush(); !bytes.Equal(l.Space(1).Get(key), key) {
						t.Fatalf("round %d: a filled key is missing", round)
					}
				}
				for n := range 20 {
					for last := range byte(40) {
						if key := append(valueKey(n), last); !bytes.Equal(l.got[round%3].Get(key), l.want[round%3].Get(key)) {
							t.Fatalf("round %d: key %x reads differently", round, key)
						}
					}
				}
				for range 60 {
					space, read, want := l.read()
					if got := read(space); !slices.Equal(got, want) {
						t.Fatalf("round %d: read %q, and not %q", round, got, want)
					}
					p, outcome := space.Prefetch(), kv.Fetching
					for l.cached = 50; outcome == kv.Fetching; l.cached += 25 {
						var got []string
						if outcome = p.Try(func(r kv.Reader) { got = read(r) }); outcome == kv.Read && !slices.Equal(got, want) {
							t.Fatalf("round %d: a try read %q, and not %q", round, got, want)
						}
						tried[outcome]++
						p.Use(func() { got = read(space) })
						if !slices.Equal(got, want) {
							t.Fatalf("round %d: after a try with outcome %d, read %q, and not %q", round, outcome, got, want)
						}
					}
				}
			}
			for _, s := range snapshots {
				s.Close()
			}
			if declines := seed%2 == 0; tried[kv.Read] < 100 || tried[kv.Fetching] < 50 || declines && tried[kv.MustWait] == 0 {
				t.Errorf("the tries ended as %v", tried)
			}
		})
	}
}

// A flush that fills a table cuts a deleted range at the next key, so that the one table ends just where the other begins.
func TestAKeyAtWhichADeletedRangeIsCutIsFound(t *testing.T) {
	t.Parallel()
	const valueBytes = 1 << 20
	e := uncompacted(t)
	s := e.Space(1)
	s.DeleteRange(nil, nil)
	for n := range maxFlushTableBytes/valueBytes + 2 {
		s.Set(rowKey(n), make([]byte, valueBytes))
	}
	s.Commit()
	e.Flush()
	for n := range maxFlushTableBytes/valueBytes + 2 {
		if s.Get(rowKey(n)) == nil {
			t.Errorf("row %d is missing", n)
		}
	}
}

// openCounter counts the open tables, and their reads.
type openCounter struct {
	vfs.FS
	open, reads atomic.Int64
}

type countedFile struct {
	vfs.File
	counter *openCounter
}

func (c *openCounter) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, ".sst") {
		return file, err
	}
	c.open.Add(1)
	return countedFile{file, c}, nil
}

func (f countedFile) Close() error {
	f.counter.open.Add(-1)
	return f.File.Close()
}

func (f countedFile) ReadAt(into []byte, offset int64) (int, error) {
	f.counter.reads.Add(1)
	return f.File.ReadAt(into, offset)
}

func TestResidentTablesKeepToTheirMemoryAndLetGoOfDeletedFiles(t *testing.T) {
	t.Parallel()
	const limit, largestTable = 16 << 10, 8 << 10
	files := &openCounter{FS: vfs.NewMem()}
	t.Cleanup(func() {
		if open := files.open.Load(); open != 0 {
			t.Errorf("%d tables are open after the engine is closed", open)
		}
	})
	l := newLayers(t, 1, files, func(c *resident.Config) { c.MaxBytes, c.MaxFiles = limit, 3 })
	for round := range 40 {
		l.write(round, false)
		l.Flush()
	}
	await := func(what string, most int64) {
		for began := time.Now(); l.resident.Bytes() > most; time.Sleep(time.Millisecond) {
			if time.Since(began) > hungAfter {
				t.Fatalf("%s, resident tables take %d bytes", what, l.resident.Bytes())
			}
		}
	}
	await("with more data than they have room for", limit+largestTable)
	for _, s := range l.got {
		s.DeleteRange(nil, nil)
		s.Commit()
	}
	l.Flush()
	must(t, l.db.Compact(context.Background(), storedKey(nil, 0, nil), storedKey(nil, 9, nil), false))
	await("once all is deleted", 0)
}

func TestAGetReadsOneBlockAndATryWaitsForNone(t *testing.T) {
	t.Parallel()
	const levels, rows = 8, 4000
	files := &openCounter{FS: vfs.NewMem()}
	fewFiles := func(c *resident.Config) { c.MaxFiles = 2 }
	absent := func(vfs.File, []byte, int64) (filled, fetching bool) { return false, true }
	e, err := open(Config{FS: files, Dir: "data", tryRead: absent, limitResident: fewFiles}, func(o *pebble.Options) {
		o.DisableAutomaticCompactions, o.DisableTableStats = true, true
	})
	must(t, err)
	defer e.Close()
	s := e.Space(1)
	for level := range levels {
		for n := level; n < rows; n += levels {
			s.Set(rowKey(n), make([]byte, 1000))
		}
		s.Commit()
		e.Flush()
	}
	for more := true; more; more, err = e.resident.Refresh(e.db) {
		must(t, err)
	}
	before := files.reads.Load()
	for n := 0; n < rows; n += 201 {
		if outcome := s.Prefetch().Try(func(r kv.Reader) { r.Get(rowKey(n)) }); outcome != kv.Fetching {
			t.Fatalf("the try of row %d ended as %d", n, outcome)
		}
	}
	if _, putOff := e.DiskWait(); files.reads.Load() != before || putOff == 0 {
		t.Fatal("tries have waited for the disk, or do not show that the data is cold")
	}
	open := files.open.Load()
	for n := 0; n < rows; n += 201 {
		if s.Get(rowKey(n)) == nil {
			t.Fatalf("row %d is missing", n)
		}
	}
	if made := files.reads.Load() - before; made > rows/201+4 || files.open.Load() > open {
		t.Errorf("%d gets made %d reads, and left %d files open", rows/201+1, made, files.open.Load()-open)
	}
}

func TestADamagedBlockFailsATryAsItDoesAnyRead(t *testing.T) {
	t.Parallel()
	spoil := func(file vfs.File, into []byte, offset int64) (filled, fetching bool) {
		_, err := file.ReadAt(into, offset)
		into[len(into)/2]++
		return err == nil, false
	}
	e, err := open(Config{FS: vfs.NewMem(), Dir: "data", tryRead: spoil}, func(*pebble.Options) {})
	must(t, err)
	defer e.Close()
	s, value := e.Space(1), valueKey(0)
	s.Set(append(value, 1), value)
	s.Commit()
	e.Flush()
	for name, read := range map[string]func(kv.Reader){
		"get":  func(r kv.Reader) { r.Get(append(value, 1)) },
		"scan": func(r kv.Reader) { rowsIn(r, value, keys.PrefixEnd(value), false) },
	} {
		func() {
			defer func() {
				if err, _ := recover().(error); !errors.Is(err, ErrCorrupt) {
					t.Errorf("a %s of a damaged block ended with %v", name, err)
				}
			}()
			s.Prefetch().Try(read)
		}()
	}
}

func TestASnapshotsGetsUseTheResidentTablesOnlyUntilThoseChange(t *testing.T) {
	e, err := Open(Config{FS: vfs.NewMem(), Dir: "state"})
	must(t, err)
	e.crew.Stop() // Nothing else refreshes.
	s := e.Space(1)
	set := func(value string) {
		s.Set(rowKey(1), []byte(value))
		s.Commit()
		e.Flush()
	}
	set("old")
	snapshot := s.Snapshot()
	for _, blocks := range []uint64{1, 0} {
		before := e.resident.BlocksRead()
		if got := snapshot.Get(rowKey(1)); string(got) != "old" || e.resident.BlocksRead()-before != blocks {
			t.Errorf("it read %q from %d resident blocks, want the old value from %d", got, e.resident.BlocksRead()-before, blocks)
		}
		set("new")
	}
	snapshot.Close()
	must(t, e.Close())
}

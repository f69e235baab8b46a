package pebblekv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

// wantRows compares gets and a scan with the value that each row should have, which is nil for an absent one.
func wantRows(t *testing.T, r kv.Reader, values [][]byte, lo, hi int, reverse bool) {
	t.Helper()
	var want, got []int
	for n := lo; n < hi; n++ {
		if values[n] != nil {
			want = append(want, n)
		}
		if value := r.Get(rowKey(n)); !bytes.Equal(value, values[n]) || value != nil && len(value) == 0 {
			t.Fatalf("row %d is not as it was last written", n)
		}
	}
	r.Scan(rowKey(lo), rowKey(hi), reverse, func(key, value []byte) bool {
		n := int(binary.BigEndian.Uint32(key[1:]))
		if got = append(got, n); !bytes.Equal(value, values[n]) {
			t.Errorf("a scan has another value for row %d", n)
		}
		return true
	})
	if reverse {
		slices.Reverse(want)
	}
	if !slices.Equal(got, want) {
		t.Fatalf("a scan of [%d, %d) finds %v, want %v", lo, hi, got, want)
	}
}

// Keys lie in the pending writes, in fresh, merged and frozen runs, and in Pebble, and are deleted in any of them.
func TestASpaceReadsAlikeWhereverItsCommitsAre(t *testing.T) {
	t.Parallel()
	const rows = 100
	e, rng := uncompacted(t), rand.New(rand.NewPCG(1, 1))
	e.crew.Stop() // The test says when runs are merged and flushed.
	s, values := e.Space(1), make([][]byte, rows)
	snapshot, fixed := s.Snapshot(), make([][]byte, rows)
	defer func() { snapshot.Close() }()
	for step := range 1500 {
		writes := 1 + rng.IntN(8)
		if rng.IntN(40) == 0 {
			writes = rng.IntN(2 * maxInserted)
		}
		for range writes {
			switch n := rng.IntN(rows); rng.IntN(20) {
			case 0:
				end := min(n+rng.IntN(20), rows)
				s.DeleteRange(rowKey(n), rowKey(end))
				clear(values[n:end])
			case 1, 2, 3, 4, 5, 6:
				s.Delete(rowKey(n))
				values[n] = nil
			default:
				values[n] = fmt.Append(nil, step, rng.Int())
				s.Set(rowKey(n), values[n])
			}
		}
		switch n := rng.IntN(100); {
		case n < 2:
			e.Flush()
		case n < 5:
			e.buffers.freeze() // This is a flush that the disk holds up.
		case n < 25:
			e.buffers.mergeAll()
		case n < 28:
			s.Commit()
			snapshot.Close()
			snapshot, fixed = e.Snapshot(1), slices.Clone(values)
		case n < 85:
			s.Commit()
		}
		lo := rng.IntN(rows)
		hi := min(lo+rng.IntN(40), rows)
		wantRows(t, s, values, lo, hi, rng.IntN(2) == 0)
		wantRows(t, snapshot, fixed, lo, hi, rng.IntN(2) == 0)
	}
}

// The flush has several tables, with a deleted range that reaches across them, and the power fails at each of its steps.
func TestAFlushIsKeptWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	const rows = 40
	disk := vfs.NewCrashableMem()
	var crashes struct {
		sync.Mutex
		watching bool
		disks    []vfs.FS
	}
	watched := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		crashes.Lock()
		defer crashes.Unlock()
		if crashes.watching && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileWrite {
			n := len(crashes.disks)
			how := vfs.CrashCloneCfg{UnsyncedDataPercent: n % 2 * 50, RNG: rand.New(rand.NewPCG(uint64(n), 0))}
			crashes.disks = append(crashes.disks, disk.CrashClone(how))
		}
		return nil
	}))
	watch := func(on bool) {
		crashes.Lock()
		defer crashes.Unlock()
		crashes.watching = on
	}
	e, err := Open(Config{FS: watched, Dir: "/state"})
	must(t, err)
	s, other := e.Space(1), e.Space(2)
	before, after := make([][]byte, rows), make([][]byte, rows)
	for n := range rows {
		before[n] = []byte("old")
		s.Set(rowKey(n), before[n])
	}
	s.Commit()
	e.Flush()
	s.DeleteRange(rowKey(1), rowKey(rows-1))
	after[0], after[rows-1] = before[0], before[rows-1]
	for n := 2; n < rows-2; n += 2 {
		after[n] = bytes.Repeat([]byte{byte(n)}, maxFlushTableBytes/8)
		s.Set(rowKey(n), after[n])
	}
	s.Commit()
	other.Set(rowKey(0), []byte("later"))
	other.Commit()
	watch(true)
	e.Flush()
	watch(false)
	crashes.disks = append(crashes.disks, disk.CrashClone(vfs.CrashCloneCfg{}))
	must(t, e.Close())

	for i, disk := range crashes.disks {
		e, err := Open(Config{FS: disk, Dir: "/state"})
		must(t, err)
		want, kept := before, e.Space(2).Get(rowKey(0)) != nil
		if kept {
			want = after
		}
		if i == 0 && kept || i == len(crashes.disks)-1 && !kept || len(e.Damage()) > 0 {
			t.Errorf("after crash %d the flush is kept: %v, with the damage %v", i, kept, e.Damage())
		}
		wantRows(t, e.Space(1), want, 0, rows, i%2 == 0)
		must(t, e.Close())
	}
}

// Each commit sets a row of its own and the count of commits, so a snapshot of no one state has a wrong count.
func TestASnapshotIsOneStateWhileFlushesOvertakeIt(t *testing.T) {
	t.Parallel()
	const commits = 200
	e, err := Open(Config{FS: vfs.NewMem(), Dir: "state"})
	must(t, err)
	var done atomic.Int64
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for least := int64(0); least < commits; least = done.Load() {
				snapshot := e.Snapshot(1)
				count, rows := len(snapshot.Get([]byte("count"))), len(readRows(snapshot, 0, commits, false, commits))
				if snapshot.Close(); count != rows || count < int(least) {
					t.Errorf("after %d commits a snapshot counts %d, and has %d rows", least, count, rows)
					return
				}
			}
		})
	}
	s := e.Space(1)
	for n := range commits {
		s.Set(rowKey(n), []byte{1})
		s.Set([]byte("count"), make([]byte, n+1))
		s.Commit()
		if done.Add(1); n%4 == 0 {
			e.Flush()
		}
	}
	readers.Wait()
	must(t, e.Close())
}

func TestBuffersKeepToTheirBoundWhileTheDiskHangs(t *testing.T) {
	t.Parallel()
	e, err := Open(Config{FS: vfs.NewMem(), Dir: "state", MemoryBytes: 1, Log: slog.New(slog.DiscardHandler)})
	must(t, err)
	const rows, size = 100, 100 << 10
	e.flushing.Lock()
	var writer sync.WaitGroup
	writer.Go(func() {
		s := e.Space(1)
		for n := range rows {
			s.Set(rowKey(n), make([]byte, size))
			s.Commit()
		}
	})
	for deadline := time.Now().Add(hungAfter); e.stalls.Load() == 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	if held := e.buffers.bytes.Load(); held > e.buffers.limitBytes+2*size || e.Behind() != 1 {
		t.Errorf("the buffers hold %d bytes, and a share of %v is to be refused", held, e.Behind())
	}
	e.flushing.Unlock()
	writer.Wait()
	if e.Flush(); len(readRows(e.Space(1), 0, rows, false, rows)) != rows || e.buffers.bytes.Load() != 0 || e.Behind() != 0 {
		t.Errorf("once the disk is back, rows are missing or %d bytes are left", e.buffers.bytes.Load())
	}
	must(t, e.Close())
}

func TestOverwrittenValuesAreFreedAndRunsStayFew(t *testing.T) {
	e := uncompacted(t)
	e.crew.Stop()
	hot, growing := e.Space(1).(*space), e.Space(2).(*space)
	for n := range 1000 {
		hot.Set(rowKey(0), make([]byte, 10<<10))
		hot.Commit()
		growing.Get(rowKey(n))
		growing.Set(rowKey(n), []byte{1})
		growing.Commit()
		e.buffers.mergeAll()
	}
	if held, runs := weightOf(hot.buffer.runs()), len(growing.buffer.runs()); held > unreadFanIn*11<<10 || runs > 14 {
		t.Errorf("one key holds %d bytes, and a space that is read has %d runs", held, runs)
	}
}

func TestAFlushIsNearOnlyBeforeItBegins(t *testing.T) {
	e := uncompacted(t)
	e.crew.Stop()
	s := e.Space(1)
	for n := 0; !e.FlushIsNear(); n++ {
		s.Set(rowKey(n), make([]byte, 64<<10))
		s.Commit()
	}
	if share := e.buffers.flushes(); share < 0.8 || share >= 1 {
		t.Errorf("a flush is near once the buffers hold %.2f of one", share)
	}
	must(t, e.flushIf(func() bool {
		if e.FlushIsNear() {
			t.Error("a flush is near while one is under way")
		}
		return true
	}))
	if e.FlushIsNear() {
		t.Error("a flush is near just after one")
	}
}

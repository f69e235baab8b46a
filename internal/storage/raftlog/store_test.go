package raftlog

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustOpen(t testing.TB, cfg Config) *Store {
	t.Helper()
	s, err := Open(cfg)
	must(t, err)
	t.Cleanup(func() { must(t, s.Close()) })
	return s
}

func mustSync(t testing.TB, s *Store) {
	t.Helper()
	_, err := s.Sync()
	must(t, err)
}

func readFile(t testing.TB, fs vfs.FS, name string) []byte {
	f, err := fs.Open(name)
	must(t, err)
	b, err := io.ReadAll(f)
	must(t, errors.Join(err, f.Close()))
	return b
}

func writeFile(t testing.TB, fs vfs.FS, name string, b []byte) {
	f, err := fs.Create(name, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.Write(b)
	must(t, errors.Join(err, f.Close()))
}

func appendEntry(l *Log, data []byte) {
	l.Append([]*raftpb.Entry{{Index: new(l.LastIndex() + 1), Term: new(uint64(1)), Data: data}})
}

// fill gives a new log entries of 1,000 bytes, each in a frame of its own.
func fill(t testing.TB, s *Store, entries int) *Log {
	w := s.NewWriter()
	l := w.Create(1)
	for range entries {
		appendEntry(l, bytes.Repeat([]byte("x"), 1000))
		w.Submit(nil)
		mustSync(t, s)
	}
	return l
}

func flipByte(t *testing.T, s *Store, p position) {
	g := s.mu.segments[p.segment()-1]
	_, err := g.file.WriteAt([]byte{^readFile(t, s.directory.fs, s.directory.name(g.number, segmentSuffix))[p.offset()]}, int64(p.offset()))
	must(t, err)
}

func TestNothingIsConfirmedAfterAFailedSync(t *testing.T) {
	failing := errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	})}
	s := mustOpen(t, config(errorfs.Wrap(vfs.NewMem(), &failing)))
	l := fill(t, s, 1)
	failing.On()
	for range 2 {
		appendEntry(l, nil)
		l.writer.Submit(func() { t.Error("confirmed") })
		if _, err := s.Sync(); !errors.Is(err, errorfs.ErrInjected) {
			t.Fatalf("got %v, want the disk's error", err)
		}
		failing.Off()
	}
}

func TestCommitAloneCostsNoSync(t *testing.T) {
	s := mustOpen(t, config(vfs.NewMem()))
	l := fill(t, s, 1)
	before, confirmed := s.Stats(), false
	l.SetHardState(0, 0, 1)
	l.writer.Submit(func() { confirmed = true })
	mustSync(t, s)
	if !confirmed || s.Stats() != before || s.Backlog() != 0 {
		t.Fatalf("confirmed %v, with %+v after %+v and a backlog of %d", confirmed, s.Stats(), before, s.Backlog())
	}
}

func TestReadsKeepToTheirBounds(t *testing.T) {
	l := fill(t, mustOpen(t, config(vfs.NewMem())), 0)
	l.Reset(10, 1)
	for range 5 {
		appendEntry(l, make([]byte, 1000))
	}
	for _, c := range []struct {
		lo, hi, maxSize uint64
		want            int
		err             error
	}{
		{11, 16, noLimit, 5, nil}, {11, 16, 2500, 2, nil}, {11, 16, 0, 1, nil}, {16, 16, 0, 0, nil},
		{10, 12, noLimit, 0, raft.ErrCompacted}, {11, 17, noLimit, 0, raft.ErrUnavailable},
	} {
		if got, err := l.Entries(c.lo, c.hi, c.maxSize); len(got) != c.want || !errors.Is(err, c.err) {
			t.Errorf("%+v: got %d entries and %v", c, len(got), err)
		}
	}
	for index, want := range map[uint64]error{9: raft.ErrCompacted, 10: nil, 15: nil, 16: raft.ErrUnavailable} {
		if _, err := l.Term(index); !errors.Is(err, want) {
			t.Errorf("Term(%d): got %v, want %v", index, err, want)
		}
	}
}

func TestDropWaitsForADurableEvacuation(t *testing.T) {
	s := mustOpen(t, config(vfs.NewMem()))
	l := fill(t, s, 70)
	segment, _ := s.Excess()
	for _, step := range []func(){func() { l.Evacuate(segment, 70) }, func() { l.writer.Submit(nil) }, func() { mustSync(t, s) }} {
		if s.DropThrough(segment) == nil {
			t.Fatal("dropped segments that a crash would need")
		}
		step()
	}
	must(t, s.DropThrough(segment))
}

// Lanes write, read back and reclaim side by side on a real disk.
func TestConcurrentLanes(t *testing.T) {
	const entries = 400
	cfg := Config{FS: vfs.Default, Dir: t.TempDir(), SegmentBytes: 16 << 10, RetainBytes: 128 << 10}
	s := mustOpen(t, cfg)
	ctx, stop := context.WithCancel(t.Context())
	var syncer, lanes sync.WaitGroup
	syncer.Go(func() {
		if err := s.Run(ctx); err != nil {
			panic(err)
		}
	})
	for id := range uint64(4) {
		w := s.NewWriter()
		l := w.Create(id)
		lanes.Go(func() {
			synced := make(chan struct{}, 1)
			for i := range uint64(entries) {
				appendEntry(l, make([]byte, 1000))
				segment, excess := s.Excess()
				if excess {
					l.Evacuate(segment, i-min(i, 3))
				}
				w.Submit(func() { synced <- struct{}{} })
				<-synced
				l.Release(i)
				if _, err := readLog(l); err != nil {
					t.Error(err)
				}
				if excess {
					_ = s.DropThrough(segment) // refused until the last lane has evacuated
				}
			}
			l.Remove()
			w.Create(id).Reset(entries, 1)
			w.Submit(func() { close(synced) })
			<-synced
		})
	}
	lanes.Wait()
	stop()
	syncer.Wait()
	if s.mu.segments[0].number == 1 {
		t.Error("no segment was dropped")
	}
	must(t, s.Close())
	logs := mustOpen(t, cfg).Logs()
	if len(logs) != 4 || logs[3].LastIndex() != entries {
		t.Fatalf("recovered %d logs", len(logs))
	}
}

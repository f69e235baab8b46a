package raftlog

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// spoilCopy keeps a start from mending the last frame.
func spoilCopy(t testing.TB, s *Store) {
	path := s.directory.path + endSuffix
	b := readFile(t, s.directory.fs, path)
	b[s.end.latest*slotBytes+headBytes+frameHeaderBytes] ^= 1
	writeFile(t, s.directory.fs, path, b)
}

// oneFrame is a log's two files before and after its last frame, which has entry last and a copy.
type oneFrame struct {
	cfg           Config
	paths         [2]string
	before, after [2][]byte
	last          uint64
}

func writeOneFrame(t *testing.T, entriesBefore int) *oneFrame {
	f := &oneFrame{cfg: Config{FS: vfs.NewCrashableMem(), Dir: "node/log", SegmentBytes: 64 << 10}}
	l := fill(t, mustOpen(t, f.cfg), entriesBefore)
	f.paths = [2]string{l.store.SegmentPath(1), endPath}
	read := func() [2][]byte {
		return [2][]byte{readFile(t, f.cfg.FS, f.paths[0]), readFile(t, f.cfg.FS, f.paths[1])}
	}
	f.before = read()
	appendEntry(l, bytes.Repeat([]byte{7}, 1000))
	summarize(t, l)
	f.after, f.last = read(), l.LastIndex()
	if _, copied := readCopy(f.after[1][l.store.end.latest*slotBytes:], l.store.end.latest, 0); !copied {
		t.Fatal("the frame has no copy")
	}
	return f
}

// each calls check with every disk on which some of the frame's sectors are what harm makes of their old and new bytes.
func (f *oneFrame) each(t *testing.T, harm func(old, written []byte), check func(cfg Config, harmed int)) {
	var sectors [][2]int
	for file := range 2 {
		for at := 0; at < len(f.after[file]); at += sectorBytes {
			if !bytes.Equal(f.before[file][at:][:sectorBytes], f.after[file][at:][:sectorBytes]) {
				sectors = append(sectors, [2]int{file, at})
			}
		}
	}
	for harmed := range 1 << len(sectors) {
		files := [2][]byte{slices.Clone(f.after[0]), slices.Clone(f.after[1])}
		for i, s := range sectors {
			if harmed>>i&1 == 1 {
				harm(f.before[s[0]][s[1]:][:sectorBytes], files[s[0]][s[1]:][:sectorBytes])
			}
		}
		cfg := f.cfg
		cfg.FS = f.cfg.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
		writeFile(t, cfg.FS, f.paths[0], files[0])
		writeFile(t, cfg.FS, f.paths[1], files[1])
		check(cfg, harmed)
	}
}

func TestAPowerCutThatKeepsAnySectorsOfAFrameAndItsCopyIsNoDamage(t *testing.T) {
	t.Parallel()
	for _, entries := range []int{6, 7} {
		f := writeOneFrame(t, entries)
		f.each(t, func(old, written []byte) { copy(written, old) }, func(cfg Config, lost int) {
			for start := range 2 {
				s := mustOpen(t, cfg)
				if isSuspect(s) || s.Logs()[0].LastIndex() < f.last-1 {
					t.Fatalf("without sectors %b, a crash passes for damage at start %d: %v", lost, start, s.Damage())
				}
				summarize(t, s.NewWriter().Create(uint64(2+start)))
			}
		})
	}
}

func TestASecondPowerCutThatSpoilsTheSlotBeingWrittenIsNoDamage(t *testing.T) {
	t.Parallel()
	f := writeOneFrame(t, 6)
	f.each(t, func(old, written []byte) { copy(written, old) }, func(cfg Config, lost int) {
		cut := cfg
		cut.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt && op.Path == endPath {
				return errorfs.ErrInjected
			}
			return nil
		}))
		s := mustOpen(t, cut)
		l := s.NewWriter().Create(2)
		l.Summarize()
		l.writer.Submit(nil)
		if _, err := s.Sync(); !errors.Is(err, errorfs.ErrInjected) {
			t.Fatalf("the end file was not written: %v", err)
		}
		b := readFile(t, cfg.FS, endPath)
		clear(b[s.end.latest*slotBytes:][:sectorBytes])
		writeFile(t, cfg.FS, endPath, b)
		if s := mustOpen(t, cfg); isSuspect(s) {
			t.Fatalf("without sectors %b, two power cuts pass for damage: %v", lost, s.Damage())
		}
	})
}

func TestAConfirmedFrameIsMendedFromItsCopyOrReportedWhicheverSectorsRot(t *testing.T) {
	t.Parallel()
	for _, rot := range []func(_, b []byte){func(_, b []byte) { clear(b) }, func(_, b []byte) { b[sectorBytes-9] ^= 1 }} {
		f, mended := writeOneFrame(t, 6), 0
		f.each(t, rot, func(cfg Config, spoiled int) {
			if isSuspect(mustOpen(t, cfg)) {
				return
			}
			if !bytes.Equal(readFile(t, cfg.FS, f.paths[0]), f.after[0]) && mustOpen(t, cfg).Logs()[0].LastIndex() != f.last {
				t.Fatalf("with sectors %b spoiled, a confirmed frame passes for a torn write", spoiled)
			}
			if spoiled == 2 { // That is the middle of the frame alone.
				mended++
			}
		})
		if mended == 0 {
			t.Error("a whole copy does not mend its frame")
		}
	}
}

func TestASmallFrameAndItsRecordAreSyncedAtOnce(t *testing.T) {
	t.Parallel()
	var watching atomic.Bool
	meeting := make(chan struct{})
	cfg := config(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && watching.Load() {
			select {
			case meeting <- struct{}{}:
			case <-meeting:
			case <-time.After(10 * time.Second):
				t.Errorf("%s is synced alone", op.Path)
			}
		}
		return nil
	})))
	cfg.SegmentBytes = 1 << 20
	l := fill(t, mustOpen(t, cfg), 5)
	ctx, stop := context.WithCancel(t.Context())
	var syncer sync.WaitGroup
	syncer.Go(func() { must(t, l.store.Run(ctx)) })
	defer syncer.Wait()
	defer stop()
	watching.Store(true)
	durable := make(chan struct{})
	appendEntry(l, []byte("small"))
	l.writer.Submit(func() { close(durable) })
	<-durable
}

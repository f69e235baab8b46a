package pebblekv

import (
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableWatchFS calls created before each file is made.
type tableWatchFS struct {
	vfs.FS
	created func(name string, category vfs.DiskWriteCategory)
}

func (fs *tableWatchFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.created(name, category)
	return fs.FS.Create(name, category)
}

// closingScheduler tells when Pebble has begun to close.
type closingScheduler struct {
	pebble.CompactionScheduler
	closed chan struct{}
}

func (s closingScheduler) Unregister() {
	s.CompactionScheduler.Unregister()
	close(s.closed)
}

func setRandomRows(e *Engine, space uint64, round, rows int) {
	s, value := e.Space(space), make([]byte, 64<<10)
	for row := range rows {
		_, _ = rand.Read(value)
		s.Set(fmt.Appendf(nil, "%04d-%d", row, round), value)
	}
	s.Commit()
}

func TestClosingDoesNotWaitForACompactionToEnd(t *testing.T) {
	t.Parallel()
	const rounds, rows = l0CompactionThreshold, 96
	disk, begun, closed := vfs.NewMem(), make(chan struct{}), make(chan struct{})
	begin := sync.OnceFunc(func() { close(begun) })
	fs := &tableWatchFS{disk, func(_ string, category vfs.DiskWriteCategory) {
		if category == "pebble-compaction" {
			begin()
			<-closed
		}
	}}
	var completed atomic.Int64
	e, err := open(Config{FS: fs, Dir: "state", MemoryBytes: 1 << 30}, func(o *pebble.Options) {
		o.Experimental.CompactionScheduler = closingScheduler{o.Experimental.CompactionScheduler, closed}
		o.EventListener.CompactionEnd = func(info pebble.CompactionInfo) {
			if info.Err == nil && len(info.Input) > 0 && len(info.Input[0].Tables) > 1 {
				completed.Add(1)
			}
		}
	})
	must(t, err)
	for round := range rounds {
		setRandomRows(e, 1, round, rows)
		e.Flush()
	}
	<-begun
	if must(t, e.Close()); completed.Load() > 0 {
		t.Errorf("closing has waited for %d compactions", completed.Load())
	}

	e, err = Open(Config{FS: disk, Dir: "state"})
	must(t, err)
	defer func() { must(t, e.Close()) }()
	found := 0
	e.Space(1).Scan(nil, nil, false, func(_, _ []byte) bool { found++; return true })
	if found != rounds*rows || len(e.Damage()) > 0 {
		t.Errorf("%d rows of %d are left, with damage %v", found, rounds*rows, e.Damage())
	}
}

func TestTheLastFlushOfABusyNodeHasSeveralWriters(t *testing.T) {
	t.Parallel()
	var tables atomic.Int64
	second := make(chan struct{})
	mem := vfs.NewMem()
	fs := &tableWatchFS{mem, func(name string, _ vfs.DiskWriteCategory) {
		if mem.PathBase(mem.PathDir(name)) != fillDir {
			return
		}
		switch tables.Add(1) {
		case 1:
			select {
			case <-second:
			case <-time.After(hungAfter):
				t.Error("no second table was begun beside the first")
			}
		case 2:
			close(second)
		}
	}}
	e, err := Open(Config{FS: fs, Dir: "state", MemoryBytes: 1 << 30, flushAfter: time.Hour})
	must(t, err)
	e.HurryWhile(func() bool { return false })
	for space := range uint64(2) {
		setRandomRows(e, space, 0, 2*hurriedShareBytes>>16)
	}
	if must(t, e.Close()); tables.Load() < 2 {
		t.Errorf("%d tables were written", tables.Load())
	}
}

func TestOpeningDoesNotWaitForACompactionThatIsDue(t *testing.T) {
	t.Parallel()
	disk, begun, opened := vfs.NewMem(), make(chan struct{}), make(chan struct{})
	cfg := Config{FS: disk, Dir: "state", MemoryBytes: 1 << 30}
	e, err := open(cfg, func(o *pebble.Options) { o.DisableAutomaticCompactions = true })
	must(t, err)
	for round := range l0CompactionThreshold {
		setRandomRows(e, 1, round, 4)
		e.Flush()
	}
	must(t, e.Close())

	begin := sync.OnceFunc(func() { close(begun) })
	cfg.FS = &tableWatchFS{disk, func(_ string, category vfs.DiskWriteCategory) {
		if category == "pebble-compaction" {
			begin()
			select {
			case <-opened:
			case <-time.After(hungAfter):
				t.Error("opening has waited for a compaction")
			}
		}
	}}
	e, err = Open(cfg)
	must(t, err)
	close(opened)
	select {
	case <-begun:
	case <-time.After(hungAfter):
		t.Error("the compaction has not begun afterwards")
	}
	must(t, e.Close())
}

package pebblekv

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// hungAfter only ends a test that would wait for ever. Under the race detector a few flushes and compactions can take a minute, beside the other tests.
const hungAfter = 10 * time.Minute

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// wantFatal runs use on an engine, and expects it to end in Fatal or a failed Open.
func wantFatal(t *testing.T, fs vfs.FS, message string, use func(*Engine)) {
	t.Helper()
	ended := make(chan error, 16)
	go func() {
		e, err := Open(Config{FS: fs, Dir: "state", Log: slog.New(slog.DiscardHandler), Fatal: func(err error) {
			ended <- err
			select {}
		}})
		if err == nil {
			use(e)
		}
		ended <- err
	}()
	if err := <-ended; err == nil || !strings.Contains(err.Error(), message) {
		t.Fatalf("got %v, want %q", err, message)
	}
}

func fill(e *Engine) {
	s := e.Space(1)
	for i := range 2000 {
		s.Set(fmt.Append(nil, "key", i), fmt.Append(nil, "value", i))
	}
	s.Commit()
}

func TestCorruptionNeverPassesForAnAbsentKey(t *testing.T) {
	for name, read := range map[string]func(*Engine){
		"get":  func(e *Engine) { e.Space(1).Get([]byte("key0")) },
		"scan": func(e *Engine) { e.Space(1).Scan(nil, nil, true, func(_, _ []byte) bool { return true }) },
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			e, err := Open(Config{FS: fs, Dir: "state"})
			must(t, err)
			fill(e)
			must(t, e.Close())
			names, err := fs.List("state")
			must(t, err)
			for _, name := range names {
				if strings.HasSuffix(name, ".sst") {
					f, err := fs.OpenReadWrite("state/"+name, vfs.WriteCategoryUnspecified)
					must(t, err)
					_, err = f.WriteAt([]byte("damage"), 100)
					must(t, errors.Join(err, f.Close()))
				}
			}
			wantFatal(t, fs, "the data in state is corrupt", read)
		})
	}
}

func TestFullDiskIsFatal(t *testing.T) {
	var full atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	wantFatal(t, fs, "the disk that holds state is full", func(e *Engine) {
		fill(e)
		full.Store(true)
		e.Flush()
	})
}

func TestEachFailedSyncOfTheDirectoryIsFatalAndNoPanic(t *testing.T) {
	for failing := int32(1); ; failing++ {
		var syncs atomic.Int32
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync && op.Path == "state" && syncs.Add(1) == failing {
				return syscall.EIO
			}
			return nil
		}))
		ended := make(chan error, 1)
		go func() {
			e, err := open(Config{FS: fs, Dir: "state", Fatal: func(err error) { ended <- err; select {} }}, func(*pebble.Options) {})
			if err == nil {
				err = e.Close()
			}
			ended <- err
		}()
		if err := <-ended; syncs.Load() < failing && failing > 1 {
			return
		} else if !errors.Is(err, syscall.EIO) {
			t.Fatalf("sync %d failed, and the engine said %v", failing, err)
		}
	}
}

func TestWritersOfTablesRestLessAsTheEngineFallsBehind(t *testing.T) {
	e, err := open(Config{FS: vfs.NewMem(), Dir: "state"}, func(o *pebble.Options) { o.DisableAutomaticCompactions = true })
	must(t, err)
	e.crew.Stop() // The test says when to measure.
	fill(e)
	e.Flush() // The first table overlaps no other, and so goes to the lowest level.
	for sublevels, slices := range []time.Duration{3, 3, 3, 3, 3, 2, 1, 0, 0} {
		e.measure()
		if rest := e.restBetweenSlices(); rest != slices*timeSlice {
			t.Errorf("with %d sublevels the rest is %v", sublevels, rest)
		}
		fill(e)
		e.Flush()
	}
	must(t, e.Close())
}

func TestEverMoreWritesAreToBeRefusedAsLevel0Deepens(t *testing.T) {
	e := uncompacted(t)
	e.crew.Stop()
	s, shares := e.Space(1), map[int]float64{}
	for sublevels := 0; sublevels <= overwhelmedSublevels; sublevels++ { // The first table goes to the lowest level.
		s.Set([]byte("key"), []byte("value"))
		s.Commit()
		e.Flush()
		e.measure()
		shares[sublevels] = e.Behind()
		if sublevels == behindSublevels && !e.Strained() || sublevels == l0CompactionThreshold && e.Strained() {
			t.Errorf("at %d sublevels, strained is %v", sublevels, e.Strained())
		}
	}
	if shares[behindSublevels] != 0 || shares[(behindSublevels+overwhelmedSublevels)/2] != 0.5 || shares[overwhelmedSublevels] != 1 {
		t.Errorf("by the number of sublevels, the shares are %v", shares)
	}
}

// The drop is still in a memtable when the filler's table, which overlaps it, is handed to Pebble.
func TestASpaceThatIsFilledAgainOutlastsAPowerCut(t *testing.T) {
	for range 20 {
		disk := vfs.NewCrashableMem()
		e, err := Open(Config{FS: disk, Dir: "/state"})
		must(t, err)
		fill(e)
		e.Drop(1)
		filler := e.Fill(1)
		filler.Add([]byte("key"), []byte("filled"))
		filler.Flush()
		after := disk.CrashClone(vfs.CrashCloneCfg{})
		must(t, e.Close())

		e, err = Open(Config{FS: after, Dir: "/state"})
		must(t, err)
		s := e.Space(1)
		got := string(s.Get([]byte("key")))
		s.Close()
		must(t, e.Close())
		if got != "filled" {
			t.Fatalf("after the cut the key holds %q", got)
		}
	}
}

func TestABadSectorIsNoDamageButKeepsTheEngineFromOpening(t *testing.T) {
	disk := vfs.NewMem()
	e, err := Open(Config{FS: disk, Dir: "first"})
	must(t, err)
	fill(e)
	must(t, e.Close())
	// An engine that has failed keeps its lock, so each step has a copy.
	copyDir := func(from, to string) {
		_, err := vfs.Clone(disk, disk, from, to)
		must(t, err)
	}
	bad := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		atStart := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt && op.Offset == 0
		if atStart && strings.HasSuffix(op.Path, ".sst") {
			return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
	copyDir("first", "state")
	wantFatal(t, bad, "cannot use the data in state", func(e *Engine) { e.Space(1).Get([]byte("key0")) })

	copyDir("state", "later")
	if _, err := Open(Config{FS: bad, Dir: "later"}); !errors.Is(err, syscall.EIO) || errors.Is(err, ErrCorrupt) {
		t.Fatal("while the sector is bad, Open says", err)
	}
	e, err = Open(Config{FS: disk, Dir: "later"})
	must(t, err)
	s := e.Space(1)
	if got := s.Get([]byte("key0")); string(got) != "value0" || len(e.Damage()) > 0 {
		t.Errorf("once it can be read, the key holds %q, and the damage is %v", got, e.Damage())
	}
	s.Close()
	must(t, e.Close())
}

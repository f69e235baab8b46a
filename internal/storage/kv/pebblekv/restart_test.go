package pebblekv

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

func configOn(disk vfs.FS) Config {
	return Config{FS: disk, Dir: "/data", MemoryBytes: minMemoryBytes, Log: slog.New(slog.DiscardHandler)}
}

// dyingFS leaves the files as a process does that is killed just before it syncs its MANIFEST.
type dyingFS struct {
	vfs.FS
	dead *atomic.Bool
}

func (d dyingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(path, category)
	if err == nil && strings.Contains(path, manifestPrefix) {
		file = dyingFile{file, d.dead}
	}
	return file, err
}

func (d dyingFS) Remove(path string) error {
	if d.dead.Load() {
		return nil
	}
	return d.FS.Remove(path)
}

type dyingFile struct {
	vfs.File
	dead *atomic.Bool
}

func (f dyingFile) Sync() error {
	if f.dead.Load() {
		return nil
	}
	return f.File.Sync()
}

// afterFailedSync takes the pages of a file that it reopens for written, so a sync alone does nothing.
type afterFailedSync struct{ vfs.FS }

func (a afterFailedSync) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := a.FS.OpenReadWrite(path, category, options...)
	return &cleanFile{File: file}, err
}

type cleanFile struct {
	vfs.File
	dirty bool
}

func (f *cleanFile) WriteAt(p []byte, offset int64) (int, error) {
	f.dirty = true
	return f.File.WriteAt(p, offset)
}

func (f *cleanFile) Sync() error {
	if !f.dirty {
		return nil
	}
	return f.File.Sync()
}

// The start reads a compaction's record from the page cache, and deletes the compaction's inputs. Then the power fails.
func TestAStartDeletesNoTableThatTheDurableManifestNames(t *testing.T) {
	disk, dead := vfs.NewCrashableMem(), &atomic.Bool{}
	e, err := Open(configOn(dyingFS{disk, dead}))
	must(t, err)
	for range 2 {
		churn(e.Space(1))
		e.Flush()
	}
	dead.Store(true)
	e.compact(t.Context(), 1)
	must(t, e.Close())
	// Pebble begins a new MANIFEST only if it finds its write-ahead log, which is always empty, and which nothing guards.
	names, err := disk.List("/data")
	must(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".log") {
			must(t, disk.Remove("/data/"+name))
		}
	}

	crashes := make(chan vfs.FS, 16)
	e, err = Open(configOn(errorfs.Wrap(afterFailedSync{disk}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpRemove || !strings.HasSuffix(op.Path, ".sst") {
			return nil
		}
		crashed := disk.CrashClone(vfs.CrashCloneCfg{})
		crashes <- crashed
		return crashed.Remove(op.Path)
	}))))
	must(t, err)
	if must(t, e.Close()); len(crashes) == 0 {
		t.Fatal("the start has deleted no table")
	}
	for len(crashes) > 0 {
		e, err := Open(configOn(<-crashes))
		must(t, err)
		if e.Space(1).Get([]byte("a")) == nil {
			t.Errorf("a flushed key is lost: %v", e.Damage())
		}
		must(t, e.Close())
	}
}

func TestAStartDeletesAFailedFlushBeforeItNeedsRoom(t *testing.T) {
	disk, rubbish := vfs.NewMem(), filepath.Join("/data", fillDir, "1.sst")
	e, err := Open(configOn(disk))
	must(t, err)
	churn(e.Space(1))
	must(t, errors.Join(e.Close(), writeFile(disk, rubbish, []byte("all the room"))))
	e, err = Open(configOn(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if _, err := disk.Stat(rubbish); err == nil && op.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	}))))
	must(t, err)
	must(t, e.Close())
}

func TestAnEngineWorksThoughItsDiskDoesNotSayHowFullItIs(t *testing.T) {
	e, err := Open(configOn(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpGetDiskUsage {
			return syscall.ENOSYS
		}
		return nil
	}))))
	must(t, err)
	churn(e.Space(1))
	must(t, e.Close())
}

// Pebble takes seconds over each read of a large block that is bad.
func TestASalvageDoesNotKeepReadingTheBadBlockWithWhichASpaceBegins(t *testing.T) {
	dir := written(t)
	tables, _ := filepath.Glob(filepath.Join(dir, "*.sst"))
	content, err := readFile(vfs.Default, tables[0])
	must(t, err)
	content[100] ^= 1
	must(t, errors.Join(writeFile(vfs.Default, tables[0], content), writeFile(vfs.Default, filepath.Join(dir, damagedFile), nil)))
	var reads atomic.Int64
	cfg := configOn(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op == (errorfs.Op{Kind: errorfs.OpFileReadAt, Path: tables[0]}) {
			reads.Add(1)
		}
		return nil
	})))
	cfg.Dir = dir
	e, err := Open(cfg)
	must(t, err)
	if left := e.Spaces(); reads.Load() > 2 || fmt.Sprint(left) != fmt.Sprint(spaceIDs[1:]) {
		t.Errorf("the block was read %d times, and %x are left", reads.Load(), left)
	}
	must(t, e.Close())
}

func TestASalvageThatIsToldToStopLosesNothing(t *testing.T) {
	for _, keys := range []int{1, spaceKeys + 1, 4*spaceKeys + 100} {
		cfg := configOn(vfs.Default)
		cfg.Dir = written(t)
		must(t, writeFile(vfs.Default, filepath.Join(cfg.Dir, damagedFile), nil))
		cfg.Interrupted = func() bool { keys--; return keys < 0 }
		if _, err := Open(cfg); !errors.Is(err, context.Canceled) {
			t.Fatalf("got %v", err)
		}
		cfg.Interrupted = nil
		e, err := Open(cfg)
		must(t, err)
		must(t, e.Close())
		if left, _ := survivors(t, cfg.Dir); len(left) != len(spaceIDs) {
			t.Errorf("only %x are left", left)
		}
	}
}

func TestABadSectorCostsOnlyItsOwnSpace(t *testing.T) {
	dir := written(t)
	tables, _ := filepath.Glob(filepath.Join(dir, "*.sst"))
	must(t, writeFile(vfs.Default, filepath.Join(dir, unreadableFile), []byte(filepath.Base(tables[1]))))
	cfg := configOn(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Path == tables[1] && op.Offset == 0 && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) {
			return syscall.EIO
		}
		return nil
	})))
	cfg.Dir = dir
	e, err := Open(cfg)
	if !errors.Is(err, syscall.EIO) {
		must(t, err)
		must(t, e.Close())
	}
	xfail.Known(t, "one bad sector keeps a whole node down", err)
}

func TestASpaceKeepsNoBufferBetweenItsCommits(t *testing.T) {
	e, err := Open(configOn(vfs.NewMem()))
	must(t, err)
	s := e.Space(1).(*space)
	for size := 1; size < 1<<20; size *= 3 {
		s.Set([]byte("key"), make([]byte, size))
		if s.Commit(); cap(s.pending.values) > 0 {
			t.Errorf("after a value of %d bytes it keeps %d", size, cap(s.pending.values))
		}
	}
	must(t, e.Close())
}

func TestOpenTablesLeaveFilesForConnectionsAndTheLog(t *testing.T) {
	for files := MinOpenFiles; files < 1<<22; files += files / 3 {
		if tables := maxOpenTables(files, files*13/16); tables < 64 || files-files*13/16-tables < 100 {
			t.Errorf("%d of %d files are for tables", tables, files)
		}
	}
}

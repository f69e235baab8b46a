package pebblekv

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const spaceKeys = 3000

var spaceIDs = []uint64{5 << 58, 9<<58 + 12345, 9<<58 + 12347, 20 << 58, 31 << 58}

// written makes an engine with a table that holds all spaces but the last, which is filled.
func written(t *testing.T) string {
	dir := filepath.Join(t.TempDir(), "data")
	e, err := Open(Config{Dir: dir})
	must(t, err)
	rng := rand.New(rand.NewPCG(1, 1))
	for i, id := range spaceIDs {
		space, filler := e.Space(id), e.Fill(id)
		set := space.Set
		if i == len(spaceIDs)-1 {
			e.Flush()
			set = filler.Add
		}
		for key := range spaceKeys {
			set(fmt.Appendf(nil, "%06d", key), fmt.Append(nil, rng.Uint64()))
		}
		space.Commit()
		filler.Flush()
	}
	must(t, e.Close())
	return dir
}

// survivors starts an engine as a node would, again after each damage that it meets, and returns the spaces that are left.
func survivors(t *testing.T, dir string) (spaces []uint64, damage []error) {
	for range 2 {
		failed, done := make(chan error, 16), make(chan struct{})
		// The engine of a process that has died holds no lock, so each start gets a copy.
		next := filepath.Join(t.TempDir(), "data")
		must(t, os.CopyFS(next, os.DirFS(dir)))
		dir = next
		e, err := Open(Config{Dir: dir, Log: slog.New(slog.DiscardHandler), Fatal: func(err error) {
			failed <- err
			runtime.Goexit()
		}})
		must(t, err)
		go func() {
			spaces = e.Spaces()
			for _, id := range spaces {
				keys := 0
				e.Space(id).Scan(nil, nil, false, func(_, _ []byte) bool { keys++; return true })
				if keys != spaceKeys {
					t.Errorf("space %x has %d of its keys", id, keys)
				}
			}
			close(done)
		}()
		select {
		case <-done:
			must(t, e.Close())
			return spaces, e.Damage()
		case err := <-failed:
			if !errors.Is(err, ErrCorrupt) {
				t.Fatal(err)
			}
		}
	}
	t.Fatal("the damage is still there after a repair")
	return nil, nil
}

var harms = map[string]func(path string, content []byte) error{
	"flipped": func(path string, content []byte) error {
		if len(content) > 0 {
			content[len(content)*3/8] ^= 4
		}
		return os.WriteFile(path, content, 0o600)
	},
	"truncated": func(path string, content []byte) error { return os.Truncate(path, int64(len(content)/2)) },
	"missing":   func(path string, _ []byte) error { return os.Remove(path) },
}

func harmFirst(t *testing.T, dir, pattern, how string) {
	paths, err := filepath.Glob(filepath.Join(dir, pattern))
	must(t, err)
	content, err := os.ReadFile(paths[0])
	must(t, err)
	must(t, harms[how](paths[0], content))
}

func TestDamageToAnySmallFileCostsNothing(t *testing.T) {
	for _, pattern := range []string{"MANIFEST-*", "copy-of-MANIFEST-*", "OPTIONS-*", "marker.manifest.*", "marker.format-version.*"} {
		for how := range harms {
			t.Run(pattern+" "+how, func(t *testing.T) {
				dir := written(t)
				harmFirst(t, dir, pattern, how)
				if spaces, _ := survivors(t, dir); !slices.Equal(spaces, spaceIDs) {
					t.Errorf("only %x are left", spaces)
				}
			})
		}
	}
}

func TestAFileThatMayNotBeReadIsNoDamage(t *testing.T) {
	for _, pattern := range []string{"*MANIFEST-*", "MANIFEST-*", "*.sst"} {
		t.Run(pattern, func(t *testing.T) {
			dir := written(t)
			if pattern == "*.sst" { // A salvage must not leave them out.
				must(t, os.WriteFile(filepath.Join(dir, damagedFile), nil, 0o600))
			}
			forbidding := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if match, _ := filepath.Match(pattern, filepath.Base(op.Path)); match && op.Kind == errorfs.OpOpen {
					return &os.PathError{Op: "open", Path: op.Path, Err: syscall.EACCES}
				}
				return nil
			}))
			if _, err := Open(Config{FS: forbidding, Dir: dir, Log: slog.New(slog.DiscardHandler)}); !errors.Is(err, os.ErrPermission) || errors.Is(err, ErrCorrupt) {
				t.Fatalf("got %v", err)
			}
			if spaces, _ := survivors(t, dir); !slices.Equal(spaces, spaceIDs) {
				t.Errorf("only %x are left", spaces)
			}
		})
	}
}

func TestDamageToATableCostsOnlyTheSpacesThatItTouches(t *testing.T) {
	for how, want := range map[string][]uint64{
		"flipped": slices.Delete(slices.Clone(spaceIDs), 1, 2), "truncated": spaceIDs[4:], "missing": spaceIDs[4:],
	} {
		t.Run(how, func(t *testing.T) {
			dir := written(t)
			harmFirst(t, dir, "*.sst", how)
			if spaces, damage := survivors(t, dir); !slices.Equal(spaces, want) || len(damage) == 0 {
				t.Errorf("%x are left, want %x; damage: %v", spaces, want, damage)
			}
		})
	}
}

// No checksum covers a footer.
func TestATableThatNamesAnotherFormatIsDamaged(t *testing.T) {
	for _, format := range []byte{0, 1, 2, 3, 5, 6, 7} {
		t.Run(fmt.Sprint(format), func(t *testing.T) {
			dir := written(t)
			tables, _ := filepath.Glob(filepath.Join(dir, "*.sst"))
			content, err := os.ReadFile(tables[0])
			must(t, err)
			content[len(content)-formatFromEnd] = format
			must(t, os.WriteFile(tables[0], content, 0o600))
			if spaces, damage := survivors(t, dir); !slices.Equal(spaces, spaceIDs[4:]) || len(damage) == 0 {
				t.Errorf("%x are left; damage: %v", spaces, damage)
			}
			must(t, Inspect(Config{Dir: dir, Log: slog.New(slog.DiscardHandler)}))
			if _, err := os.Stat(filepath.Join(dir, damagedFile)); err != nil {
				t.Errorf("an inspection leaves no note: %v", err)
			}
		})
	}
}

func TestAnEngineThatCannotBeReadIsSetAsideAndNotDeleted(t *testing.T) {
	dir := written(t)
	harmFirst(t, dir, "MANIFEST-*", "missing")
	harmFirst(t, dir, "copy-of-MANIFEST-*", "missing")
	e, err := Open(Config{Dir: dir, Log: slog.New(slog.DiscardHandler)})
	must(t, err)
	kept, _ := filepath.Glob(dir + ".damaged/first/*.sst")
	if len(e.Spaces()) != 0 || len(e.Damage()) == 0 || len(kept) != 2 {
		t.Errorf("spaces: %x, damage: %v, kept: %v", e.Spaces(), e.Damage(), kept)
	}
	must(t, e.Close())
}

// Such a table has sound checksums, and none of the keys that it should have.
func TestATableInAnothersPlaceLeavesNoSpaceInPart(t *testing.T) {
	dir := written(t)
	e, err := Open(Config{Dir: dir})
	must(t, err)
	space := e.Space(spaceIDs[0])
	space.Delete(fmt.Appendf(nil, "%06d", 0))
	space.Set([]byte("later"), []byte("than the rest"))
	space.Commit()
	must(t, e.Close())

	tables, _ := filepath.Glob(filepath.Join(dir, "*.sst"))
	other, err := os.ReadFile(tables[1])
	must(t, err)
	must(t, os.WriteFile(tables[0], other, 0o600))
	if spaces, _ := survivors(t, dir); !slices.Equal(spaces, spaceIDs[4:]) {
		t.Errorf("%x are left", spaces)
	}
}

// The power fails before each change to the disk in turn.
func TestASalvageNeedsLittleRoomAndSurvivesACrashAtEveryStep(t *testing.T) {
	disk := vfs.NewCrashableMem()
	cfg := Config{FS: disk, Dir: "/data", Log: slog.New(slog.DiscardHandler), MemoryBytes: minMemoryBytes}
	e, err := Open(cfg)
	must(t, err)
	for _, id := range spaceIDs {
		filler := e.Fill(id)
		for key := range spaceKeys {
			filler.Add(fmt.Appendf(nil, "%06d", key), []byte("value"))
		}
		filler.Flush()
	}
	must(t, e.Close())
	tables := func(disk vfs.FS, dirs ...string) (paths []string) {
		for _, dir := range dirs {
			names, _ := disk.List(dir)
			for _, name := range slices.Sorted(slices.Values(names)) {
				if strings.HasSuffix(name, ".sst") {
					paths = append(paths, dir+"/"+name)
				}
			}
		}
		return paths
	}
	must(t, writeFile(disk, tables(disk, "/data")[1], []byte("rot")))

	var mu sync.Mutex
	var crashes []*vfs.MemFS
	cfg.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileWrite {
			mu.Lock()
			defer mu.Unlock()
			if held := tables(disk, "/data", "/data.new", "/data.damaged/first"); len(held) > len(spaceIDs)+1 {
				t.Errorf("the disk holds %v", held)
			}
			rng := rand.New(rand.NewPCG(uint64(len(crashes)), 0))
			crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rng.IntN(3), RNG: rng}))
		}
		return nil
	}))
	e, err = Open(cfg)
	must(t, err)
	must(t, e.Close())

	for step, crashed := range crashes {
		cfg.FS = crashed
		e, err := Open(cfg)
		must(t, err)
		keys := 0
		for _, id := range e.Spaces() {
			e.Space(id).Scan(nil, nil, false, func(_, _ []byte) bool { keys++; return true })
		}
		if !slices.Equal(e.Spaces(), slices.Delete(slices.Clone(spaceIDs), 1, 2)) || keys != (len(spaceIDs)-1)*spaceKeys {
			t.Fatalf("after a crash at step %d, %x are left with %d keys", step, e.Spaces(), keys)
		}
		must(t, e.Close())
	}
	if kept := tables(disk, "/data.damaged/first"); len(kept) != 1 {
		t.Errorf("%v are kept, and only one is damaged", kept)
	}
}

func TestTheRemainsOfASpaceLackOnlyTheKeysOfItsBadBlock(t *testing.T) {
	dir := written(t)
	harmFirst(t, dir, "*.sst", "flipped")
	cfg := Config{Dir: dir, Log: slog.New(slog.DiscardHandler)}
	must(t, Inspect(cfg))
	e, err := Open(cfg)
	must(t, err)
	copies, err := e.CopyRemains(dir+".damaged/first", nil)
	must(t, err)
	space, keys := copies[spaceIDs[1]], 0
	e.Space(space).Scan(nil, nil, false, func(_, _ []byte) bool { keys++; return true })
	if space == 0 || keys == spaceKeys || keys < spaceKeys*3/4 {
		t.Errorf("%d of %d keys are left", keys, spaceKeys)
	}
	must(t, e.Close())
}

func TestTheSearchForTheEndOfABadBlockDoesNotKeepReadingIt(t *testing.T) {
	dir := written(t)
	harmFirst(t, dir, "*.sst", "flipped")
	var rereads atomic.Int64
	var read sync.Map
	cfg := Config{Dir: dir, Log: slog.New(slog.DiscardHandler)}
	cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, ".damaged") {
			if _, again := read.LoadOrStore(op, true); again {
				rereads.Add(1)
			}
		}
		return nil
	}))
	must(t, Inspect(cfg))
	e, err := Open(cfg)
	must(t, err)
	_, err = e.CopyRemains(dir+".damaged/first", nil)
	must(t, errors.Join(err, e.Close()))
	if rereads.Load() > 50 {
		t.Errorf("%d reads were of a place that it had read before", rereads.Load())
	}
}

func TestNoSalvageDeletesWhatAnEarlierOneHasSetAside(t *testing.T) {
	const salvages = 3
	dir := written(t)
	for range salvages {
		harmFirst(t, dir, "*.sst", "truncated")
		e, err := Open(Config{Dir: dir, Log: slog.New(slog.DiscardHandler)})
		must(t, err)
		space := e.Space(1)
		space.Set([]byte("key"), []byte("value"))
		space.Commit()
		must(t, e.Close())
	}
	if kept, _ := filepath.Glob(dir + ".damaged/*"); len(kept) != salvages {
		t.Errorf("only %v are kept", kept)
	}
}

// Otherwise damage to a quiet node's log would take writes of any age.
func TestAQuietEngineFlushesUnasked(t *testing.T) {
	e, err := Open(Config{FS: vfs.NewMem(), Dir: "/data", flushAfter: time.Millisecond})
	must(t, err)
	defer func() { must(t, e.Close()) }()
	space := e.Space(1)
	space.Set([]byte("key"), []byte("value"))
	space.Commit()
	for deadline := time.Now().Add(20 * time.Second); e.db.Metrics().Total().TablesCount == 0; time.Sleep(watchInterval) {
		if time.Now().After(deadline) {
			t.Fatal("the commit is only in memory")
		}
	}
}

// Each start writes a new MANIFEST, and a loss of power may keep any of a directory's unsynced names.
func TestAMarkerNeverOutlivesTheManifestThatItNames(t *testing.T) {
	disk := vfs.NewCrashableMem()
	e, err := Open(Config{FS: disk, Dir: "/data", MemoryBytes: minMemoryBytes})
	must(t, err)
	must(t, e.Close())
	var markers atomic.Int64
	watched := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if marker := filepath.Base(op.Path); op.Kind == errorfs.OpCreate && strings.HasPrefix(marker, "marker.manifest.") {
			markers.Add(1)
			if _, err := disk.CrashClone(vfs.CrashCloneCfg{}).Stat("/data/" + filepath.Ext(marker)[1:]); err != nil {
				t.Errorf("%s is made too soon: %v", marker, err)
			}
		}
		return nil
	}))
	e, err = Open(Config{FS: watched, Dir: "/data", MemoryBytes: minMemoryBytes})
	must(t, err)
	if must(t, e.Close()); markers.Load() == 0 {
		t.Error("no marker was made")
	}
}

// A power cut may keep a file's new size, but not the bytes that were appended.
func TestAManifestWhoseLastRecordWasNeverWrittenIsNoDamage(t *testing.T) {
	dir := written(t)
	paths, _ := filepath.Glob(filepath.Join(dir, "copy-of-MANIFEST-*"))
	content, err := os.ReadFile(paths[0])
	must(t, err)
	clear(content[len(content)-4:])
	must(t, os.WriteFile(paths[0], content, 0o600))
	if spaces, damage := survivors(t, dir); !slices.Equal(spaces, spaceIDs) || len(damage) > 0 {
		t.Errorf("%x are left, and the damage is %v", spaces, damage)
	}
}

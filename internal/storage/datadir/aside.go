package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/internal/sys/durable"
)

// A store that is set aside may hold the only copy of acknowledged writes. So it is moved whole or not at all, under a name
// that nothing else has, and nothing here opens it again: a backup of the same store may be restored, and set aside, any number of times.

const (
	asidePrefix = "replaced-"
	// retiringDir gathers the parts. Once it exists the store is never opened here again, since half a store would be repaired as if it were damaged.
	retiringDir = "retiring"
	// anyName is no node's.
	anyName = "\x00"
)

var storeParts = []string{logDir, logEndFile, dataDir, salvagedDir, damagedDir, viewFile + copySuffix, viewFile, identityFile + copySuffix, identityFile}

// keptNumbers returns the numbers of the directories that KeepDamaged has left, lowest and so oldest first.
func keptNumbers(dir string) (numbers []int) {
	entries, _ := os.ReadDir(dir) // A directory that cannot be read fails in other ways.
	for _, e := range entries {
		if number, err := strconv.Atoi(strings.TrimPrefix(e.Name(), damagedDir+"-")); err == nil && e.Name() == keptName(number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

func keptName(number int) string { return fmt.Sprint(damagedDir, "-", number) }

// partsOf names all that a store in a directory may consist of.
func partsOf(dir string) (parts []string) {
	for _, number := range keptNumbers(dir) {
		parts = append(parts, keptName(number))
	}
	return append(parts, storeParts...)
}

// Remains returns the directories that may have files which a salvage has set aside, latest first.
func (f *Dir) Remains() []string {
	dirs := []string{f.DamagedDir()}
	for _, number := range slices.Backward(keptNumbers(f.dir)) {
		dirs = append(dirs, f.path(keptName(number)))
	}
	return dirs
}

// KeptLog returns where KeepLog puts the log, given the directory of one salvage's remains.
func KeptLog(remains string) string { return filepath.Join(remains, logDir) }

// KeepLog copies the Raft log, to which nobody may be writing, into the remains of a salvage. The log has the writes
// that the engine had yet to store, and says whose each space is. A replica that has lost its state soon drops both.
// It fails with ENOSPC, and leaves no copy, if that would take over half of the free space.
func (f *Dir) KeepLog(files vfs.FS, remains string) error {
	if err := files.RemoveAll(KeptLog(remains)); err != nil {
		return err
	}
	names, err := files.List(f.LogDir())
	if err != nil {
		return err
	}
	var size uint64
	for _, name := range names {
		info, err := files.Stat(filepath.Join(f.LogDir(), name))
		if err != nil {
			return err
		}
		size += uint64(info.Size())
	}
	if usage, err := files.GetDiskUsage(remains); err == nil && size > usage.AvailBytes/2 {
		return syscall.ENOSPC
	}
	// Links would not do, since the log writes over the files of its old segments.
	if _, err := vfs.Clone(files, files, f.LogDir(), KeptLog(remains), vfs.CloneSync); err != nil {
		return errors.Join(err, files.RemoveAll(KeptLog(remains)))
	}
	dir, err := files.OpenDir(remains)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Retire moves a replaced store into a new subdirectory, which it returns, and leaves
// room for a new one. Nothing is deleted. The directory must be opened again.
func (f *Dir) Retire() (string, error) {
	if err := f.BeginRetiring(); err != nil {
		return "", err
	}
	return f.finishRetiring()
}

// BeginRetiring has the next Open retire the store. It is for a process that cannot close its files.
func (f *Dir) BeginRetiring() error {
	if err := os.Mkdir(f.path(retiringDir), 0o700); err != nil {
		return err
	}
	return durable.SyncDir(f.dir)
}

func (f *Dir) finishRetiring() (string, error) {
	gathered, parts := f.path(retiringDir), partsOf(f.dir)
	for _, part := range parts {
		if !exists(f.path(part)) {
			continue
		}
		// A backup may have been restored over a move that a crash had cut short.
		if exists(filepath.Join(gathered, part)) {
			return "", fmt.Errorf("%s holds part of a store that was being set aside, and another store is beside it; move it out of the directory, and keep it", gathered)
		}
	}
	for _, part := range parts {
		if err := os.Rename(f.path(part), filepath.Join(gathered, part)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
	}
	if err := errors.Join(durable.SyncDir(gathered), durable.SyncDir(f.dir)); err != nil {
		return "", err
	}
	var aside string
	for number := 1; aside == "" || exists(aside); number++ {
		aside = f.path(fmt.Sprint(asidePrefix, number))
	}
	if err := os.Rename(gathered, aside); err != nil {
		return "", err
	}
	return aside, durable.SyncDir(f.dir)
}

// KeepDamaged gives the DamagedDir a name under which nothing deletes it, and returns that, or "" if there is none. It is safe for concurrent use.
func (f *Dir) KeepDamaged() (kept string, err error) {
	kept = f.path(keptName(slices.Max(append(keptNumbers(f.dir), 0)) + 1))
	if err := os.Rename(f.DamagedDir(), kept); errors.Is(err, fs.ErrNotExist) {
		kept = ""
	} else if err != nil {
		return "", err
	}
	return kept, durable.SyncDir(f.dir) // Another caller may be about to.
}

// SetAside returns the full paths of the stores that Retire has left in the directory.
func (f *Dir) SetAside() (paths []string) {
	entries, _ := os.ReadDir(f.dir) // A directory that cannot be read stops the node in other ways.
	for _, e := range entries {
		if e.IsDir() && strings.HasPrefix(e.Name(), asidePrefix) {
			paths = append(paths, filepath.Join(f.Absolute(), e.Name()))
		}
	}
	return paths
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

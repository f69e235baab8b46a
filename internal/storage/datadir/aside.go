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

	"github.com/gofrs/flock"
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

// Retire moves a replaced store into a new subdirectory, which it returns, and leaves
// room for a new one. Nothing is deleted. The directory must be opened again.
func (f *Dir) Retire() (string, error) {
	if err := os.Mkdir(f.path(retiringDir), 0o700); err != nil {
		return "", err
	}
	if err := syncDir(f.dir); err != nil {
		return "", err
	}
	return f.finishRetiring()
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
	if err := errors.Join(syncDir(gathered), syncDir(f.dir)); err != nil {
		return "", err
	}
	var aside string
	for number := 1; aside == "" || exists(aside); number++ {
		aside = f.path(fmt.Sprint(asidePrefix, number))
	}
	if err := os.Rename(gathered, aside); err != nil {
		return "", err
	}
	return aside, syncDir(f.dir)
}

// KeepDamaged gives the DamagedDir a name under which nothing deletes it, and returns that, or "" if there is none. It is safe for concurrent use.
func (f *Dir) KeepDamaged() (kept string, err error) {
	kept = f.path(keptName(slices.Max(append(keptNumbers(f.dir), 0)) + 1))
	if err := os.Rename(f.DamagedDir(), kept); errors.Is(err, fs.ErrNotExist) {
		kept = ""
	} else if err != nil {
		return "", err
	}
	return kept, syncDir(f.dir) // Another caller may be about to.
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

// OpenCopy copies a store that no node runs on into an empty directory, and opens that. Whatever is then repaired, the original stays as it is.
func OpenCopy(store, into string) (*Dir, error) {
	if !Joined(store) {
		return nil, fmt.Errorf("%s holds no store", store)
	}
	if path := filepath.Join(store, lockFile); exists(path) {
		lock := flock.New(path)
		defer lock.Close()
		if locked, err := lock.TryRLock(); err != nil {
			return nil, fmt.Errorf("lock directory %s: %w", store, err)
		} else if !locked {
			return nil, fmt.Errorf("directory %s is in use; stop its node first", store)
		}
	}
	for _, part := range partsOf(store) {
		if err := copyPart(filepath.Join(store, part), filepath.Join(into, part)); err != nil {
			return nil, err
		}
	}
	return Open(into, anyName)
}

func copyPart(from, to string) error {
	switch info, err := os.Stat(from); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.IsDir():
		return os.CopyFS(to, os.DirFS(from))
	}
	content, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return os.WriteFile(to, content, 0o600)
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

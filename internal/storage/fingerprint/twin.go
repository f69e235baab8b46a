package fingerprint

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// Some file systems have neither birth times nor lasting inodes. There a fingerprint records the change time of an empty
// file beside it, its twin, since no program can set that. It cannot record its own, which writing it would alter.
// A chown alters it too, so a twin that does not fit leaves the store unproven.
//
// Where the file system has no times at all, the twin is a far one. It lies beside the machine's notes (left.go), in a
// folder that is named after the store's path. The fingerprint of an old copy names a twin that has been deleted since.

const (
	twinPrefix = Name + "-twin-"
	// twinVolume is the Volume of an identity that is a twin's. Its Handle then names the twin.
	twinVolume = 0x7477696e
	// farVolume is the same for a far twin.
	farVolume = 0x666172
)

// blind is an identity that fits any file of which nothing is known. An adopted store has it until its node starts, if it
// can have no twin beside it.
var blind = identity{Volume: 0x626c696e64}

// unsure is the identity where a copy could keep its twin's time, or there is no place for a far one.
// It leaves the store unproven at every start.
var unsure = identity{Volume: 0x756e73757265}

func twinName(id identity) string { return fmt.Sprintf("%s%016x", twinPrefix, id.Handle) }

func (i identity) isTwins() bool { return i.Volume == twinVolume || i.Volume == farVolume }

// twinDir returns where a twin of a directory's fingerprint lies.
func twinDir(dir string, volume uint64) string {
	if volume != farVolume {
		return dir
	}
	if absolute, err := filepath.Abs(dir); err == nil {
		dir = absolute
	}
	return filepath.Join(filepath.Dir(leftDir()), "ledgerline-twins", fmt.Sprintf("%016x", xxhash.Sum64String(dir)))
}

// makeTwin returns the identity of a new twin, which is durable, or else unsure.
func makeTwin(dir string) (identity, error) {
	if id, err := makeTwinIn(dir, twinVolume); id != blind || err != nil {
		return id, err
	}
	if far := twinDir(dir, farVolume); leftDir() != "" && makeDurableDir(far) == nil {
		if id, err := makeTwinIn(far, farVolume); id.isTwins() && err == nil {
			return id, nil
		}
	}
	return unsure, nil
}

func makeDurableDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(makeDurableDir(filepath.Dir(dir)), os.MkdirAll(dir, 0o700), syncPath(filepath.Dir(dir)))
}

// makeTwinIn returns blind if the file system has no times.
func makeTwinIn(dir string, volume uint64) (identity, error) {
	id := identity{Handle: rand.Uint64(), Volume: volume}
	path := filepath.Join(dir, twinName(id))
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return id, err
	}
	// Some file systems give the time of the last write as the change time, and a copy can keep that.
	past := time.Now().Add(-time.Hour)
	_ = os.Chtimes(path, past, past) // Where this fails, a copy cannot set the time either.
	if err := errors.Join(syncPath(path), syncPath(dir)); err != nil {
		return id, err
	}
	changed, err := ChangeTime(path)
	switch {
	case err != nil:
		return id, err
	case changed.Unix() <= 0:
		return blind, os.Remove(path)
	case changed.Sub(past).Abs() < time.Minute:
		return unsure, os.Remove(path)
	}
	id.Born = uint64(changed.UnixNano())
	return id, nil
}

func twinFits(dir string, id identity) (bool, error) {
	changed, err := ChangeTime(filepath.Join(twinDir(dir, id.Volume), twinName(id)))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) && id.Volume == farVolume {
		return false, nil
	}
	return uint64(changed.UnixNano()) == id.Born, err
}

// named returns the names in a directory that have a prefix.
func named(dir, prefix string) (names []string, err error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), prefix) {
			names = append(names, e.Name())
		}
	}
	return names, err
}

// removeOthers durably deletes the files that have a prefix, but for some.
func removeOthers(dir, prefix string, kept ...string) error {
	return errors.Join(unlinkOthers(dir, prefix, kept...), syncPath(dir))
}

func unlinkOthers(dir, prefix string, kept ...string) error {
	names, err := named(dir, prefix)
	for _, name := range names {
		if !slices.Contains(kept, name) {
			err = errors.Join(err, os.Remove(filepath.Join(dir, name)))
		}
	}
	return err
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// ChangeTime returns when a file's bytes or attributes were last changed. No program can set that.
func ChangeTime(path string) (time.Time, error) {
	var found unix.Stat_t
	if err := unix.Stat(path, &found); err != nil {
		return time.Time{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return time.Unix(found.Ctim.Unix()), nil
}

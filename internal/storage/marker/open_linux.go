package marker

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A file holds a Marker, and then the path of its data directory.
	markerBytes = int(unsafe.Sizeof(Marker{}))
	// sweepAbove is how many markers may pile up. A directory that seems gone may only be unmounted, or
	// mounted in another container, so a machine with no more than that loses none.
	sweepAbove = 256
	// sweptPerOpen is how many other markers each start looks at.
	sweptPerOpen = 16
)

// Open returns the marker of a data directory, kept in dir or else in DefaultDir. It must not be used after release.
func Open(dir, dataDir string) (m *Marker, release func(), err error) {
	dataDir = absolute(dataDir)
	path := pathOf(dir, dataDir)
	if err := prepare(filepath.Dir(path)); err != nil {
		return nil, nil, err
	}
	file, err := lock(path, os.O_CREATE)
	if err != nil {
		return nil, nil, err
	}
	found := changeTime(file)
	memory, err := mapMarker(file, dataDir)
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	sweep(filepath.Dir(path), sweepAbove)

	m = (*Marker)(unsafe.Pointer(&memory[0]))
	if m.changedAt.Load() != found {
		m.Forget()
	}
	m.noteBoot(Uptime())
	// The first store to a page does count as a change. That was noteBoot's, and the page stays in memory from now on.
	_ = unix.Mlock(memory)
	m.changedAt.Store(changeTime(file))
	return m, func() {
		_ = unix.Munmap(memory)
		_ = file.Close()
	}, nil
}

// Uptime returns the time since the machine booted. Unlike Go's monotonic clock it runs on during a suspension.
func Uptime() time.Duration {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) // Linux has had that clock since 2.6.
	return time.Duration(uptime.Nano())
}

// prepare makes sure that a directory is in memory, and that no other user can put a marker there.
func prepare(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	var (
		owner  unix.Stat_t
		system unix.Statfs_t
	)
	if err := errors.Join(unix.Lstat(dir, &owner), unix.Statfs(dir, &system)); err != nil {
		return err
	}
	switch {
	case system.Type != unix.TMPFS_MAGIC:
		return fmt.Errorf("%s is not on a tmpfs", dir)
	case int(owner.Uid) != os.Getuid() || owner.Mode&0o022 != 0:
		return fmt.Errorf("other users may write to %s", dir)
	}
	return nil
}

func lock(path string, flag int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|flag, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return file, nil
}

// mapMarker writes first, so that the page exists: a store to a full file system would kill the process.
func mapMarker(file *os.File, dataDir string) ([]byte, error) {
	if _, err := file.WriteAt([]byte(dataDir), int64(markerBytes)); err != nil {
		return nil, err
	}
	return unix.Mmap(int(file.Fd()), 0, markerBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

func changeTime(file *os.File) uint32 {
	var stat unix.Stat_t
	_ = unix.Fstat(int(file.Fd()), &stat) // It cannot fail for an open file in memory.
	return uint32(stat.Ctim.Nano())
}

// sweep deletes some of the markers whose data directories are gone, if there are more than so many markers.
func sweep(dir string, above int) {
	entries, _ := os.ReadDir(dir)
	if len(entries) <= above {
		return
	}
	for _, i := range rand.Perm(len(entries))[:min(len(entries), sweptPerOpen)] {
		path := filepath.Join(dir, entries[i].Name())
		content, _ := os.ReadFile(path)
		dataDir := string(content[min(len(content), markerBytes):])
		if pathOf(dir, dataDir) != path {
			continue // Another release wrote it, in another layout.
		}
		if _, err := os.Stat(dataDir); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if file, err := lock(path, 0); err == nil {
			_ = os.Remove(path)
			_ = file.Close()
		}
	}
}

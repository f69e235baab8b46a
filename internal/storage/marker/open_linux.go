package marker

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// File is a Marker that is mapped from a file in memory, and locked. It must not be used after Close.
type File struct {
	*Marker
	file   *os.File
	memory []byte
	// dir and dataDir are as Open was given them.
	dir, dataDir string
	// fleeting, unless nil, says why the file will be gone when the process is.
	fleeting error
}

// Open returns the marker of a store, kept in dir or else in DefaultDir.
func Open(dir, dataDir string, store uint64) (*File, error) {
	f := &File{dir: dir, dataDir: absolute(dataDir)}
	place, err := prepare(dir)
	if err != nil {
		return nil, err
	}
	if f.file, err = lockOwn(pathOf(place, f.dataDir), f.dataDir, store); err != nil {
		return nil, err
	}
	found := changeTime(f.file)
	if f.memory, err = mapMarker(f.file, f.dataDir); err != nil {
		return nil, errors.Join(err, f.file.Close())
	}
	sweep(place, sweepAbove)

	f.Marker, f.fleeting = (*Marker)(unsafe.Pointer(&f.memory[0])), whyFleeting(place)
	if f.changedAt.Load() != found && !f.matchesMirror() {
		f.Forget()
	}
	f.noteBoot(Uptime())
	f.store.Store(store)
	// The first store to a page does count as a change. That was noteBoot's, and the page stays in memory from now on.
	_ = unix.Mlock(f.memory)
	f.changedAt.Store(changeTime(f.file))
	return f, nil
}

// Check says why the next process would not find this marker, or returns nil.
func (f *File) Check() error {
	if f.isDeleted() {
		return fmt.Errorf("%s was deleted, as systemd's RemoveIPC does when a user logs out", f.file.Name())
	}
	return f.fleeting
}

// Close releases the marker. If its file was deleted while the node ran, it leaves a new one.
func (f *File) Close() {
	if f.isDeleted() {
		f.leaveAgain()
	}
	_ = unix.Munmap(f.memory)
	_ = f.file.Close()
}

func (f *File) leaveAgain() {
	next, err := Open(f.dir, f.dataDir, f.store.Load())
	if err != nil {
		return // The next start then counts as a reboot.
	}
	defer next.Close()
	next.Begin(f.run.Load(), f.position.Load())
	next.bootedAt.Store(f.bootedAt.Load())
	next.generation.Store(f.generation.Load())
	next.SetCeiling(f.Ceiling())
	if at, absent, known := f.PresentAt(); known {
		next.SetPresentAt(at, absent)
	}
}

func (f *File) isDeleted() bool { return stat(f.file).Nlink == 0 }

// Uptime returns the time since the machine booted. Unlike Go's monotonic clock it runs on during a suspension.
func Uptime() time.Duration {
	var uptime unix.Timespec
	// An ordinary system call would wake the runtime's monitor thread, which costs an idle node more than its tick does.
	// This one cannot block, and Linux has had that clock since 2.6.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&uptime)), 0)
	return time.Duration(uptime.Nano())
}

// lockOwn opens a store's file. Containers on one host often give their stores the same path. The first of those gets
// the file that is named after that path alone, where the last release looks too. Any other adds its id to the name.
func lockOwn(path, dataDir string, store uint64) (*os.File, error) {
	withID := fmt.Sprintf("%s-%016x", path, store)
	if _, err := os.Lstat(withID); err == nil {
		return lock(withID, 0)
	}
	file, err := lock(path, os.O_CREATE)
	if owner := ownerOf(path, dataDir); owner == store || owner == 0 && err == nil {
		return file, err
	}
	if err == nil {
		_ = file.Close()
	}
	return lock(withID, os.O_CREATE)
}

// ownerOf returns the store that last opened a file, or 0 if the file is new or of the last release.
func ownerOf(path, dataDir string) uint64 {
	const lastReleasesBytes = 24
	content, _ := os.ReadFile(path)
	overwritten := []byte(dataDir)[:min(len(dataDir), markerBytes-lastReleasesBytes)]
	if len(content) < markerBytes || bytes.HasPrefix(content[lastReleasesBytes:], overwritten) {
		return 0
	}
	return binary.NativeEndian.Uint64(content[unsafe.Offsetof(Marker{}.store):])
}

func lock(path string, flag int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW|flag, 0o600)
	if err != nil {
		return nil, err
	}
	// The directory may have been swapped since it was checked, if others may write to its parent.
	if int(stat(file).Uid) != os.Getuid() {
		return nil, errors.Join(fmt.Errorf("%s belongs to another user", path), file.Close())
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return file, nil
}

// mapMarker writes first, so that the page exists: a store to a full file system would kill the process.
func mapMarker(file *os.File, dataDir string) ([]byte, error) {
	if _, err := file.WriteAt([]byte(dataDir)[:min(len(dataDir), pathBytes)], int64(markerBytes)); err != nil {
		return nil, err
	}
	return unix.Mmap(int(file.Fd()), 0, int(unsafe.Sizeof(Marker{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

func changeTime(file *os.File) uint32 { return uint32(stat(file).Ctim.Nano()) }

func stat(file *os.File) *unix.Stat_t {
	var found unix.Stat_t
	_ = unix.Fstat(int(file.Fd()), &found) // It cannot fail for an open file in memory.
	return &found
}

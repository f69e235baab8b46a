package birthmark

import (
	"errors"
	"io/fs"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// No segment grows as far as watermarkAt, since its offsets have 32 bits.
	watermarkAt    = 1 << 32
	watermarkBytes = 4 << 10
	// mapExtents is FS_IOC_FIEMAP.
	mapExtents = 0xc020660b
)

// extentQuery is the kernel's struct fiemap. With no room for extents, it only counts them.
type extentQuery struct {
	start, length uint64
	_, found      uint32
	_, _          uint32
}

func inMemory(dir string) bool {
	var volume unix.Statfs_t
	return unix.Statfs(dir, &volume) == nil && (uint32(volume.Type) == unix.TMPFS_MAGIC || uint32(volume.Type) == unix.RAMFS_MAGIC)
}

func reserve(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, watermarkAt, watermarkBytes); err != nil {
		return &fs.PathError{Op: "reserve a block in", Path: path, Err: err}
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if shows, err := isReserved(path); shows || err != nil {
		return err
	}
	return errors.ErrUnsupported
}

func isReserved(path string) (bool, error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	query := extentQuery{start: watermarkAt, length: watermarkBytes}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), mapExtents, uintptr(unsafe.Pointer(&query)))
	if errno != 0 && errno != unix.ENOTTY && unlessUnsupported(errno) != nil {
		return false, &fs.PathError{Op: "map the blocks of", Path: path, Err: errno}
	}
	return query.found > 0, nil
}

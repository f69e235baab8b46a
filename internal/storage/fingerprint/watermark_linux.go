package fingerprint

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

// Watermark durably reserves a block far beyond a segment's end. A program of data format 5 knows no deadlines, and takes
// a noted segment without that block for a restored one. It fails if the file system cannot keep or show the block.
func Watermark(segment string) error {
	file, err := os.OpenFile(segment, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, watermarkAt, watermarkBytes); err != nil {
		return &fs.PathError{Op: "reserve a block in", Path: segment, Err: err}
	}
	query := extentQuery{start: watermarkAt, length: watermarkBytes}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), mapExtents, uintptr(unsafe.Pointer(&query))); errno != 0 || query.found == 0 {
		return errors.ErrUnsupported
	}
	return file.Sync()
}

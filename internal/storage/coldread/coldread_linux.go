//go:build amd64 || arm64

package coldread

import (
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func (fs fileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	inner, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return file{inner}, nil
}

// A file must not be closed while it is being read, since the reads go by its descriptor.
type file struct{ vfs.File }

// ReadAt leaves failures, the end of the file, and file systems that cannot say what is cached, to the ordinary read.
func (f file) ReadAt(into []byte, offset int64) (int, error) {
	n, err := unix.Preadv2(int(f.Fd()), [][]byte{into}, offset, unix.RWF_NOWAIT)
	if err == unix.EAGAIN || err == nil && n < len(into) {
		n = readAndWait(f.Fd(), into, offset)
	}
	if n == len(into) {
		return n, nil
	}
	return f.File.ReadAt(into, offset)
}

// readAndWait returns -1 if it fails. The stack must not grow while the goroutine is without a processor.
//
//go:nosplit
//go:norace
func readAndWait(fd uintptr, into []byte, offset int64) int {
	data := unsafe.Pointer(unsafe.SliceData(into))
	entersyscallblock()
	n, _, _ := syscall.RawSyscall6(syscall.SYS_PREAD64, fd, uintptr(data), uintptr(len(into)), uintptr(offset), 0, 0)
	exitsyscall()
	return int(n)
}

// The runtime has promised to keep these two as they are, for packages that use them in this way.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

//go:build amd64 || arm64

package blocking

import (
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Sleep can last well under a millisecond, which the runtime's timers cannot. A signal may end it early.
func Sleep(d time.Duration) { nanosleep(new(syscall.NsecToTimespec(int64(d)))) }

// TryReadAt fills a buffer from the page cache, or else reports whether the disk has been set to work on what that lacks.
// A read that has failed, or that has met the end of the file, may look like one that is being fetched.
func TryReadAt(fd uintptr, into []byte, offset int64) (filled, fetching bool) {
	n, err := unix.Preadv2(int(fd), [][]byte{into}, offset, unix.RWF_NOWAIT)
	return n == len(into), err == unix.EAGAIN || err == nil && n < len(into)
}

// ReadAt reports whether it has filled a buffer from a file. It keeps its processor if the page cache has the bytes.
// It returns false for a failure, for the end of the file, and on a file system that cannot say what is cached.
// The caller should then make an ordinary read. For a file that is read in order, it keeps the disk so many bytes ahead.
func ReadAt(fd uintptr, into []byte, offset, ahead int64) bool {
	if end := offset + int64(len(into)); ahead > 0 && offset/ahead != end/ahead {
		_ = unix.Fadvise(int(fd), (end/ahead+1)*ahead, ahead, unix.FADV_WILLNEED) // It is only a hint.
	}
	if filled, fetching := TryReadAt(fd, into, offset); !fetching {
		return filled
	}
	if ahead > 0 {
		_ = unix.Fadvise(int(fd), offset, 2*ahead-offset%ahead, unix.FADV_WILLNEED)
	}
	return pread(fd, into, offset) == len(into)
}

// A Signal wakes one goroutine, which waits on a thread of its own. It remembers one Send.
type Signal struct{ sent atomic.Uint32 }

const futexWait, futexWake = 128, 129 // the private kinds

// NewSignal returns one that has not been sent.
func NewSignal() *Signal { return &Signal{} }

// Send never blocks.
func (s *Signal) Send() {
	s.sent.Store(1)
	_, _, _ = syscall.RawSyscall(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(&s.sent)), futexWake, 1)
}

// Wait returns once the signal has been sent since Wait last returned.
func (s *Signal) Wait() {
	for s.sent.Swap(0) == 0 {
		waitWhileZero(unsafe.Pointer(&s.sent))
	}
}

// The stack must not grow while a goroutine is without a processor, which is why the next three may not split it.

//go:nosplit
//go:norace
func waitWhileZero(word unsafe.Pointer) {
	entersyscallblock()
	_, _, _ = syscall.RawSyscall6(syscall.SYS_FUTEX, uintptr(word), futexWait, 0, 0, 0, 0)
	exitsyscall()
}

//go:nosplit
//go:norace
func nanosleep(length *syscall.Timespec) {
	entersyscallblock()
	_, _, _ = syscall.RawSyscall6(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(length)), 0, 0, 0, 0, 0)
	exitsyscall()
}

//go:nosplit
//go:norace
func pread(fd uintptr, into []byte, offset int64) int {
	data := unsafe.Pointer(unsafe.SliceData(into))
	entersyscallblock()
	n, _, _ := syscall.RawSyscall6(syscall.SYS_PREAD64, fd, uintptr(data), uintptr(len(into)), uintptr(offset), 0, 0)
	exitsyscall()
	return int(n)
}

// The runtime's source promises to keep these two as they are, for packages that use them in this way.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// Package bell lets one goroutine wake another at the price of one system call.
//
// A channel would have the runtime wake a thread to look for the goroutine, wait
// 50 µs in case the ringer's own thread takes it, and then wake a second thread to
// look for more. A node does that thousands of times a second, for its syncer and
// its lanes. So on Linux the waiter keeps its thread, and waits in the kernel.
package bell

import (
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	quiet = iota
	rung
	awaited

	futexWait, futexWake = 128, 129 // the private kinds
)

// Bell has one waiter. It remembers one ring.
type Bell struct{ state atomic.Uint32 }

// New returns a bell that has not been rung.
func New() *Bell { return &Bell{} }

// Ring never blocks.
func (b *Bell) Ring() {
	if b.state.Swap(rung) == awaited {
		_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&b.state)), futexWake, 1)
	}
}

// Wait returns once the bell has been rung since Wait last returned.
func (b *Bell) Wait() {
	for !b.state.CompareAndSwap(rung, quiet) {
		b.state.CompareAndSwap(quiet, awaited)
		_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&b.state)), futexWait, awaited, 0, 0, 0)
	}
}

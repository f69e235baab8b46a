package futex

import (
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/ledgerline/internal/sys/affinity"
)

const (
	quiet = iota
	rung
	awaited // in the kernel
	parked  // at the channel

	futexWait, futexWake = 128, 129 // the private kinds

	// The runtime's monitor thread takes the processor from a goroutine that is in a system call, and has not been
	// through the scheduler for 10 ms. That is harmless, but it then looks every 20 µs for more such, about sixty times.
	// So a waiter yields when it has kept its processor for this long, and waits in the kernel for no longer than this.
	keepFor = 4 * time.Millisecond
)

type futex struct {
	state  atomic.Uint32
	unpark channel
	seat   affinity.Seat
	// scheduledAt is when the waiter last went through the scheduler.
	scheduledAt time.Time
}

func newKernelBell() Bell { return &futex{unpark: make(channel, 1)} }

func (b *futex) Ring() {
	switch b.state.Swap(rung) {
	case awaited:
		_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&b.state)), futexWake, 1)
	case parked:
		b.unpark.Ring()
	}
}

func (b *futex) Wait() {
	if time.Since(b.scheduledAt) > keepFor {
		runtime.Gosched()
		b.scheduledAt = time.Now()
	}
	if b.state.CompareAndSwap(quiet, awaited) {
		timeout := unix.NsecToTimespec(int64(keepFor))
		_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&b.state)), futexWait, awaited, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	}
	if b.state.CompareAndSwap(awaited, parked) {
		b.unpark.Wait()
		b.scheduledAt = time.Now()
	}
	b.state.Swap(quiet)
	b.seat.Keep()
}

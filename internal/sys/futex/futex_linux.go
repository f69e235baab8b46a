package futex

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

type futex struct{ state atomic.Uint32 }

func newKernelBell() Bell { return &futex{} }

func (b *futex) Ring() {
	if b.state.Swap(rung) == awaited {
		_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&b.state)), futexWake, 1)
	}
}

func (b *futex) Wait() {
	for !b.state.CompareAndSwap(rung, quiet) {
		b.state.CompareAndSwap(quiet, awaited)
		_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&b.state)), futexWait, awaited, 0, 0, 0)
	}
}

package budget

import (
	"context"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePage      = 2 << 20
	touchInterval = time.Second
)

// UseHugePages asks the kernel to back the heap with huge pages, since a miss in
// the TLB is dear on a virtual machine. It has the heap reserve address space,
// untouched, and marks that. A small node would only waste memory by it.
//
// The first touch of a huge page can take 5 ms, which no lane can afford. So the
// function that it returns keeps as many touched as the heap may fill before its
// next collection, until its context ends. The heap grows from the lowest address up.
func UseHugePages(memory int64) (touch func(context.Context)) {
	if memory < 1<<30 {
		return func(context.Context) {}
	}
	reserved := make([]byte, min(memory, 16<<30))
	_ = unix.Madvise(reserved, unix.MADV_HUGEPAGE) // It is only advice.
	start, size := uintptr(unsafe.Pointer(&reserved[0])), int64(len(reserved))*3/4
	runtime.GC()

	return func(ctx context.Context) {
		ticker := time.NewTicker(touchInterval)
		defer ticker.Stop()
		for ctx.Err() == nil {
			// Not the runtime's own goal, which is wild from the end of a collection until pace has run.
			live := liveHeap()
			// From the start each time, for the runtime gives idle pages back. Those that are there cost next to nothing.
			for at := int64(0); at < min((live+growth(memory, live))*9/8, size); at += hugePage {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, start+uintptr(at), hugePage, unix.MADV_POPULATE_WRITE) // It changes no contents.
			}
			select {
			case <-ticker.C:
			case <-ctx.Done():
			}
		}
	}
}

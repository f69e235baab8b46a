package budget

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePage     = 2 << 20
	warmInterval = 500 * time.Millisecond
)

// UseHugePages asks the kernel to back the heap with huge pages, since a miss in
// the TLB is dear on a virtual machine. It has the heap reserve address space,
// untouched, and marks that. A small node would only waste memory by it.
//
// The first touch of a huge page can take 5 ms, which no lane can afford. So the
// function that it returns keeps as many touched as the heap may fill before its
// next collection, until its context ends. The heap grows from the lowest address up.
func UseHugePages(memory int64) (warm func(context.Context)) {
	if memory < 1<<30 {
		return func(context.Context) {}
	}
	reserved := make([]byte, min(memory, 16<<30))
	_ = unix.Madvise(reserved, unix.MADV_HUGEPAGE) // It is only advice.
	start, size := uintptr(unsafe.Pointer(&reserved[0])), uint64(len(reserved))
	runtime.GC()

	return func(ctx context.Context) {
		ticker := time.NewTicker(warmInterval)
		defer ticker.Stop()
		goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
		for warmed := uint64(0); ctx.Err() == nil && warmed < size; {
			metrics.Read(goal)
			for wanted := min(goal[0].Value.Uint64()*9/8, size); warmed < wanted; warmed += hugePage {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, start+uintptr(warmed), hugePage, unix.MADV_POPULATE_WRITE) // It changes no contents.
			}
			select {
			case <-ticker.C:
			case <-ctx.Done():
			}
		}
	}
}

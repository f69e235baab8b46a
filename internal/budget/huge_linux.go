package budget

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// PreferHugePages asks the kernel to back the heap with huge pages, since a miss
// in the TLB is dear on a virtual machine. It has the heap reserve address space,
// untouched, and marks that. A small node would only waste memory by it.
func PreferHugePages(memory int64) {
	if memory >= 1<<30 {
		_ = unix.Madvise(make([]byte, min(memory/2, 4<<30)), unix.MADV_HUGEPAGE) // It is only advice.
		runtime.GC()
	}
}

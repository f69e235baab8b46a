package budget

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// PreferHugePages asks the kernel to back the heap with huge pages. It makes the
// heap reserve the address space, untouched, and marks that.
func PreferHugePages(memory int64) {
	_ = unix.Madvise(make([]byte, memory), unix.MADV_HUGEPAGE) // It is only advice.
	runtime.GC()
}

package memory

import (
	"os"
	"runtime"
	"slices"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/ledgerline/internal/sys/affinity"
)

const hugePage = 2 << 20

// hugePages is the address range that the heap fills, from the lowest address up.
type hugePages struct {
	start uintptr
	size  int64
}

// reserveHugePages asks the kernel to back the heap with huge pages, since a miss
// in the TLB is dear on a virtual machine. It has the heap reserve address space,
// untouched, and marks that.
func reserveHugePages(memory int64) hugePages {
	reserved := untouched(int(min(memory, 16<<30)))
	_ = unix.Madvise(reserved, unix.MADV_HUGEPAGE) // It is only advice.
	pages := hugePages{uintptr(unsafe.Pointer(&reserved[0])), int64(len(reserved)) * 3 / 4}
	runtime.GC()
	return pages
}

// untouched allocates without clearing. If the first page of an allocation has been used
// before, make clears all of it, and the kernel must then supply every page.
func untouched(size int) []byte {
	var b strings.Builder
	b.Grow(size)
	b.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(b.String()), size)
}

// touch has the kernel supply the first so many bytes. That
// can take 5 ms for a page, which no lane can afford. It goes from the start each
// time, for the runtime gives idle pages back. Those that are there cost next to nothing.
func (p hugePages) touch(bytes int64) {
	release := func() {}
	for at := int64(0); at < min(bytes, p.size); at += hugePage {
		start := time.Now()
		supply(p.start + uintptr(at))
		took := time.Since(start)
		if took < time.Millisecond {
			continue
		}
		slowPages.Add(1)
		release() // A loop may have moved since the last slow page.
		release = affinity.KeepOffLoops()
		time.Sleep(took) // Let whoever waited for this CPU catch up.
	}
	release()
}

// supply covers the length of a huge page from an address on, and changes no contents.
func supply(address uintptr) {
	fault(address)
	fault(address + hugePage - 1)
	// Only small pages can still be missing. To ask for those that are there would take a tenth of a core for a heap of 2 GB.
	if oldTouch || !resident(address) {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugePage, unix.MADV_POPULATE_WRITE)
	}
}

// resident reports whether the length of a huge page from an address on is all in memory.
func resident(address uintptr) bool {
	var room [hugePage >> 12]byte // No page is smaller.
	pages := room[:hugePage/os.Getpagesize()]
	_, _, failure := unix.Syscall(unix.SYS_MINCORE, address, hugePage, uintptr(unsafe.Pointer(&room[0])))
	return failure == 0 && !slices.ContainsFunc(pages, func(page byte) bool { return page&1 == 0 })
}

var oldTouch = strings.Contains(os.Getenv("OLD"), "t")

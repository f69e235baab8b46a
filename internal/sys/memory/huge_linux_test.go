package memory

import (
	"bytes"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

var garbage []byte

func TestAReservationTakesNoMemoryThoughItBeginsInUsedPages(t *testing.T) {
	const size = 1 << 30
	runtime.GC() // What the first collection allocates would otherwise come between the two.
	garbage = bytes.Repeat([]byte{1}, 64<<20)
	garbage = nil
	runtime.GC()
	reserveHugePages(size)

	self, err := procfs.Self()
	if err != nil {
		t.Fatal(err)
	}
	status, err := self.NewStatus()
	if err != nil || status.VmHWM > size/2 {
		t.Errorf("the process has held %d MiB (%v)", status.VmHWM>>20, err)
	}
}

func TestTouchingPagesThatAreInUseLosesNoWrite(t *testing.T) {
	words := make([]atomic.Uint64, hugePage/8)
	first, last := &words[0], &words[len(words)-1]
	var stop atomic.Bool
	var writing sync.WaitGroup
	var writes uint64
	writing.Go(func() {
		for ; !stop.Load(); writes++ {
			first.Add(1)
			last.Add(1 << 56)
		}
	})
	for range 200 {
		hugePages{uintptr(unsafe.Pointer(first)), hugePage}.touch(hugePage)
	}
	stop.Store(true)
	if writing.Wait(); first.Load() != writes || last.Load() != writes<<56 {
		t.Errorf("after %d writes the words are %d and %x", writes, first.Load(), last.Load())
	}
}

func TestSmallPagesAreSuppliedOnlyWhereSomeAreMissing(t *testing.T) {
	pages, err := unix.Mmap(-1, 0, hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(pages) }()
	_ = unix.Madvise(pages, unix.MADV_NOHUGEPAGE)
	address, middle := uintptr(unsafe.Pointer(&pages[0])), pages[hugePage/2:][:os.Getpagesize()]
	for _, when := range []string{"at first", "after one was given back"} {
		if resident(address) {
			t.Errorf("%s, none is missing", when)
		}
		if supply(address); !resident(address) {
			t.Errorf("%s, some are not supplied", when)
		}
		_ = unix.Madvise(middle, unix.MADV_DONTNEED)
	}
}

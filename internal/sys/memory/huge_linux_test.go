package memory

import (
	"bytes"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/prometheus/procfs"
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

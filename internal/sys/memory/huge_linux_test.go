package memory

import (
	"bytes"
	"runtime"
	"testing"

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

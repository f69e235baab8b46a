package marker

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
)

// A file stands in for the hypervisor's page.
func TestAMarkerSaysNothingOnceItsMachineIsLoadedFromASnapshot(t *testing.T) {
	device, err := os.Create(filepath.Join(t.TempDir(), "vmclock0"))
	if err != nil {
		t.Fatal(err)
	}
	defer device.Close()
	set := func(at int64, value uint64) {
		if _, err := device.WriteAt(binary.LittleEndian.AppendUint64(nil, value), at); err != nil {
			t.Fatal(err)
		}
	}
	set(0, 4096<<32|vmclockMagic)
	if set(counterAt, 0); OpenGeneration(device.Name()) != nil || OpenGeneration(device.Name()+".missing").Changed() {
		t.Fatal("a machine without a counter has a generation")
	}
	set(flagsAt, flagHasCounter)
	var m Marker
	m.Begin(7, 100)
	for _, loaded := range []bool{false, false, true} {
		running := OpenGeneration(device.Name())
		m.NoteGeneration(running)
		if set(16, 99); loaded { // A live migration changes another field.
			set(counterAt, 1)
		}
		next := OpenGeneration(device.Name())
		if m.NoteGeneration(next); running.Changed() != loaded || m.Vouches(7, 100) == loaded {
			t.Errorf("loaded: %v; the process notices: %v; the marker vouches: %v", loaded, running.Changed(), m.Vouches(7, 100))
		}
		running.Close()
		next.Close()
	}
}

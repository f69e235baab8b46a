package marker

import (
	"encoding/binary"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A snapshot of a machine's memory has the marker too. But some hypervisors share a page with their guest, the VMClock device,
// and change a counter in it whenever they load a snapshot. journal/recovery/resumed-memory.md has the other signs that we looked at.

// GenerationDevice is where Linux offers that page.
const GenerationDevice = "/dev/vmclock0"

// Of the page's first version, in little-endian order.
const (
	vmclockMagic                      = 0x4b4c4356
	sizeAt, flagsAt, counterAt        = 4, 24, 104
	counterEnd                        = counterAt + 8
	flagHasCounter             uint64 = 1 << 8
)

// Generation is the hypervisor's counter. A nil one never changes. It is safe for concurrent use, until Close.
type Generation struct {
	page  []byte
	first uint64
}

// OpenGeneration returns nil if there is no such counter that this process may read.
func OpenGeneration(device string) *Generation {
	file, err := os.Open(device)
	if err != nil {
		return nil
	}
	defer file.Close()
	page, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil
	}
	g, le := &Generation{page: page}, binary.LittleEndian
	if le.Uint32(page) != vmclockMagic || le.Uint32(page[sizeAt:]) < counterEnd || le.Uint64(page[flagsAt:])&flagHasCounter == 0 {
		g.Close()
		return nil
	}
	g.first = g.read()
	return g
}

func (g *Generation) read() uint64 {
	return (*atomic.Uint64)(unsafe.Pointer(&g.page[counterAt])).Load()
}

// Changed reports whether the machine has been loaded from a snapshot since the counter was opened. It takes no system call.
func (g *Generation) Changed() bool { return g != nil && g.read() != g.first }

// Close unmaps the page.
func (g *Generation) Close() {
	if g != nil {
		_ = unix.Munmap(g.page) // It fails only for what is not mapped.
	}
}

// NoteGeneration forgets the marker if the machine has been loaded from a snapshot since the last call.
func (m *Marker) NoteGeneration(g *Generation) {
	if g == nil {
		return
	}
	if last := m.generation.Load(); last != 0 && last != g.first+1 {
		m.Forget()
	}
	m.generation.Store(g.first + 1)
}

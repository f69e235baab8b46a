package budget

import (
	"context"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// The data is cold from a second in which the process has read so many blocks
	// of 512 bytes from the disk itself, and not from the page cache.
	coldBlocks = 256
	coldFor    = 10 * time.Second
)

// Disk tells whether the node's data has outgrown its memory. The zero Disk says no.
type Disk struct{ cold atomic.Bool }

// Cold reports whether reads have lately had to wait for the disk.
func (d *Disk) Cold() bool { return d.cold.Load() }

// Watch keeps Cold true to the kernel's accounts, until the context ends.
func (d *Disk) Watch(ctx context.Context) {
	before, until := blocksRead(), time.Time{}
	for tick := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case now := <-tick:
			read := blocksRead()
			if read-before >= coldBlocks {
				until = now.Add(coldFor)
			}
			before = read
			d.cold.Store(now.Before(until))
		}
	}
}

func blocksRead() int64 {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // It fails only for a bad argument.
	return int64(u.Inblock)                        //nolint:unconvert // It is narrower on 32-bit machines.
}

package memory

import (
	"context"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/beat"
)

const (
	// The data is cold from a second in which the process has read so many blocks
	// of 512 bytes from the disk itself, and not from the page cache.
	coldBlocks = 256
	// And in which the engine's reads have waited so long. A kernel with memory to spare
	// also drops a few pages, and those are not worth taking every read off its lane.
	coldWait = 60 * time.Millisecond
	coldFor  = 10 * time.Second
)

// Disk tells whether the node's data has outgrown its memory. The zero Disk says no.
type Disk struct {
	// Changed, unless nil, is told whenever Cold changes.
	Changed func(cold bool)

	cold  atomic.Bool
	until time.Time
	last  reads
}

type reads struct {
	blocks int64
	waited time.Duration
}

// Cold reports whether reads have lately had to wait for the disk.
func (d *Disk) Cold() bool { return d.cold.Load() }

// Watch keeps Cold true to the kernel's accounts and the engine's, until the context ends.
func (d *Disk) Watch(ctx context.Context, waited func() time.Duration) {
	d.last = reads{blocksRead(), waited()}
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-beat.Next(time.Second):
			d.note(now, reads{blocksRead(), waited()})
		}
	}
}

func (d *Disk) note(now time.Time, total reads) {
	if total.blocks-d.last.blocks >= coldBlocks && total.waited-d.last.waited >= coldWait {
		d.until = now.Add(coldFor)
	}
	d.last = total
	if cold := now.Before(d.until); d.cold.Swap(cold) != cold && d.Changed != nil {
		d.Changed(cold)
	}
}

func blocksRead() int64 {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // It fails only for a bad argument.
	return int64(u.Inblock)                        //nolint:unconvert // It is narrower on 32-bit machines.
}

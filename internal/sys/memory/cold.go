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
	// Reads keep threads busy from a second in which those have waited so long in all. A read that a lane tries keeps none.
	threadsWait = 500 * time.Millisecond
)

// Disk tells whether the node's data has outgrown its memory. The zero Disk says no.
type Disk struct {
	// ThreadsWait, unless nil, is told when reads begin to keep threads waiting for the disk, and when they no longer do.
	ThreadsWait func(bool)

	cold                    atomic.Bool
	threadsWait             bool
	coldUntil, threadsUntil time.Time
	last                    reads
}

type reads struct {
	blocks int64
	// waited includes putOff, for which no thread has waited.
	waited, putOff time.Duration
}

// Cold reports whether reads have lately had to wait for the disk.
func (d *Disk) Cold() bool { return d.cold.Load() }

// Watch keeps Cold true to the kernel's accounts and the engine's, until the context ends.
func (d *Disk) Watch(ctx context.Context, waits func() (waited, putOff time.Duration)) {
	measure := func() reads {
		waited, putOff := waits()
		return reads{blocksRead(), waited, putOff}
	}
	d.last = measure()
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-beat.Next(time.Second):
			d.note(now, measure())
		}
	}
}

func (d *Disk) note(now time.Time, total reads) {
	if waited := total.waited - d.last.waited; total.blocks-d.last.blocks >= coldBlocks && waited >= coldWait {
		d.coldUntil = now.Add(coldFor)
		if waited-(total.putOff-d.last.putOff) >= threadsWait {
			d.threadsUntil = d.coldUntil
		}
	}
	d.last = total
	d.cold.Store(now.Before(d.coldUntil))
	if waiting := now.Before(d.threadsUntil); waiting != d.threadsWait && d.ThreadsWait != nil {
		d.threadsWait = waiting
		d.ThreadsWait(waiting)
	}
}

func blocksRead() int64 {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // It fails only for a bad argument.
	return int64(u.Inblock)                        //nolint:unconvert // It is narrower on 32-bit machines.
}

package bench

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/memory"
)

// A collection of the generator's own garbage makes it send late, and that counts against the store. A goroutine that allocates
// meanwhile must first mark 64 KB, which takes as long as ten calls, and each of a loop's thousands of tasks is such a goroutine.
// So most operations by the Go client allocate nothing, and the heap has room for many seconds of the rest.
// journal/speed/clients-garbage.md has the measurements.

const (
	// An operation is expected to leave at most so many bytes: by blocking calls, by the Go client's loops, or by another protocol.
	usualGarbage, garbageByLoops, garbageByGateway = 3 << 10, 1 << 10, 16 << 10

	collectionInterval = 20 * time.Second
	minGarbage         = 256 << 20
)

func maxGarbage() int64 { return memory.DefaultMemory() / 6 }

// garbageRoom is how far the heap may grow between two collections.
var garbageRoom atomic.Int64

// prepareHeap must be called while the heap is small.
var prepareHeap = sync.OnceFunc(func() {
	memory.UseHugePages(maxGarbage())
	garbageRoom.Store(minGarbage)
	paceCollector(struct{}{})
})

// paceCollector sets the goal of the next collection, and runs again after it.
func paceCollector(struct{}) {
	const leastLive = 4 << 20 // as the runtime has it
	sizes := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(sizes)
	live := max(int64(sizes[0].Value.Uint64()+sizes[1].Value.Uint64()), leastLive)
	debug.SetGCPercent(int(max(100*garbageRoom.Load()/live, 50)))
	runtime.AddCleanup(new(*byte), paceCollector, struct{}{})
}

// makeRoomForGarbage precedes a run. It also has the kernel supply the heap's
// pages, since on a virtual machine the first touch of a page costs as much as a call does.
func makeRoomForGarbage(bytesPerSecond float64, length time.Duration) {
	bytes := min(int64(bytesPerSecond*min(length, collectionInterval).Seconds()), maxGarbage())
	parts := make([][]byte, runtime.GOMAXPROCS(0))
	var touching sync.WaitGroup
	garbageRoom.Store(max(bytes, minGarbage))
	runtime.GC() // The last run's pages are used again.
	for i := range parts {
		touching.Go(func() {
			parts[i] = make([]byte, bytes/int64(len(parts)))
			for at := 0; at < len(parts[i]); at += 4 << 10 {
				parts[i][at] = 1
			}
		})
	}
	touching.Wait()
	clear(parts)
	runtime.GC()
}

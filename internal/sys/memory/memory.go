// Package memory divides a node's memory between its storage engine and the rest
// of its heap, and paces the garbage collector to keep within it. It also tells
// when the data has outgrown that memory.
package memory

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// MinMemory is the least that a node can be given.
const MinMemory = 64 << 20

const (
	growthPercent = 50
	maxHeadroom   = 512 << 20
	// A collection slows a busy node for about a fifth of a second. So the node works towards room for this long, and thus one
	// in 30 s (early.go), which keeps them out of the 99th percentile. It takes steps, so that a short burst claims little memory.
	wantedPeriod = 40 * time.Second
	stepPercent  = 100
	// Where new pages are dear, a step is no larger than this. It then costs about as much as a collection does, in CPU
	// and in delayed requests, and so has paid for itself soon. See journal/speed/cache-misses.md.
	maxDearStep = 256 << 20
	// minLive is the least that the runtime takes the live heap to be.
	minLive   = 4 << 20
	minGrowth = 8 << 20
	// programBytes is the code, which the runtime does not count.
	programBytes = 32 << 20
)

// DefaultMemory is half of what the machine, or the container, has. The rest is
// left to the page cache.
func DefaultMemory() int64 {
	total, err := memlimit.FromSystem()
	if err != nil {
		return 1 << 30
	}
	if limit, err := memlimit.FromCgroup(); err == nil {
		total = min(total, limit)
	}
	total = min(total, throttledAbove(os.DirFS("/")))
	return max(int64(total/2), MinMemory)
}

// Engine is the storage engine's share, for its cache and its write buffers.
func Engine(memory int64) int64 { return memory * 2 / 5 }

// RecordCache is what a base shard's leader may keep of its latest records, on a node with so many base replicas.
// As a rule a node leads a third of them.
func RecordCache(memory, replicas int64) int { return int(min(memory/6/max(replicas, 1), memory/32)) }

// LookupCache is what an index shard's leader may keep of its latest answers, on a node that leads so many.
// These caches get more in all, since each miss makes a lookup wait for the engine.
func LookupCache(memory, leaders int64) int {
	// Any busy node needs about this much besides its caches. If they took it, a small one would collect without pause.
	const fixedBytes = 256 << 20
	all := max(memory-fixedBytes, memory/3) / 6
	return int(min(all/max(leaders, 1), memory/16))
}

// Requests is what clients' requests and their replies may hold. The least has room for the largest request.
func Requests(memory int64) int { return int(min(max(memory/6, 24<<20), 1<<30)) }

// Intake is what requests may hold before they are let in, or once they are refused.
func Intake(memory int64) int { return Requests(memory) / 3 }

// Chunks is what a node's backfills may have under way. Their destinations and logs copy it many times over.
func Chunks(memory int64) int { return int(min(max(memory/32, 8<<20), 256<<20)) }

// IndexQueues is what a node's index shards may have received and not yet applied.
func IndexQueues(memory int64) int { return int(memory / 8) }

// Connections is what clients' connections may hold when they are idle.
func Connections(memory int64) int { return int(memory / 8) }

// Log is how much Raft log to keep on disk. Its index takes a twelfth of that in memory.
func Log(memory int64) int64 { return min(memory, 1<<30) }

// PaceCollector lets the heap grow between collections by half of what is live,
// plus an eighth of the memory up to 512 MiB. Each collection adds to the tail
// of latency, so a node that stays busy gets more, up to a third of its memory.
// It collects sooner to keep the process within its memory, but always lets the heap grow
// by a sixth, for a process at a hard limit spends its time collecting and falls further behind.
// GOGC or GOMEMLIMIT in the environment take precedence.
func PaceCollector(memory int64) {
	// Either variable gives the collector back to Go's own rule. The gain was not measured. They are unset as a rule, since the node then
	// no longer paces its heap by --memory. Set one only to compare collectors. journal/speed/garbage.md treats the pacing.
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	pace(cycle{memory: forRuntime(memory)})
}

// cycle is the time from one collection to the next.
type cycle struct {
	memory    int64
	began     time.Time
	allocated int64 // until then
	growth    int64
	// dearPages says that the machine has been slow to supply new pages.
	dearPages bool
}

// next returns the cycle that follows.
func (c cycle) next(now time.Time, allocated, live int64) cycle {
	wanted := float64(allocated-c.allocated) * float64(wantedPeriod) / float64(now.Sub(c.began)+1)
	step := c.growth * stepPercent / 100
	if c.dearPages {
		step = min(step, kDear.Load()<<20, max(step/2, maxDearStep))
	}
	busy := int64(min(wanted, float64(min(c.growth+step, c.memory/3))))
	growth := max(busy, live*growthPercent/100+min(c.memory/8, maxHeadroom))
	return cycle{memory: c.memory, began: now, allocated: allocated, growth: growth}
}

// goal is the heap at which the next collection is meant to end. The runtime's
// own is wild from the end of a collection until pace has run.
var goal atomic.Int64

// pace sets the goal of the next collection, and runs again after it.
func pace(ended cycle) {
	memory, live := ended.memory, max(metric("/gc/heap/live:bytes"), minLive)
	ended.dearPages = slowPages.Load() > fewSlowPages
	c := ended.next(time.Now(), metric("/gc/heap/allocs:bytes"), live)
	goal.Store(live + c.growth)
	debug.SetGCPercent(int(100 * c.growth / live))
	overhead := metric("/memory/classes/total:bytes") - metric("/memory/classes/heap/released:bytes") -
		metric("/memory/classes/heap/free:bytes") - metric("/memory/classes/heap/objects:bytes")
	debug.SetMemoryLimit(max(memory-programBytes-memory/32, overhead+live+max(live/6, minGrowth)))
	runtime.AddCleanup(new(*byte), pace, c)
}

func metric(name string) int64 { return metricsOf(name)[0] }

func metricsOf(names ...string) []int64 {
	samples, values := make([]metrics.Sample, len(names)), make([]int64, len(names))
	for i, name := range names {
		samples[i].Name = name
	}
	metrics.Read(samples)
	for i, sample := range samples {
		values[i] = int64(sample.Value.Uint64())
	}
	return values
}

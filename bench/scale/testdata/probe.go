// Package probe counts what a process sends, and connects it to the slow clock. Only bench/scale/build.py compiles it.
package probe

import (
	"encoding/json"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// Lane holds one lane's counts.
type Lane struct {
	mu     sync.Mutex
	counts map[[2]string]int64
	// causes has, for each peer, the message that waits for it with the least patience. That one is charged with the packet.
	causes map[uint32]cause
}

// Counter is for the packages that import no atomics of their own.
type Counter = atomic.Int64

type cause struct {
	kind     string
	patience time.Duration
}

var (
	Lanes                 [64]Lane
	Packets, Bytes, Syncs atomic.Int64
	// SyncTime stands in for a disk, since the data is in memory.
	SyncTime time.Duration
	// LaneLoad is the least that a shard is told of its lane's load, since work takes next to no time by the slow clock.
	LaneLoad float64
	// BootedAt is the slow clock's time of day when its monotonic time was 0.
	BootedAt int64
)

// Add counts some events of a kind.
func (l *Lane) Add(group, kind string, n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.counts == nil {
		l.counts = map[[2]string]int64{}
	}
	l.counts[[2]string{group, kind}] += int64(n)
}

// Sent counts a message for a peer.
func (l *Lane) Sent(to uint32, kind string, patience time.Duration) {
	l.Add("out", kind, 1)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.causes == nil {
		l.causes = map[uint32]cause{}
	}
	if c, waits := l.causes[to]; !waits || patience < c.patience {
		l.causes[to] = cause{kind, patience}
	}
}

// Flushed counts a packet for a peer. The answers to rounds are the only messages that Sent does not see.
func (l *Lane) Flushed(to uint32) {
	l.mu.Lock()
	c, known := l.causes[to]
	delete(l.causes, to)
	l.mu.Unlock()
	if !known {
		c.kind = "round_answer"
	}
	l.Add("packets", c.kind, 1)
}

func init() {
	dir := os.Getenv("PROBE_DIR")
	clock, err := os.Open(dir + "/clock")
	if err != nil {
		return
	}
	shared, err := syscall.Mmap(int(clock.Fd()), 0, 4096, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	table := (*[512]int64)(unsafe.Pointer(&shared[0]))
	BootedAt = table[2]
	runtime.FollowSlowClock(table)
	micros, _ := strconv.Atoi(os.Getenv("PROBE_SYNC_US"))
	SyncTime = time.Duration(micros) * time.Microsecond
	LaneLoad, _ = strconv.ParseFloat(os.Getenv("PROBE_LANE_LOAD"), 64)
	name := os.Getenv("PROBE_NAME")
	if at := slices.Index(os.Args, "--name"); at > 0 && os.Args[1] == "node" {
		name = os.Args[at+1]
	}
	if name != "" {
		go writeEachSecond(dir + "/" + name + ".jsonl")
	}
}

func writeEachSecond(path string) {
	file, err := os.Create(path)
	if err != nil {
		panic(err)
	}
	for {
		second := time.Now().Truncate(time.Second).Add(time.Second)
		time.Sleep(time.Until(second))
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		counts := map[string]int64{
			"t": second.Unix(), "cpu": usage.Utime.Nano() + usage.Stime.Nano(),
			"packets": Packets.Load(), "bytes": Bytes.Load(), "syncs": Syncs.Load(),
		}
		for i := range Lanes {
			Lanes[i].mu.Lock()
			for key, n := range Lanes[i].counts {
				counts[fmt.Sprintf("%d.%s.%s", i, key[0], key[1])] = n
			}
			Lanes[i].mu.Unlock()
		}
		_ = json.NewEncoder(file).Encode(counts)
	}
}

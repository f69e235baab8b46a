package memory

import (
	"context"
	"github.com/ledgerline/ledgerline/internal/sys/trial"
	"os"
	"runtime"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/beat"
)

// The runtime begins a collection so late that whoever allocates must help to mark, or the heap would pass its goal.
// That takes a loop away from its requests just when they are many. A collection that begins a second sooner is
// done by the background workers alone, and so is its sweep. journal/speed/long-runs.md has the measurements.

// A write waits for several nodes, and so for a collection on any of them. If they all collect at once, far fewer writes meet one.
// So a node collects at round times of day: at each multiple of the longest period for which its heap has room. Nodes with
// about the same load choose the same, and a wrong clock only loses that. journal/speed/collections.md has the measurements.
var periods = []time.Duration{60 * time.Second, 30 * time.Second, 20 * time.Second, 15 * time.Second, 10 * time.Second, roundTime}

const (
	// roundTime divides every period.
	roundTime = 5 * time.Second
	// A period's garbage may take so much of the room. The rest is for a rate that varies, and for beginning early.
	plannedPercent = 85
	// The rate of allocation is averaged over about so many looks.
	rateLooks = 8
)

const (
	lookInterval = 500 * time.Millisecond
	// A collection begins when the heap would reach its goal within so many looks.
	looksAhead = 2
)

// heap is one look at the runtime's accounts, in bytes but for the collections.
type heap struct{ size, live, goal, allocated, collections int64 }

func lookAtHeap() heap {
	m := metricsOf("/memory/classes/heap/objects:bytes", "/gc/heap/live:bytes", "/gc/heap/goal:bytes",
		"/gc/heap/allocs:bytes", "/gc/cycles/total:gc-cycles")
	return heap{m[0], m[1], m[2], m[3], m[4]}
}

// collectionDue leaves a heap to the runtime until half of its room is used, so that collections become at most twice
// as frequent. It does the same if the heap fills within a few looks, or if its size may include unswept garbage.
func (h heap) collectionDue(before heap) bool {
	soon, halfRoom := looksAhead*(h.allocated-before.allocated), (h.goal-h.live)/2
	return h.collections == before.collections && soon <= halfRoom && h.size+soon >= h.goal-halfRoom/8
}

// dueAt reports whether to collect at a round time, given the bytes that are allocated in a second.
// That is so if the time is a multiple of the heap's period, and the heap would not last until the next.
func (h heap) dueAt(at time.Time, rate float64) bool {
	room := (h.goal - h.live) * plannedPercent / 100
	for _, period := range periods {
		if garbage := int64(rate * period.Seconds()); garbage <= room {
			used := h.size - h.live
			return at.Truncate(period).Equal(at) && used+garbage > room && used > room/4
		}
	}
	return false
}

// CollectEarly begins collections before the runtime would, until the context ends.
func CollectEarly(ctx context.Context) {
	if os.Getenv("LLK") != "" && trial.GC.Load() >= 0 && os.Args[1] == "node" {
		go func() {
			for {
				time.Sleep(time.Until(time.Now().Truncate(4 * time.Second).Add(4*time.Second + 50*time.Millisecond)))
				if trial.GC.Load() == 3 {
					time.Sleep(time.Duration(os.Args[3][1]-'1') * 300 * time.Millisecond)
				}
				collect()
			}
		}()
	}
	rate, lookedAt := 0.0, time.Now()
	for before := lookAtHeap(); ; {
		select {
		case <-ctx.Done():
			return
		case <-beat.Next(lookInterval):
		}
		now := lookAtHeap()
		rate += (float64(now.allocated-before.allocated)/time.Since(lookedAt).Seconds() - rate) / rateLooks
		lookedAt = time.Now()
		at := lookedAt.Truncate(roundTime).Add(roundTime)
		switch wait := time.Until(at); {
		case wait <= lookInterval && now.collections == before.collections && now.dueAt(at, rate):
			time.Sleep(wait)
			collect()
		case now.collectionDue(before):
			collect()
		}
		before = now
	}
}

var hMark = trial.NewHist("mark")

func collect() {
	began, cycles := time.Now(), metric("/gc/cycles/total:gc-cycles")
	v := trial.GC.Load()
	trial.Marking.Store(v == 2 || v == 4 || kCalm.On())
	go func() {
		for metric("/gc/cycles/total:gc-cycles") == cycles {
			time.Sleep(5 * time.Millisecond)
		}
		trial.Marking.Store(false)
		hMark.Add(time.Since(began), 1)
	}()
	runtime.GC()
}

var kCalm, kDear = trial.New("calm", 0), trial.New("dear", 256)

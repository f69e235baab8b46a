package sched

import (
	"slices"
	"sync"
)

// All of a node's writes share its log and its links, so a small write waits for every large one that is ahead of it
// there. While other tenants are writing, a node therefore has only a few bytes of large writes under way, and the
// rest wait for their turn before they get that far. Each that ends lets the next begin. So their rate follows the
// disks and the network, and what a small write can find ahead of it stays the same however many accounts send them.
// journal/cluster/large-neighbours.md has the measurements.

const (
	// LargeWriteBytes is the size from which a write is large.
	LargeWriteBytes = 64 << 10
	// LargeWindowBytes is how much may be under way before the next write has to wait.
	LargeWindowBytes = 256 << 10
)

// LargeWrites gives large writes their turns, to one account after another. It is safe for concurrent use,
// and the zero value is ready.
type LargeWrites struct {
	mu       sync.Mutex
	underWay int // bytes
	// queues has the waiting writes of each account, and none is empty. The first is next. Open requests bound them.
	queues [][]*LargeWrite
}

// LargeWrite is one that wants a turn.
type LargeWrite struct {
	Account uint64
	Bytes   int
	// Begin is called when its turn comes, on any goroutine and under a lock. It must only post to a lane.
	Begin func()

	hasTurn bool
}

// Add queues a write, whose turn may come at once. It must be passed to End.
func (l *LargeWrites) Add(w *LargeWrite) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if at := l.queueOf(w.Account); at >= 0 {
		l.queues[at] = append(l.queues[at], w)
	} else {
		l.queues = append(l.queues, []*LargeWrite{w})
	}
	l.giveTurns()
}

// End ends a write's turn, or its wait for one. Further calls do nothing.
func (l *LargeWrites) End(w *LargeWrite) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if w.hasTurn {
		w.hasTurn, l.underWay = false, l.underWay-w.Bytes
		l.giveTurns()
	} else if at := l.queueOf(w.Account); at >= 0 {
		l.queues[at] = slices.DeleteFunc(l.queues[at], func(other *LargeWrite) bool { return other == w })
		if len(l.queues[at]) == 0 {
			l.queues = slices.Delete(l.queues, at, at+1)
		}
	}
}

func (l *LargeWrites) queueOf(account uint64) int {
	return slices.IndexFunc(l.queues, func(q []*LargeWrite) bool { return q[0].Account == account })
}

func (l *LargeWrites) giveTurns() {
	for len(l.queues) > 0 && l.underWay < LargeWindowBytes {
		w := l.queues[0][0]
		rest := slices.Delete(l.queues[0], 0, 1)
		if l.queues = slices.Delete(l.queues, 0, 1); len(rest) > 0 {
			l.queues = append(l.queues, rest)
		}
		w.hasTurn, l.underWay = true, l.underWay+w.Bytes
		w.Begin()
	}
}

package dispatch

import "runtime"

// A write to a socket costs more than all the rest of a call, and costs the node as much again. When many callers have
// been woken by their replies and wait for a CPU, most of them are about to send again. A caller then lets them run
// before it writes, so that their requests share its packet. A process that has CPU to spare never has such a crowd,
// and each request leaves at once. journal/client-cost.md has the figures.

// crowd is how many woken callers make it worth waiting for them.
const crowd = 8

// The values of call.waking.
const (
	notWoken = iota
	// woken says that the call is counted in its dispatcher's crowd.
	woken
	// gone says that the caller has left, so that a late reply must not be counted.
	gone
)

// joinCrowd precedes the waking of the call's goroutine.
func (k *call) joinCrowd() {
	if k.waking.CompareAndSwap(notWoken, woken) {
		k.owner.woken.Add(1)
	}
}

// leaveCrowd is called by the call's goroutine, with notWoken or gone.
func (k *call) leaveCrowd(next uint32) {
	if k.waking.Swap(next) == woken {
		k.owner.woken.Add(-1)
	}
}

// inCrowd reports whether the call's goroutine should let others run before it writes. The call may be nil.
func (k *call) inCrowd() bool { return k != nil && k.callback == nil && k.owner.woken.Load() >= crowd }

// flushWithOthers is flush for a caller in a crowd. Only the first of them waits, and it writes for all.
func (l *link) flushWithOthers() {
	if l.gathering.Swap(true) {
		return
	}
	runtime.Gosched()
	l.gathering.Store(false)
	l.flush()
}

// Package window fits a bulk transfer to its link. Large calls that share a slow link time out together, and
// their replies still fill it ahead of the calls that are made again. So a transfer begins with few calls at once,
// makes more while they are quick, and has fewer and longer ones once they are slow.
package window

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// A call that is quicker than this makes room for one more at once, and one that is slower than that for half as many.
	quick, slow          = time.Second, 2 * time.Second
	firstWidth, maxWidth = 2, 256
	// room is what the calls under way share. Each takes its part by the width.
	room = 1 << 20
	// maxTimeout is long enough for a megabyte at 300 kbit/s.
	maxTimeout = 30 * time.Second
)

// Window is shared by the calls of one transfer.
type Window struct {
	// next is held by the one call that waits for room, so that the others go by the width at their own turns.
	next, room *semaphore.Weighted

	// floor is 0, or the least width of a window that takes no failure for a sign of a slow link.
	floor int64

	mu    sync.Mutex
	width int64
	// timeout is 0 while the calls' own is enough.
	timeout time.Duration
}

// New returns the window of a transfer that knows nothing of its link yet.
func New() *Window {
	return &Window{next: semaphore.NewWeighted(1), room: semaphore.NewWeighted(room), width: firstWidth}
}

// NewSteady returns a window for calls that must go on beside others which fail, such as those to a dead shard. It
// is never narrower than floor, and lengthens no timeout. Only a slow success narrows it.
func NewSteady(floor int64) *Window {
	w := New()
	w.floor, w.width = floor, floor
	return w
}

// Do makes a call once there is room. The call must have a timeout of its own, which the deadline of its context replaces.
func (w *Window) Do(ctx context.Context, call func(context.Context) error) error {
	return w.DoHeavy(ctx, 1, call)
}

// DoHeavy is Do for a call that carries as much as several others.
func (w *Window) DoHeavy(ctx context.Context, weight int, call func(context.Context) error) error {
	if err := w.next.Acquire(ctx, 1); err != nil {
		return err
	}
	part, _ := w.terms()
	part = min(part*int64(weight), room)
	err := w.room.Acquire(ctx, part)
	if w.next.Release(1); err != nil {
		return err
	}
	defer w.room.Release(part)
	if _, timeout := w.terms(); timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	began := time.Now()
	err = call(ctx)
	w.note(time.Since(began), err)
	return err
}

func (w *Window) terms() (part int64, timeout time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return room / w.width, w.timeout
}

func (w *Window) note(took time.Duration, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.floor > 0 {
		took *= 2 // Its calls get no more time, so it keeps further from their timeouts.
	}
	switch {
	case took < quick && err == nil, w.floor > 0 && err != nil:
		w.width = min(w.width+1, maxWidth)
	case took >= slow:
		if w.width = max(w.width/2, w.floor, 1); err != nil {
			w.timeout = max(w.timeout, took, min(2*took, maxTimeout))
		}
	}
}

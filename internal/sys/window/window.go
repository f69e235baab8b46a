// Package window fits a bulk transfer to its link. Large calls that share a slow link time out together, and
// their replies still fill it ahead of the calls that are made again. So a transfer begins with few calls at once,
// makes more while they are quick, and has fewer and longer ones once they are slow. That is a Window.
// Writes, whose sizes are known and differ widely, share an Upload, which counts their bytes.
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

	mu    sync.Mutex
	width int64
	// timeout is 0 while the calls' own is enough.
	timeout time.Duration
}

// New returns the window of a transfer that knows nothing of its link yet.
func New() *Window {
	return &Window{next: semaphore.NewWeighted(1), room: semaphore.NewWeighted(room), width: firstWidth}
}

// Do makes a call once there is room. The call must have a timeout of its own, which the deadline of its context replaces.
func (w *Window) Do(ctx context.Context, call func(context.Context) error) error {
	if err := w.next.Acquire(ctx, 1); err != nil {
		return err
	}
	part, _ := w.terms()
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
	switch {
	case took < quick && err == nil:
		w.width = min(w.width+1, maxWidth)
	case took >= slow:
		if w.width = max(w.width/2, 1); err != nil {
			w.timeout = max(w.timeout, took, min(2*took, maxTimeout))
		}
	}
}

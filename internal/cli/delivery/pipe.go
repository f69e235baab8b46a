package delivery

import (
	"context"
	"errors"
	"os"
	"time"
)

// No system tells a writer when its pipe has become empty, so it looks, at growing intervals.
const minPoll, maxPoll = 50 * time.Microsecond, 20 * time.Millisecond

var errReaderGone = errors.New("the reader of the output has gone")

type pipe struct {
	file   *os.File
	socket bool
	// stay is how long the reader must outlast the last line that it has read, unless it reads another.
	stay time.Duration
	// pending, unless nil, is for the page whose last line the reader took at takenAt.
	pending func() error
	takenAt time.Time
}

func (p *pipe) Deliver(ctx context.Context, page []byte, safe func() error) error {
	if len(page) == 0 {
		if p.pending = safe; time.Since(p.takenAt) < p.stay {
			return nil
		}
		return p.Finish(ctx)
	}
	last := len(page) - 1
	if err := p.hand(ctx, page[:last]); err != nil {
		return err
	}
	if err := p.settle(); err != nil {
		return err
	}
	if err := p.hand(ctx, page[last:]); err != nil {
		return err
	}
	p.pending, p.takenAt = safe, time.Now()
	return nil
}

func (p *pipe) Finish(ctx context.Context) error {
	if err := pause(ctx, p.stay-time.Since(p.takenAt)); err != nil {
		return err
	}
	if _, err := p.unread(); err != nil {
		return err
	}
	return p.settle()
}

func (p *pipe) settle() error {
	safe := p.pending
	if p.pending = nil; safe == nil {
		return nil
	}
	return safe()
}

// hand returns once the reader has read some text.
func (p *pipe) hand(ctx context.Context, text []byte) error {
	_, err := p.file.Write(text)
	for wait := minPoll; err == nil; wait = min(2*wait, maxPoll) {
		if left, err := p.unread(); err != nil || left == 0 {
			return err
		}
		err = pause(ctx, wait)
	}
	return err
}

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}

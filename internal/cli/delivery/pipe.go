package delivery

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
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
	// last is the line that the reader may still be at work on.
	last lastLine
}

func (p *pipe) Deliver(ctx context.Context, page []byte, safe func() error) error {
	if p.last.inherited {
		page, p.last.inherited = slices.Concat(p.last.text, page), false
	}
	if len(page) == 0 {
		if p.pending = safe; time.Since(p.takenAt) < p.stay {
			return nil
		}
		if _, err := p.unread(); err != nil {
			return err
		}
		// The cursor of a quiet feed must move on, or it would expire. But a reader that stays may yet die over its line.
		if err := p.last.keep(); err != nil {
			return err
		}
		return p.settle()
	}
	last := len(page) - 1
	if err := p.hand(ctx, page[:last]); err != nil {
		return err
	}
	if !p.takenAt.IsZero() { // The reader has come back after an earlier page.
		if err := p.confirm(); err != nil {
			return err
		}
	}
	if err := p.hand(ctx, page[last:]); err != nil {
		return err
	}
	p.pending, p.takenAt = safe, time.Now()
	p.last.text = bytes.Clone(page[bytes.LastIndexByte(page[:last], '\n')+1:])
	return nil
}

func (p *pipe) Finish(ctx context.Context) error {
	if err := pause(ctx, p.stay-time.Since(p.takenAt)); err != nil {
		return err
	}
	if _, err := p.unread(); err != nil {
		return err
	}
	return p.confirm()
}

// confirm takes every line for dealt with. The kept one goes first, so that it can never follow a later one.
func (p *pipe) confirm() error {
	if err := p.last.forget(); err != nil {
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

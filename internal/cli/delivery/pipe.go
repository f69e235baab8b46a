package delivery

import (
	"cmp"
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
	// stay is how long the reader must outlast the very last line, which it took at takenAt.
	stay    time.Duration
	takenAt time.Time
	tail    tail
}

func (p *pipe) Deliver(ctx context.Context, page []byte, safe func() error) error {
	if len(page) == 0 {
		if _, err := p.unread(); err != nil {
			return err
		}
		return safe()
	}
	if err := p.give(ctx, page); err != nil {
		return err
	}
	if err := p.tail.add(page); err != nil {
		return err
	}
	return safe()
}

func (p *pipe) Finish(ctx context.Context) error {
	if err := pause(ctx, p.stay-time.Since(p.takenAt)); err != nil {
		return err
	}
	if _, err := p.unread(); err != nil {
		return err
	}
	return p.tail.memo.Save(nil)
}

// give returns once the reader has come back for the end of some lines. If it is interrupted, it still ends the line that
// it has begun, since the next run may write to the same pipe.
func (p *pipe) give(ctx context.Context, lines []byte) error {
	err := p.hand(ctx, lines[:len(lines)-1])
	if err == nil || ctx.Err() != nil {
		err = cmp.Or(err, p.hand(ctx, []byte{'\n'}))
	}
	p.takenAt = time.Now()
	return err
}

// hand returns once the reader has read some text.
func (p *pipe) hand(ctx context.Context, text []byte) error {
	err := writeLines(p.file, text)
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

package delivery

import (
	"context"
	"errors"
	"os"
	"time"
)

// No system tells a writer when its pipe has become empty, so it looks, at growing intervals.
const minPoll, maxPoll = 50 * time.Microsecond, 20 * time.Millisecond

// pieceBytes is how much is delivered in one step, unless a line is longer.
const pieceBytes = 32 << 10

var errReaderGone = errors.New("the reader of the output has gone")

type pipe struct {
	file   *os.File
	socket bool
	// name is the same for all that write to it.
	name string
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

func (p *pipe) CaughtUp() error { return p.tail.keepAll() }

// give returns once the reader has come back for the last of some lines.
func (p *pipe) give(ctx context.Context, lines []byte) error {
	last := lastLine(lines)
	err := p.awaitEmpty(ctx) // An earlier run may have written to the same pipe.
	for len(lines) > 0 && err == nil {
		piece := firstLines(lines, min(pieceBytes, len(lines)-len(last)))
		if err = p.write(piece); err == nil {
			err = p.awaitEmpty(ctx)
		}
		lines = lines[len(piece):]
	}
	p.takenAt = time.Now()
	return err
}

// write puts whole lines into the empty pipe. If that takes them at once, not even a kill leaves one in part.
// Otherwise the next run is told to end the line, or its own first line would go on in it.
func (p *pipe) write(lines []byte) error {
	if p.makeRoom(len(lines)) {
		_, err := p.file.Write(lines)
		return err
	}
	if err := p.tail.memo.SetUnended(p.name); err != nil {
		return err
	}
	if _, err := p.file.Write(lines); err != nil {
		return err
	}
	return p.tail.memo.SetUnended("")
}

// endLastLine ends the line that an earlier run has left in part, if that wrote to the same pipe.
func (p *pipe) endLastLine() error {
	if p.tail.memo.Unended() == p.name {
		if _, err := p.file.WriteString("\n"); err != nil {
			return err
		}
	}
	return p.tail.memo.SetUnended("")
}

func (p *pipe) awaitEmpty(ctx context.Context) (err error) {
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

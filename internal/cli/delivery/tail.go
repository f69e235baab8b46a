package delivery

import (
	"bytes"
	"cmp"
	"context"
)

// TailBytes is how much of a pipe's output is delivered again after an interruption. It is more than a dozen stages of a
// pipeline hold, with their pipes and the usual buffers.
const TailBytes = 1 << 20

// Memo keeps lines from one run of a command to the next. Its changes are durable when they return.
type Memo interface {
	// Load returns nothing if no line is kept.
	Load() ([]byte, error)
	// Save replaces the lines at one instant. Empty ones leave nothing kept.
	Save(lines []byte) error
	// Append follows a Save of some lines. A crash may leave any start of what it adds.
	Append(lines []byte) error
	// SetUnended names a pipe that may have a line in part, or none. That need not outlast a reboot.
	SetUnended(pipe string) error
	Unended() string
}

// tail has the last lines that a pipe's reader has taken. It may still be at work on them, or have handed them on to
// another that is. So before a cursor passes them, they are kept for the next run to deliver again.
//
// Lines that are being delivered again are in the same danger. But if all stayed, runs that are too short for them would
// never get any further. So until a run has caught up, it drops those that lie in the first half of its output.
type tail struct {
	memo Memo
	// lines begin with so many bytes that an earlier run has kept.
	lines    []byte
	repeated int
	// If saved is true, the memo has the lines but for so many bytes at their start.
	saved   bool
	dropped int
}

func (t *tail) add(page []byte) error {
	if t.lines = append(t.lines, page...); len(t.lines) > 2*TailBytes {
		*t = tail{memo: t.memo, lines: bytes.Clone(lastLines(t.lines))}
	}
	if drop := t.toDrop(len(t.lines)); !t.saved || drop != t.dropped {
		return t.keepFrom(drop)
	}
	return t.memo.Append(page)
}

// toDrop returns how many bytes go once the reader has taken some. It may still be at work on the last line of those.
func (t *tail) toDrop(taken int) int {
	repeats := t.lines[:min(taken, t.repeated)]
	if len(repeats) == 0 {
		return 0
	}
	return len(firstLines(repeats[:len(repeats)-len(lastLine(repeats))], taken/2))
}

func (t *tail) keepFrom(drop int) error {
	t.saved, t.dropped = true, drop
	return t.memo.Save(t.lines[drop:])
}

func (t *tail) keepAll() error {
	if t.repeated = 0; t.dropped == 0 {
		return nil
	}
	return t.keepFrom(0)
}

// lastLines returns the fewest whole lines that have TailBytes. No cursor has passed a line that is cut short.
func lastLines(text []byte) []byte {
	text = text[:bytes.LastIndexByte(text, '\n')+1]
	return text[bytes.LastIndexByte(text[:max(0, len(text)-TailBytes)], '\n')+1:]
}

// Resume has an outlet begin with the lines that an earlier run has kept, whatever that run wrote to.
func Resume(out Outlet, memo Memo) (Outlet, error) {
	kept, err := memo.Load()
	if len(kept) == 0 {
		return out, err
	}
	kept = lastLines(kept)
	if p, isPipe := out.(*pipe); isPipe {
		p.tail.lines, p.tail.repeated = bytes.Clone(kept), len(kept)
	}
	return &resumed{out, memo, kept}, err
}

type resumed struct {
	Outlet
	memo Memo
	kept []byte
}

// Deliver drops the kept lines as it goes. Otherwise runs that are too short for all of them would never get any further.
func (r *resumed) Deliver(ctx context.Context, page []byte, safe func() error) error {
	for len(r.kept) > 0 {
		some := firstLines(r.kept, pieceBytes)
		r.kept = r.kept[len(some):]
		if err := cmp.Or(r.repeat(ctx, some), ctx.Err()); err != nil {
			return err
		}
	}
	return r.Outlet.Deliver(ctx, page, safe)
}

func (r *resumed) repeat(ctx context.Context, lines []byte) error {
	p, isPipe := r.Outlet.(*pipe)
	if !isPipe {
		return r.Outlet.Deliver(ctx, lines, func() error { return r.memo.Save(r.kept) })
	}
	if err := p.give(ctx, lines); err != nil {
		return err
	}
	return p.tail.keepFrom(p.tail.toDrop(p.tail.repeated - len(r.kept)))
}

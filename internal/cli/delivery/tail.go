package delivery

import (
	"bytes"
	"cmp"
	"context"
	"slices"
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
}

// tail has the last lines that a pipe's reader has taken. It may still be at work on them, or have handed them on to
// another that is. So before a cursor passes them, they are kept for the next run to deliver again.
type tail struct {
	memo Memo
	// lines are those that this run has put into the memo.
	lines []byte
}

func (t *tail) add(page []byte) error {
	first := t.lines == nil
	if t.lines = append(t.lines, page...); !first && len(t.lines) <= 2*TailBytes {
		return t.memo.Append(page)
	}
	t.lines = bytes.Clone(lastLines(t.lines))
	return t.memo.Save(t.lines)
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
	return &resumed{out, memo, lastLines(kept)}, err
}

type resumed struct {
	Outlet
	memo Memo
	kept []byte
}

// repeatBytes is how much of the kept lines is delivered in one step.
const repeatBytes = 32 << 10

// Deliver drops the kept lines as it goes. Otherwise runs that are too short for all of them would never get any further.
func (r *resumed) Deliver(ctx context.Context, page []byte, safe func() error) error {
	for len(r.kept) > 0 {
		some := firstLines(r.kept, repeatBytes)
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
	p.tail.lines = slices.Concat(lastLine(lines), r.kept) // The reader may still be at work on that line.
	return r.memo.Save(p.tail.lines)
}

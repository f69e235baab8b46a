// Package progress shows how far a long job has got, with its rate and the time
// left: as a bar on a terminal, and anywhere else as a line now and then.
package progress

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/mattn/go-isatty"
	"github.com/schollz/progressbar/v3"
)

const (
	// Bytes is the unit that is shown as kB, MB and so on.
	Bytes = "B"
	// Percent is the unit of a job that has no count or rate worth showing.
	Percent = "%"
)

const (
	redrawGap = 50 * time.Millisecond
	lineGap   = 2 * time.Second
)

// Bar is the display of one job. It is for one goroutine.
type Bar struct {
	out         io.Writer
	label, unit string
	bar         *progressbar.ProgressBar
}

// New returns a bar that appears at the first Set.
func New(out io.Writer, label, unit string) *Bar {
	return &Bar{out: out, label: label, unit: unit}
}

// IsTerminal reports whether what is written to out appears on a terminal.
func IsTerminal(out io.Writer) bool {
	file, ok := out.(*os.File)
	return ok && isatty.IsTerminal(file.Fd())
}

// Set says how much is done. A total of 0 is not known yet.
func (b *Bar) Set(done, total int64) {
	if total == 0 {
		total = -1
	} else {
		total = max(total, done)
	}
	// A bar that is full never moves again, so more work needs a new one.
	switch {
	case b.bar == nil, done < total && (b.bar.GetMax64() < 0 || b.bar.IsFinished()):
		b.Clear()
		b.bar = progressbar.NewOptions64(total, b.options()...)
	case b.bar.IsFinished():
		return
	case total > 0 && total != b.bar.GetMax64():
		b.bar.ChangeMax64(total)
	}
	_ = b.bar.Set64(done)
}

// Clear takes the bar off the screen until the next Set.
func (b *Bar) Clear() {
	if b.bar != nil {
		_ = b.bar.Clear()
	}
}

func (b *Bar) options() []progressbar.Option {
	options := []progressbar.Option{
		progressbar.OptionSetDescription(b.label),
		progressbar.OptionSetWidth(24),
		// The first drawing comes before any work is counted, or its rate would be absurd.
		progressbar.OptionSetRenderBlankState(true),
		progressbar.OptionSetSpinnerChangeInterval(0),
	}
	switch b.unit {
	case Percent:
	case Bytes:
		options = append(options, progressbar.OptionShowCount(), progressbar.OptionShowBytes(true))
	default:
		options = append(options, progressbar.OptionShowCount(), progressbar.OptionShowIts(), progressbar.OptionSetItsString(b.unit))
	}
	if IsTerminal(b.out) {
		return append(options, progressbar.OptionSetWriter(b.out), progressbar.OptionThrottle(redrawGap))
	}
	return append(options, progressbar.OptionSetWriter(lines{b.out}), progressbar.OptionThrottle(lineGap))
}

// lines turns each drawing of a bar into a line of its own.
type lines struct{ out io.Writer }

func (l lines) Write(drawing []byte) (int, error) {
	if text := bytes.TrimRight(bytes.TrimLeft(drawing, "\r"), " \r"); len(text) > 0 {
		fmt.Fprintf(l.out, "%s\n", text)
	}
	return len(drawing), nil
}

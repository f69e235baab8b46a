// Package logqueue keeps a log's reader from holding up those who write to it.
//
// While the reader keeps up, a line has been written when Write returns, so a crash loses none. Once it has kept a writer
// waiting, lines are queued and nobody waits, until the queue is empty again. What the queue has no room for is counted.
package logqueue

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	maxLines = 4096
	patience = 200 * time.Millisecond
)

// Writer is safe for concurrent use.
type Writer struct {
	lines   chan line
	behind  atomic.Bool
	dropped atomic.Int64
}

type line struct {
	text    []byte
	written chan struct{}
}

// New returns a writer whose goroutine lasts as long as the process. That calls noteDropped, which may log, once the reader has caught up.
func New(out io.Writer, noteDropped func(lines int64)) *Writer {
	w := &Writer{lines: make(chan line, maxLines)}
	go func() {
		for l := range w.lines {
			_, _ = out.Write(l.text) // There is nowhere to tell of a failure.
			if close(l.written); len(w.lines) > 0 {
				continue
			}
			if dropped := w.dropped.Swap(0); dropped > 0 {
				w.behind.Store(true) // This goroutine must not wait for itself.
				noteDropped(dropped)
			} else {
				w.behind.Store(false)
			}
		}
	}()
	return w
}

// Write takes one line, and never fails.
func (w *Writer) Write(text []byte) (int, error) {
	l := line{bytes.Clone(text), make(chan struct{})}
	select {
	case w.lines <- l:
	default:
		w.dropped.Add(1)
		return len(text), nil
	}
	if !w.behind.Load() {
		select {
		case <-l.written:
		case <-time.After(patience):
			w.behind.Store(true)
		}
	}
	return len(text), nil
}

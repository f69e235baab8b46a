// Package delivery gives pages of lines to whoever reads a command's output, and tells when each is safe with them.
// Only then may a cursor that passes the page be saved.
//
//   - A file has a page once that has been synced.
//   - A command that is run for the page has it once it has succeeded.
//   - The reader of a pipe or a socket says nothing, and may read far ahead of its work, or only hand lines on. So a page
//     is safe once it has been read, and the last lines of the output are kept for the next run.
//
// Those lines are dropped when a run comes to its end. A reader reads again only when it has run out of whole lines. So a
// page's last line is held back until all else has been read, and to read that shows that the reader has dealt with
// every line but the last. That one is taken for safe if the reader stays for a while.
package delivery

import (
	"bytes"
	"context"
	"io"
	"os"
	"time"
)

// Outlet is where pages go.
type Outlet interface {
	// Deliver passes on a page, which is empty or ends with a newline. It calls safe once this page and all before it
	// are safe.
	Deliver(ctx context.Context, page []byte, safe func() error) error
	// CaughtUp is called after a page that has left no more to be delivered for now.
	CaughtUp() error
	// Finish is called after the last page, unless the work has failed or been interrupted.
	Finish(ctx context.Context) error
}

// To returns the outlet that suits a writer. Only that of a pipe uses the memo.
func To(w io.Writer, memo Memo) (Outlet, error) {
	file, isFile := w.(*os.File)
	if !isFile {
		return Plain{w}, nil
	}
	switch info, err := file.Stat(); {
	case err != nil:
		return nil, err
	case info.Mode().IsRegular():
		return synced{file}, endLastLine(file, info.Size())
	case info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0:
		p := &pipe{file: file, socket: info.Mode()&os.ModeSocket != 0, name: nameOf(info), stay: time.Second, tail: tail{memo: memo}}
		if _, err := p.unread(); err != nil {
			return nil, err
		}
		return p, p.endLastLine()
	}
	return Plain{w}, nil
}

// Plain takes a page for safe once it is written, as it is at a terminal.
type Plain struct{ io.Writer }

// Deliver implements Outlet.
func (p Plain) Deliver(_ context.Context, page []byte, safe func() error) error {
	if err := writeLines(p, page); err != nil {
		return err
	}
	return safe()
}

// CaughtUp implements Outlet.
func (Plain) CaughtUp() error { return nil }

// Finish implements Outlet.
func (Plain) Finish(context.Context) error { return nil }

// writeLines writes whole lines in pieces that a pipe takes at once or not at all. So a run that ends while it waits for
// room leaves no line in part, unless that is longer than a piece.
func writeLines(w io.Writer, text []byte) (err error) {
	const atomicBytes = 4096
	for len(text) > 0 && err == nil {
		piece := firstLines(text, atomicBytes)
		_, err = w.Write(piece)
		text = text[len(piece):]
	}
	return err
}

// firstLines returns as many lines as fit some size, and at least one.
func firstLines(text []byte, size int) []byte {
	end := max(bytes.LastIndexByte(text[:min(size, len(text))], '\n'), bytes.IndexByte(text, '\n'))
	if end < 0 {
		return text
	}
	return text[:end+1]
}

func lastLine(lines []byte) []byte { return lines[bytes.LastIndexByte(lines[:len(lines)-1], '\n')+1:] }

type syncer interface {
	io.Writer
	Sync() error
}

type synced struct{ file syncer }

func (s synced) Deliver(ctx context.Context, page []byte, safe func() error) error {
	if len(page) == 0 {
		return safe()
	}
	return Plain{s.file}.Deliver(ctx, page, func() error {
		if err := s.file.Sync(); err != nil {
			return err
		}
		return safe()
	})
}

func (synced) CaughtUp() error              { return nil }
func (synced) Finish(context.Context) error { return nil }

// endLastLine keeps a line that a crash has cut short from spoiling the next one. A file that may not be read stays as it is.
func endLastLine(file *os.File, size int64) error {
	last := []byte{'\n'}
	if readable, err := os.Open(file.Name()); err == nil {
		_, _ = readable.ReadAt(last, size-1)
		_ = readable.Close()
	}
	if last[0] == '\n' {
		return nil
	}
	_, err := file.WriteString("\n")
	return err
}

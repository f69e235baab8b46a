// Package delivery gives pages of lines to whoever takes a command's output, and returns once each is confirmed.
// Only then may a cursor that passes the page be saved.
//
// A file confirms a page by a sync, and a command by its success. The reader of a pipe or a socket confirms nothing:
// it may read far ahead of its work, or fail after the writer has ended.
package delivery

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
)

// Outlet is where pages go.
type Outlet interface {
	// Deliver passes on a page, which is one or more whole lines.
	Deliver(ctx context.Context, page []byte) error
}

// ErrPipe is the error of To for a pipe or a socket.
var ErrPipe = errors.New("a pipe or socket does not tell what its reader has dealt with")

// To returns an outlet that confirms what it writes.
func To(w io.Writer) (Outlet, error) {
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
		return nil, ErrPipe
	}
	return Plain{w}, nil
}

// Plain only writes, which is enough for a terminal.
type Plain struct{ io.Writer }

// Deliver implements Outlet.
func (p Plain) Deliver(_ context.Context, page []byte) error { return writeLines(p, page) }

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

type syncer interface {
	io.Writer
	Sync() error
}

type synced struct{ file syncer }

func (s synced) Deliver(_ context.Context, page []byte) error {
	if _, err := s.file.Write(page); err != nil {
		return err
	}
	return s.file.Sync()
}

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

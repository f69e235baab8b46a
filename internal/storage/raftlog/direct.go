package raftlog

import (
	"errors"
	"io"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A directWriter writes a segment's frames past the page cache, in whole pages.
type directWriter struct {
	file vfs.File
	// pages begins with what the segment's last page holds so far.
	pages []byte
}

// openDirect returns nil if the file system refuses. The next frame will be at the offset.
func (f directory) openDirect(g *segment, offset int) (*directWriter, error) {
	file, err := f.fs.OpenReadWrite(f.name(g.number, segmentSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if !bypassCache(file) {
		return nil, file.Close()
	}
	w := &directWriter{file, aligned(2 * maxPadding)}
	used := offset % pageBytes
	if _, err := io.ReadFull(io.NewSectionReader(g.file, int64(offset-used), int64(used)), w.pages[:used]); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return w, nil
}

func aligned(size int) []byte {
	b := make([]byte, size+pageBytes)
	return b[-uintptr(unsafe.Pointer(&b[0]))%pageBytes:][:size]
}

func wholePages(size int) int { return (size + pageBytes - 1) &^ (pageBytes - 1) }

func (w *directWriter) write(g *segment, frame []byte, offset, segmentBytes int) error {
	used, end := offset%pageBytes, wholePages(offset+len(frame))
	if end > g.size {
		end = max(end, wholePages(min(end+min(end, maxPadding), segmentBytes)))
		g.size = end
	}
	pages, size := w.pages, end-(offset-used)
	if size > len(pages) {
		pages = aligned(size)
		copy(pages, w.pages[:used])
	}
	filled := used + copy(pages[used:], frame)
	clear(pages[filled:size])
	if _, err := w.file.WriteAt(pages[:size], int64(offset-used)); err != nil {
		return err
	}
	copy(w.pages, pages[filled-filled%pageBytes:filled])
	return w.file.SyncData()
}

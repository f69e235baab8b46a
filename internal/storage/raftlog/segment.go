package raftlog

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentSuffix = ".log"
	firstSuffix   = ".first"
	// unnamed is the number of a new file until its header is durable.
	unnamed = 0

	pageBytes = 4 << 10
	// maxPadding bounds the zeros that one sync may have to wait for.
	maxPadding = 256 << 10
)

// Padding goes in pieces of this size. After one large write, Linux would cache
// it as one large page, and charge the process for all of it at every sync.
var zeros [16 << 10]byte

// A segment is one file of the log. Anyone may read it; the syncer writes.
type segment struct {
	header
	file vfs.File
	size int // of the file, padding and stale bytes included
}

// write leaves the sync to its caller. It returns the frame's buffer for reuse.
func (g *segment) write(frame []byte, offset, segmentBytes int, d dater) ([]byte, error) {
	g.sealFrame(frame)
	size := len(frame)
	frame = append(frame, zeros[:deadlineBytes]...)
	// Filling the last page spares the kernel from reading its stale bytes in.
	frame = append(frame, zeros[:-(offset+len(frame))&(pageBytes-1)]...)
	// The padding comes first, since nothing may be written after the frame's deadline.
	if end := offset + len(frame); end > g.size {
		g.size = end
		if err := g.padTo(min(end+min(end, maxPadding), segmentBytes)); err != nil {
			return nil, err
		}
	}
	_, err := d.writeDated(g.file, frame, offset, size)
	return frame, err
}

func (g *segment) padTo(size int) (err error) {
	for ; g.size < size && err == nil; g.size += len(zeros) {
		_, err = g.file.WriteAt(zeros[:], int64(g.size))
	}
	return err
}

// A directory holds the log's files.
type directory struct {
	fs    vfs.FS
	path  string
	owner uint32
}

func (f directory) parent() directory { return directory{fs: f.fs, path: f.fs.PathDir(f.path)} }

func (f directory) name(number uint32, suffix string) string {
	return f.fs.PathJoin(f.path, fmt.Sprintf("%010d%s", number, suffix))
}

// numbered returns, in order, the numbers of the files that have a suffix.
func numbered(names []string, suffix string) []uint32 {
	var numbers []uint32
	for _, name := range names {
		digits, ok := strings.CutSuffix(name, suffix)
		if n, err := strconv.ParseUint(digits, 10, 32); ok && err == nil {
			numbers = append(numbers, uint32(n))
		}
	}
	slices.Sort(numbers)
	return numbers
}

// make creates the directory if need be, and makes its name durable.
func (f directory) make() error {
	parent := f.parent()
	if _, err := f.fs.Stat(parent.path); err != nil && parent.path != f.path {
		if err := parent.make(); err != nil {
			return err
		}
	}
	if err := f.fs.MkdirAll(f.path, 0o750); err != nil {
		return err
	}
	return parent.sync()
}

func (f directory) sync() error {
	dir, err := f.fs.OpenDir(f.path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// open opens or creates a segment's file. It does not read the header.
func (f directory) open(number uint32) (*segment, error) {
	file, err := f.fs.OpenReadWrite(f.name(number, segmentSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &segment{file: file, size: int(info.Size())}, nil
}

// begin turns a spare file into a segment. The header is durable before the
// file gets its name, so a segment with a bad header is always a damaged one.
func (f directory) begin(spare, number uint32, previousEnd int) (*segment, error) {
	g, err := f.open(spare)
	if err != nil {
		return nil, err
	}
	g.header = header{owner: f.owner, number: number, previousEnd: previousEnd}
	rand.Read(g.salt[:])
	_, err = g.file.WriteAt(g.encode(), 0)
	if err == nil {
		err = g.file.SyncData()
	}
	if err == nil {
		err = f.fs.Rename(f.name(spare, segmentSuffix), f.name(number, segmentSuffix))
	}
	if err == nil {
		err = f.sync()
	}
	if err != nil {
		return nil, errors.Join(err, g.file.Close())
	}
	return g, nil
}

// markFirst drops all earlier segments in one durable step. Were they dropped
// by deleting them, a crash could bring some back, and one that went missing
// would not be noticed.
func (f directory) markFirst(number uint32) error { return f.makeMark(f.name(number, firstSuffix)) }

// makeMark durably makes an empty file.
func (f directory) makeMark(path string) error {
	file, err := f.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	return f.sync()
}

// IsSegment reports whether a file in a log's directory is named like one of its segments.
func IsSegment(name string) bool { return strings.HasSuffix(name, segmentSuffix) }

// SegmentOf returns the number of the segment that has a position.
func SegmentOf(at uint64) uint32 { return position(at).segment() }

// SegmentPath returns where a segment's file is.
func (s *Store) SegmentPath(number uint32) string { return s.directory.name(number, segmentSuffix) }

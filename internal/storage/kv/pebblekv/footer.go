package pebblekv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A table ends with the number of its format, in four bytes, and a magic number of eight.
const (
	formatFromEnd = 12
	// rowFormat is the last without columnar blocks, and so the one that we write.
	rowFormat          = 4
	firstCheckedFormat = 6
)

// oneFormatFS refuses a table that names another format in which no checksum covers the footer.
// Pebble would believe the number: it panics at a later format, and misreads the values of an earlier one.
type oneFormatFS struct{ vfs.FS }

func (f oneFormatFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, ".sst") {
		return file, err
	}
	if err := checkFormat(path, file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func checkFormat(path string, file vfs.File) error {
	info, err := file.Stat()
	if err != nil || info.Size() < formatFromEnd { // Pebble finds that it is too short.
		return err
	}
	var number [4]byte
	if _, err := file.ReadAt(number[:], info.Size()-formatFromEnd); err != nil {
		return err
	}
	if format := binary.LittleEndian.Uint32(number[:]); format != rowFormat && format < firstCheckedFormat {
		return fmt.Errorf("the footer of %s names format %d: %w", path, format, pebble.ErrCorruption)
	}
	return nil
}

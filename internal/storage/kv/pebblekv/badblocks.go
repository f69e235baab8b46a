package pebblekv

import (
	"fmt"
	"regexp"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// badBlocksFS refuses to read a block again whose checksum was wrong. Each time Pebble would try out every bit
// for the one that has flipped, which takes a second for a large block, and a search for its end runs into it hundreds of times.
type badBlocksFS struct {
	vfs.FS
	bad sync.Map // Its keys are blockAt.
}

type blockAt struct {
	table  string
	offset int64
}

// Pebble names the block only in the text of its error.
var badBlockPattern = regexp.MustCompile(`file (\d+): block (\d+)/\d+: \w+ checksum mismatch`)

// note remembers the block that an error names, if any.
func (f *badBlocksFS) note(err error) {
	if match := badBlockPattern.FindStringSubmatch(fmt.Sprint(err)); match != nil {
		if offset, err := strconv.ParseInt(match[2], 10, 64); err == nil {
			f.bad.Store(blockAt{match[1] + ".sst", offset}, true)
		}
	}
}

func (f *badBlocksFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return badBlocksFile{file, f, f.PathBase(path)}, nil
}

type badBlocksFile struct {
	vfs.File
	files *badBlocksFS
	name  string
}

func (f badBlocksFile) ReadAt(into []byte, offset int64) (int, error) {
	if _, bad := f.files.bad.Load(blockAt{f.name, offset}); bad {
		return 0, fmt.Errorf("the block at %d of %s is %w", offset, f.name, ErrCorrupt)
	}
	return f.File.ReadAt(into, offset)
}

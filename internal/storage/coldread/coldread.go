// Package coldread is the real file system, but a read that has to wait for the disk first gives up its processor.
// Package blocking says why.
package coldread

import (
"github.com/ledgerline/ledgerline/internal/sys/xx"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/internal/sys/blocking"
)

// A file that is read from end to end, as by a compaction, is fetched in steps of this size. The kernel's own steps
// depend on the machine's settings and may be of many megabytes, behind which every lookup and sync would wait.
const readAheadBytes = 256 << 10

// FS behaves as vfs.Default does.
var FS vfs.FS = fileSystem{vfs.Default}

type fileSystem struct{ vfs.FS }

// Unwrap lets Pebble see which file system it is on.
func (fs fileSystem) Unwrap() vfs.FS { return fs.FS }

func (fs fileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	var ahead int64
	if xx.N("NOAHEAD",0)==0 && slices.Contains(options, vfs.SequentialReadsOption) {
		options, ahead = []vfs.OpenOption{vfs.RandomReadsOption}, readAheadBytes
	}
	inner, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return file{inner, ahead}, nil
}

// A file must not be closed while it is being read, since the reads go by its descriptor.
type file struct {
	vfs.File
	ahead int64
}

func (f file) ReadAt(into []byte, offset int64) (int, error) {
	if blocking.ReadAt(f.Fd(), into, offset, f.ahead) {
		return len(into), nil
	}
	return f.File.ReadAt(into, offset)
}

var _ = xx.N

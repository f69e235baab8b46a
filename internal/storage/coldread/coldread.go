// Package coldread is the real file system, but a read that has to wait for the disk first gives up its processor.
// Package blocking says why.
package coldread

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/internal/sys/blocking"
)

// FS behaves as vfs.Default does.
var FS vfs.FS = fileSystem{vfs.Default}

type fileSystem struct{ vfs.FS }

// Unwrap lets Pebble see which file system it is on.
func (fs fileSystem) Unwrap() vfs.FS { return fs.FS }

func (fs fileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	inner, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return file{inner}, nil
}

// A file must not be closed while it is being read, since the reads go by its descriptor.
type file struct{ vfs.File }

func (f file) ReadAt(into []byte, offset int64) (int, error) {
	if blocking.ReadAt(f.Fd(), into, offset) {
		return len(into), nil
	}
	return f.File.ReadAt(into, offset)
}

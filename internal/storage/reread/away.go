package reread

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sampled is about how many files of a directory Away tries.
const sampled = 64

// Away reports whether several files in some directories fail at their first byte. Bad sectors hardly ever fall so.
// Storage that is away for a while does, and it may be away for every node: a repair would then give up the last copies.
func Away(files vfs.FS, dirs ...string) bool {
	failed := 0
	for _, dir := range dirs {
		names, _ := files.List(dir) // Whoever opens it reports that.
		for i := 0; i < len(names); i += len(names)/sampled + 1 {
			file, err := files.Open(files.PathJoin(dir, names[i]))
			if err == nil {
				_, err = file.ReadAt(make([]byte, 1), 0)
				_ = file.Close() // Nothing was written.
			}
			if errors.Is(err, syscall.EIO) {
				failed++
			}
		}
	}
	return failed > 1
}

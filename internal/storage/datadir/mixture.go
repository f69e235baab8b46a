package datadir

import (
	"fmt"
	"io/fs"
	"os"
	"path"

	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
)

// singles are patterns of which a store has one file each, under a name that changes as it goes on. The engine's marker
// changes at each start, and the log's note with each of its segments. Two exist together only for an instant.
var singles = []string{path.Join(dataDir, "marker.manifest.*"), path.Join(logDir, fingerprint.SegmentNotePrefix+"*")}

// refuseMixture fails if a backup was put over the store's later files, and left some of them. Its log and its data
// are then of different times, so each replica would wait to be mended by another.
func (f *Dir) refuseMixture() error {
	for _, pattern := range singles {
		if found, _ := fs.Glob(os.DirFS(f.dir), pattern); len(found) > 1 {
			return fmt.Errorf("%s mixes a backup with later files, since it has both %s and %s; move it aside, and copy the backup "+
				"into an empty directory (if the backup itself has both, delete the first)", f.dir, found[0], found[1])
		}
	}
	return nil
}

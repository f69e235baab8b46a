package datadir

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// syncInherited makes a store durable as it is found. Its files may have just been copied, or been left by a process
// that was killed before it synced them. A power cut would then take away what later writes are built on.
// A second sync does not mend one that failed. So the log and the engine write their last records again, and any
// other file comes into use only after its sync has succeeded.
func syncInherited(files vfs.FS, dir string) error {
	for _, part := range partsOf(dir) {
		if err := syncTree(files, filepath.Join(dir, part)); err != nil {
			return err
		}
	}
	if err := syncPath(files, dir); err != nil {
		return err
	}
	// The copy may have made the directories above too. Others there may be read-only, or closed to this user.
	for ; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		_ = syncPath(files, filepath.Dir(dir))
	}
	return nil
}

// syncTree follows links, since the log and the data may lie on other volumes. It passes over what is missing or cannot
// be opened, such as a volume's lost+found. Whoever needs such a file fails to read it, and knows what to do then.
func syncTree(files vfs.FS, path string) error {
	info, _ := files.Stat(path)
	if info == nil || !info.IsDir() && !info.Mode().IsRegular() {
		return nil
	}
	if info.IsDir() {
		names, _ := files.List(path)
		for _, name := range names {
			if err := syncTree(files, filepath.Join(path, name)); err != nil {
				return err
			}
		}
	}
	err := syncPath(files, path)
	if failed, ok := errors.AsType[*fs.PathError](err); ok && failed.Op == "open" {
		return nil
	}
	return err
}

func syncPath(files vfs.FS, path string) error {
	file, err := files.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

package datadir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/gofrs/flock"
)

// OpenCopy copies a store that no node runs on into an empty directory, and opens that. Whatever is then repaired, the original stays as it is.
func OpenCopy(store, into string) (*Dir, error) {
	if !Joined(store) {
		return nil, fmt.Errorf("%s holds no store", store)
	}
	if path := filepath.Join(store, lockFile); exists(path) {
		lock := flock.New(path)
		defer lock.Close()
		if locked, err := lock.TryRLock(); err != nil {
			return nil, fmt.Errorf("lock directory %s: %w", store, err)
		} else if !locked {
			return nil, fmt.Errorf("directory %s is in use; stop its node first", store)
		}
	}
	var unreadable []error
	for _, part := range partsOf(store) {
		if err := copyPart(os.DirFS(store), part, into, func(err error) { unreadable = append(unreadable, err) }); err != nil {
			return nil, err
		}
	}
	dir, err := Open(into, anyName)
	if err != nil {
		return nil, errors.Join(append(unreadable, err)...)
	}
	dir.Damage = append(dir.Damage, unreadable...)
	return dir, nil
}

// copyPart copies a file or a directory, if it exists. It tells of each file that the disk cannot read whole.
func copyPart(store fs.FS, part, into string, unreadable func(error)) error {
	return fs.WalkDir(store, part, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return nil
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(filepath.Join(into, path), 0o700)
		}
		from, err := store.Open(path)
		if err != nil {
			return err
		}
		defer from.Close()
		info, err := from.Stat()
		if err != nil {
			return err
		}
		to, err := os.OpenFile(filepath.Join(into, path), os.O_CREATE|os.O_WRONLY|os.O_TRUNC, 0o600)
		if err != nil {
			return err
		}
		source := &aroundBadSectors{file: from.(io.ReaderAt)}
		if _, err = io.Copy(to, io.NewSectionReader(source, 0, info.Size())); source.failure != nil {
			unreadable(source.failure)
		}
		return errors.Join(err, to.Close())
	})
}

// aroundBadSectors reads zeros where the disk fails. No node starts on such a disk, which may have the last copy
// of some records. In the copy the zeros are damage like any other, which checksums find.
type aroundBadSectors struct {
	file    io.ReaderAt
	failure error
}

func (a *aroundBadSectors) ReadAt(into []byte, offset int64) (int, error) {
	const sectorBytes = 4 << 10
	if n, err := a.file.ReadAt(into, offset); !errors.Is(err, syscall.EIO) {
		return n, err
	}
	for at := 0; at < len(into); at += sectorBytes {
		sector := into[at:min(at+sectorBytes, len(into))]
		if n, err := a.file.ReadAt(sector, offset+int64(at)); errors.Is(err, syscall.EIO) {
			a.failure = err
			clear(sector)
		} else if err != nil {
			return at + n, err
		}
	}
	return len(into), nil
}

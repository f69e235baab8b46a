package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/ledgerline/ledgerline/internal/sys/durable"
)

// writeWhole replaces the file that a path leads to. To a stream it writes as it is.
func writeWhole(path string, write func(io.Writer) error) error {
	file, stream, err := resolve(path)
	if err != nil {
		return err
	} else if stream {
		return writeThrough(path, write)
	}
	return replaceFile(file, write)
}

// resolve follows symbolic links to a plain file, which need not exist. Anything else is a stream:
// a pipe, a device, or a file that is named by its descriptor, as in /dev/stdout.
func resolve(path string) (file string, stream bool, err error) {
	// This also leaves it to the system to refuse a loop, or another user's link in a shared directory.
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return "", true, nil
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", false, err
	}
	const maxLinks = 255
	for range maxLinks {
		// Nothing is cleaned before its links are followed, since ".." after a link is not the link's directory.
		dir, name := filepath.Split(path)
		if dir, err = filepath.EvalSymlinks(cmp.Or(dir, ".")); err != nil {
			return "", false, err
		}
		if dir == "/dev/fd" || strings.HasPrefix(dir, "/proc/") {
			return "", true, nil
		}
		file = filepath.Join(dir, name)
		if path, err = os.Readlink(file); err != nil {
			return file, false, nil
		} else if !filepath.IsAbs(path) {
			path = dir + string(filepath.Separator) + path
		}
	}
	return "", false, fmt.Errorf("%s: %w", path, syscall.ELOOP)
}

// replaceFile makes a file appear complete and durable, or not at all. Only its owner may read it, also while it is being written.
func replaceFile(path string, write func(io.Writer) error) error {
	// The name cannot be guessed and must be new, so nobody can have put a link there.
	// It has only the start of the final name, which may be as long as the file system allows.
	file, err := os.CreateTemp(directoryOf(path), fmt.Sprintf("%.50s.*.partial", filepath.Base(path)))
	if err != nil {
		return err
	}
	if err = errors.Join(write(file), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return syncDirectoryOf(path)
}

// leadsTo reports whether a path names the file or stream that a writer has open.
func leadsTo(path string, w io.Writer) bool {
	file, ok := w.(*os.File)
	if !ok {
		return false
	}
	open, err := file.Stat()
	named, other := os.Stat(path)
	return err == nil && other == nil && os.SameFile(open, named)
}

func directoryOf(path string) string {
	dir, _ := filepath.Split(path)
	return cmp.Or(dir, ".")
}

// syncDirectoryOf makes a file's name durable, unless the directory may not be read, or its file system has no way to.
func syncDirectoryOf(path string) error {
	err := durable.SyncDir(directoryOf(path))
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// writeThrough appends, since whoever opened a stream has already emptied it if they wanted to. If that is a plain file, it makes it private first.
func writeThrough(path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil && info.Mode().IsRegular() {
		err = file.Chmod(0o600)
	}
	if err == nil {
		err = write(file)
	}
	return errors.Join(err, file.Close())
}

package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/ledgerline/ledgerline/internal/sys/durable"
)

const lockRetry = 10 * time.Millisecond

// folder lets only its owner read what it is given.
type folder string

func (f folder) String() string { return string(f) }

func (f folder) path(name string) (string, error) {
	local, err := filepath.Localize(name)
	if err != nil {
		return "", fmt.Errorf("%q is no name for a file of a backup", name)
	}
	return filepath.Join(string(f), local), nil
}

func (f folder) Get(_ context.Context, name string) ([]byte, error) {
	path, err := f.path(name)
	if err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

func (f folder) Put(_ context.Context, name string, data []byte) error {
	path, err := f.path(name)
	if err != nil {
		return err
	}
	dir := filepath.Dir(path)
	if err := makeDir(dir); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, "*.partial")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return durable.SyncDir(dir)
}

// Swap holds a lock, which ends with the process.
func (f folder) Swap(ctx context.Context, name string, old, data []byte) error {
	if err := makeDir(string(f)); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(string(f), ".lock"))
	if _, err := lock.TryLockContext(ctx, lockRetry); err != nil {
		return err
	}
	defer lock.Close()
	switch found, err := f.Get(ctx, name); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case !bytes.Equal(found, old):
		return ErrChanged
	}
	return f.Put(ctx, name, data)
}

func (f folder) List(context.Context) ([]string, error) {
	dir := os.DirFS(string(f))
	names, err := fs.Glob(dir, "*/*")
	return slices.DeleteFunc(names, func(name string) bool {
		info, err := fs.Stat(dir, name)
		return err != nil || info.IsDir()
	}), err
}

func (f folder) Delete(_ context.Context, name string) error {
	path, err := f.path(name)
	if err == nil {
		err = os.Remove(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// makeDir is os.MkdirAll, but syncs the parent of each folder that it makes.
func makeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeDir(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return durable.SyncDir(filepath.Dir(dir))
}

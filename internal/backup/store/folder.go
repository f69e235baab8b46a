package store

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/gofrs/flock"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/ledgerline/ledgerline/internal/sys/durable"
)

const (
	lockName, idName = ".lock", ".id"
	maxIDBytes       = 1 << 10
	lockRetry        = 10 * time.Millisecond
	// maxFolderReads bounds the threads that a hung mount can keep.
	maxFolderReads = 256
)

// folder lets only its owner read what it is given.
//
// Its path leads to another directory, or to none, while a volume is unmounted. So each call opens the directory once,
// makes sure that it is the one which the earlier calls used, and works only within it.
type folder struct {
	path  string
	reads *semaphore.Weighted

	mu sync.Mutex
	// first is the directory as it was first found. A volume may return as another device, so the first write also gives
	// the directory a random id, by which it is known from then on.
	first fs.FileInfo
	id    []byte
}

func (f *folder) String() string { return f.path }

// Site has the volume, since disks may take turns at one mount point.
func (f *folder) Site() uint64 {
	var volume unix.Statfs_t
	host, unnamed := os.Hostname()
	path, err := filepath.EvalSymlinks(f.path)
	if errors.Join(unnamed, err, unix.Statfs(f.path, &volume)) != nil {
		return 0
	}
	return xxhash.Sum64String(fmt.Sprintln(host, volume.Fsid.Val, path))
}

// open returns fs.ErrNotExist only if the folder has never been found.
func (f *folder) open() (_ *os.Root, hasID bool, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	root, err := os.OpenRoot(f.path)
	if errors.Is(err, fs.ErrNotExist) && f.first != nil {
		return nil, false, f.replaced()
	} else if err != nil {
		return nil, false, err
	}
	if err := f.recognize(root); err != nil {
		return nil, false, errors.Join(err, root.Close())
	}
	return root, f.id != nil, nil
}

func (f *folder) recognize(root *os.Root) error {
	info, err := root.Stat(".")
	if err != nil {
		return err
	}
	switch id, err := readFile(root, idName, maxIDBytes); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case f.id != nil && !bytes.Equal(id, f.id), f.id == nil && f.first != nil && !os.SameFile(info, f.first):
		return f.replaced()
	default:
		f.first, f.id = info, id
		return nil
	}
}

func (f *folder) replaced() error {
	return fmt.Errorf("%s has gone, or is not the folder that this command began with; see that its volume is mounted", f.path)
}

// openToWrite makes the folder if it has never been found, and gives it an id if it has none.
func (f *folder) openToWrite(ctx context.Context) (*os.Root, error) {
	root, hasID, err := f.open()
	if errors.Is(err, fs.ErrNotExist) {
		if err = makeDir(f.path); err == nil {
			root, hasID, err = f.open()
		}
	}
	if err != nil || hasID {
		return root, err
	}
	defer root.Close()
	if err := f.swap(ctx, root, idName, nil, []byte(rand.Text())); err != nil && !errors.Is(err, ErrChanged) {
		return nil, f.explain(err)
	}
	again, _, err := f.open()
	return again, err
}

// explain adds the folder, which the errors of an os.Root leave out.
func (f *folder) explain(err error) error {
	if err == nil || errors.Is(err, ErrChanged) {
		return err
	}
	return fmt.Errorf("%s: %w", f.path, err)
}

// Get leaves a read behind once its time is up, since no call to a hung mount can be interrupted.
func (f *folder) Get(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, transferTimeout, fmt.Errorf("%s gives no answer; see to its volume", f.path))
	defer cancel()
	if f.reads.Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	var data []byte
	ended := make(chan error, 1)
	go func() {
		defer f.reads.Release(1)
		var err error
		data, err = f.read(name, maxBytes)
		ended <- err
	}()
	select {
	case err := <-ended:
		return data, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (f *folder) read(name string, maxBytes int64) ([]byte, error) {
	root, _, err := f.open()
	if err != nil {
		return nil, err
	}
	defer root.Close()
	data, err := readFile(root, name, maxBytes)
	return data, f.explain(err)
}

func readFile(root *os.Root, name string, maxBytes int64) ([]byte, error) {
	file, err := root.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return readWithin(file, info.Size(), maxBytes)
}

func (f *folder) Put(ctx context.Context, name string, data []byte) error {
	root, err := f.openToWrite(ctx)
	if err != nil {
		return err
	}
	defer root.Close()
	return f.explain(put(root, name, data))
}

func put(root *os.Root, name string, data []byte) error {
	dir := path.Dir(name)
	if err := root.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	partial := path.Join(dir, rand.Text()+".partial")
	file, err := root.OpenFile(partial, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = root.Rename(partial, name)
	}
	if err != nil {
		return errors.Join(err, root.Remove(partial))
	}
	// Whoever made one of these directories may have died before it synced the one above.
	for ; name != "." && err == nil; name = path.Dir(name) {
		if file, err = root.Open(path.Dir(name)); err == nil {
			err = errors.Join(file.Sync(), file.Close())
		}
	}
	return err
}

func (f *folder) Swap(ctx context.Context, name string, old, data []byte) error {
	root, err := f.openToWrite(ctx)
	if err != nil {
		return err
	}
	defer root.Close()
	return f.explain(f.swap(ctx, root, name, old, data))
}

// swap holds a lock, which ends with the process.
func (f *folder) swap(ctx context.Context, root *os.Root, name string, old, data []byte) error {
	lock := flock.New(filepath.Join(f.path, lockName))
	if _, err := lock.TryLockContext(ctx, lockRetry); err != nil {
		return err
	}
	defer lock.Close()
	locked, err := lock.Stat()
	if own, _ := root.Stat(lockName); err != nil || !os.SameFile(locked, own) {
		return errors.Join(f.replaced(), err)
	}
	switch found, err := readFile(root, name, int64(len(old))); {
	case errors.Is(err, ErrTooLarge):
		return ErrChanged
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case !bytes.Equal(found, old):
		return ErrChanged
	}
	return put(root, name, data)
}

func (f *folder) List(context.Context) (map[string]int64, error) {
	root, _, err := f.open()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer root.Close()
	sizes, err := listSubfolders(root.FS())
	return sizes, f.explain(err)
}

func listSubfolders(root fs.FS) (map[string]int64, error) {
	dirs, err := fs.ReadDir(root, ".")
	if err != nil {
		return nil, err
	}
	sizes := map[string]int64{}
	for _, dir := range dirs {
		files, err := fs.ReadDir(root, dir.Name())
		// It may be a file, or a volume's lost+found.
		if err != nil && dir.IsDir() && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, file := range files {
			switch info, err := file.Info(); {
			case errors.Is(err, fs.ErrNotExist): // A prune has deleted it meanwhile.
			case err != nil:
				return nil, err
			case !file.IsDir():
				sizes[path.Join(dir.Name(), file.Name())] = info.Size()
			}
		}
	}
	return sizes, nil
}

func (f *folder) Delete(_ context.Context, name string) error {
	root, _, err := f.open()
	if err == nil {
		defer root.Close()
		err = f.explain(root.Remove(name))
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

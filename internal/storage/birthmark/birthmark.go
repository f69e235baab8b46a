// Package birthmark tells a node's own directory from a copy of its files.
//
// A birthmark is a small file that records what the file system says of that very file: when it was born, and its
// inode. Copying keeps the content but not those, so the birthmark of a copy does not fit its file.
//
// A restore over the existing files keeps their inodes. So the node replaces its birthmark by a new file at each start
// and stop, every few seconds in between, and whenever a backup has opened it (Watch). A backup's content then
// describes a file that is gone. The replacement is one rename, so that after a crash there is either the old birthmark
// or the new one, and both fit.
//
// The file lies in the Raft log's directory, because it is the log that must not go back, and the log may have a volume
// of its own. Programs that know nothing of birthmarks ignore it. model/copies.pml checks how a node uses it.
package birthmark

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Name is that of the file.
const Name = "birthmark"

// Origin says how far a store can be trusted not to be an old copy. The values are stored, and higher ones mean less trust.
type Origin uint8

const (
	// Own means that nothing shows the store to be a copy. It may still be a block-exact snapshot.
	Own Origin = iota
	// CatchingUp is a copy that has since saved the live catalog's view, but may still lack writes.
	CatchingUp
	// Copied is a copy that may know nothing of what the cluster has done since it was made.
	Copied
)

// ErrLost is returned with a usable File. The store then counts as Copied, since nothing shows that it is not.
var ErrLost = errors.New("it is missing or damaged, so the directory is taken for a copy")

// identity is what a file keeps through a reboot, a rename or a change of owner, and loses when it is copied.
// A field is 0 where the file system cannot promise that. The change time is no part of it, since chown alters that.
type identity struct{ Born, Inode, Handle, Volume uint64 }

// fits compares only what both sides know, since a new kernel may tell more of a file, or less.
func (i identity) fits(j identity) bool {
	agree := func(a, b uint64) bool { return a == b || a == 0 || b == 0 }
	return agree(i.Born, j.Born) && agree(i.Inode, j.Inode) && agree(i.Handle, j.Handle) && agree(i.Volume, j.Volume)
}

// content is stored in big-endian order, followed by its checksum.
type content struct {
	Identity identity
	Origin   Origin
}

func (c content) encode() []byte {
	data, _ := binary.Append(nil, binary.BigEndian, c) // It has a fixed size.
	return binary.BigEndian.AppendUint64(data, xxhash.Sum64(data))
}

func decode(data []byte) (c content, ok bool) {
	_, err := binary.Decode(data, binary.BigEndian, &c)
	return c, err == nil && string(c.encode()) == string(data)
}

// File is the birthmark of a directory that the caller has locked. It is safe for concurrent use.
type File struct {
	path string

	mu     sync.Mutex
	origin Origin
}

// Open judges the birthmark in a directory, and writes nothing. Unless one is required, a directory that has none
// counts as Own, since it is new or was written by an earlier release.
func Open(dir string, required bool) (*File, error) {
	f := &File{path: filepath.Join(dir, Name)}
	data, err := os.ReadFile(f.path)
	if missing := errors.Is(err, fs.ErrNotExist); missing && !required {
		return f, nil
	} else if err != nil && !missing {
		return nil, err
	}
	stored, ok := decode(data)
	if !ok {
		f.origin = Copied
		return f, fmt.Errorf("%s: %w", f.path, ErrLost)
	}
	actual, err := identify(f.path)
	if err != nil {
		return nil, err
	}
	if f.origin = stored.Origin; !stored.Identity.fits(actual) {
		f.origin = Copied
	}
	return f, nil
}

// Origin returns what Open found, or what was last set.
func (f *File) Origin() Origin {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.origin
}

// SetOrigin durably replaces the birthmark by one that fits, and records an origin.
func (f *File) SetOrigin(origin Origin) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.replace(origin)
}

// Renew durably replaces the birthmark, so that no earlier backup fits any more.
func (f *File) Renew() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.replace(f.origin)
}

// Blind reports whether the file system says nothing of the birthmark by which a copy would differ.
func (f *File) Blind() bool {
	actual, err := identify(f.path)
	return err == nil && actual == identity{}
}

func (f *File) replace(origin Origin) error {
	temp := f.path + ".tmp"
	// A file that a crash has left may be in a backup already, so it is not used again.
	if err := os.Remove(temp); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := f.create(temp, origin); err != nil {
		return err
	}
	if err := os.Rename(temp, f.path); err != nil {
		return err
	}
	f.origin = origin
	dir, err := os.Open(filepath.Dir(f.path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (f *File) create(path string, origin Origin) (err error) {
	// Anyone may read it, so that a node can after root has adopted its directory. It holds no secret.
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	_ = file.Chmod(0o644) // This overrides the umask. Some file systems have no modes.
	born, err := identify(path)
	if err != nil {
		return err
	}
	if _, err := file.Write(content{born, origin}.encode()); err != nil {
		return err
	}
	// rsync skips a file whose size and time, in whole seconds, are those of the backup. So no two birthmarks share a second.
	if last, err := os.Stat(f.path); err == nil && last.ModTime().Unix() >= time.Now().Unix()-1 {
		_ = os.Chtimes(path, time.Time{}, last.ModTime().Add(time.Second)) // Some file systems cannot set times.
	}
	return file.Sync()
}

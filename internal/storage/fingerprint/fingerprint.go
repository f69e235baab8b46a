// Package fingerprint tells a node's own directory from a copy of its files.
//
// A fingerprint is a small file that records what the file system says of that very file: when it was born, and its
// inode. Copying keeps the content but not those, so the fingerprint of a copy does not fit its file.
//
// A restore over the existing files keeps their inodes. So the node replaces its fingerprint by a new file at each start
// and stop, every few seconds in between, and whenever a backup has opened it (Watch). A backup's content then
// describes a file that is gone. The replacement is one rename, so that after a crash there is either the old fingerprint
// or the new one, and both fit.
//
// Three kinds of copy need more than that:
//
//	twin.go            one on a file system without birth times or lasting inodes
//	raftlog.Rewritten  one of the last seconds, which the node could not see being made
//	left.go            the original that a move has left behind, which tenure.go names if it has run since
//
// The file lies in the Raft log's directory, because it is the log that must not go back, and the log may have a volume
// of its own. Programs that know nothing of fingerprints ignore it. model/copies.pml checks how a node uses it.
package fingerprint

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/ledgerline/internal/storage/reread"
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

// Need says what it means if a directory has no fingerprint.
type Need uint8

const (
	// Unneeded is for a store that has no log to go back on. It counts as Own.
	Unneeded Need = iota
	// Required is for a store that was given one. It counts as Copied.
	Required
	// Spared is Required, for a store whose every fingerprint has had a spare, which may stand in for it.
	Spared
)

// identity is what a file keeps through a reboot, a rename or a change of owner, and loses when it is copied.
// A field is 0 where the file system cannot promise that. The change time is no part of it, since chown alters that.
type identity struct{ Born, Inode, Handle, Volume uint64 }

// fits compares only what both sides know, since a new kernel may tell more of a file, or less.
// If they have nothing in common, the file has gone to another file system.
func (i identity) fits(j identity) bool {
	agree := func(a, b uint64) bool { return a == b || a == 0 || b == 0 }
	same := func(a, b uint64) bool { return a == b && a != 0 }
	return (same(i.Born, j.Born) || same(i.Inode, j.Inode)) &&
		agree(i.Born, j.Born) && agree(i.Inode, j.Inode) && agree(i.Handle, j.Handle) && agree(i.Volume, j.Volume)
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

// File is the fingerprint of a directory that the caller has locked. It is safe for concurrent use.
type File struct {
	path string

	// identify is replaced by tests.
	identify func(path string) (identity, error)

	mu     sync.Mutex
	origin Origin
	// unproven says that the store counts as Copied until Prove has been called.
	unproven bool
	// original, unless empty, is of the fingerprint that a Copied one was made from.
	original identity
	// blind says that the last renewal found nothing to record.
	blind bool
	// adopted says that the operator vouches for the store.
	adopted bool
	// next, unless nil, is of the files that are ready to take the place of the fingerprint and its spare.
	next *prepared
}

type prepared struct {
	born   identity
	origin Origin
}

// Open judges the fingerprint in a directory, and writes nothing.
func Open(dir string, need Need) (*File, error) { return open(dir, need, identify) }

func open(dir string, need Need, identify func(string) (identity, error)) (*File, error) {
	f := &File{path: filepath.Join(dir, Name), identify: identify}
	data, err := os.ReadFile(f.path)
	if missing := errors.Is(err, fs.ErrNotExist); missing && need == Unneeded {
		return f, nil
	} else if err != nil && !missing && !reread.IsIOError(err) {
		return nil, err
	}
	stored, ok := decode(data)
	if !ok && need == Spared {
		stored, ok = f.readSpare()
		identify = func(string) (identity, error) { return stored.Identity, nil } // The spare has shown that it is no copy.
	}
	if !ok && reread.IsIOError(err) { // Without the spare, a bad sector cannot be told from storage that is away.
		return nil, err
	} else if !ok {
		f.origin = Copied
		return f, fmt.Errorf("%s: %w", f.path, ErrLost)
	}
	if err := f.judge(stored, need, identify); err != nil {
		return nil, err
	}
	// The machine's notes come last, since they take long to list, and a running node renews a fingerprint that has been read.
	if wasLeft(stored.Identity) || tenureHasEnded(filepath.Dir(f.path)) {
		f.origin = Copied
	}
	return f, nil
}

func (f *File) judge(stored content, need Need, identify func(string) (identity, error)) error {
	switch f.origin = stored.Origin; {
	case stored.Identity == identity{}: // Version 0.1.0 made no twins.
		f.unproven = true
	case stored.Identity == unsure:
		f.unproven = need != Unneeded
	case stored.Identity.isTwins():
		if fits, err := twinFits(filepath.Dir(f.path), stored.Identity); err != nil || fits {
			return err
		}
		f.unproven, f.original = true, stored.Identity
	default:
		if actual, err := identify(f.path); err != nil || stored.Identity.fits(actual) || stored.Identity == cmp.Or(actual, blind) {
			return err
		}
		f.origin, f.original = Copied, stored.Identity
	}
	return nil
}

// Unproven reports whether the files leave it open if the store is a copy. It counts as one until Prove is called,
// and for good once it is renewed.
func (f *File) Unproven() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.unproven
}

// Prove takes the caller's word that the log is the one which the node last wrote. The next renewal stores that.
func (f *File) Prove() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unproven = false
}

func (f *File) verdict() Origin {
	if f.unproven {
		return Copied
	}
	return f.origin
}

// Origin returns what Open found, or what was last set.
func (f *File) Origin() Origin {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.verdict()
}

// SetOrigin durably replaces the fingerprint by one that records an origin.
func (f *File) SetOrigin(origin Origin) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.replace(origin)
}

// Adopt sets the origin to Own, in a way that the next Open accepts on any file system. It is not for a node's own use.
func (f *File) Adopt() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.adopted = true
	return f.replace(Own)
}

// Renew durably replaces the fingerprint, so that no earlier backup fits any more.
func (f *File) Renew() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.replace(f.verdict())
}

// Erase durably empties the fingerprint in a directory, which then counts as a copy. Unlike SetOrigin, it needs no free block.
func Erase(dir string) error {
	path := filepath.Join(dir, Name)
	if err := errors.Join(os.RemoveAll(filepath.Join(dir, SpareName)), os.WriteFile(path, nil, 0o600)); err != nil {
		return err
	}
	return errors.Join(syncPath(path), syncPath(dir))
}

// Blind reports whether the file system has said nothing of the latest fingerprint by which a copy would differ.
func (f *File) Blind() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.blind
}

func (f *File) replace(origin Origin) error {
	dir := filepath.Dir(f.path)
	if origin == Own {
		if err := f.takeTenure(); err != nil {
			return err
		}
	}
	if origin != Copied && f.original != (identity{}) {
		if err := os.WriteFile(filepath.Join(dir, leftName(f.original)), nil, 0o600); err != nil {
			return err
		}
		f.original = identity{}
	}
	if f.next == nil || f.next.origin != origin || f.original != (identity{}) {
		if err := f.prepare(origin); err != nil {
			return err
		}
	}
	born := f.next.born
	f.next = nil
	for _, path := range []string{f.sparePath(), f.path} {
		if err := os.Rename(path+tempSuffix, path); err != nil {
			return err
		}
	}
	f.origin, f.unproven, f.blind = origin, false, born == blind || born == unsure
	if err := syncPath(dir); err != nil || !born.isTwins() {
		return err
	}
	return removeOthers(twinDir(dir, born.Volume), twinPrefix, twinName(born))
}

// Prepare makes and syncs the files of the next renewal, which then only has to rename them. A backup may have those
// files too, but under names that nobody reads.
func (f *File) Prepare() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.next != nil || f.original != (identity{}) {
		return nil
	}
	return f.prepare(f.verdict())
}

func (f *File) prepare(origin Origin) error {
	f.next = nil
	next := &prepared{origin: origin}
	var mark content
	err := createTemp(f.path, func(temp string) (data []byte, err error) {
		next.born, err = f.identifyNew(temp)
		// A copy goes on naming its original until it takes that one's place, however often it restarts.
		mark = content{cmp.Or(f.original, next.born), origin}
		return mark.encode(), err
	})
	if err != nil {
		return err
	}
	if err := f.prepareSpare(mark); err != nil {
		return err
	}
	f.next = next
	return nil
}

func (f *File) identifyNew(path string) (born identity, err error) {
	if born, err = f.identify(path); err == nil && born == (identity{}) {
		born, err = makeTwin(filepath.Dir(path))
	}
	if f.adopted && (born == unsure || born.Volume == farVolume) { // The node may run as another user, or on another machine.
		born = blind
	}
	return born, err
}

const tempSuffix = ".tmp"

// createTemp makes and syncs the file that is to take a path's place. Its content may depend on that very file.
func createTemp(path string, fill func(temp string) ([]byte, error)) (err error) {
	temp := path + tempSuffix
	// A file that a crash has left may be in a backup already, so it is not used again.
	if err := os.Remove(temp); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// Anyone may read it, so that a node can after root has adopted its directory. It holds no secret.
	file, err := os.OpenFile(temp, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	_ = file.Chmod(0o644) // This overrides the umask. Some file systems have no modes.
	data, err := fill(temp)
	if err != nil {
		return err
	}
	if _, err := file.Write(data); err != nil {
		return err
	}
	if last, err := os.Stat(path); err == nil && last.ModTime().Unix() >= time.Now().Unix()-1 {
		_ = os.Chtimes(temp, time.Time{}, nextSecond(last.ModTime(), time.Now())) // Some file systems cannot set times.
	}
	return file.Sync()
}

// nextSecond keeps fingerprints from sharing a second, since rsync skips a file whose size and time, in whole seconds,
// are those of the backup. Renewals at every sync would run ahead without end, so they begin again after a year's worth.
func nextSecond(last, now time.Time) time.Time {
	if last.After(now.AddDate(1, 0, 0)) {
		return now
	}
	return last.Add(time.Second)
}

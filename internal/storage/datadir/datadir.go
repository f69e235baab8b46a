// Package datadir owns a node's directory: who may use it, whose it is, and
// whether it is whole.
//
//	LOCK            held while a node runs
//	identity.json   the format and the store; once it has joined, its cluster and node id
//	view            the node's copy of the catalog
//	*.copy          of each of those two, from which Open and LoadView repair the other
//	log/  data/     the Raft log and the storage engine, each with a label that names the store
//	log/birthmark   shows whether the directory is a copy (package fingerprint)
//	log.end         how far the Raft log has got
//	data.new/       what a salvage that is under way has taken out of data/
//	data.damaged/   what is left of an engine that had to be salvaged, until its replicas are whole again
//	replaced-*/     stores that have been set aside, which only an operator deletes (aside.go)
//	INIT            permission to begin a cluster (permission.go)
//	LOSS            the name of a loss that an operator has yet to accept (loss.go)
//
// Joining writes the view, then makes the log and the data, and only then names
// the cluster in the identity. So a crash leaves either a blank directory, of which
// no replica has used anything, or one that should have all its parts.
package datadir

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/sys/durable"
)

const (
	lockFile     = "LOCK"
	identityFile = "identity.json"
	viewFile     = "view"
	logDir       = "log"
	logEndFile   = "log.end"
	dataDir      = "data"
	salvagedDir  = "data.new"
	damagedDir   = "data.damaged"
	checksumSize = 8

	// remedy is the advice for damage that a node cannot repair.
	remedy = "restore them from a backup, or move the directory aside and start the node on an empty one; " +
		"keep the old one until `ledgerline status --check` passes, since it may hold the last copy of a shard"
)

// Identity says whose a directory is. Cluster and Node are 0 while it is blank.
type Identity struct {
	// Format is the newest data format that anything in the directory may be in.
	Format  uint32     `json:"format"`
	Name    string     `json:"name"`
	Store   uint64     `json:"store,string"`
	Cluster uint64     `json:"cluster,string"`
	Node    api.NodeID `json:"node"`
	// Checksum is that of the other fields.
	Checksum uint64 `json:"checksum,string"`
}

func (i Identity) sum() uint64 {
	i.Checksum = 0
	text, _ := json.Marshal(i) // It has only numbers and strings.
	return xxhash.Sum64(text)
}

// Dir is a directory that this process has locked.
type Dir struct {
	Identity
	// Created says that Open made the store.
	Created bool
	// Damage lists what has been found wrong, and has not kept the directory from being used.
	Damage []error
	dir    string
	lock   *flock.Flock
	// opened is the directory itself. While it is open, no other takes its inode.
	opened *os.File
}

// Open locks a named node's directory, syncs what it holds, and makes it a blank one if it is new.
func Open(dir, name string) (*Dir, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	f := &Dir{dir: dir, lock: flock.New(filepath.Join(dir, lockFile))}
	if locked, err := f.lock.TryLock(); err != nil {
		return nil, fmt.Errorf("lock directory %s: %w", dir, err)
	} else if !locked {
		return nil, fmt.Errorf("directory %s is in use by another node", dir)
	}
	var err error
	if f.opened, err = os.Open(dir); err == nil {
		err = syncInherited(vfs.Default, f.Absolute())
	}
	if err == nil {
		err = f.load(name)
	}
	if err != nil {
		f.Close()
		return nil, fmt.Errorf("directory %s: %w", dir, err)
	}
	return f, nil
}

// Close unlocks the directory.
func (f *Dir) Close() { _, _ = f.opened.Close(), f.lock.Close() }

// IsInPlace reports whether the directory that was opened is still under its path, and has not been emptied.
func (f *Dir) IsInPlace() bool {
	held, err := f.opened.Stat()
	named, _ := os.Stat(f.dir)
	return err == nil && os.SameFile(held, named) && (f.has(identityFile) || f.has(identityFile+copySuffix))
}

// Blank reports whether the directory has yet to join a cluster.
func (f *Dir) Blank() bool { return f.Cluster == 0 }

// Absolute returns the directory's full path.
func (f *Dir) Absolute() string {
	abs, _ := filepath.Abs(f.dir) // It fails only without a working directory, and then so has Open.
	return abs
}

// LogDir is where the Raft log lives.
func (f *Dir) LogDir() string { return f.path(logDir) }

// DataDir is where the storage engine lives.
func (f *Dir) DataDir() string { return f.path(dataDir) }

// DamagedDir is where a damaged storage engine is set aside.
func (f *Dir) DamagedDir() string { return f.path(damagedDir) }

// Join makes the directory a cluster's for good. Its view, log and data must exist.
func (f *Dir) Join(cluster uint64, node api.NodeID) error {
	f.Cluster, f.Node = cluster, node
	return f.saveIdentity()
}

// SaveView durably replaces the copy of the catalog. A new data format goes into
// the identity first, which is all that an older program reads before it refuses the directory.
func (f *Dir) SaveView(whole *api.Delta) error {
	if whole.Format > f.Format {
		if err := version.Known.Check(whole.Format); err != nil {
			return fmt.Errorf("the cluster's %w", err)
		}
		f.Format = whole.Format
		if err := f.saveIdentity(); err != nil {
			return err
		}
	}
	data, err := whole.MarshalVT()
	if err != nil {
		return err
	}
	return f.replaceTwice(viewFile, binary.BigEndian.AppendUint64(data, xxhash.Sum64(data)))
}

// LoadView returns what SaveView last saved.
func (f *Dir) LoadView() (*api.Delta, error) {
	var whole *api.Delta
	var newest uint64 // The original is never the older of the two.
	err := f.readEither(viewFile, func(data []byte) bool {
		end := len(data) - checksumSize
		whole = &api.Delta{}
		sound := end >= 0 && xxhash.Sum64(data[:end]) == binary.BigEndian.Uint64(data[end:]) &&
			whole.UnmarshalVTUnsafe(data[:end]) == nil && whole.Cluster == f.Cluster && whole.Version >= newest
		if sound {
			newest = whole.Version
		}
		return sound
	})
	if err != nil {
		return nil, fmt.Errorf("directory %s: %w", f.dir, err)
	}
	return whole, nil
}

func (f *Dir) load(name string) error {
	if _, err := os.Stat(f.path(retiringDir)); err == nil {
		if _, err := f.finishRetiring(); err != nil {
			return err
		}
	}
	if !f.has(identityFile) && !f.has(identityFile+copySuffix) {
		return f.create(name)
	}
	var otherFormat uint32
	var otherName string
	var joined bool // The original is never the older of the two.
	err := f.readEither(identityFile, func(text []byte) bool {
		f.Identity = Identity{}
		err := json.Unmarshal(text, &f.Identity)
		// Earlier releases gave every new directory format 3, until it joined.
		known := version.Known.Check(f.Format) == nil || f.Format == version.Format3 && f.Blank()
		if !known {
			otherFormat = max(otherFormat, f.Format)
		}
		if err != nil || !known || f.Checksum != f.sum() || joined && f.Blank() {
			return false
		}
		if f.Name != name && name != anyName {
			otherName = f.Name
			return false
		}
		joined = !f.Blank()
		return true
	})
	switch {
	case err != nil && otherFormat != 0:
		return fmt.Errorf("it has data format %d, and is left as it is: %w", otherFormat, version.Known.Check(otherFormat))
	case err != nil && otherName != "":
		return fmt.Errorf("it belongs to node %q, not %q; check --dir and --name", otherName, name)
	case err != nil:
		return err
	case !f.Blank() && !f.has(dataDir):
		f.Damage = append(f.Damage, fmt.Errorf("%s is missing or empty", f.DataDir()))
	}
	return f.checkLabels()
}

func (f *Dir) create(name string) error {
	if f.has(logDir) || f.has(dataDir) {
		return fmt.Errorf("it has data but neither %s nor its copy; %s", identityFile, remedy)
	}
	f.Identity = Identity{Format: version.Known.Oldest, Name: name, Store: RandomID()}
	f.Created = true
	if err := f.saveIdentity(); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(filepath.Clean(f.dir)))
}

// RandomID draws an id for a store, a run or a cluster. It is never 0.
func RandomID() uint64 { return max(rand.Uint64(), 1) }

// has reports whether a part is a file, or a directory with something in it. One that the disk fails to show may be.
func (f *Dir) has(part string) bool {
	info, err := os.Stat(f.path(part))
	if err != nil || !info.IsDir() {
		return !errors.Is(err, os.ErrNotExist)
	}
	entries, err := os.ReadDir(f.path(part))
	return err != nil || len(entries) > 0
}

func (f *Dir) saveIdentity() error {
	f.Checksum = f.sum()
	text, err := json.MarshalIndent(f.Identity, "", "  ")
	if err != nil {
		return err
	}
	return f.replaceTwice(identityFile, append(text, '\n'))
}

// replace writes a file so that a crash leaves the old one or the new one.
func (f *Dir) replace(name string, data []byte) error {
	temp, err := os.OpenFile(f.path(name+".tmp"), os.O_CREATE|os.O_WRONLY|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = temp.Write(data)
	if err = errors.Join(err, temp.Sync(), temp.Close()); err != nil {
		return err
	}
	if err := os.Rename(temp.Name(), f.path(name)); err != nil {
		return err
	}
	return durable.SyncDir(f.dir)
}

func (f *Dir) path(name string) string { return filepath.Join(f.dir, name) }

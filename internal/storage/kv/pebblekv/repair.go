package pebblekv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble cannot go on with a damaged table: every compaction that meets it fails. So a read that finds
// one leaves a note, and the next Open salvages. It copies each space that can be read from end to
// end into a new engine, and sets the old one aside. A space is thus whole or absent, never in part.
//
// The note moves with the old files, so a crash before that begins the salvage again. After it, Dir is
// missing until the new engine has been given its name, which the next Open would then do.

const (
	damagedFile = "DAMAGED"
	newSuffix   = ".new"
)

// Open opens the engine in a directory, or creates it. It repairs what damage it finds, or has been left a note of.
func Open(cfg Config) (*Engine, error) {
	cfg.FS, cfg.Log = cmp.Or(cfg.FS, vfs.Default), cmp.Or(cfg.Log, slog.Default())
	cfg.DamagedDir = cmp.Or(cfg.DamagedDir, cfg.Dir+".damaged")
	r := &repair{Config: cfg}
	if err := r.finishSalvage(); err != nil {
		return nil, err
	}
	e, err := r.open()
	if errors.Is(err, ErrCorrupt) {
		r.damage = append(r.damage, err)
		if err := r.salvage(); err != nil {
			return nil, fmt.Errorf("salvaging the data in %s, which needs room for a copy of it: %w", cfg.Dir, err)
		}
		e, err = r.open()
	}
	if err != nil {
		return nil, err
	}
	e.damage = r.damage
	e.crew.Go(e.reclaim)
	return e, nil
}

// Damage lists what Open has repaired.
func (e *Engine) Damage() []error { return e.damage }

// isDamage tells files that have changed from a disk that is full, or may not be used.
func isDamage(err error) bool {
	var path *fs.PathError
	unreadable := errors.As(err, &path) && path.Op == "read" && errors.Is(err, syscall.EIO)
	return unreadable || pebble.IsCorruptionError(err) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// A repair is one Open.
type repair struct {
	Config
	damage []error
}

func (r *repair) path(name string) string { return r.FS.PathJoin(r.Dir, name) }

func (r *repair) note(format string, args ...any) {
	r.damage = append(r.damage, fmt.Errorf("%s: %s", r.Dir, fmt.Sprintf(format, args...)))
}

func (r *repair) exists(path string) bool {
	_, err := r.FS.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

func (r *repair) open() (*Engine, error) {
	if err := r.restoreMetadata(); err != nil {
		return nil, err
	}
	if note, err := readFile(r.FS, r.path(damagedFile)); err == nil {
		return nil, fmt.Errorf("the last run found the data %w: %s", ErrCorrupt, note)
	}
	e, err := open(r.Config, func(*pebble.Options) {})
	// Pebble has no kind of error for a table that is missing or has another size. What the system did not refuse is damage.
	var refusal syscall.Errno
	if err != nil && !errors.Is(err, ErrCorrupt) && (!errors.As(err, &refusal) || refusal == syscall.ENOENT) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return e, err
}

func (r *repair) salvage() error {
	r.Log.Error("the data is damaged; copying all that is sound", "dir", r.Dir)
	fresh := r.Config
	fresh.Dir += newSuffix
	to, err := open(fresh, func(*pebble.Options) {})
	if err != nil {
		return err
	}
	err = r.copySpaces(to)
	if err := errors.Join(err, to.Close()); err != nil {
		return err
	}
	// The first is kept, since it has the most. Later ones take each other's place.
	aside := r.FS.PathJoin(r.DamagedDir, "first")
	if r.exists(aside) {
		aside = r.FS.PathJoin(r.DamagedDir, "latest")
	}
	if err := errors.Join(r.FS.MkdirAll(r.DamagedDir, 0o750), r.FS.RemoveAll(aside), syncDir(r.FS, r.FS.PathDir(r.Dir))); err != nil {
		return err
	}
	if err := rename(r.FS, r.Dir, aside); err != nil {
		return err
	}
	return r.finishSalvage()
}

// finishSalvage puts a new engine in its place, or deletes one that a crash has left unfinished.
func (r *repair) finishSalvage() error {
	switch fresh := r.Dir + newSuffix; {
	case !r.exists(fresh):
		return nil
	case r.exists(r.Dir):
		return r.FS.RemoveAll(fresh)
	default:
		return rename(r.FS, fresh, r.Dir)
	}
}

func (r *repair) copySpaces(to *Engine) error {
	options := pebble.Options{
		FS: r.FS, ReadOnly: true, DisableWAL: true, Logger: logger{to},
		EventListener: &pebble.EventListener{BackgroundError: func(error) {}, DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}
	from, err := pebble.Open(r.Dir, options.Clone())
	if err != nil {
		options.FS, options.DisableConsistencyCheck = withoutMisfits{r.FS, err.Error()}, true
		from, err = pebble.Open(r.Dir, &options)
	}
	if err != nil {
		r.Log.Error("none of the data can be read", "error", err.Error())
		return nil
	}
	for id, ok := nextSpace(from, 0); ok; id, ok = nextSpace(from, id+1) {
		if err := copySpace(from, to, id); err != nil {
			r.Log.Error("the state of a replica cannot be read", "space", id, "error", err.Error())
			to.Drop(id)
		}
		if id == math.MaxUint64 {
			break
		}
	}
	return from.Close()
}

// withoutMisfits refuses to open the tables that have another size than the MANIFEST says. Such a file may be a sound
// table that belongs elsewhere, and the keys of the right one would then be missed with no error.
type withoutMisfits struct {
	vfs.FS
	// complaint is that of Pebble's consistency check, which has no other way to name them.
	complaint string
}

func (f withoutMisfits) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.Contains(f.complaint, "size mismatch ("+path+")") {
		return nil, fmt.Errorf("%s is %w: it has the wrong size", path, ErrCorrupt)
	}
	return f.FS.Open(path, options...)
}

// nextSpace returns the first space from an id on that begins with a readable key.
func nextSpace(db *pebble.DB, from uint64) (id uint64, ok bool) {
	seek := func(at uint64) (readable bool) {
		it, err := db.NewIter(&pebble.IterOptions{LowerBound: storedKey(nil, at, nil)})
		if err != nil {
			return false
		}
		ok = it.First()
		if ok {
			id = binary.BigEndian.Uint64(it.Key())
		}
		return it.Close() == nil
	}
	// Ever longer steps get past the damage, and bisecting the last of them finds where it ends.
	bad, good := from, from
	for step := uint64(1); !seek(good); step += step/8 + 1 {
		if good == math.MaxUint64 {
			return 0, false
		}
		bad, good = good, good+min(step, math.MaxUint64-good)
	}
	for good-bad > 1 {
		if middle := bad + (good-bad)/2; seek(middle) {
			good = middle
		} else {
			bad = middle
		}
	}
	readable := seek(good)
	return id, ok && readable
}

func copySpace(from *pebble.DB, to *Engine, id uint64) error {
	keys, _ := storedRange(id, nil, nil)
	it, err := from.NewIter(&pebble.IterOptions{LowerBound: keys.lower, UpperBound: keys.upper})
	if err != nil {
		return err
	}
	filler := to.Fill(id)
	defer filler.Close()
	for ok := it.First(); ok; ok = it.Next() {
		value, err := it.ValueAndErr()
		if err != nil {
			return errors.Join(err, it.Close())
		}
		filler.Add(it.Key()[prefixBytes:], value)
	}
	if err := it.Close(); err != nil {
		return err
	}
	filler.Flush()
	return nil
}

func readFile(files vfs.FS, path string) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

// writeFile writes a file so that a crash leaves the old one or the new one.
func writeFile(files vfs.FS, path string, data []byte) error {
	temporary := files.PathJoin(files.PathDir(path), "new-"+files.PathBase(path))
	file, err := files.Create(temporary, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(bytes.Clone(data))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return rename(files, temporary, path)
}

func rename(files vfs.FS, from, to string) error {
	if err := files.Rename(from, to); err != nil {
		return err
	}
	return errors.Join(syncDir(files, files.PathDir(to)), syncDir(files, files.PathDir(from)))
}

func syncDir(files vfs.FS, path string) error {
	dir, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

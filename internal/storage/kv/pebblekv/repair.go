package pebblekv

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"regexp"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble cannot go on with a damaged table: every compaction that meets it fails. So a read that finds
// one leaves a note, and the next Open salvages. It copies each space that can be read from end to
// end into a new engine, and sets the old one aside. A space is thus whole or absent, never in part.
//
// A disk may have no room for two engines, so each old table is deleted once all that it holds has been
// copied. Only those that touch a damaged space are left. A second note says how far the copy has got, and is
// durable before any table goes, so a crash goes on from there. The notes move with the old files. After that,
// Dir is missing until the new engine has been given its name, which the next Open would then do.

const (
	damagedFile = "DAMAGED"
	// unreadableFile names a file of which a read has failed.
	unreadableFile = "UNREADABLE"
	copiedFile     = "COPIED"
	newSuffix      = ".new"
)

// Open opens the engine in a directory, or creates it. It repairs what damage it finds, or has been left a note of.
func Open(cfg Config) (*Engine, error) {
	cfg.FS, cfg.Log = cmp.Or(cfg.FS, vfs.Default), cmp.Or(cfg.Log, slog.Default())
	cfg.DamagedDir = cmp.Or(cfg.DamagedDir, cfg.Dir+".damaged")
	r := &repair{Config: cfg}
	if err := r.finishSalvage(); err != nil {
		return nil, err
	}
	// Unfinished tables go first. One of them may have taken the last of the room, and every later step needs some.
	if err := errors.Join(r.FS.RemoveAll(r.path(fillDir)), r.FS.RemoveAll(r.FS.PathJoin(r.Dir+newSuffix, fillDir))); err != nil {
		return nil, err
	}
	if err := r.retryFailedRead(); err != nil {
		return nil, err
	}
	e, err := r.open()
	if errors.Is(err, ErrCorrupt) {
		r.damage = append(r.damage, err)
		if err := r.salvage(); err != nil {
			return nil, fmt.Errorf("salvaging the data in %s, which needs room for a copy of its largest shard: %w", cfg.Dir, err)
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

// isDamage tells files that have changed from a disk that fails, is full, or may not be used.
func isDamage(err error) bool {
	cutShort := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
	return !isRefusal(err) && (cutShort || pebble.IsCorruptionError(err))
}

// isRefusal reports whether the system could not or would not use a file, which says nothing about what is in it.
func isRefusal(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && errno != syscall.ENOENT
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

// retryFailedRead reads all of the file at which the last run stopped. Without that, a node with a bad sector would
// start, take the lead of shards and stop again, over and over, and never be away for long enough to be replaced.
func (r *repair) retryFailedRead() error {
	name, err := readFile(r.FS, r.path(unreadableFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	names, err := r.FS.List(r.Dir)
	if slices.Contains(names, string(name)) {
		_, err = readFile(r.FS, r.path(string(name)))
	}
	if err != nil {
		return err
	}
	return r.FS.Remove(r.path(unreadableFile))
}

func (r *repair) open() (*Engine, error) {
	if err := r.restoreMetadata(); err != nil {
		return nil, err
	}
	if note, err := readFile(r.FS, r.path(damagedFile)); err == nil {
		return nil, fmt.Errorf("the last run found the data %w: %s", ErrCorrupt, note)
	}
	if r.exists(r.path(copiedFile)) {
		return nil, fmt.Errorf("the last run did not finish salvaging the data, which is %w", ErrCorrupt)
	}
	e, err := open(r.Config, func(*pebble.Options) {})
	// Pebble has no kind of error for a table that is missing or has another size. What the system did not refuse is damage.
	var refusal syscall.Errno
	if err != nil && !errors.Is(err, ErrCorrupt) && (!errors.As(err, &refusal) || refusal == syscall.ENOENT) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return e, err
}

// checkAccess keeps a salvage from leaving out, as damaged, a file that it may not open.
func (r *repair) checkAccess() error {
	names, err := r.FS.List(r.Dir)
	for _, name := range names {
		file, openErr := r.FS.Open(r.path(name))
		if openErr == nil {
			_ = file.Close() // Nothing was written.
		} else if isRefusal(openErr) {
			return openErr
		}
	}
	return err
}

func (r *repair) salvage() error {
	if err := r.checkAccess(); err != nil {
		return err
	}
	r.Log.Error("the data is damaged; copying all that is sound", "dir", r.Dir)
	fresh := r.Config
	fresh.Dir += newSuffix
	to, err := open(fresh, func(*pebble.Options) {})
	if err != nil {
		if errors.Is(err, ErrCorrupt) { // The next start begins anew.
			err = errors.Join(err, r.FS.RemoveAll(r.path(copiedFile)))
		}
		return err
	}
	err = r.copySpaces(to)
	if err := errors.Join(err, to.Close()); err != nil {
		return err
	}
	if r.AddToRemains != nil {
		if err := r.AddToRemains(r.Dir); err != nil {
			return err
		}
	}
	// Each may have the last of another space, so none takes another's place.
	number := 1
	for r.exists(r.asideDir(number)) {
		number++
	}
	aside := r.asideDir(number)
	if err := errors.Join(r.FS.MkdirAll(r.DamagedDir, 0o750), syncDir(r.FS, r.FS.PathDir(r.Dir))); err != nil {
		return err
	}
	if err := rename(r.FS, r.Dir, aside); err != nil {
		return err
	}
	return r.finishSalvage()
}

// asideDir is where the files are that the salvage with a number has set aside.
func (r *repair) asideDir(number int) string {
	if number == 1 {
		return r.FS.PathJoin(r.DamagedDir, "first")
	}
	return r.FS.PathJoin(r.DamagedDir, fmt.Sprint(number))
}

// finishSalvage puts a new engine in its place, or deletes one that a crash has left with nothing that counts.
func (r *repair) finishSalvage() error {
	switch fresh := r.Dir + newSuffix; {
	case !r.exists(fresh), r.exists(r.path(copiedFile)):
		return nil
	case r.exists(r.Dir):
		return r.FS.RemoveAll(fresh)
	default:
		return rename(r.FS, fresh, r.Dir)
	}
}

func (r *repair) copySpaces(to *Engine) error {
	next := r.copiedBefore()
	for _, id := range to.Spaces() {
		if id >= next {
			to.Drop(id)
		}
	}
	files, old := &badBlocksFS{FS: r.FS}, &repair{Config: r.Config}
	old.FS = files
	// From soundFrom up to next, every read has succeeded.
	for soundFrom, more := next, true; more; {
		from, err := old.openDamaged(to)
		if isRefusal(err) {
			return err
		} else if err != nil {
			r.Log.Error("none of the data can be read", "error", err.Error())
			return nil
		}
		var copied []string
		for more && len(copied) == 0 {
			id, skipped, found := nextSpace(from, files, next)
			if !found {
				return from.Close()
			}
			if skipped {
				soundFrom = id
			}
			next, more = id+1, id < math.MaxUint64
			if err := r.copySpace(from, to, id); isRefusal(err) || errors.Is(err, context.Canceled) {
				return errors.Join(err, from.Close())
			} else if err != nil {
				r.Log.Error("the state of a replica cannot be read", "space", id, "error", err.Error())
				to.Drop(id)
				soundFrom = next
			} else if more {
				copied = r.tablesWithin(from, soundFrom, id)
			}
		}
		// A file gives its space back only once it is closed.
		if err := errors.Join(from.Close(), r.deleteCopied(to, next, copied)); err != nil {
			return err
		}
	}
	return nil
}

func (r *repair) openDamaged(to *Engine) (*pebble.DB, error) {
	options := pebble.Options{
		FS: oneFormatFS{r.FS}, ReadOnly: true, DisableWAL: true, Logger: logger{to},
		EventListener: &pebble.EventListener{BackgroundError: func(error) {}, DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}
	db, err := pebble.Open(r.Dir, options.Clone())
	if err != nil && !isRefusal(err) {
		options.FS, options.DisableConsistencyCheck = withoutMisfits{options.FS, misfits(err)}, true
		return pebble.Open(r.Dir, &options)
	}
	return db, err
}

// copiedBefore returns the space with which a salvage that was cut short goes on. Without a sound note it begins anew.
func (r *repair) copiedBefore() (space uint64) {
	note, _ := readFile(r.FS, r.path(copiedFile))
	if len(note) != 16 || !bytes.Equal(note[:8], note[8:]) {
		return 0
	}
	return binary.BigEndian.Uint64(note)
}

// tablesWithin returns the files that are still there, and hold keys only of the spaces from first to last.
func (r *repair) tablesWithin(db *pebble.DB, first, last uint64) (paths []string) {
	levels, _ := db.SSTables() // Without options it reads nothing.
	within := map[string]bool{}
	for _, table := range slices.Concat(levels...) {
		path := r.path(table.BackingSSTNum.String() + ".sst")
		others, shared := within[path] // Several tables may be parts of one file.
		lowest, highest := binary.BigEndian.Uint64(table.Smallest.UserKey), binary.BigEndian.Uint64(table.Largest.UserKey)
		within[path] = first <= lowest && highest <= last && (others || !shared)
	}
	for path, copied := range within {
		if copied && r.exists(path) {
			paths = append(paths, path)
		}
	}
	return paths
}

func (r *repair) deleteCopied(to *Engine, next uint64, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	to.Flush()
	note := binary.BigEndian.AppendUint64(nil, next)
	if err := errors.Join(syncDir(r.FS, r.FS.PathDir(r.Dir)), writeFile(r.FS, r.path(copiedFile), append(note, note...))); err != nil {
		return err
	}
	for _, path := range paths {
		if err := r.FS.Remove(path); err != nil {
			return err
		}
	}
	return syncDir(r.FS, r.Dir)
}

var misfitPattern = regexp.MustCompile(`\bL\d: (\d+): `)

// misfits returns the tables that are missing, or have another size than the MANIFEST says.
// Pebble names them only in the text of its consistency check's error.
func misfits(complaint error) (names []string) {
	for _, match := range misfitPattern.FindAllStringSubmatch(complaint.Error(), -1) {
		names = append(names, match[1]+".sst")
	}
	return names
}

// withoutMisfits refuses to open some tables. One of the wrong size may be a sound table that belongs elsewhere,
// and the keys of the right one would be missed with no error. It lists them all, or Pebble would describe no table.
type withoutMisfits struct {
	vfs.FS
	names []string
}

func (f withoutMisfits) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if slices.Contains(f.names, f.PathBase(path)) {
		return nil, fmt.Errorf("%s is %w: it is missing, or has the wrong size", path, ErrCorrupt)
	}
	return f.FS.Open(path, options...)
}

func (f withoutMisfits) List(dir string) ([]string, error) {
	names, err := f.FS.List(dir)
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(names, f.names)))), err
}

// nextSpace returns the first space from an id on that begins with a readable key, and whether it had to pass damage for that.
func nextSpace(db *pebble.DB, files *badBlocksFS, from uint64) (id uint64, skipped, ok bool) {
	seek := func(at uint64) (readable bool) {
		key, err := firstKey(db, storedKey(nil, at, nil), nil)
		if ok = key != nil; ok {
			id = binary.BigEndian.Uint64(key)
		}
		files.note(err)
		return err == nil
	}
	// Ever longer steps get past the damage, and bisecting the last of them finds where it ends.
	bad, good := from, from
	for step := uint64(1); !seek(good); step += step/8 + 1 {
		if good == math.MaxUint64 {
			return 0, true, false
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
	return id, good != from, ok && readable
}

func (r *repair) copySpace(from *pebble.DB, to *Engine, id uint64) error {
	keys, _ := storedRange(id, nil, nil)
	it, err := from.NewIter(&pebble.IterOptions{LowerBound: keys.lower, UpperBound: keys.upper})
	if err != nil {
		return err
	}
	filler := to.Fill(id)
	defer filler.Close()
	for ok := it.First(); ok; ok = it.Next() {
		value, err := it.ValueAndErr()
		if r.Interrupted != nil && r.Interrupted() {
			err = context.Canceled
		}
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

package pebblekv

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"math/big"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A salvage leaves a space out whole, since no replica can run on part of a state. But one bad block spoils only
// a range of keys, and the rest may be the last copy. This file reads that rest, for a store on which no node will run.

// searchBytes is how much of a key tells where a damaged range ends. Keys that agree further are lost with it.
const searchBytes = 80

// Inspect reads all of an engine that is closed, so that Open repairs at once what a later read would have failed on.
func Inspect(cfg Config) error {
	cfg.FS = cmp.Or(cfg.FS, vfs.Default)
	r := &repair{Config: cfg}
	db, err := r.openDamaged(&Engine{cfg: cfg})
	if err != nil {
		return nil //nolint:nilerr // Open finds that too.
	}
	_, readErr := visitFrom(db, &pebble.IterOptions{}, func(_, _ []byte) {})
	if err := db.Close(); err != nil || readErr == nil {
		return err
	}
	return writeFile(cfg.FS, r.path(damagedFile), []byte(readErr.Error()))
}

// CopyRemains copies, into a new space, the keys of a space that can still be read in the files that were set aside in a directory,
// which is or once was the DamagedDir. Each has its latest value: where any table is unreadable, the older values under it are left out too.
// Each salvage may have left some. It returns the first copy that is wanted, or 0.
func (e *Engine) CopyRemains(id uint64, dir string, wanted func(space uint64) bool) (space uint64, err error) {
	names, err := e.cfg.FS.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	// The latest comes first. An earlier one may have parts of the space from when it was sound, and has lost the others.
	for number := len(names); number > 0; number-- {
		r := &repair{Config: e.cfg}
		files := &badBlocksFS{FS: r.FS}
		r.FS, r.DamagedDir = files, dir
		r.Dir = r.asideDir(number)
		db, openErr := r.openDamaged(e)
		if openErr != nil {
			continue
		}
		// The ids of replicas' spaces are odd, so this is not one that a log names and the engine has lost.
		to := uint64(2)
		for taken := e.Spaces(); slices.Contains(taken, to); {
			to += 2
		}
		found := e.copyReadable(db, files, id, to)
		if err = errors.Join(err, db.Close()); found && wanted(to) {
			return to, err
		}
	}
	return 0, err
}

func (e *Engine) copyReadable(from *pebble.DB, files *badBlocksFS, id, to uint64) (found bool) {
	keys, _ := storedRange(id, nil, nil)
	filler := e.Fill(to)
	defer filler.Close()
	for at := keys.lower; at != nil; {
		last, err := visitFrom(from, &pebble.IterOptions{LowerBound: at, UpperBound: keys.upper}, func(key, value []byte) {
			filler.Add(key[prefixBytes:], value)
			found = true
		})
		if err == nil {
			break
		}
		if last != nil {
			at = last
		}
		at = pastDamage(from, files, at, keys.upper)
	}
	filler.Flush()
	return found
}

// visitFrom returns the last key that it has visited, if any.
func visitFrom(db *pebble.DB, bounds *pebble.IterOptions, visit func(key, value []byte)) (last []byte, err error) {
	it, err := db.NewIter(bounds)
	if err != nil {
		return nil, err
	}
	for ok := it.First(); ok; ok = it.Next() {
		value, err := it.ValueAndErr()
		if err != nil {
			return last, errors.Join(err, it.Close())
		}
		visit(it.Key(), value)
		last = append(last[:0], it.Key()...)
	}
	return last, it.Close()
}

// pastDamage returns a place after a key at which reading works again, or nil if there is none before the end.
// It takes keys for numbers. Ever longer steps get past the damage, and bisecting the last of them finds where it ends.
func pastDamage(db *pebble.DB, files *badBlocksFS, after, end []byte) []byte {
	number := func(key []byte) *big.Int {
		return new(big.Int).SetBytes(slices.Concat(key, make([]byte, searchBytes))[:searchBytes])
	}
	key := func(n *big.Int) []byte { return bytes.TrimRight(n.FillBytes(make([]byte, searchBytes)), "\x00") }
	limit := number(end)
	// It also returns the first key from there on, which is nil at the end.
	probe := func(n *big.Int) (first []byte, readable bool) {
		if n.Cmp(limit) >= 0 {
			return nil, true
		}
		it, err := db.NewIter(&pebble.IterOptions{LowerBound: key(n), UpperBound: end})
		if err != nil {
			return nil, false
		}
		if it.First() {
			first = bytes.Clone(it.Key())
		}
		err = it.Close()
		files.note(err)
		return first, err == nil
	}
	bad, good := number(after), new(big.Int)
	var first []byte
	for step := big.NewInt(1); ; step.Lsh(step, 4) {
		var readable bool
		if first, readable = probe(good.Add(bad, step)); readable {
			break
		}
		bad.Set(good)
	}
	for {
		middle := new(big.Int).Add(bad, good)
		if middle.Rsh(middle, 1).Cmp(bad) == 0 {
			return first
		}
		if found, readable := probe(middle); readable {
			good, first = middle, found
		} else {
			bad = middle
		}
	}
}

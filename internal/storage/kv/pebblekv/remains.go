package pebblekv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"math/big"
	"slices"
	"strconv"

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

// ListRemains returns what each salvage has left in a directory that is or once was a DamagedDir, oldest first.
func ListRemains(damagedDir string) (dirs []string, err error) {
	names, err := vfs.Default.List(damagedDir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	number := func(name string) int {
		n, _ := strconv.Atoi(name) // The first has no number.
		return n
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(number(a), number(b)) })
	for _, name := range names {
		dirs = append(dirs, vfs.Default.PathJoin(damagedDir, name))
	}
	return dirs, err
}

// CopyRemains copies what can still be read of each space in one salvage's remains into a new space, and returns
// the new ids by the old. Each key has its latest value: where a table is unreadable, the older values under it are
// left out too. Known are spaces to look for besides those that the files show, since damage can hide one.
func (e *Engine) CopyRemains(dir string, known []uint64) (copies map[uint64]uint64, err error) {
	r := &repair{Config: e.cfg}
	files := &badBlocksFS{FS: r.FS}
	r.FS, r.Dir = files, dir
	db, err := r.openDamaged(e)
	if err != nil {
		return nil, err
	}
	copies = map[uint64]uint64{}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(append(spacesIn(db, files), known...)))) {
		if to := e.ScratchSpace(); e.copyReadable(db, files, id, to) {
			copies[id] = to
		}
	}
	return copies, db.Close()
}

// ScratchSpace returns the id of an empty space, another at each call. It is even, and those of replicas are odd.
func (e *Engine) ScratchSpace() uint64 { return e.lastScratch.Add(2) }

// spacesIn returns the spaces that have a readable key, and those with which a table begins or ends.
func spacesIn(db *pebble.DB, files *badBlocksFS) (ids []uint64) {
	levels, _ := db.SSTables() // Without options it reads nothing.
	for _, table := range slices.Concat(levels...) {
		ids = append(ids, binary.BigEndian.Uint64(table.Smallest.UserKey), binary.BigEndian.Uint64(table.Largest.UserKey))
	}
	// A read fails if any table in its range is gone, as most are after a salvage. So each stays between two bounds.
	bounds := slices.Compact(slices.Sorted(slices.Values(ids)))
	for i := 1; i < len(bounds); i++ {
		end := storedKey(nil, bounds[i], nil)
		for id := bounds[i-1] + 1; id < bounds[i]; id++ {
			key, err := firstKey(db, storedKey(nil, id, nil), end)
			if files.note(err); err != nil {
				key = pastDamage(db, files, storedKey(nil, id, nil), end)
			}
			if key == nil {
				break
			}
			id = binary.BigEndian.Uint64(key)
			ids = append(ids, id)
		}
	}
	return ids
}

// firstKey returns nil for a range that has none.
func firstKey(db *pebble.DB, from, end []byte) (first []byte, err error) {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: end})
	if err != nil {
		return nil, err
	}
	if it.First() {
		first = bytes.Clone(it.Key())
	}
	return first, it.Close()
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
		first, err := firstKey(db, key(n), end)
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

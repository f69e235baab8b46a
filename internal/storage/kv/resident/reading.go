package resident

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A larger buffer, as for a block with a large value, is not kept for the next reading.
	maxIdleBytes = 64 << 10
	// A reading is declined rather than open more files than this.
	maxOwnFiles = 4
)

// A Source fetches blocks in a file's place, and so may refuse to wait for them. Its error ends the read.
type Source interface {
	ReadBlock(file vfs.File, into []byte, offset int64) error
}

// A reading is one get or one scan.
type reading struct {
	tables  *Tables
	version *version
	source  Source
	// blocks has one for each level that a scan needs. They outlast the reading, since the next may well want the same.
	blocks []*openBlock
	// own are the files that it has had to open.
	own []ownFile
}

type ownFile struct {
	table *table
	file  vfs.File
}

// An openBlock is one that has been read.
type openBlock struct {
	buffer
	// table is nil unless the buffer has that table's block of that place.
	table *table
	place int
	it    rowblk.Iter
}

func (r *reading) begin(ts *Tables, source Source) bool {
	r.tables, r.version, r.source = ts, ts.enter(), source
	return r.version != nil
}

func (r *reading) end() {
	if r.version != nil {
		r.tables.leave(r.version)
	}
	for _, f := range r.own {
		_ = f.file.Close() // It was only read.
	}
	r.tables, r.version, r.source, r.own = nil, nil, nil, slices.Delete(r.own, 0, len(r.own))
	for _, b := range r.blocks {
		if max(cap(b.data), cap(b.spare)) > maxIdleBytes {
			*b = openBlock{}
		}
	}
}

// fileOf returns nil if the reading must be declined. A file that is not kept open may have been deleted since it was listed.
func (r *reading) fileOf(t *table) vfs.File {
	if t.file != nil {
		return t.file
	}
	for _, f := range r.own {
		if f.table == t {
			return f.file
		}
	}
	if len(r.own) == maxOwnFiles {
		return nil
	}
	file, err := r.tables.cfg.FS.Open(t.path, vfs.RandomReadsOption)
	if err != nil {
		return nil
	}
	r.own = append(r.own, ownFile{t, file})
	return file
}

func (r *reading) block(i int) *openBlock {
	for len(r.blocks) <= i {
		r.blocks = append(r.blocks, &openBlock{})
	}
	return r.blocks[i]
}

// open leaves a block's iterator ready for a seek. That shows only the newest entry of each key.
func (r *reading) open(b *openBlock, t *table, place int) error {
	if b.table != t || b.place != place {
		b.table = nil
		file := r.fileOf(t)
		if file == nil {
			return ErrNotResident
		}
		if err := b.read(t, file, t.handle(place), r.source); err != nil {
			return err
		}
		r.tables.reads.Add(1)
		b.table, b.place = t, place
	}
	keys := pebble.DefaultComparer
	b.it.SetHasValuePrefix(true)
	if err := b.it.Init(keys.Compare, keys.ComparePointSuffixes, keys.Split, b.data, block.IterTransforms{HideObsoletePoints: true}); err != nil {
		return fmt.Errorf("%s: %w", t.path, err)
	}
	return nil
}

// value returns that of the entry at which a block's iterator is, or nil if the entry deletes its key.
func (b *openBlock) value() []byte {
	if entry := b.it.KV(); entry.Kind() == pebble.InternalKeyKindSet || entry.Kind() == pebble.InternalKeyKindSetWithDelete {
		return entry.InPlaceValue()
	}
	return nil
}

var idleReadings = sync.Pool{New: func() any { return &reading{} }}

// A Listing names the tables as one Refresh has found them. Latest stands for whichever are current.
type Listing uint64

// No Refresh has either of these.
const Latest, none Listing = 0, math.MaxUint64

// Listing returns the current one. It keeps nothing open.
func (ts *Tables) Listing() Listing {
	if v := ts.current.Load(); v != nil {
		return v.listing
	}
	return none
}

// Get returns a copy of a key's value, or nil. It declines if the listing has been replaced. A nil source waits for the disk.
func (ts *Tables) Get(key []byte, in Listing, source Source) ([]byte, error) {
	r := idleReadings.Get().(*reading)
	defer idleReadings.Put(r)
	defer r.end()
	if !r.begin(ts, source) || in != Latest && in != r.version.listing {
		return nil, ErrNotResident
	}
	for _, l := range r.version.levels {
		at := l.after(key)
		if at == len(l) || bytes.Compare(l[at].lower, key) > 0 {
			continue
		}
		t := l[at].table
		if t == nil {
			return nil, ErrNotResident
		}
		if value, decided, err := r.getFrom(t, key); decided || err != nil {
			return bytes.Clone(value), err
		}
	}
	return nil, nil
}

// getFrom returns the value that a table leaves a key with, if it decides that.
func (r *reading) getFrom(t *table, key []byte) (value []byte, decided bool, err error) {
	c := t.clearingAfter(key)
	cleared := c != nil && bytes.Compare(c.lower, key) <= 0
	if len(t.blocks) == 0 || !t.mayHave(key) {
		return nil, cleared, nil
	}
	b := r.block(0)
	if err := r.open(b, t, t.place(key)); err != nil {
		return nil, false, err
	}
	entry := b.it.SeekGE(key, 0)
	// All that an ingested table holds is of one age, and its ranges then delete only what was there before.
	if entry == nil || !bytes.Equal(entry.K.UserKey, key) || cleared && entry.SeqNum() < c.newest {
		return nil, cleared, nil
	}
	return b.value(), true, nil
}

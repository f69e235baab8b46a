package resident

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The filters of all sizes have one format.
var filterPolicy = bloom.FilterPolicy(10)

// tableOverhead is about what a table takes besides its index and its filter, with its open file.
const tableOverhead = 1 << 10

// A table is all that it takes to find a key's block in a file. It never changes.
// The collector has only a few objects to visit for each.
type table struct {
	// filter is nil if the table has none, or there is no room for it.
	filter []byte
	blocks []blockEntry
	// index has each block's separator and then its list. A separator is at or after its block's last key, and before the
	// next one's first. All but the last begin with the prefix, which is left out. The last stands after every key.
	index, prefix []byte
	// cleared are the ranges that it deletes, in order and apart.
	cleared []clearing
	// listed says that its blocks have lists. An empty one then means that the block has nothing to list.
	listed bool
	// bytes is how much memory all this takes.
	bytes int64

	// file is nil if there are too many to keep this one open.
	file     vfs.File
	path     string
	checksum block.ChecksumType
}

// A blockEntry's block begins where the one before ends, and its separator where the list of that one ends.
type blockEntry struct{ end, separatorEnd, listEnd uint32 }

// A clearing deletes the keys of older tables in a range, and those of its own that are older than it.
type clearing struct {
	lower, upper []byte
	newest       pebble.SeqNum
}

func (t *table) before(i int) blockEntry {
	if i == 0 {
		return blockEntry{}
	}
	return t.blocks[i-1]
}

func (t *table) handle(i int) block.Handle {
	offset := t.before(i).end
	return block.Handle{Offset: uint64(offset), Length: uint64(t.blocks[i].end - offset - block.TrailerLen)}
}

func (t *table) separator(i int) []byte { return t.index[t.before(i).listEnd:t.blocks[i].separatorEnd] }
func (t *table) list(i int) []byte      { return t.index[t.blocks[i].separatorEnd:t.blocks[i].listEnd] }

// place returns the first block that may have a key at or after the given one, or else the last. The table must have some.
func (t *table) place(key []byte) int {
	last := len(t.blocks) - 1
	rest, ok := bytes.CutPrefix(key, t.prefix)
	switch {
	case ok:
		return sort.Search(last, func(i int) bool { return bytes.Compare(t.separator(i), rest) >= 0 })
	case bytes.Compare(key, t.prefix) < 0:
		return 0
	}
	return last
}

// placeFrom is place for a key that is in no block before the given one. It is as a rule in that one, which saves a search.
func (t *table) placeFrom(first int, key []byte) int {
	if rest, ok := bytes.CutPrefix(key, t.prefix); ok && bytes.Compare(t.separator(first), rest) >= 0 {
		return first
	}
	return t.place(key)
}

// cutPrefix takes what the separators have in common out of a new index.
func (t *table) cutPrefix() {
	whole, last := *t, len(t.blocks)-1
	if last > 0 {
		first, other := t.separator(0), t.separator(last-1)
		n := 0
		for n < min(len(first), len(other)) && first[n] == other[n] {
			n++
		}
		t.prefix = bytes.Clone(first[:n])
	}
	t.blocks, t.index = make([]blockEntry, len(whole.blocks)), make([]byte, 0, len(whole.index)-last*len(t.prefix))
	for i, entry := range whole.blocks {
		if i < last {
			t.index = append(t.index, whole.separator(i)[len(t.prefix):]...)
		}
		entry.separatorEnd = uint32(len(t.index))
		t.index = append(t.index, whole.list(i)...)
		entry.listEnd = uint32(len(t.index))
		t.blocks[i] = entry
	}
}

func (t *table) mayHave(key []byte) bool {
	return t.filter == nil || filterPolicy.MayContain(pebble.TableFilter, t.filter, key)
}

// clearingAfter returns the first that ends after a key, or nil.
func (t *table) clearingAfter(key []byte) *clearing {
	i := sort.Search(len(t.cleared), func(i int) bool { return bytes.Compare(t.cleared[i].upper, key) > 0 })
	if i == len(t.cleared) {
		return nil
	}
	return &t.cleared[i]
}

func (t *table) weigh() {
	const entryBytes, clearingBytes = 12, 64
	size := tableOverhead + cap(t.filter) + cap(t.index) + entryBytes*cap(t.blocks)
	for _, c := range t.cleared {
		size += clearingBytes + len(c.lower) + len(c.upper)
	}
	t.bytes = int64(size)
}

// openTable reads a table's index, filter and deleted ranges.
func openTable(cfg *Config, path string, keep share) (*table, error) {
	file, err := cfg.FS.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	t := &table{file: file, path: path}
	if cfg.Check != nil {
		err = cfg.Check(path, file)
	}
	if err == nil {
		err = t.load(cfg.Property, keep.filter)
	}
	if err != nil || !keep.open {
		t.close()
		t.file = nil
	}
	if err != nil {
		return nil, err
	}
	t.weigh()
	return t, nil
}

func (t *table) close() {
	if t.file != nil {
		_ = t.file.Close() // It was only read.
	}
}

// lent is a file that its borrower cannot close.
type lent struct{ vfs.File }

func (lent) Close() error { return nil }

func (t *table) load(property string, filtered bool) error {
	readable, err := sstable.NewSimpleReadable(lent{t.file})
	if err != nil {
		return err
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return err
	}
	defer reader.Close()
	layout, err := reader.Layout()
	if err != nil {
		return err
	}
	// This format has row blocks, in which all but the newest entry of a key are marked as obsolete.
	if layout.Format != sstable.TableFormatPebblev4 || readable.Size() > math.MaxUint32 {
		return errors.ErrUnsupported
	}
	t.checksum = reader.BlockReader().ChecksumType()
	var b buffer
	for _, filter := range layout.Filter {
		if filtered && filter.Name == "fullfilter."+filterPolicy.Name() {
			if err := b.read(t, t.file, filter.Handle, nil); err != nil {
				return err
			}
			t.filter = bytes.Clone(b.data)
		}
	}
	listID := reader.UserProperties[property] // Its first byte stands for the property in the index.
	t.listed, t.blocks = listID != "", make([]blockEntry, 0, len(layout.Data))
	for _, part := range layout.Index {
		if err := b.read(t, t.file, part, nil); err != nil {
			return err
		}
		if err := t.addIndex(b.data, listID); err != nil {
			return err
		}
	}
	t.cutPrefix()
	return t.loadCleared(reader)
}

func (t *table) addIndex(part []byte, listID string) error {
	var it rowblk.IndexIter
	if err := it.Init(pebble.DefaultComparer, part, block.NoTransforms); err != nil {
		return err
	}
	for more := it.First(); more; more = it.Next() {
		handle, err := it.BlockHandleWithProperties()
		if err != nil {
			return err
		}
		if handle.Offset != uint64(t.before(len(t.blocks)).end) {
			return errors.ErrUnsupported
		}
		t.index = append(t.index, it.Separator()...)
		entry := blockEntry{end: uint32(handle.Offset + handle.Length + block.TrailerLen), separatorEnd: uint32(len(t.index))}
		// Each property that is not empty has its id, its length and its bytes.
		for rest := handle.Props; len(rest) > 0; {
			length, n := binary.Uvarint(rest[1:])
			if n <= 0 || length > uint64(len(rest)-1-n) {
				return fmt.Errorf("a block's properties are cut short: %w", pebble.ErrCorruption)
			}
			if t.listed && rest[0] == listID[0] {
				t.index = append(t.index, rest[1+n:][:length]...)
			}
			rest = rest[1+n:][length:]
		}
		entry.listEnd = uint32(len(t.index))
		t.blocks = append(t.blocks, entry)
	}
	return nil
}

func (t *table) loadCleared(reader *sstable.Reader) error {
	it, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if it == nil || err != nil {
		return err
	}
	defer it.Close()
	span, err := it.First()
	for ; span != nil; span, err = it.Next() {
		if !span.Empty() {
			t.cleared = append(t.cleared, clearing{bytes.Clone(span.Start), bytes.Clone(span.End), span.LargestSeqNum()})
		}
	}
	return err
}

// A buffer holds one block, and is used again for the next.
type buffer struct{ data, spare []byte }

// read fetches a block, checks it and decompresses it. A nil source waits for the file.
func (b *buffer) read(t *table, file vfs.File, at block.Handle, source Source) (err error) {
	stored := resized(b.spare, int(at.Length+block.TrailerLen))
	if b.spare = stored; source != nil {
		err = source.ReadBlock(file, stored, int64(at.Offset))
	} else {
		_, err = file.ReadAt(stored, int64(at.Offset))
	}
	if err != nil {
		return err
	}
	if err := b.decode(t.checksum, at); err != nil {
		return fmt.Errorf("%s: %w: %w", t.path, pebble.ErrCorruption, err)
	}
	return nil
}

func (b *buffer) decode(checksum block.ChecksumType, at block.Handle) error {
	if err := block.ValidateChecksum(checksum, b.spare, at); err != nil {
		return err
	}
	stored, compression := b.spare[:at.Length], block.CompressionIndicator(b.spare[at.Length])
	if compression == block.NoCompressionIndicator {
		b.data, b.spare = stored, b.data
		return nil
	}
	length, err := block.DecompressedLen(compression, stored)
	if err != nil {
		return err
	}
	b.data = resized(b.data, length)
	return block.DecompressInto(compression, stored, b.data)
}

func resized(b []byte, length int) []byte { return slices.Grow(b[:0], length)[:length] }

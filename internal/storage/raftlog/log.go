package raftlog

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const noLimit = math.MaxUint64

// Log is one replica's entries, hard state and metadata. Its reads see its
// writes at once, synced or not.
type Log struct {
	id      uint64
	store   *Store
	writer  *Writer
	touched bool // whether it is in writer.touched

	meta               []byte
	term, vote, commit uint64
	hardStateChanged   bool

	base, baseTerm uint64 // of the entry before the first
	slots          []slot // slots[i] is entry base+1+i; their positions rise
	// cache holds the last entries, and among them all that are not durable.
	cache []*raftpb.Entry

	damage
}

// A slot says where an entry's record is. It has no pointers, so the garbage
// collector skips the millions that a node holds.
type slot struct {
	term           uint64
	at             position
	size, checksum uint32
}

func newSlot(term uint64, at position, record []byte) slot {
	return slot{term, at, uint32(len(record)), checksum(record)}
}

func (l *Log) slot(index uint64) slot { return l.slots[index-l.base-1] }

// ID returns the id that the log was created with.
func (l *Log) ID() uint64 { return l.id }

// Meta returns the owner's bytes, which must not be changed.
func (l *Log) Meta() []byte { return l.meta }

// SetMeta replaces the owner's bytes with a copy of meta.
func (l *Log) SetMeta(meta []byte) {
	l.meta = bytes.Clone(meta)
	l.write(kindMeta, meta)
}

// HardState returns Raft's hard state. After a crash, commit may be an old one.
func (l *Log) HardState() (term, vote, commit uint64) { return l.term, l.vote, l.commit }

// SetHardState sets Raft's hard state. A change of commit alone is not worth a
// sync, and waits for the next Submit that has another change to this log.
func (l *Log) SetHardState(term, vote, commit uint64) {
	if term != l.term || vote != l.vote {
		l.touch()
	} else if commit == l.commit {
		return
	}
	l.term, l.vote, l.commit, l.hardStateChanged = term, vote, commit, true
}

// StoreCommit has the next Submit store a commit index that is waiting. An idle log's owner should not leave that
// for long: a gap casts doubt on the entries before it that are not known to be committed.
func (l *Log) StoreCommit() {
	if l.hardStateChanged {
		l.touch()
	}
}

// FirstIndex returns the index of the first entry that is, or will be, in the log.
func (l *Log) FirstIndex() uint64 { return l.base + 1 }

// LastIndex returns the index of the last entry, or FirstIndex()-1.
func (l *Log) LastIndex() uint64 { return l.base + uint64(len(l.slots)) }

// Term returns the term of an entry, from FirstIndex()-1 on.
func (l *Log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base:
		return 0, raft.ErrCompacted
	case index == l.base:
		return l.baseTerm, nil
	case index > l.LastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.slot(index).term, nil
}

// Entries returns the entries in [lo, hi), as many as fit in about maxSize
// bytes but at least one. If it cannot read one back, the error wraps ErrCorrupt.
func (l *Log) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if lo <= l.base {
		return nil, raft.ErrCompacted
	}
	if hi > l.LastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	end := lo
	for size := uint64(0); end < hi; end++ {
		size += uint64(l.slot(end).size)
		if size > maxSize && end > lo {
			break
		}
	}
	entries := make([]*raftpb.Entry, end-lo)
	for i := range entries {
		var err error
		entries[i], err = l.entry(lo + uint64(i))
		if err != nil {
			return nil, err
		}
	}
	return entries, nil
}

func (l *Log) firstCached() uint64 { return l.LastIndex() + 1 - uint64(len(l.cache)) }

// Cached returns an entry that was appended in this run, and has not been released.
func (l *Log) Cached(index uint64) *raftpb.Entry { return l.cache[index-l.firstCached()] }

// CachedAfter is Cached for all the entries after an index. The list is good until the log changes.
func (l *Log) CachedAfter(index uint64) []*raftpb.Entry { return l.cache[index+1-l.firstCached():] }

func (l *Log) entry(index uint64) (*raftpb.Entry, error) {
	if first := l.firstCached(); index >= first {
		return l.cache[index-first], nil
	}
	return l.readBack(l.slot(index))
}

func (l *Log) readBack(s slot) (*raftpb.Entry, error) {
	r, err := l.store.read(s)
	if err != nil {
		return nil, err
	}
	entry := &raftpb.Entry{Index: &r.numbers[0], Term: &r.numbers[1], Type: r.entryType().Enum()}
	if len(r.data) > 0 {
		entry.Data = r.data
	}
	return entry, nil
}

// Append adds consecutive entries, in place of any from the first one's index
// on. The log keeps them, so they must not be changed afterwards.
func (l *Log) Append(entries []*raftpb.Entry) {
	for _, e := range entries {
		index := e.GetIndex()
		if index <= l.base {
			continue
		}
		if index > l.LastIndex()+1 {
			panic(fmt.Sprintf("raftlog: entry %d would leave a gap after %d in log %d", index, l.LastIndex(), l.id))
		}
		l.abandonStranded()
		replaced := int(l.LastIndex() + 1 - index)
		start := len(l.writer.records)
		l.write(kindEntry, e.Data, entryNumbers(index, e.GetTerm(), l.anySlot(index-1).term, e.GetType())...)
		l.slots = append(l.slots[:len(l.slots)-replaced], newSlot(e.GetTerm(), unsubmitted+position(start), l.writer.records[start:]))
		l.cache = append(slices.Delete(l.cache, max(0, len(l.cache)-replaced), len(l.cache)), e)
	}
}

// Release stops caching the entries up to index. Those that are not durable yet
// stay until a later Release.
func (l *Log) Release(index uint64) {
	first, durable := l.firstCached(), position(l.store.durable.Load())
	end := first
	for end <= min(index, l.LastIndex()) && l.slot(end).at < durable {
		end++
	}
	l.cache = dropFirst(l.cache, int(end-first))
}

// CachedBeyond returns the last index to release if the cached entries are to have no more than some bytes, or 0.
func (l *Log) CachedBeyond(bytes int) uint64 {
	for _, e := range slices.Backward(l.cache) {
		if bytes -= len(e.Data); bytes < 0 {
			return e.GetIndex()
		}
	}
	return 0
}

// Reset drops all entries. The log then starts after index, whose term is given.
func (l *Log) Reset(index, term uint64) {
	l.reset(index, term)
	l.write(kindReset, nil, index, term)
}

// Summarize writes all that there is to know of the log but its entries. Whatever
// is lost from the disk before that point, recovery can then tell what it was.
func (l *Log) Summarize() { l.summarizeThrough(l.End()) }

func (l *Log) summarizeThrough(last, lastTerm uint64) {
	b := bounds{base: l.base, baseTerm: l.baseTerm, last: last, lastTerm: lastTerm}
	var buffer [128]byte
	l.write(kindSummary, append(b.appendTo(buffer[:0]), l.meta...), l.term, l.vote, l.commit)
	l.hardStateChanged = false
}

// Remove deletes the log, which must not be used again.
func (l *Log) Remove() {
	l.write(kindRemove, nil)
	l.writer.onceDurable(func(needs map[*Log]uint32) { delete(needs, l) })
	l.reset(0, 0)
	l.writer, l.hardStateChanged = nil, false
}

func (l *Log) reset(index, term uint64) {
	l.base, l.baseTerm, l.slots, l.cache = index, term, nil, nil
	l.abandonStranded()
}

// forget drops the entries up to index, which is at least base.
func (l *Log) forget(index, term uint64) {
	l.slots = dropFirst(l.slots, int(min(index, l.LastIndex())-l.base))
	l.cache = dropFirst(l.cache, max(0, len(l.cache)-len(l.slots)))
	l.base, l.baseTerm = index, term
}

// dropFirst keeps the slice's capacity whenever that takes little copying. But it gives up what a burst has left,
// since each of thousands of logs would otherwise keep the most that it ever needed.
func dropFirst[T any](s []T, n int) []T {
	const smallCapacity = 512
	if cap(s) > max(smallCapacity, 8*(len(s)-n)) {
		return append([]T(nil), s[n:]...)
	}
	if 2*n >= len(s) {
		return slices.Delete(s, 0, n)
	}
	clear(s[:n])
	return s[n:]
}

func (l *Log) touch() {
	if !l.touched {
		l.touched = true
		l.writer.touched = append(l.writer.touched, l)
	}
}

func (l *Log) write(kind kind, data []byte, numbers ...uint64) {
	l.touch()
	r := record{kind: kind, log: l.id, data: data}
	copy(r.numbers[:], numbers)
	l.writer.records = r.appendTo(l.writer.records)
}

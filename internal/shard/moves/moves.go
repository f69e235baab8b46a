// Package moves is a shard's replicated record of the rows that have changed places within their values.
//
// A walk has a record exactly once unless that crosses a cursor between the two pages that meet there. So a cursor says
// how many moves its value had had when its page was read, and the next page fails if a later one crosses it, or has been
// forgotten. Each value counts its own moves, so those of other values end no walk, and a shard whose rows never move
// stores and reads nothing. model/walks.pml has the rules, and journal/indexes/exact-walks.md the alternatives.
//
// The rows of a Log follow its prefix:
//
//	'h' + value           → the value's head: its Position, and the shard's number for its last move
//	'm' + value + count   → wire.Move
//	'q' + number          → the size of that move, and the key of its row
package moves

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// MaxBytes bounds the moves that a shard keeps. It is part of the data format, since every replica must forget the same.
	MaxBytes = 8 << 20
	// MaxExamined bounds the moves of its own value that a page looks through. A cursor that is further behind has expired.
	MaxExamined = 4096
	// Each new head has so many others looked at, and dropped if their values have no rows. So most heads are of values that have.
	sweptHeads = 4

	headKind, moveKind, queueKind = 'h', 'm', 'q'
)

// Position says how many moves a value has had. The digest tells those from others of the same number,
// as a shard may have after a rebuild or a restore.
type Position struct{ Count, Digest uint64 }

// After returns the position that some further moves lead to.
func (p Position) After(moves ...*wire.Move) Position {
	for _, m := range moves {
		p.Count, p.Digest = p.Count+1, p.Digest+digestOf(m)
	}
	return p
}

func digestOf(m *wire.Move) uint64 {
	var h xxhash.Digest
	h.ResetWithSeed(uint64(m.Version))
	_, _ = h.Write(m.From) // A hash never fails.
	_, _ = h.Write(m.To)
	return h.Sum64()
}

// Log is the record in a shard's space.
type Log struct {
	Space  kv.Space
	Prefix byte
	// State is saved with the shard's own. It may be nil until the first Add.
	State *wire.MoveLog
}

type head struct {
	Position
	last uint64
}

func (h head) encode() []byte {
	word := binary.BigEndian.AppendUint64
	return word(word(word(nil, h.Count), h.Digest), h.last)
}

func decodeHead(row []byte) head {
	if row == nil {
		return head{}
	}
	word := binary.BigEndian.Uint64
	return head{Position{word(row), word(row[8:])}, word(row[16:])}
}

func (l Log) headKey(value []byte) []byte { return slices.Concat([]byte{l.Prefix, headKind}, value) }

func (l Log) moveKey(value []byte, count uint64) []byte {
	return binary.BigEndian.AppendUint64(append([]byte{l.Prefix, moveKind}, value...), count)
}

func (l Log) queueKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{l.Prefix, queueKind}, number)
}

// Position returns that of a value now.
func (l Log) Position(value []byte) Position {
	if l.State == nil {
		return Position{}
	}
	return decodeHead(l.Space.Get(l.headKey(value))).Position
}

// Since looks through a value's moves after the first so many. It returns the digest of those first ones, or false
// if a later one crosses a cursor, or may have.
func (l Log) Since(value []byte, count uint64, crosses func(from, to []byte) bool) (digest uint64, ok bool) {
	now := l.Position(value)
	if count >= now.Count || now.Count-count > MaxExamined {
		return now.Digest, count == now.Count
	}
	var m wire.Move
	l.Space.Scan(l.moveKey(value, count+1), l.moveKey(value, now.Count+1), false, func(_, row []byte) bool {
		m.Reset()
		if wire.MustReread(&m, row); crosses(m.From, m.To) {
			return false
		}
		now.Count, now.Digest = now.Count-1, now.Digest-digestOf(&m)
		return true
	})
	return now.Digest, count == now.Count
}

// Add records a move, and forgets the oldest beyond MaxBytes. It is for Apply, so hasRows must go by the replicated state alone.
func (l Log) Add(value []byte, m *wire.Move, hasRows func(value []byte) bool) {
	l.State.Recorded++
	h := head{l.Position(value).After(m), l.State.Recorded}
	key, row := l.moveKey(value, h.Count), wire.Encode(m)
	size := uint64(2*len(key) + len(row))
	l.Space.Set(l.headKey(value), h.encode())
	l.Space.Set(key, row)
	l.Space.Set(l.queueKey(h.last), append(binary.AppendUvarint(nil, size), key...))
	l.State.Bytes += size
	for l.State.Bytes > MaxBytes {
		l.forgetOldest()
	}
	if h.Count == 1 && l.State.Forgotten > 0 {
		l.sweep(hasRows)
	}
}

// forgetOldest drops a few moves, which take one read. Their heads stay, to tell whether a cursor came after them.
func (l Log) forgetOldest() {
	const few = 32
	var rows [][]byte
	l.Space.Scan(l.queueKey(l.State.Forgotten+1), l.queueKey(l.State.Forgotten+1+few), false, func(_, row []byte) bool {
		rows = append(rows, bytes.Clone(row))
		return true
	})
	for _, row := range rows {
		size, n := binary.Uvarint(row)
		l.State.Forgotten, l.State.Bytes = l.State.Forgotten+1, l.State.Bytes-size
		l.Space.Delete(row[n:])
		l.Space.Delete(l.queueKey(l.State.Forgotten))
	}
}

// sweep drops the next few heads whose values have neither moves nor rows left. Such a value may count from 0 again,
// since no record has matched it throughout any walk that is under way.
func (l Log) sweep(hasRows func(value []byte) bool) {
	var idle [][]byte
	from, seen := l.headKey(l.State.SweepFrom), 0
	l.State.SweepFrom = nil
	l.Space.Scan(from, []byte{l.Prefix, headKind + 1}, false, func(key, row []byte) bool {
		value := bytes.Clone(key[2:])
		if seen == sweptHeads {
			l.State.SweepFrom = value
			return false
		}
		if decodeHead(row).last <= l.State.Forgotten {
			idle = append(idle, value)
		}
		seen++
		return true
	})
	for _, value := range slices.DeleteFunc(idle, hasRows) {
		l.Space.Delete(l.headKey(value))
	}
}

// Seed returns what a build or a shard adds to its digests if rows may have moved before its record began.
// The cursors of its predecessors then fit none of its positions.
func Seed(id uint32) uint64 { return xxhash.Sum64(binary.BigEndian.AppendUint32(nil, id)) | 1 }

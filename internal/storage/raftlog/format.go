package raftlog

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	magic            = "ledgerl\x02"
	headerBytes      = 28
	frameHeaderBytes = 16
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// A position is a segment's number and an offset in it. Later is greater.
type position uint64

func at(segment uint32, offset int) position { return position(segment)<<32 + position(offset) }

func (p position) segment() uint32 { return uint32(p >> 32) }
func (p position) offset() int     { return int(uint32(p)) }

// A header opens a segment.
type header struct {
	owner       uint32 // is not stored, but checksums start from it
	number      uint32
	previousEnd int
	salt        [8]byte
}

func (h header) encode() []byte {
	b := le.AppendUint32([]byte(magic), h.number)
	b = le.AppendUint32(b, uint32(h.previousEnd))
	b = append(b, h.salt[:]...)
	return le.AppendUint32(b, crc32.Update(h.owner, castagnoli, b))
}

func decodeHeader(b []byte, owner uint32) (header, bool) {
	if len(b) < headerBytes || !bytes.HasPrefix(b, []byte(magic)) || crc32.Update(owner, castagnoli, b[:24]) != le.Uint32(b[24:]) {
		return header{}, false
	}
	return header{owner, le.Uint32(b[8:]), int(le.Uint32(b[12:])), [8]byte(b[16:24])}, true
}

// sealFrame fills in a frame's header, for which it has left room. The checksum starts from the
// segment's number, so a frame from the file's last use is known as stale even if the salt is lost.
func (h header) sealFrame(frame []byte) {
	copy(frame, h.salt[:])
	le.PutUint32(frame[12:], uint32(len(frame)-frameHeaderBytes))
	le.PutUint32(frame[8:], crc32.Update(h.owner^h.number, castagnoli, frame[12:]))
}

// frameBytes returns the size of the intact frame that b starts with, or 0.
func (h header) frameBytes(b []byte) int {
	if len(b) < frameHeaderBytes || [8]byte(b) != h.salt {
		return 0
	}
	size := frameHeaderBytes + int(le.Uint32(b[12:]))
	if size > len(b) || crc32.Update(h.owner^h.number, castagnoli, b[12:size]) != le.Uint32(b[8:]) {
		return 0
	}
	return size
}

type kind byte

// The kinds of record, and what their numbers mean. Only entries add to what
// came before, so the last record of each other kind is all that must be kept.
const (
	kindEntry     kind = iota + 1 // index, term, type and rise (see entryNumbers); replaces the entries from index on
	kindHardState                 // term, vote, commit
	kindMeta                      // data alone
	kindReset                     // index, term; drops all entries
	kindSummary                   // term, vote, commit; the data is the log's bounds, then its meta
	kindRemove
)

// typeBits is the room of an entry's type in its third number.
const typeBits = 2

// entryNumbers also says by how much the term has risen since the entry before, or 0 if that is not known. So the first entry
// after a gap shows that those before the gap still stand, even if it begins a term.
func entryNumbers(index, term, termBefore uint64, entryType raftpb.EntryType) []uint64 {
	third := uint64(entryType)
	if termBefore != 0 && termBefore < term {
		third |= (term - termBefore) << typeBits
	}
	return []uint64{index, term, third}
}

func (r record) entryType() raftpb.EntryType {
	return raftpb.EntryType(r.numbers[2] & (1<<typeBits - 1))
}

func (r record) termBefore() uint64 { return r.numbers[1] - r.numbers[2]>>typeBits }

// bounds are the entry before a log's first, and its last. A term of 0 is not known.
type bounds struct{ base, baseTerm, last, lastTerm uint64 }

func (s bounds) appendTo(b []byte) []byte {
	for _, n := range [...]uint64{s.base, s.baseTerm, s.last, s.lastTerm} {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func decodeBounds(b []byte) (s bounds, rest []byte) {
	for _, field := range [...]*uint64{&s.base, &s.baseTerm, &s.last, &s.lastTerm} {
		value, n := binary.Uvarint(b)
		*field, b = value, b[max(n, 0):]
	}
	return s, b
}

// A record is one change to one log.
type record struct {
	kind    kind
	log     uint64
	numbers [3]uint64
	data    []byte
}

func (r record) appendTo(b []byte) []byte {
	b = binary.AppendUvarint(append(b, byte(r.kind)), r.log)
	for _, n := range r.numbers {
		b = binary.AppendUvarint(b, n)
	}
	return append(binary.AppendUvarint(b, uint64(len(r.data))), r.data...)
}

// decodeRecord returns the record that b starts with, and its size, which is 0
// if there is none. The record's data points into b.
func decodeRecord(b []byte) (record, int) {
	if len(b) == 0 || kind(b[0]) < kindEntry || kind(b[0]) > kindRemove {
		return record{}, 0
	}
	var fields [5]uint64
	size := 1
	for i := range fields {
		field, n := binary.Uvarint(b[size:])
		if n <= 0 {
			return record{}, 0
		}
		fields[i], size = field, size+n
	}
	if fields[4] > uint64(len(b)-size) {
		return record{}, 0
	}
	end := size + int(fields[4])
	return record{kind(b[0]), fields[0], [3]uint64(fields[1:4]), b[size:end:end]}, end
}

// Package patch is the difference between two versions of a record.
//
// A patch is found field by field, so its size follows from the fields that changed. It is applied
// byte by byte, so it gives exactly the other version. It is a series of hunks, after which the rest is kept:
//
//	bytes to keep | bytes to drop | bytes to insert (varints) | the bytes to insert
package patch

import (
	"bytes"
	"encoding/binary"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/record"
)

// Patch turns one record into another. The empty one changes nothing.
type Patch []byte

type hunk struct {
	keep, drop int
	insert     []byte
}

// Between returns the patch from one checked record to another. It is small if their common fields are in one order and
// the new ones come last, as after an update.
func Between(from, to record.Doc) Patch { return AppendBetween(nil, from, to) }

// AppendBetween appends to dst what Between returns.
func AppendBetween(dst []byte, from, to record.Doc) []byte {
	p := Patch(dst)
	done := 0 // how much of from the hunks so far cover
	for at, field := range differences(from, to) {
		old, next := field[0], field[1]
		for len(old) > 0 && len(next) > 0 && old[0] == next[0] {
			old, next, at = old[1:], next[1:], at+1
		}
		for len(old) > 0 && len(next) > 0 && old[len(old)-1] == next[len(next)-1] {
			old, next = old[:len(old)-1], next[:len(next)-1]
		}
		p, done = p.with(hunk{at - done, len(old), next}), at+len(old)
	}
	return p
}

// Changed appends the names of the fields that differ between two records. It may name those that have only moved.
func Changed(names [][]byte, from, to record.Doc) [][]byte {
	for _, field := range differences(from, to) {
		if len(field[0]) > 0 {
			names = append(names, nameOf(field[0]))
		} else {
			names = append(names, nameOf(field[1]))
		}
	}
	return names
}

// differences yields each field that is changed, removed or added: its place in from, and its bytes before and after.
func differences(from, to []byte) iter.Seq2[int, [2][]byte] {
	return func(yield func(int, [2][]byte) bool) {
		for at := 0; at < len(from) || len(to) > 0; {
			old := firstField(from[at:])
			if len(old) > 0 && bytes.HasPrefix(to, old) {
				at, to = at+len(old), to[len(old):]
				continue
			}
			next := firstField(to)
			if len(old) > 0 && !bytes.Equal(nameOf(old), nameOf(next)) {
				next = nil
			}
			if !yield(at, [2][]byte{old, next}) {
				return
			}
			at, to = at+len(old), to[len(next):]
		}
	}
}

func firstField(doc []byte) []byte {
	if len(doc) == 0 {
		return nil
	}
	_, n := protowire.ConsumeBytes(doc[1:])
	if n < 0 { // Going on would never end.
		panic("a record that was checked is malformed")
	}
	return doc[:1+n]
}

func nameOf(field record.Doc) []byte {
	for name := range field.All() {
		return name
	}
	return nil
}

// Apply appends to dst what the patch makes of the record that it was found for.
func (p Patch) Apply(dst []byte, from record.Doc) record.Doc {
	for h := range p.hunks() {
		dst = append(append(dst, from[:h.keep]...), h.insert...)
		from = from[h.keep+h.drop:]
	}
	return append(dst, from...)
}

// AppendInverse appends to dst the patch that leads back to the record that this one was found for.
func (p Patch) AppendInverse(dst []byte, from record.Doc) Patch {
	back := Patch(dst)
	for h := range p.hunks() {
		back = back.with(hunk{h.keep, len(h.insert), from[h.keep:][:h.drop]})
		from = from[h.keep+h.drop:]
	}
	return back
}

func (p Patch) with(h hunk) Patch {
	if p == nil {
		p = make(Patch, 0, 32+len(h.insert))
	}
	for _, n := range [...]int{h.keep, h.drop, len(h.insert)} {
		p = binary.AppendUvarint(p, uint64(n))
	}
	return append(p, h.insert...)
}

func (p Patch) hunks() iter.Seq[hunk] {
	return func(yield func(hunk) bool) {
		for rest := p; len(rest) > 0; {
			var numbers [3]int
			for i := range numbers {
				n, size := binary.Uvarint(rest)
				numbers[i], rest = int(n), rest[size:]
			}
			if !yield(hunk{numbers[0], numbers[1], rest[:numbers[2]]}) {
				return
			}
			rest = rest[numbers[2]:]
		}
	}
}

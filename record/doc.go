// Package record holds documents as they travel and as they are stored: as
// serialized [api.Document] messages. It reads them in place, so a node passes
// a record from socket to disk without building a tree.
//
// Protobuf allows many encodings of one message, and readers differ over the
// odd ones. [Check] accepts only the plain one that every library writes:
//
//	Doc   = { 0x0A length Field }
//	Field = [ 0x0A length name ] 0x12 length Value
//	Value = one tag, then its varint, or its length and bytes
//
// with every varint as short as it can be. Call it once on whatever comes from
// outside. The other functions never panic on bytes that it would refuse, but
// their answers then mean nothing.
package record

import (
	"encoding/binary"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Doc is a serialized [api.Document]. The nil Doc has no fields.
type Doc []byte

const (
	tagItem  = 1<<3 | 2 // of a Document or a List
	tagName  = 1<<3 | 2
	tagValue = 2<<3 | 2
)

// Get returns a field's value, which shares d's memory.
func (d Doc) Get(name string) (Value, bool) {
	for len(d) > 0 {
		field, value, rest, ok := d.next()
		if ok && string(field) == name {
			return value, true
		}
		d = rest
	}
	return nil, false
}

// All yields the fields in order. Names and values share d's memory.
func (d Doc) All() iter.Seq2[[]byte, Value] {
	return func(yield func([]byte, Value) bool) {
		for d := d; len(d) > 0; {
			name, value, rest, ok := d.next()
			if !ok || !yield(name, value) {
				return
			}
			d = rest
		}
	}
}

// With adds a field that d does not have yet. Like append, it may write into
// d's spare capacity. Use [Update] to replace a field or to derive a copy.
//
//go:noinline
func (d Doc) With(name string, v Value) Doc {
	// If this were inlined, callers would not know that the generic function keeps nothing of v, and would allocate every value.
	return appendField(d, name, v)
}

// FieldSize is the number of bytes that [Doc.With] adds.
func FieldSize(name string, v Value) int {
	return 1 + protowire.SizeBytes(fieldBodySize(len(name), len(v)))
}

// Update returns a copy of doc with the fields of set, and without those in
// remove. Fields keep their places, so setting what is there changes nothing.
// The result may be over [MaxBytes].
func Update(doc, set Doc, remove []string) Doc {
	if name, v, rest, ok := set.next(); ok && len(rest) == 0 && len(remove) == 0 {
		return setOne(doc, name, v)
	}
	// A nil value stands for a field that is removed, or written already.
	changes := make(map[string]Value)
	for name, v := range set.All() {
		changes[string(name)] = v
	}
	for _, name := range remove {
		changes[name] = nil
	}
	out := make(Doc, 0, len(doc)+len(set))
	for name, v := range doc.All() {
		if next, changed := changes[string(name)]; changed {
			v = next
			delete(changes, string(name))
		}
		if v != nil {
			out = appendField(out, name, v)
		}
	}
	for name := range set.All() {
		if v := changes[string(name)]; v != nil {
			out = appendField(out, name, v)
		}
	}
	return out
}

// setOne is Update for a single field. It copies the fields before and after that one without taking them apart.
func setOne(doc Doc, name []byte, v Value) Doc {
	before, after := doc, Doc(nil)
	for from := doc; len(from) > 0; {
		field, _, rest, ok := from.next()
		if ok && string(field) == string(name) {
			before, after = doc[:len(doc)-len(from)], rest
			break
		}
		from = rest
	}
	size := len(before) + 1 + protowire.SizeBytes(fieldBodySize(len(name), len(v))) + len(after)
	return append(appendField(append(make(Doc, 0, size), before...), name, v), after...)
}

func fieldBodySize(name, value int) int {
	size := 1 + protowire.SizeBytes(value)
	if name > 0 {
		size += 1 + protowire.SizeBytes(name)
	}
	return size
}

func appendField[Name string | []byte](dst []byte, name Name, v Value) []byte {
	size := fieldBodySize(len(name), len(v))
	dst = slices.Grow(dst, 1+protowire.SizeBytes(size))
	dst = binary.AppendUvarint(append(dst, tagItem), uint64(size))
	if len(name) > 0 {
		dst = appendChunk(dst, tagName, name)
	}
	return appendChunk(dst, tagValue, []byte(v))
}

func appendChunk[Body string | []byte](dst []byte, tag byte, body Body) []byte {
	return append(binary.AppendUvarint(append(dst, tag), uint64(len(body))), body...)
}

// next splits off the first field.
func (d Doc) next() (name []byte, value Value, rest Doc, ok bool) {
	// Most fields have a name, and are so short that each of their three lengths takes one byte.
	if len(d) >= 6 && d[0] == tagItem && d[2] == tagName {
		end, nameEnd := 2+int(d[1]), 4+int(d[3])
		if end < 2+0x80 && end <= len(d) && nameEnd+2 <= end && d[nameEnd] == tagValue && nameEnd+2+int(d[nameEnd+1]) == end {
			return d[4:nameEnd:nameEnd], Value(d[nameEnd+2 : end : end]), d[end:], true
		}
	}
	field, rest, ok := chunk(d, tagItem)
	if !ok {
		return nil, nil, nil, false
	}
	if len(field) > 0 && field[0] == tagName {
		name, field, _ = chunk(field, tagName)
	}
	value, field, ok = chunk(field, tagValue)
	return name, value, rest, ok && len(field) == 0
}

// chunk splits off a tag, a length and that many bytes.
func chunk(b []byte, tag byte) (body, rest []byte, ok bool) {
	if len(b) < 2 || b[0] != tag {
		return nil, nil, false
	}
	size, n := uint64(b[1]), 1
	if size >= 0x80 {
		size, n = varint(b[1:])
	}
	b = b[1+n:]
	if n == 0 || size > uint64(len(b)) {
		return nil, nil, false
	}
	return b[:size:size], b[size:], true
}

// varint returns a varint and its length, which is 0 if it is cut off, too
// large or padded.
func varint(b []byte) (uint64, int) {
	u, n := binary.Uvarint(b)
	if n <= 0 || n > 1 && b[n-1] == 0 {
		return 0, 0
	}
	return u, n
}

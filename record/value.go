package record

import (
	"encoding/binary"
	"iter"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/record/decimal"
)

// Value is a serialized [api.Value]. The nil Value, which [Doc.Get] returns
// for an absent field, reads as null.
type Value []byte

const (
	tagNull    = 1 << 3
	tagBoolean = 2 << 3
	tagInteger = 3 << 3
	tagDecimal = 4<<3 | 2
	tagText    = 5<<3 | 2
	tagBinary  = 6<<3 | 2
	tagList    = 7<<3 | 2
	tagMap     = 8<<3 | 2
)

// Kind is what sort of thing a Value is.
type Kind uint8

// The kinds. Integers and decimals are both numbers.
const (
	KindNull Kind = iota
	KindBool
	KindNumber
	KindText
	KindBytes
	KindList
	KindMap
)

var kinds = [256]Kind{
	tagBoolean: KindBool, tagInteger: KindNumber, tagDecimal: KindNumber,
	tagText: KindText, tagBinary: KindBytes, tagList: KindList, tagMap: KindMap,
}

// String names the kind for use in a sentence.
func (k Kind) String() string {
	return [...]string{"null", "a boolean", "a number", "text", "bytes", "a list", "a map"}[k]
}

// Null makes the null value.
func Null() Value { return Value{tagNull, 1} }

// Bool makes a boolean.
func Bool(b bool) Value { return Value{tagBoolean, byte(protowire.EncodeBool(b))} }

// Int makes a number.
func Int(n int64) Value {
	return binary.AppendVarint(append(make(Value, 0, 1+binary.MaxVarintLen64), tagInteger), n)
}

// Number makes a number from its spelling in JSON, such as "19.90", and keeps
// that spelling. [Check] refuses one that is malformed or out of range.
func Number(text string) Value { return appendNumber(make(Value, 0, 2+len(text)), text) }

func appendNumber(dst []byte, text string) Value {
	if n, err := strconv.ParseInt(text, 10, 64); err == nil && text != "-0" {
		return binary.AppendVarint(append(dst, tagInteger), n)
	}
	return appendChunk(dst, tagDecimal, text)
}

// Text makes a string, which must be UTF-8.
func Text(s string) Value { return sized(tagText, s) }

// Bytes makes a string of any bytes.
func Bytes(b []byte) Value { return sized(tagBinary, b) }

// Map makes a nested document.
func Map(d Doc) Value { return sized(tagMap, []byte(d)) }

// List makes a list.
func List(items ...Value) Value {
	var body []byte
	for _, v := range items {
		body = appendChunk(body, tagItem, []byte(v))
	}
	return sized(tagList, body)
}

// Concat joins two lists.
func Concat(a, b Value) Value { return sized(tagList, slices.Concat(a.Raw(), b.Raw())) }

func sized[Body string | []byte](tag byte, body Body) Value {
	return appendChunk(make([]byte, 0, 1+protowire.SizeBytes(len(body))), tag, body)
}

func (v Value) tag() byte {
	if len(v) < 2 {
		return tagNull
	}
	return v[0]
}

// Kind returns the value's kind.
func (v Value) Kind() Kind { return kinds[v.tag()] }

// Bool returns the value if it is a boolean.
func (v Value) Bool() (b, ok bool) {
	ok = v.tag() == tagBoolean
	return ok && v[1] != 0, ok
}

// Int returns the value if it is a whole number that fits, however it is spelled.
func (v Value) Int() (int64, bool) {
	switch v.tag() {
	case tagInteger:
		n, size := binary.Varint(v[1:])
		return n, size > 0
	case tagDecimal:
		if n, err := decimal.Parse(v.Raw()); err == nil {
			return n.Int()
		}
	}
	return 0, false
}

// Number returns the value's spelling in JSON if it is a number.
func (v Value) Number() (string, bool) {
	if v.Kind() != KindNumber {
		return "", false
	}
	return v.String(), true
}

// Text returns the value if it is text.
func (v Value) Text() (string, bool) {
	body, _, ok := chunk(v, tagText)
	return string(body), ok
}

// Bytes returns the value if it is bytes. They share v's memory.
func (v Value) Bytes() ([]byte, bool) {
	body, _, ok := chunk(v, tagBinary)
	return body, ok
}

// Map returns the value if it is a map. It shares v's memory.
func (v Value) Map() (Doc, bool) {
	body, _, ok := chunk(v, tagMap)
	return body, ok
}

// Items yields the items of a list, and nothing for other kinds.
func (v Value) Items() iter.Seq[Value] {
	return func(yield func(Value) bool) {
		rest, _, _ := chunk(v, tagList)
		for len(rest) > 0 {
			item, after, ok := chunk(rest, tagItem)
			if !ok || !yield(item) {
				return
			}
			rest = after
		}
	}
}

// Raw returns, without copying, the content of text or bytes, or the spelling
// of a number that is held as a decimal. It is nil for a number held as an
// integer, a boolean and null.
func (v Value) Raw() []byte {
	if protowire.Type(v.tag()&7) != protowire.BytesType {
		return nil
	}
	body, _, _ := chunk(v, v[0])
	return body
}

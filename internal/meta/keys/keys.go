// Package keys encodes values so that their bytes sort as the values do. No
// encoding is a prefix of another, so a key of several fields is their
// concatenation, and sorts by each in turn. Equal values encode alike, however
// they were spelled. The encoding is on disk and decides placement: it never changes.
//
// The first byte gives the kind, in this order:
//
//	0x10 0x11    false, true
//	0x20 - 0x60  numbers (see number.go)
//	0x70 0x71    text, bytes: the content, with 00 as 01 01 and 01 as 01 02, then 00
//
// Null, lists, maps and sets cannot be part of a key.
package keys

import (
	"bytes"
	"unicode/utf8"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

const (
	tagFalse = 0x10
	tagTrue  = 0x11
	tagText  = 0x70
	tagBytes = 0x71

	terminator = 0x00
	escape     = 0x01
)

// Append appends the encoding of a checked value.
func Append(dst []byte, v record.Value) ([]byte, error) {
	switch v.Kind() {
	case record.KindBool:
		if b, _ := v.Bool(); b {
			return append(dst, tagTrue), nil
		}
		return append(dst, tagFalse), nil
	case record.KindNumber:
		return appendNumber(dst, v)
	case record.KindText:
		return appendString(dst, tagText, v.Raw()), nil
	case record.KindBytes:
		return appendString(dst, tagBytes, v.Raw()), nil
	default:
		return dst, api.Errorf(api.Error_INVALID, "%v cannot be part of a key: use text, a number, a boolean or bytes", v.Kind())
	}
}

func appendString(dst []byte, tag byte, s []byte) []byte {
	dst = append(dst, tag)
	start := 0
	for i, c := range s {
		if c <= escape {
			dst = append(append(dst, s[start:i]...), escape, c+1)
			start = i + 1
		}
	}
	return append(append(dst, s[start:]...), terminator)
}

// Unterminated returns what a key has in common with all whose last value, which must be text or bytes, begins with its own.
func Unterminated(key []byte) []byte { return key[: len(key)-1 : len(key)-1] }

// Prefix returns the first n values of a key, or all of a key that has fewer or is damaged.
func Prefix(key []byte, n int) []byte {
	end := 0
	for ; n > 0 && end < len(key); n-- {
		end += firstLength(key[end:])
	}
	return key[:end]
}

// firstLength returns the length of a key's first value, which is at least 1 and at most the key's.
func firstLength(key []byte) int {
	switch key[0] {
	case tagFalse, tagTrue, tagZero:
		return 1
	case tagText, tagBytes:
		if end := bytes.IndexByte(key, terminator); end >= 0 {
			return end + 1
		}
		return len(key)
	default:
		return numberLength(key)
	}
}

// Decode returns the values of a key, with numbers in their plainest spelling.
func Decode(key []byte) ([]record.Value, error) {
	var values []record.Value
	for len(key) > 0 {
		// Encoding it again rules out every form that Append does not write.
		v := decodeFirst(key)
		again, err := Append(nil, v)
		if err != nil || !bytes.HasPrefix(key, again) {
			return nil, api.Errorf(api.Error_INVALID, "damaged key")
		}
		values, key = append(values, v), key[len(again):]
	}
	return values, nil
}

// Document shows a key to people, with names for its values. It is empty for a damaged key.
func Document(names []string, key []byte) record.Doc {
	values, _ := Decode(key)
	var doc record.Doc
	for i := range min(len(names), len(values)) {
		doc = doc.With(names[i], values[i])
	}
	return doc
}

// decodeFirst returns the first value of a key. For a damaged key it returns
// nil, or a value whose encoding differs.
func decodeFirst(key []byte) record.Value {
	switch key[0] {
	case tagFalse, tagTrue:
		return record.Bool(key[0] == tagTrue)
	case tagBytes:
		return record.Bytes(unescape(key[1:]))
	case tagText:
		if s := unescape(key[1:]); utf8.Valid(s) {
			return record.Text(string(s))
		}
		return nil
	default:
		return decodeNumber(key)
	}
}

func unescape(b []byte) []byte {
	var s []byte
	for i := 0; i < len(b) && b[i] != terminator; i++ {
		c := b[i]
		if c == escape && i+1 < len(b) {
			i++
			c = b[i] - 1
		}
		s = append(s, c)
	}
	return s
}

// PrefixEnd returns the least key above all that begin with prefix, or nil if
// there is none. There always is one if the prefix begins with a value.
func PrefixEnd(prefix []byte) []byte { return PrefixEndIn(nil, prefix) }

// PrefixEndIn is PrefixEnd, in the memory of an empty slice if that has room.
func PrefixEndIn(room, prefix []byte) []byte {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			end := append(room, prefix[:i+1]...)
			end[i]++
			return end
		}
	}
	return nil
}

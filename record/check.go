package record

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record/decimal"
)

const (
	// MaxBytes bounds a document's [Doc.Size].
	MaxBytes = 400 << 10
	// MaxSerializedBytes bounds its length. Only one of very many tiny values comes near that.
	MaxSerializedBytes = 1 << 20
	// MaxDepth bounds the nesting of maps and lists. The document itself is level 1.
	MaxDepth = 32
)

var (
	errMalformed = errors.New("malformed protobuf: want one name and then one value in each field, one kind in each value, and nothing unknown")
	errTooLarge  = fmt.Errorf("too large: a record's size may be at most %d KB", MaxBytes>>10)
	errTooDeep   = fmt.Errorf("nested too deep: the depth may be at most %d", MaxDepth)
	errUTF8      = errors.New("invalid UTF-8")
	errBytesName = fmt.Errorf("a map whose only field is %q stands for bytes, and must hold them as base64 text", BytesName)
)

// Check returns an [api.Error] with code INVALID unless doc is a document that
// a table may hold. The message names the fault and the field, but no value.
func Check(doc Doc) error {
	if doc.TooLarge() {
		return invalid(errTooLarge)
	}
	return invalid(checkFields(doc, 1))
}

// CheckValue is [Check] for a value on its own.
func CheckValue(v Value) error {
	if len(v) > MaxSerializedBytes || len(v) > MaxBytes && v.Size() > MaxBytes {
		return invalid(errTooLarge)
	}
	return invalid(checkValue(v, 1))
}

func invalid(err error) error {
	if err == nil {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "%v", err)
}

func checkFields(d Doc, depth int) error {
	names := make([][]byte, 0, fewNames)
	for len(d) > 0 {
		name, value, rest, ok := d.next()
		if !ok {
			return errMalformed
		}
		if !utf8.Valid(name) {
			return fmt.Errorf("%w in a field's name", errUTF8)
		}
		if err := checkValue(value, depth); err != nil {
			return inField(name, depth, err)
		}
		names, d = append(names, name), rest
	}
	if name, ok := repeated(names); ok {
		return fmt.Errorf("duplicate field %.64q", string(name))
	}
	if depth > 1 && len(names) == 1 && string(names[0]) == BytesName {
		return errBytesName
	}
	return nil
}

// inField names the top-level field under which a fault lies.
func inField(name []byte, depth int, err error) error {
	if depth > 1 {
		return err
	}
	return fmt.Errorf("field %.64q: %w", string(name), err)
}

// fewNames is how many names are cheaper to compare in pairs than to sort.
const fewNames = 16

func repeated(names [][]byte) ([]byte, bool) {
	reach := len(names)
	if len(names) > fewNames {
		slices.SortFunc(names, bytes.Compare)
		reach = 1
	}
	for i, name := range names {
		for _, earlier := range names[max(0, i-reach):i] {
			if bytes.Equal(name, earlier) {
				return name, true
			}
		}
	}
	return nil, false
}

// checkValue checks a value that lies in a map or list at the given depth.
func checkValue(v Value, depth int) error {
	if len(v) < 2 {
		return errMalformed
	}
	switch v[0] {
	case tagNull, tagBoolean, tagInteger:
		if u, n := varint(v[1:]); n != len(v)-1 || v[0] != tagInteger && u > 1 {
			return errMalformed
		}
		return nil
	}
	body, rest, ok := chunk(v, v[0])
	if !ok || len(rest) > 0 {
		return errMalformed
	}
	switch v[0] {
	case tagBinary:
		return nil
	case tagText:
		if !utf8.Valid(body) {
			return errUTF8
		}
		return nil
	case tagDecimal:
		_, err := decimal.Parse(body)
		return err
	case tagList, tagMap:
		if depth >= MaxDepth {
			return errTooDeep
		}
		if v[0] == tagMap {
			return checkFields(body, depth+1)
		}
		return checkItems(body, depth+1)
	}
	return errMalformed
}

func checkItems(list []byte, depth int) error {
	for len(list) > 0 {
		item, rest, ok := chunk(list, tagItem)
		if !ok {
			return errMalformed
		}
		if err := checkValue(item, depth); err != nil {
			return err
		}
		list = rest
	}
	return nil
}

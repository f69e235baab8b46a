package history

import (
	"encoding/base64"
	"encoding/json"
	"strconv"
	"strings"

	"github.com/ledgerline/ledgerline/api"
)

// These are a Record's values besides int64, string, bool and nil. All are strings
// underneath, so that == compares any two values as they were written.
type (
	// Decimal is a number in the spelling that it was sent with.
	Decimal string
	// Bytes is a string of any bytes.
	Bytes string
	// List is made by NewList.
	List string
	// Set is made by NewSet.
	Set string
	// Map is made by NewMap.
	Map string
)

// In a saved history, these are the only field of an object that stands for such a value.
const decimalName, bytesName, setName = "$decimal", "$bytes", "$set"

// NewList makes a list.
func NewList(items ...any) List {
	var list api.List
	for _, item := range items {
		list.Values = append(list.Values, encodeValue(item))
	}
	encoded, _ := list.MarshalVT()
	return List(encoded)
}

// Items returns a copy of the list's items.
func (l List) Items() []any { return decodeItems(l.message()) }

// NewSet makes a set of members that are in rising order.
func NewSet(members ...any) Set { return Set(NewList(members...)) }

// Members returns a copy of the set's members.
func (s Set) Members() []any { return List(s).Items() }

// Elements returns the items of a list or the members of a set. Any other value is its own only element.
func Elements(v any) []any {
	switch v := v.(type) {
	case List:
		return v.Items()
	case Set:
		return v.Members()
	}
	return []any{v}
}

// mapOrSet tells a set by its shape, since the store keeps one as a map that holds the list of its members.
func mapOrSet(fields Record) any {
	if list, ok := fields[setName].(List); ok && len(fields) == 1 {
		return Set(list)
	}
	return NewMap(fields)
}

// NewMap makes a nested record.
func NewMap(r Record) Map { return Map(r.Encode()) }

// Record returns the map's fields.
func (m Map) Record() Record {
	if m == "" {
		return Record{}
	}
	return Decode([]byte(m))
}

func (l List) message() *api.List {
	var list api.List
	_ = list.UnmarshalVTUnsafe([]byte(l)) // NewList wrote it.
	return &list
}

func (m Map) message() *api.Document {
	var doc api.Document
	_ = doc.UnmarshalVTUnsafe([]byte(m)) // NewMap wrote it.
	return &doc
}

func decodeItems(list *api.List) []any {
	items := []any{}
	for _, v := range list.GetValues() {
		items = append(items, decodeValue(v))
	}
	return items
}

// At returns every value that the record has at a path, as docs/api.md defines those.
func (r Record) At(path string) (values []any) {
	if v, ok := r[path]; ok {
		values = append(values, v)
	}
	for i := range len(path) {
		if path[i] != '.' {
			continue
		}
		switch outer := r[path[:i]].(type) {
		case Map:
			values = append(values, outer.Record().At(path[i+1:])...)
		case List:
			values = append(values, outer)
		}
	}
	return values
}

// Get returns the first value at a path, or nil.
func (r Record) Get(path string) any {
	if !strings.Contains(path, ".") {
		return r[path]
	}
	return append(r.At(path), nil)[0]
}

// Project returns the values at some paths, nested as the record has them.
func (r Record) Project(paths ...string) Record {
	part, inner := r.Pick(paths...), map[string][]string{}
	for _, path := range paths {
		for i := range len(path) {
			if path[i] == '.' {
				inner[path[:i]] = append(inner[path[:i]], path[i+1:])
			}
		}
	}
	for name, rest := range inner {
		switch outer := r[name].(type) {
		case Map:
			if nested := outer.Record().Project(rest...); part[name] == nil && len(nested) > 0 {
				part[name] = NewMap(nested)
			}
		case List:
			part[name] = outer
		}
	}
	return part
}

// MarshalJSON keeps a decimal apart from an integer of the same spelling.
func (d Decimal) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]string{decimalName: string(d)})
}

// MarshalJSON writes base64.
func (b Bytes) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string][]byte{bytesName: append([]byte{}, b...)})
}

// MarshalJSON writes an array.
func (l List) MarshalJSON() ([]byte, error) { return json.Marshal(decodeItems(l.message())) }

// MarshalJSON keeps a set apart from a list.
func (s Set) MarshalJSON() ([]byte, error) { return json.Marshal(map[string]List{setName: List(s)}) }

// MarshalJSON writes an object.
func (m Map) MarshalJSON() ([]byte, error) { return json.Marshal(m.Record()) }

// fromJSON undoes those, on what a decoder that keeps numbers has read.
func fromJSON(v any) (value any, err error) {
	switch v := v.(type) {
	case json.Number:
		return strconv.ParseInt(string(v), 10, 64)
	case []any:
		for i := range v {
			if v[i], err = fromJSON(v[i]); err != nil {
				return nil, err
			}
		}
		return NewList(v...), nil
	case map[string]any:
		if text, ok := v[decimalName].(string); ok && len(v) == 1 {
			return Decimal(text), nil
		}
		if text, ok := v[bytesName].(string); ok && len(v) == 1 {
			b, err := base64.StdEncoding.DecodeString(text)
			return Bytes(b), err
		}
		if err := Record(v).fromJSON(); err != nil {
			return nil, err
		}
		return mapOrSet(v), nil
	}
	return v, nil
}

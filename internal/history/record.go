package history

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/ledgerline/ledgerline/api"
)

// Record is a document whose values are int64, string, bool or nil. These are
// all that a checked workload may write. Nil is an absent record.
//
// It shares no code with the store's own documents, so that a fault in those
// cannot hide from the checkers.
type Record map[string]any

// Decode reads a serialized api.Document. What a Record cannot hold becomes
// text that says so, and will match nothing that was written.
func Decode(doc []byte) Record {
	if len(doc) == 0 {
		return nil
	}
	var d api.Document
	if err := d.UnmarshalVT(doc); err != nil {
		return Record{"undecodable": fmt.Sprintf("%x", doc)}
	}
	r := make(Record, len(d.Fields))
	for _, f := range d.Fields {
		if _, twice := r[f.Name]; twice {
			r["repeated field"] = f.Name
		}
		r[f.Name] = decodeValue(f.Value)
	}
	return r
}

func decodeValue(v *api.Value) any {
	switch kind := v.GetKind().(type) {
	case *api.Value_Null:
		return nil
	case *api.Value_Boolean:
		return kind.Boolean
	case *api.Value_Integer:
		return kind.Integer
	case *api.Value_Text:
		return kind.Text
	}
	return fmt.Sprintf("unsupported value %v", v)
}

// Encode returns the record as a serialized api.Document.
func (r Record) Encode() []byte {
	var d api.Document
	for _, name := range slices.Sorted(maps.Keys(r)) {
		d.Fields = append(d.Fields, &api.Field{Name: name, Value: encodeValue(r[name])})
	}
	doc, _ := d.MarshalVT() // Fails only for a buffer of the wrong size.
	return doc
}

// EncodeValue returns one of a Record's values as a serialized api.Value.
func EncodeValue(v any) []byte {
	value, _ := encodeValue(v).MarshalVT()
	return value
}

func encodeValue(v any) *api.Value {
	switch v := v.(type) {
	case nil:
		return &api.Value{Kind: &api.Value_Null{Null: true}}
	case bool:
		return &api.Value{Kind: &api.Value_Boolean{Boolean: v}}
	case int64:
		return &api.Value{Kind: &api.Value_Integer{Integer: v}}
	case string:
		return &api.Value{Kind: &api.Value_Text{Text: v}}
	}
	panic(fmt.Sprintf("history: a record cannot hold a %T", v))
}

// Pick returns those of the named fields that the record has.
func (r Record) Pick(names ...string) Record {
	picked := make(Record, len(names))
	for _, name := range names {
		if v, ok := r[name]; ok {
			picked[name] = v
		}
	}
	return picked
}

// Has reports whether the record has all the given fields, with their values.
func (r Record) Has(fields Record) bool {
	for name, want := range fields {
		if v, ok := r[name]; !ok || v != want {
			return false
		}
	}
	return true
}

// String is the same for equal records.
func (r Record) String() string {
	if r == nil {
		return "absent"
	}
	text, _ := json.Marshal(r)
	return string(text)
}

// UnmarshalJSON keeps every digit of an integer.
func (r *Record) UnmarshalJSON(text []byte) error {
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber()
	if err := d.Decode((*map[string]any)(r)); err != nil {
		return err
	}
	for name, v := range *r {
		switch v := v.(type) {
		case json.Number:
			n, err := strconv.ParseInt(string(v), 10, 64)
			if err != nil {
				return fmt.Errorf("field %s: %w", name, err)
			}
			(*r)[name] = n
		case []any, map[string]any:
			return fmt.Errorf("field %s: a record in a history holds no lists or maps", name)
		}
	}
	return nil
}

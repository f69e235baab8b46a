package history

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// Record is a document whose values are int64, string, bool, nil, or one of
// the types in value.go. Nil is an absent record.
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
	if err := d.UnmarshalVTUnsafe(doc); err != nil {
		return Record{"undecodable": fmt.Sprintf("%x", doc)}
	}
	return decodeFields(&d)
}

func decodeFields(d *api.Document) Record {
	r := make(Record, len(d.GetFields()))
	for _, f := range d.GetFields() {
		if _, twice := r[f.Name]; twice {
			r["repeated field"] = f.Name
		}
		r[f.Name] = decodeValue(f.Value)
	}
	return r
}

// DecodeValue reads a serialized api.Value. A damaged one is recorded as unsupported.
func DecodeValue(value []byte) any {
	var v api.Value
	_ = v.UnmarshalVTUnsafe(value)
	return decodeValue(&v)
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
	case *api.Value_Decimal:
		return Decimal(kind.Decimal)
	case *api.Value_Binary:
		return Bytes(kind.Binary)
	case *api.Value_List:
		return NewList(decodeItems(kind.List)...)
	case *api.Value_Map:
		return mapOrSet(decodeFields(kind.Map))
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
	case Decimal:
		return &api.Value{Kind: &api.Value_Decimal{Decimal: string(v)}}
	case Bytes:
		return &api.Value{Kind: &api.Value_Binary{Binary: []byte(v)}}
	case List:
		return &api.Value{Kind: &api.Value_List{List: v.message()}}
	case Set:
		return encodeValue(NewMap(Record{setName: List(v)}))
	case Map:
		return &api.Value{Kind: &api.Value_Map{Map: v.message()}}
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
	return r.fromJSON()
}

func (r Record) fromJSON() (err error) {
	for name, v := range r {
		if r[name], err = fromJSON(v); err != nil {
			return fmt.Errorf("field %s: %w", name, err)
		}
	}
	return nil
}

package record

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"

	"github.com/ledgerline/ledgerline/internal/sys/jsonquote"
)

// encoding/json ignores the case of names, and lets the last one win. It would read "EMAIL" in place of the "email" that
// a unique index guards. So names are matched exactly, after those that are meant for untagged fields have been respelled.

// goField is a field of a struct, under the name that it has in a record.
type goField struct {
	name   string
	tagged bool
	of     reflect.Type
	// place is the number of a plain field in its struct, counting from 1, and otherwise 0. See plain.go.
	place int
}

// goFields has the []goField of each struct type that has been seen.
var goFields sync.Map

// fieldsOf goes by the rules of encoding/json, and not by Go's: a field is hidden by one of the same name in the record,
// and an embedded struct is flattened only if it has no name in its tag.
func fieldsOf(t reflect.Type) []goField {
	if known, ok := goFields.Load(t); ok {
		return known.([]goField)
	}
	var fields []goField
	for structs, seen := []reflect.Type{t}, map[reflect.Type]bool{}; len(structs) > 0; {
		var tagged, untagged []goField
		var embedded []reflect.Type
		for _, s := range structs {
			if seen[s] {
				continue
			}
			seen[s] = true
			for f := range s.Fields() {
				tag := f.Tag.Get("json")
				name, _, _ := strings.Cut(tag, ",")
				switch embeds := f.Anonymous && pointee(f.Type).Kind() == reflect.Struct; {
				case tag == "-" || !f.IsExported() && !embeds:
				case name != "":
					tagged = append(tagged, goField{name: name, tagged: true, of: f.Type})
				case embeds:
					embedded = append(embedded, pointee(f.Type))
				default:
					untagged = append(untagged, goField{name: f.Name, of: f.Type})
				}
			}
		}
		for _, f := range append(tagged, untagged...) {
			if !slices.ContainsFunc(fields, func(other goField) bool { return other.name == f.name }) {
				fields = append(fields, f)
			}
		}
		structs = embedded
	}
	goFields.Store(t, fields)
	return fields
}

func pointee(t reflect.Type) reflect.Type {
	for t != nil && t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	return t
}

// appendFor appends a value as JSON whose names and whole numbers are spelled for a Go type, which may be nil.
func appendFor(dst []byte, v Value, t reflect.Type) (_ []byte, err error) {
	t = pointee(t)
	doc, isMap := v.Map()
	switch {
	case t != nil && v.tag() == tagDecimal && reflect.Int <= t.Kind() && t.Kind() <= reflect.Uint64 && !unmarshalsItself(t):
		if n, whole := v.Int(); whole {
			v = Int(n)
		}
	case t == nil || !isMap && v.Kind() != KindList || unmarshalsItself(t):
	case isMap && (t.Kind() == reflect.Struct || t.Kind() == reflect.Map):
		return appendFieldsFor(dst, doc, t)
	case !isMap && (t.Kind() == reflect.Slice || t.Kind() == reflect.Array):
		dst = append(dst, '[')
		start := len(dst)
		for item := range v.Items() {
			if len(dst) > start {
				dst = append(dst, ',')
			}
			if dst, err = appendFor(dst, item, t.Elem()); err != nil {
				return nil, err
			}
		}
		return append(dst, ']'), nil
	}
	return v.AppendJSON(dst), nil
}

// withBase64 returns a value with text in place of the bytes that some []byte within a Go type is to take.
// An UnmarshalJSON method usually hands its JSON to encoding/json, which knows no other spelling.
func withBase64(v Value, t reflect.Type) Value {
	switch t = pointee(t); {
	case v.Kind() == KindBytes && t.Kind() == reflect.Slice && t.Elem().Kind() == reflect.Uint8 && !unmarshalsItself(t):
		return Text(base64.StdEncoding.EncodeToString(v.Raw()))
	case v.Kind() == KindList && (t.Kind() == reflect.Slice || t.Kind() == reflect.Array):
		var items []Value
		for item := range v.Items() {
			items = append(items, withBase64(item, t.Elem()))
		}
		return List(items...)
	case v.Kind() == KindMap && (t.Kind() == reflect.Struct || t.Kind() == reflect.Map):
		var respelled Doc
		for name, inner := range Doc(v.Raw()).All() {
			if t.Kind() == reflect.Map {
				inner = withBase64(inner, t.Elem())
			} else if field, _ := fieldFor(name, v.Raw(), fieldsOf(t)); field != nil {
				inner = withBase64(inner, field.of)
			}
			respelled = respelled.With(string(name), inner)
		}
		return Map(respelled)
	}
	return v
}

func unmarshalsItself(t reflect.Type) bool {
	p := reflect.PointerTo(t)
	return p.Implements(reflect.TypeFor[json.Unmarshaler]()) || p.Implements(reflect.TypeFor[json.UnmarshalerFrom]())
}

func appendFieldsFor(dst []byte, doc Doc, t reflect.Type) (_ []byte, err error) {
	dst = append(dst, '{')
	start := len(dst)
	for name, v := range doc.All() {
		var field *goField
		if t.Kind() == reflect.Map {
			field = &goField{name: string(name), of: t.Elem()}
		} else if field, err = fieldFor(name, doc, fieldsOf(t)); err != nil {
			return nil, err
		}
		if len(dst) > start {
			dst = append(dst, ',')
		}
		if dst, err = appendMember(dst, name, v, field); err != nil {
			return nil, err
		}
	}
	return append(dst, '}'), nil
}

// appendMember appends a name and its value as JSON, spelled for the field that takes them, which may be nil.
func appendMember(dst, name []byte, v Value, field *goField) ([]byte, error) {
	if field == nil {
		return v.AppendJSON(append(jsonquote.Append(dst, name), ':')), nil
	}
	return appendFor(append(jsonquote.Append(dst, field.name), ':'), v, field.of)
}

// fieldFor returns the field that takes one of a document's names, or nil.
func fieldFor(name []byte, doc Doc, fields []goField) (*goField, error) {
	if f := fieldNamed(name, fields); f != nil {
		return f, nil
	}
	for i, f := range fields {
		if f.tagged || !strings.EqualFold(f.name, string(name)) {
			continue
		}
		if _, taken := doc.Get(f.name); taken {
			continue
		}
		for rival := range doc.All() {
			if !bytes.Equal(rival, name) && bytes.EqualFold(rival, name) && fieldNamed(rival, fields) == nil {
				const ambiguous = "both %q and %q could be meant by the struct's field %s: give it a tag"
				return nil, fmt.Errorf(ambiguous, string(name), string(rival), f.name)
			}
		}
		return &fields[i], nil
	}
	return nil, nil
}

func fieldNamed(name []byte, fields []goField) *goField {
	for i := range fields {
		if fields[i].name == string(name) {
			return &fields[i]
		}
	}
	return nil
}

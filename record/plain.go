package record

import (
	"cmp"
	"encoding"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// To read a row by way of JSON takes ten times as long as to set its fields, and a page has many rows. So Unmarshal
// sets a struct's plain fields by itself: the strings, integers and booleans that no method or option gives another
// meaning. Every other field, and every value that does not simply fit, is left to the JSON library.

// plainTag matches a tag that has at most a simple name, and options that only matter for writing.
var plainTag = regexp.MustCompile(`^\w*(,omitempty|,omitzero)*$`)

// plainStruct is what Unmarshal knows of a struct type.
type plainStruct struct {
	// fields has all of them. Those that are plain have their place set.
	fields []goField
	// allPlain says that a name which no field has can be of no use to the JSON library either.
	allPlain bool
}

// plainStructs has the *plainStruct of each struct type that has been seen. That is nil if the type reads itself.
var plainStructs sync.Map

func plainStructOf(t reflect.Type) *plainStruct {
	known, ok := plainStructs.Load(t)
	if !ok {
		known, _ = plainStructs.LoadOrStore(t, newPlainStruct(t))
	}
	return known.(*plainStruct)
}

func newPlainStruct(t reflect.Type) *plainStruct {
	if unmarshalsItself(t) || reflect.PointerTo(t).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()) {
		return nil
	}
	uses := map[string]int{}
	for f := range t.Fields() {
		uses[nameOf(f)]++
	}
	s := &plainStruct{fields: slices.Clone(fieldsOf(t)), allPlain: true}
	for f := range t.Fields() {
		if name := nameOf(f); isPlain(f) && uses[name] == 1 {
			s.fields[slices.IndexFunc(s.fields, func(g goField) bool { return g.name == name })].place = f.Index[0] + 1
		} else if f.IsExported() || f.Anonymous {
			s.allPlain = false
		}
	}
	return s
}

func nameOf(f reflect.StructField) string {
	name, _, _ := strings.Cut(f.Tag.Get("json"), ",")
	return cmp.Or(name, f.Name)
}

func isPlain(f reflect.StructField) bool {
	kind := f.Type.Kind()
	return (kind == reflect.String || kind == reflect.Bool || reflect.Int <= kind && kind <= reflect.Uint64) &&
		reflect.PointerTo(f.Type).NumMethod() == 0 &&
		f.IsExported() && !f.Anonymous && plainTag.MatchString(f.Tag.Get("json"))
}

// fill sets the plain fields of a struct. It returns the rest of the document as JSON, or nil if none is left.
func (s *plainStruct) fill(target reflect.Value, doc Doc) (rest []byte, _ error) {
	for name, v := range doc.All() {
		field, err := fieldFor(name, doc, s.fields)
		if err != nil {
			return nil, err
		}
		if field == nil && s.allPlain || field != nil && field.place > 0 && setPlain(target.Field(field.place-1), v) {
			continue
		}
		if rest, err = appendMember(append(rest, ','), name, v, field); err != nil {
			return nil, err
		}
	}
	if rest == nil {
		return nil, nil
	}
	rest[0] = '{'
	return append(rest, '}'), nil
}

// setPlain reports whether the value fits the field.
func setPlain(field reflect.Value, v Value) bool {
	switch tag := v.tag(); {
	case tag == tagText && field.Kind() == reflect.String:
		field.SetString(string(v.Raw()))
	case tag == tagBoolean && field.Kind() == reflect.Bool:
		b, _ := v.Bool()
		field.SetBool(b)
	case tag == tagInteger:
		n, _ := v.Int()
		return setInteger(field, n)
	default:
		return false
	}
	return true
}

func setInteger(field reflect.Value, n int64) bool {
	switch {
	case field.CanInt() && !field.OverflowInt(n):
		field.SetInt(n)
	case field.CanUint() && n >= 0 && !field.OverflowUint(uint64(n)):
		field.SetUint(uint64(n))
	default:
		return false
	}
	return true
}

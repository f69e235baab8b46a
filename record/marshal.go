package record

import (
	"bytes"
	"encoding/base64"
	stdjson "encoding/json"
	"errors"
	"reflect"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// sortableTime has a fixed width, so that its text sorts as time does.
const sortableTime = `"2006-01-02T15:04:05.000000000Z"`

// Go values are converted by way of JSON. That costs a microsecond or two, and
// in return every tag and custom marshaler means what a Go programmer expects.
var goValues = json.JoinOptions(
	jsonv1.DefaultOptionsV1(),
	jsontext.AllowInvalidUTF8(false),
	json.MatchCaseInsensitiveNames(false), // See names.go.
	json.WithMarshalers(json.JoinMarshalers(
		json.MarshalFunc(marshalBytes),
		json.MarshalToFunc(func(to *jsontext.Encoder, n stdjson.Number) error { return jsonv1.Number(n).MarshalJSONTo(to) }),
		json.MarshalFunc(marshalTime),
		json.MarshalToFunc(marshalEmbeddedTime),
	)),
	json.WithUnmarshalers(json.JoinUnmarshalers(
		unmarshalWith(bytesIn),
		unmarshalWith(numberIn),
		unmarshalWith(func(v Value) (any, bool) { return v.Any(), true }),
	)),
)

func marshalBytes(b []byte) ([]byte, error) {
	if b == nil {
		return []byte("null"), nil
	}
	return Bytes(b).MarshalJSON()
}

func marshalTime(t time.Time) ([]byte, error) {
	if t = t.UTC(); t.Year() < 0 || t.Year() > 9999 {
		return nil, errors.New("a time must be in the years 0 to 9999")
	}
	return t.AppendFormat(nil, sortableTime), nil
}

// bytesIn takes base64 text too, which is what encoding/json makes of bytes inside a MarshalJSON method.
func bytesIn(v Value) ([]byte, bool) {
	if text, ok := v.Text(); ok {
		b, err := base64.StdEncoding.DecodeString(text)
		return b, err == nil
	}
	return v.Bytes()
}

// numberIn takes text that spells a number too, which is what the tag ",string" makes of one.
func numberIn(v Value) (stdjson.Number, bool) {
	if v.Kind() == KindText {
		v, _ = ValueFromJSON(v.Raw()) // After an error that is no number.
	}
	text, ok := v.Number()
	return stdjson.Number(text), ok
}

func unmarshalWith[T any](convert func(Value) (T, bool)) *json.Unmarshalers {
	return json.UnmarshalFunc(func(text []byte, into *T) error {
		v, err := ValueFromJSON(text)
		if err != nil {
			return err
		}
		var ok bool
		*into, ok = convert(v)
		if !ok && v.Kind() != KindNull {
			return errors.New("the field holds " + v.Kind().String())
		}
		return nil
	})
}

// Marshal converts a struct or a map by the rules and tags of encoding/json,
// except that a []byte other than nil becomes bytes, and a time.Time becomes RFC 3339
// text in UTC with nine decimals, which sorts in time order. A Doc is returned as it is.
//
// A type with a MarshalJSON method is stored as that spells it. A struct that only inherits that method
// from a time.Time is stored as that time is.
func Marshal(from any) (Doc, error) {
	if doc, ok := from.(Doc); ok {
		return doc, nil
	}
	text, err := json.Marshal(from, goValues)
	if err != nil {
		return nil, invalid(err)
	}
	return FromJSON(text)
}

// MarshalValue is [Marshal] for a value on its own.
func MarshalValue(from any) (Value, error) {
	text, err := json.Marshal(from, goValues)
	if err != nil {
		return nil, invalid(err)
	}
	return ValueFromJSON(text)
}

// SetOf is a set of numbers, strings or []byte, in a value for [Marshal] or [Unmarshal]. One without
// members is stored as a mere map, but its size is 0, and members can be added.
type SetOf[T any] struct {
	Members []T `json:"$set"`
}

// Unmarshal is the reverse of [Marshal]. An empty interface is filled as by [Value.Any], and an integer takes a whole number however it is spelled.
//
// A record's names differ by case, so a struct's field takes only the name in its tag. One without a name
// in its tag takes its own name, or failing that the record's only one that differs from it in case alone.
//
// An UnmarshalJSON method is given bytes as {"$bytes": ...}. If that fails, the record is read again with base64 text in their place.
func Unmarshal(doc Doc, into any) error {
	err := unmarshal(doc, into)
	if err != nil && into != nil {
		if respelled, _ := withBase64(Map(doc), reflect.TypeOf(into)).Map(); !bytes.Equal(respelled, doc) {
			return unmarshal(respelled, into)
		}
	}
	return err
}

func unmarshal(doc Doc, into any) error {
	if p, ok := into.(*Doc); ok {
		*p = bytes.Clone(doc)
		return nil
	}
	text, err := setOrSpell(doc, into)
	if text == nil {
		return invalid(err)
	}
	return invalid(json.Unmarshal(text, into, goValues))
}

// setOrSpell sets what it can of a Go value, and returns the JSON that is left to be read into it, if any.
func setOrSpell(doc Doc, into any) ([]byte, error) {
	if p := reflect.ValueOf(into); p.Kind() == reflect.Pointer && p.Elem().Kind() == reflect.Struct {
		if plain := plainStructOf(p.Type().Elem()); plain != nil {
			return plain.fill(p.Elem(), doc)
		}
	}
	return appendFor(make([]byte, 0, 2*len(doc)), Map(doc), reflect.TypeOf(into))
}

// Any returns a copy of the value as nil, a bool, an int64, a json.Number (for
// any other number), a string, a []byte, a []any or a map[string]any.
func (v Value) Any() any {
	switch v.tag() {
	case tagBoolean:
		b, _ := v.Bool()
		return b
	case tagInteger:
		n, _ := v.Int()
		return n
	case tagDecimal:
		return stdjson.Number(v.Raw())
	case tagText:
		return string(v.Raw())
	case tagBinary:
		return bytes.Clone(v.Raw())
	case tagList:
		list := []any{}
		for item := range v.Items() {
			list = append(list, item.Any())
		}
		return list
	case tagMap:
		fields := map[string]any{}
		for name, value := range Doc(v.Raw()).All() {
			fields[string(name)] = value.Any()
		}
		return fields
	}
	return nil
}

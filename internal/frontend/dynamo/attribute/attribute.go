// Package attribute translates between DynamoDB's typed JSON, such as {"N": "1.5"}, and the values of package record.
//
// What it reads has passed record.Check, but for its size. A value that is well formed and that DynamoDB would refuse
// does not end the decoding, since other faults of a request are reported before it: it is kept with its error.
package attribute

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/jsonquote"
	"github.com/ledgerline/ledgerline/record"
)

// Invalid begins many of DynamoDB's refusals.
const Invalid = "One or more parameter values were invalid: "

const tooDeep = "Nesting Levels have exceeded supported limits: " +
	"Attributes in the item have nested levels beyond supported limit"

const maxNameBytes = 1<<16 - 1

// CheckName checks the name of an attribute.
func CheckName(name string) error {
	switch {
	case name == "":
		return api.Errorf(api.Error_INVALID, Invalid+"Empty attribute name")
	case len(name) > maxNameBytes:
		return api.Errorf(api.Error_INVALID, Invalid+"An attribute name may have at most %d bytes", maxNameBytes)
	}
	return nil
}

// Value is an AttributeValue in a request.
type Value struct {
	record.Value
	// Err is an *api.Error with code INVALID, or nil.
	Err error
}

// Item is an item or a key in a request.
type Item struct {
	record.Doc
	Err error
	// Given tells an empty item from none.
	Given bool
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (v *Value) UnmarshalJSONFrom(d *jsontext.Decoder) (err error) {
	r := reader{Decoder: d}
	v.Value, err = r.value(1)
	v.Err = r.refusal
	return err
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (i *Item) UnmarshalJSONFrom(d *jsontext.Decoder) error { return i.read(reader{Decoder: d}) }

// Place is a key that a page ended with. Its row may have been written by our own API, whose numbers have a wider range.
type Place Item

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (p *Place) UnmarshalJSONFrom(d *jsontext.Decoder) error {
	return (*Item)(p).read(reader{Decoder: d, wide: true})
}

func (i *Item) read(r reader) (err error) {
	if r.PeekKind() == 'n' {
		return r.SkipValue()
	}
	i.Doc, err = r.fields(1)
	i.Err, i.Given = r.refusal, true
	return err
}

type reader struct {
	*jsontext.Decoder
	// refusal is the first reason to refuse what has been read.
	refusal error
	// wide lets numbers pass that are beyond DynamoDB's range.
	wide bool
}

func (r *reader) refuse(format string, args ...any) record.Value {
	if r.refusal == nil {
		r.refusal = api.Errorf(api.Error_INVALID, format, args...)
	}
	return record.Null()
}

// note keeps the reason to refuse a value that has just been made, if there is one.
func (r *reader) note(v record.Value, refusal error) record.Value {
	r.refusal = cmp.Or(r.refusal, refusal)
	return v
}

// expect reads a token of one kind.
func (r *reader) expect(kind jsontext.Kind, what string) (jsontext.Token, error) {
	token, err := r.ReadToken()
	if err == nil && token.Kind() != kind {
		err = errors.New("expected " + what)
	}
	return token, err
}

// each calls read at every member of an object, or every element of an array.
func (r *reader) each(opening jsontext.Kind, read func(name string) error) error {
	what := "an object"
	if opening == '[' {
		what = "a list"
	}
	_, err := r.expect(opening, what)
	for err == nil && r.PeekKind() != '}' && r.PeekKind() != ']' {
		var name jsontext.Token
		if opening == '[' {
			err = read("")
		} else if name, err = r.ReadToken(); err == nil {
			err = read(name.String())
		}
	}
	if err == nil {
		_, err = r.ReadToken()
	}
	return err
}

func (r *reader) fields(depth int) (doc record.Doc, _ error) {
	err := r.each('{', func(name string) error {
		r.refusal = cmp.Or(r.refusal, CheckName(name))
		v, err := r.value(depth)
		if len(doc) <= record.MaxSerializedBytes { // Beyond that it is too large whatever follows.
			doc = doc.With(name, v)
		}
		return err
	})
	return doc, err
}

func (r *reader) value(depth int) (v record.Value, err error) {
	types := 0
	if r.PeekKind() == 'n' {
		err = r.SkipValue()
	} else {
		err = r.each('{', func(typeName string) error {
			if r.PeekKind() == 'n' {
				return r.SkipValue()
			}
			typed, err := r.typed(typeName, depth)
			if typed != nil {
				v, types = typed, types+1
			}
			return err
		})
	}
	switch types {
	case 0:
		v = r.refuse("Supplied AttributeValue is empty, must contain exactly one of the supported datatypes")
	case 1:
	default:
		v = r.refuse("Supplied AttributeValue has more than one datatypes set, must contain exactly one of the supported datatypes")
	}
	return v, err
}

// typed skips a type that it does not know, and returns nil for it.
func (r *reader) typed(typeName string, depth int) (record.Value, error) {
	switch typeName {
	case "S", "N", "B":
		return r.scalar(typeName)
	case "SS", "NS", "BS":
		if depth+1 >= record.MaxDepth { // A set is stored as a list in a map.
			return r.refuse(tooDeep), r.SkipValue()
		}
		return r.set(typeName[:1])
	case "BOOL", "NULL":
		token, err := r.ReadToken()
		switch {
		case err != nil:
			return nil, err
		case token.Kind() != 't' && token.Kind() != 'f':
			return nil, errors.New("expected true or false")
		case typeName == "BOOL":
			return record.Bool(token.Bool()), nil
		case !token.Bool():
			return r.refuse(Invalid + "Null attribute value types must have the value of true"), nil
		}
		return record.Null(), nil
	case "L", "M":
		if depth >= record.MaxDepth {
			return r.refuse(tooDeep), r.SkipValue()
		}
		if typeName == "M" {
			doc, err := r.fields(depth + 1)
			return r.note(Map(doc)), err
		}
		items, err := r.sequence(func() (record.Value, error) { return r.value(depth + 1) })
		return record.List(items...), err
	}
	return nil, r.SkipValue()
}

func (r *reader) sequence(read func() (record.Value, error)) (items []record.Value, _ error) {
	size := 0
	err := r.each('[', func(string) error {
		v, err := read()
		if size <= record.MaxSerializedBytes {
			items, size = append(items, v), size+len(v)+2
		}
		return err
	})
	return items, err
}

func (r *reader) scalar(typeName string) (record.Value, error) {
	token, err := r.expect('"', "a string")
	switch {
	case err != nil:
		return nil, err
	case typeName == "S":
		return record.Text(token.String()), nil
	case typeName == "B":
		b, err := base64.StdEncoding.DecodeString(token.String())
		return record.Bytes(b), err
	}
	return r.note(number(token.String(), r.wide)), nil
}

func (r *reader) set(memberType string) (record.Value, error) {
	members, err := r.sequence(func() (record.Value, error) { return r.scalar(memberType) })
	switch {
	case err != nil || r.refusal != nil:
		return record.Null(), err
	case len(members) == 0 && memberType == "B":
		return r.refuse(Invalid + "Binary sets should not be empty"), nil
	case len(members) == 0:
		return r.refuse(Invalid+"An %s set  may not be empty", map[string]string{"S": "string", "N": "number"}[memberType]), nil
	}
	return r.note(Set(members)), nil
}

var typeNames = [...]string{
	record.KindNull: "NULL", record.KindBool: "BOOL", record.KindNumber: "N", record.KindText: "S",
	record.KindBytes: "B", record.KindList: "L", record.KindMap: "M",
}

// KindName returns the name of any kind but a set.
func KindName(kind record.Kind) string { return typeNames[kind] }

// Type returns the name of a value's type, such as "NS".
func Type(v record.Value) string {
	if members := v.MemberKind(); members != record.KindNull {
		return typeNames[members] + "S"
	}
	return typeNames[v.Kind()]
}

// Plain spells a value for a message.
func Plain(v record.Value) string {
	switch v.Kind() {
	case record.KindText:
		return fmt.Sprintf("%.256s", v.Raw())
	case record.KindBytes:
		return fmt.Sprintf("%.256s", base64.StdEncoding.EncodeToString(v.Raw()))
	case record.KindNumber:
		return string(appendNumber(nil, v))
	}
	return fmt.Sprintf("%.256s", v)
}

// AppendItem appends a checked document as an item.
func AppendItem(dst []byte, doc record.Doc) []byte {
	dst = append(dst, '{')
	for name, v := range doc.All() {
		dst = AppendValue(append(AppendString(Separate(dst), name), ':'), v)
	}
	return append(dst, '}')
}

// AppendValue appends a checked value as an AttributeValue.
func AppendValue(dst []byte, v record.Value) []byte {
	kind := v.Kind()
	if kind == record.KindNumber || kind == record.KindText { // These are most, and are spared the look for a set.
		return append(appendScalar(append(dst, '{', '"', typeNames[kind][0], '"', ':'), v), '}')
	}
	dst = append(append(append(dst, `{"`...), Type(v)...), `":`...)
	switch {
	case kind == record.KindNull:
		dst = append(dst, "true"...)
	case kind == record.KindBool:
		dst = v.AppendJSON(dst)
	case v.IsSet():
		dst = append(dst, '[')
		for _, member := range v.Members() {
			dst = appendScalar(Separate(dst), member)
		}
		dst = append(dst, ']')
	case kind == record.KindMap:
		dst = AppendItem(dst, bytes.TrimPrefix(v.Raw(), notASet))
	case kind == record.KindList:
		dst = append(dst, '[')
		for item := range v.Items() {
			dst = AppendValue(Separate(dst), item)
		}
		dst = append(dst, ']')
	default:
		dst = appendScalar(dst, v)
	}
	return append(dst, '}')
}

func appendScalar(dst []byte, v record.Value) []byte {
	switch v.Kind() {
	case record.KindNumber:
		return append(appendNumber(append(dst, '"'), v), '"')
	case record.KindBytes:
		return append(base64.StdEncoding.AppendEncode(append(dst, '"'), v.Raw()), '"')
	}
	return AppendString(dst, v.Raw())
}

// AppendString appends a JSON string. Bytes that are not UTF-8 are replaced.
func AppendString[Text string | []byte](dst []byte, text Text) []byte {
	return jsonquote.Append(dst, text)
}

// Separate appends a comma, unless an object or a list has just begun.
func Separate(dst []byte) []byte {
	if last := dst[len(dst)-1]; last == '{' || last == '[' {
		return dst
	}
	return append(dst, ',')
}

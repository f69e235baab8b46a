package record

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/ledgerline/ledgerline/internal/sys/jsonquote"
)

// BytesName is how JSON, which has no bytes, spells them: {"$bytes": "base64"}. Check refuses
// the maps that would look the same, so every document survives a round trip.
const BytesName = "$bytes"

// FromJSON converts a JSON object, and checks the result as [Check] does.
// Numbers keep their spelling, and {"$bytes": "base64"} stands for bytes.
func FromJSON(text []byte) (Doc, error) {
	doc, err := parse(text, func(p parser) ([]byte, error) {
		if first, err := p.ReadToken(); err != nil {
			return nil, err
		} else if first.Kind() != '{' {
			return nil, errors.New("want a JSON object")
		}
		// Small fields take more room in a document than as JSON.
		return p.fields(make(Doc, 0, min(len(text)+len(text)/8, MaxBytes)))
	})
	if err != nil {
		return nil, err
	}
	return doc, Check(doc)
}

// ValueFromJSON is [FromJSON] for a value on its own.
func ValueFromJSON(text []byte) (Value, error) {
	v, err := parse(text, func(p parser) ([]byte, error) { return p.value() })
	if err != nil {
		return nil, err
	}
	return v, CheckValue(v)
}

type parser struct{ *jsontext.Decoder }

// decoders are reused, since making one costs about as much as parsing a small document.
var decoders = sync.Pool{New: func() any { return new(jsontext.Decoder) }}

var noText = bytes.NewReader(nil)

func parse(text []byte, read func(parser) ([]byte, error)) ([]byte, error) {
	p := parser{decoders.Get().(*jsontext.Decoder)}
	defer decoders.Put(p.Decoder)
	defer p.Reset(noText) // An idle decoder must not keep the text alive.
	// Check finds repeated names for less.
	p.Reset(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true))
	out, err := read(p)
	if err == nil {
		if _, end := p.ReadToken(); !errors.Is(end, io.EOF) {
			err = errors.New("malformed JSON: more follows the end")
		}
	}
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		err = fmt.Errorf("malformed JSON at byte %d: %w", syntax.ByteOffset, syntax.Err)
	} else if errors.Is(err, io.EOF) {
		err = errors.New("malformed JSON: it is empty")
	}
	return out, invalid(err)
}

// fields reads the rest of an object.
func (p parser) fields(doc Doc) (Doc, error) {
	// Most names and values fit in these, and then leave no garbage.
	var nameSpace [64]byte
	var valueSpace [512]byte
	for p.PeekKind() == '"' {
		quoted, err := p.ReadValue()
		if err != nil {
			return nil, err
		}
		name := append(nameSpace[:0], unquoted(quoted)...) // The next read may change what it points to.
		var v Value
		if p.atScalar() {
			v, err = p.scalar(valueSpace[:0])
		} else {
			v, err = p.value()
		}
		if err != nil {
			return nil, inField(name, p.StackDepth(), err)
		}
		doc = appendField(doc, name, v)
		if len(doc) > MaxSerializedBytes {
			return nil, errTooLarge
		}
	}
	_, err := p.ReadToken() // Anything but the object's end is an error.
	return doc, err
}

// unquoted returns the text of a JSON string that the decoder has checked. It may share that one's memory.
func unquoted(quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	text, _ := jsontext.AppendUnquote(nil, quoted)
	return text
}

// items reads the rest of an array.
func (p parser) items() (Value, error) {
	var list []byte
	for p.PeekKind() != ']' {
		v, err := p.value()
		if err != nil {
			return nil, err
		}
		list = appendChunk(list, tagItem, []byte(v))
		if len(list) > MaxSerializedBytes {
			return nil, errTooLarge
		}
	}
	_, err := p.ReadToken()
	return sized(tagList, list), err
}

func (p parser) value() (Value, error) {
	if p.atScalar() {
		return p.scalar(nil)
	}
	token, err := p.ReadToken()
	if err != nil {
		return nil, err
	}
	// Bytes take a level in JSON that they do not take in a document.
	if p.StackDepth() > MaxDepth+1 {
		return nil, errTooDeep
	}
	switch token.Kind() {
	case 'n':
		return Null(), nil
	case 't', 'f':
		return Bool(token.Bool()), nil
	case '[':
		return p.items()
	}
	doc, err := p.fields(nil)
	switch name, v, rest, ok := doc.next(); {
	case !ok || len(rest) > 0:
	case string(name) == BytesName && v.Kind() == KindText:
		if b, err := base64.StdEncoding.Strict().AppendDecode(nil, v.Raw()); err == nil {
			return Bytes(b), nil
		}
	}
	return Map(doc), err
}

// atScalar reports whether a string or a number comes next.
func (p parser) atScalar() bool {
	kind := p.PeekKind()
	return kind == '"' || kind == '0'
}

// scalar reads one into the given space, if it fits.
func (p parser) scalar(space []byte) (Value, error) {
	text, err := p.ReadValue()
	switch {
	case err != nil:
		return nil, err
	case text[0] == '"':
		return appendChunk(space, tagText, unquoted(text)), nil
	}
	return appendNumber(space, string(text)), nil
}

// AppendJSON appends the document as a JSON object.
func (d Doc) AppendJSON(dst []byte) []byte {
	dst = append(dst, '{')
	start := len(dst)
	for name, v := range d.All() {
		if len(dst) > start {
			dst = append(dst, ',')
		}
		dst = v.AppendJSON(append(jsonquote.Append(dst, name), ':'))
	}
	return append(dst, '}')
}

// AppendJSON appends the value as JSON.
func (v Value) AppendJSON(dst []byte) []byte {
	switch v.tag() {
	case tagBoolean:
		b, _ := v.Bool()
		return strconv.AppendBool(dst, b)
	case tagInteger:
		n, _ := v.Int()
		return strconv.AppendInt(dst, n, 10)
	case tagDecimal:
		return append(dst, v.Raw()...)
	case tagText:
		return jsonquote.Append(dst, v.Raw())
	case tagBinary:
		dst = append(dst, `{"`+BytesName+`":"`...)
		return append(base64.StdEncoding.AppendEncode(dst, v.Raw()), `"}`...)
	case tagMap:
		return Doc(v.Raw()).AppendJSON(dst)
	case tagList:
		return v.appendItems(dst)
	}
	return append(dst, "null"...)
}

func (v Value) appendItems(dst []byte) []byte {
	dst = append(dst, '[')
	start := len(dst)
	for item := range v.Items() {
		if len(dst) > start {
			dst = append(dst, ',')
		}
		dst = item.AppendJSON(dst)
	}
	return append(dst, ']')
}

// String returns the document as JSON.
func (d Doc) String() string { return string(d.AppendJSON(nil)) }

// String returns the value as JSON.
func (v Value) String() string { return string(v.AppendJSON(nil)) }

// MarshalJSON lets a Doc be part of a larger JSON text.
func (d Doc) MarshalJSON() ([]byte, error) {
	return d.AppendJSON(make([]byte, 0, len(d)+len(d)/2)), nil
}

// MarshalJSON lets a Value be part of a larger JSON text.
func (v Value) MarshalJSON() ([]byte, error) { return v.AppendJSON(nil), nil }

// UnmarshalJSON is [FromJSON]. By convention it does nothing for null.
func (d *Doc) UnmarshalJSON(text []byte) (err error) {
	if string(text) != "null" {
		*d, err = FromJSON(text)
	}
	return err
}

// UnmarshalJSON is [ValueFromJSON].
func (v *Value) UnmarshalJSON(text []byte) (err error) {
	*v, err = ValueFromJSON(text)
	return err
}

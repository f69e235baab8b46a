package load

import (
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// message is a serialized protobuf message. The field numbers are those of api/*.proto,
// whose generated code is part of the store and so is not used here.
type message []byte

func (m message) withBytes(field protowire.Number, value []byte) message {
	return protowire.AppendBytes(protowire.AppendTag(m, field, protowire.BytesType), value)
}

func (m message) withText(field protowire.Number, value string) message {
	return m.withBytes(field, []byte(value))
}

func (m message) withNumber(field protowire.Number, value uint64) message {
	return protowire.AppendVarint(protowire.AppendTag(m, field, protowire.VarintType), value)
}

// all returns the values of a field. It stops at malformed bytes, and the rules then find that the answer is wrong.
func (m message) all(field protowire.Number) (values []message) {
	for {
		number, kind, size := protowire.ConsumeField(m)
		if size < 0 {
			return values
		}
		value := m[protowire.SizeTag(number):size]
		if kind == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(value)
		}
		if m = m[size:]; number == field {
			values = append(values, value)
		}
	}
}

// get returns the value of a field that is not repeated. It is empty if the field is absent.
func (m message) get(field protowire.Number) message { return slices.Concat(m.all(field)...) }

func (m message) number(field protowire.Number) uint64 {
	n, _ := protowire.ConsumeVarint(m.get(field))
	return n
}

// document returns a Document. Its fields are sorted, so that every try of a write is the same.
func document(fields object) (doc message) {
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		doc = doc.withBytes(1, message{}.withText(1, name).withBytes(2, encodeValue(fields[name])))
	}
	return doc
}

func encodeValue(value any) (m message) {
	switch v := value.(type) {
	case int:
		return encodeValue(int64(v))
	case int64:
		return m.withNumber(3, protowire.EncodeZigZag(v))
	case string:
		return m.withText(5, v)
	case []string:
		var list message
		for _, element := range v {
			list = list.withBytes(1, encodeValue(element))
		}
		return m.withBytes(7, list)
	}
	return m.withNumber(1, 1) // This is null.
}

// record reads a Document.
func (m message) record() history.Record {
	values := map[string]message{}
	for _, field := range m.all(1) {
		values[string(field.get(1))] = field.get(2)
	}
	integer := func(name string) int64 { return protowire.DecodeZigZag(values[name].number(3)) }
	text := func(name string) string {
		words := string(values[name].get(5))
		for _, element := range values[name].get(7).all(1) {
			words += " " + string(element.get(5))
		}
		return strings.TrimPrefix(words, " ")
	}
	return history.Record{
		Key: history.Key{Owner: text("owner"), ID: int(integer("id"))}, Stamp: integer("stamp"), N: integer("n"),
		Email: text("email"), Team: text("team"), Until: integer("until"), Pad: history.Padding(len(text("pad"))),
	}
}

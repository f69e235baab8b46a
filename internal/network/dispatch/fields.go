package dispatch

import "google.golang.org/protobuf/encoding/protowire"

// fields goes through a serialized message.
type fields struct {
	rest []byte
	// whole is the present field with its tag, and value is without that and any length.
	whole, value []byte
	number       protowire.Number
	kind         protowire.Type
}

// next reports whether there is another field. A malformed rest counts as one of number 0, for the generated code to judge.
func (f *fields) next() bool {
	data := f.rest
	if len(data) == 0 {
		return false
	}
	number, kind, tag := protowire.ConsumeTag(data)
	size := tag
	if tag > 0 && kind == protowire.BytesType {
		f.value, size = protowire.ConsumeBytes(data[tag:])
	} else if tag > 0 {
		f.value, size = data[tag:], protowire.ConsumeFieldValue(number, kind, data[tag:])
	}
	if size < 0 {
		*f = fields{whole: data}
		return true
	}
	f.number, f.kind, f.whole, f.rest = number, kind, data[:tag+size], data[tag+size:]
	return true
}

func (f *fields) hasBytes(number protowire.Number) bool {
	return f.number == number && f.kind == protowire.BytesType
}

// count returns how many of the later fields have some number.
func (f fields) count(number protowire.Number) (n int) {
	for f.next() {
		if f.number == number {
			n++
		}
	}
	return n
}

package dispatch

import (
	"reflect"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/ledgerline/ledgerline/api"
)

// fillBytes sets all the fields of bytes in a message, and in those inside it down to some depth.
func fillBytes(m protoreflect.Message, depth int) {
	for i := range m.Descriptor().Fields().Len() {
		field, some := m.Descriptor().Fields().Get(i), protoreflect.ValueOfBytes([]byte("some"))
		switch {
		case field.Kind() == protoreflect.BytesKind && field.IsList():
			m.Mutable(field).List().Append(some)
		case field.Kind() == protoreflect.BytesKind:
			m.Set(field, some)
		case field.Message() == nil || field.IsMap() || depth == 0:
		case field.IsList():
			fillBytes(m.Mutable(field).List().AppendMutable().Message(), depth-1)
		default:
			fillBytes(m.Mutable(field).Message(), depth-1)
		}
	}
}

func TestNoBytesOfAReplyHaveSpareCapacity(t *testing.T) {
	var sent, reply api.NativeReply
	fillBytes(sent.ProtoReflect(), 5)
	message, err := sent.MarshalVT()
	if err != nil || reply.UnmarshalVTUnsafe(message) != nil {
		t.Fatal("the reply does not decode")
	}
	clipRecords(&reply)
	checkClipped(t, "reply", reflect.ValueOf(&reply))
}

// checkClipped uses Go's reflection, since protobuf's hides the capacity of bytes.
func checkClipped(t *testing.T, path string, v reflect.Value) {
	switch v = reflect.Indirect(v); {
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if field := v.Type().Field(i); field.IsExported() {
				checkClipped(t, path+"."+field.Name, v.Field(i))
			}
		}
	case v.Kind() != reflect.Slice:
	case v.Type() != reflect.TypeFor[[]byte]():
		for i := range v.Len() {
			checkClipped(t, path, v.Index(i))
		}
	case v.Cap() > v.Len():
		t.Errorf("an append to %s would overwrite what follows it", path)
	}
}

package wire

import (
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// Protobuf skips what it does not know. A replica that did so with a newer
// program's command would differ from the others for good, and nobody would be told.

// ErrUnknown says that data has a field or a value that this program does not know.
var ErrUnknown = errors.New("unknown to this version of Ledgerline")

// CheckKnown returns ErrUnknown if a message has, at any depth, a field or an enum's value that this program does not know.
func CheckKnown(m interface {
	proto.Message
	Message
},
) error {
	return layoutOf(m).check(Encode(m))
}

// layout is a message's descriptor in a form that is quick to walk.
type layout struct {
	name   protoreflect.FullName
	fields []field // by number
}

type field struct {
	known   bool
	message *layout
	enum    protoreflect.EnumValueDescriptors
}

func layoutOf(m proto.Message) *layout { return layouts()[m.ProtoReflect().Descriptor()] }

type layoutSet map[protoreflect.MessageDescriptor]*layout

var layouts = sync.OnceValue(func() layoutSet {
	all := layoutSet{}
	protoregistry.GlobalTypes.RangeMessages(func(t protoreflect.MessageType) bool {
		if t.Descriptor().ParentFile().Package().Parent() == "ledgerline" {
			all.add(t.Descriptor())
		}
		return true
	})
	return all
})

func (all layoutSet) add(d protoreflect.MessageDescriptor) *layout {
	if all[d] != nil {
		return all[d]
	}
	l := &layout{name: d.FullName()}
	all[d] = l // Before its fields, which may lead back to it.
	for i := range d.Fields().Len() {
		described, f := d.Fields().Get(i), field{known: true}
		if described.Message() != nil {
			f.message = all.add(described.Message())
		} else if described.Enum() != nil {
			f.enum = described.Enum().Values()
		}
		for len(l.fields) <= int(described.Number()) {
			l.fields = append(l.fields, field{})
		}
		l.fields[described.Number()] = f
	}
	return l
}

// check walks an encoding that is well formed.
func (l *layout) check(data []byte) error {
	for len(data) > 0 {
		number, kind, n := protowire.ConsumeTag(data)
		if n < 0 || int(number) >= len(l.fields) || !l.fields[number].known {
			return fmt.Errorf("field %d of %s is %w", number, l.name, ErrUnknown)
		}
		data = data[n:]
		n = protowire.ConsumeFieldValue(number, kind, data)
		if n < 0 {
			return protowire.ParseError(n)
		}
		if f := &l.fields[number]; f.message != nil || f.enum != nil {
			if err := f.check(kind, data[:n]); err != nil {
				return err
			}
		}
		data = data[n:]
	}
	return nil
}

func (f *field) check(kind protowire.Type, value []byte) error {
	if kind == protowire.BytesType { // A message, or a packed list.
		value, _ = protowire.ConsumeBytes(value)
	}
	if f.message != nil {
		return f.message.check(value)
	}
	for len(value) > 0 {
		v, n := protowire.ConsumeVarint(value)
		if n < 0 || f.enum.ByNumber(protoreflect.EnumNumber(v)) == nil {
			return fmt.Errorf("value %d of %s is %w", v, f.enum.Get(0).Parent().FullName(), ErrUnknown)
		}
		value = value[n:]
	}
	return nil
}

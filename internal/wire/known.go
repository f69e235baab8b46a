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
	// small has a bit for each of the enum's values below 64, which saves a look into its map.
	small uint64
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
			for j := range f.enum.Len() {
				f.small |= 1 << uint64(f.enum.Get(j).Number())
			}
		}
		for len(l.fields) <= int(described.Number()) {
			l.fields = append(l.fields, field{})
		}
		l.fields[described.Number()] = f
	}
	return l
}

// check walks an encoding that is well formed. Every replica does so for every command,
// so tags and lengths of one byte, which are most, are read without a call.
func (l *layout) check(data []byte) error {
	for len(data) > 0 {
		number, kind := protowire.DecodeTag(uint64(data[0]))
		n := 1
		if data[0] >= 0x80 || number == 0 {
			number, kind, n = protowire.ConsumeTag(data)
		}
		if n < 0 || int(number) >= len(l.fields) || !l.fields[number].known {
			return fmt.Errorf("field %d of %s is %w", number, l.name, ErrUnknown)
		}
		data = data[n:]
		var value []byte
		switch short := len(data) > 0 && data[0] < 0x80; {
		case short && kind == protowire.VarintType:
			value, n = data[:1], 1
		case short && kind == protowire.BytesType && int(data[0]) < len(data):
			n = 1 + int(data[0])
			value = data[1:n]
		case kind == protowire.BytesType:
			value, n = protowire.ConsumeBytes(data)
		default:
			n = protowire.ConsumeFieldValue(number, kind, data)
			value = data[:max(n, 0)]
		}
		if n < 0 {
			return protowire.ParseError(n)
		}
		data = data[n:]
		var err error
		if f := &l.fields[number]; f.message != nil {
			err = f.message.check(value)
		} else if f.enum != nil {
			err = f.checkEnum(value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkEnum takes one value or a packed list.
func (f *field) checkEnum(value []byte) error {
	for len(value) > 0 {
		v, n := protowire.ConsumeVarint(value)
		if n < 0 || f.small>>v&1 == 0 && f.enum.ByNumber(protoreflect.EnumNumber(v)) == nil {
			return fmt.Errorf("value %d of %s is %w", v, f.enum.Get(0).Parent().FullName(), ErrUnknown)
		}
		value = value[n:]
	}
	return nil
}

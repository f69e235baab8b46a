package version

import (
	"cmp"
	_ "embed"
	"strconv"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/ledgerline/ledgerline/api"
)

// While a cluster is at format 3, any of its nodes may run the older program. That program ignores an option of a read
// that it does not know, and so answers another question than was asked. It stops at such a field in its log.
//
// One rule keeps both from happening: a request may use only the messages, fields and enum values that format 3 has.
// Those are on record, so a field that is added later is refused without its author having to think of it.

//go:embed format-3.txt
var format3 string

// Behind reports whether a cluster has yet to rise to format 4. A copy of the catalog that is still empty has format 0,
// and nothing can be sent by it anyway.
func Behind(format uint32) bool { return format == FirstFormat }

// Permit refuses a request that uses anything which a cluster's data format lacks.
// At the newest format that costs one comparison.
func Permit(format uint32, request proto.Message) *api.Error {
	if !Behind(format) {
		return nil
	}
	if name := firstUnknown(request.ProtoReflect()); name != "" {
		return Require(format, strconv.Quote(name))
	}
	return nil
}

// Require refuses a feature of format 4 in a cluster that is not there yet. It is for the few features that Permit
// cannot see, because they give an old field a value that used to be refused.
func Require(format uint32, feature string) *api.Error {
	if !Behind(format) {
		return nil
	}
	const text = "%s needs data format %d, and the cluster is still at format %d: " +
		"upgrade every node first; `ledgerline status` names those that are left"
	return api.Errorf(api.Error_INVALID, text, feature, Format4, format).Because(api.Error_NEEDS_UPGRADE)
}

// Strip clears the fields that a cluster's data format lacks, at any depth. It is for what this program adds by itself
// to an ordinary command, such as the reason of a refusal. What is left is what the last release would have logged.
func Strip(format uint32, command proto.Message) {
	if Behind(format) {
		strip(command.ProtoReflect())
	}
}

func strip(m protoreflect.Message) {
	for field, v := range m.Range {
		switch {
		case !hasField(field):
			m.Clear(field)
		case field.Message() == nil:
		case field.IsList():
			for i := range v.List().Len() {
				strip(v.List().Get(i).Message())
			}
		default:
			strip(v.Message())
		}
	}
}

// member is a field of a message, or a value of an enum. The number wholeType stands for the type itself.
type member struct {
	of     protoreflect.FullName
	number int
}

const wholeType = -1

// renamed gives today's names of the messages that the record knows by others. A name is never sent or stored, but
// without its line here a renamed message would pass for a new one, and Strip would empty it.
var renamed = map[string]string{
	"wire.Era":         "wire.ShardEra",
	"wire.KeysVouched": "wire.ConfirmedKeys",
	"wire.Vouch":       "wire.Resumption",
}

// inFormat3 reads the record, whose lines begin with a type and a number, as in "v1.Node   2 name string".
var inFormat3 = sync.OnceValue(func() map[member]bool {
	known := map[member]bool{}
	for line := range strings.Lines(format3) {
		words := strings.Fields(line)
		name := protoreflect.FullName("ledgerline." + cmp.Or(renamed[words[0]], words[0]))
		known[member{name, wholeType}] = true
		if number, err := strconv.Atoi(words[1]); err == nil {
			known[member{name, number}] = true
		}
	}
	return known
})

func hasField(field protoreflect.FieldDescriptor) bool {
	return inFormat3()[member{field.Parent().FullName(), int(field.Number())}]
}

// firstUnknown names the first part of a message that format 3 lacks, or returns "" if there is none.
func firstUnknown(m protoreflect.Message) string {
	described := m.Descriptor()
	if !inFormat3()[member{described.FullName(), wholeType}] {
		return string(described.Name())
	}
	for i := range described.Fields().Len() {
		if field := described.Fields().Get(i); m.Has(field) {
			if name := unknownInField(field, m.Get(field)); name != "" {
				return name
			}
		}
	}
	return ""
}

func unknownInField(field protoreflect.FieldDescriptor, v protoreflect.Value) string {
	if !hasField(field) {
		return nameOf(field)
	}
	if !field.IsList() {
		return unknownInValue(field, v)
	}
	for i := range v.List().Len() {
		if name := unknownInValue(field, v.List().Get(i)); name != "" {
			return name
		}
	}
	return ""
}

func unknownInValue(field protoreflect.FieldDescriptor, v protoreflect.Value) string {
	if field.Message() != nil {
		return firstUnknown(v.Message())
	}
	if enum := field.Enum(); enum != nil && !inFormat3()[member{enum.FullName(), int(v.Enum())}] {
		// A number that no format has is left to the check of the request, since no upgrade would help it.
		if value := enum.Values().ByNumber(v.Enum()); value != nil {
			return string(enum.Parent().Name() + "." + value.Name())
		}
	}
	return ""
}

// nameOf leaves out the name of a request, because its fields are the options that a user has spelled out.
func nameOf(field protoreflect.FieldDescriptor) string {
	if strings.HasSuffix(string(field.Parent().Name()), "Request") {
		return string(field.Name())
	}
	return string(field.Parent().Name() + "." + field.Name())
}

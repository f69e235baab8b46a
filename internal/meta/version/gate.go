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

// While a cluster is at an older format, any of its nodes may run the program of that format. That program ignores an
// option of a read that it does not know, and so answers another question than was asked. It stops at such a field in its log.
//
// One rule keeps both from happening: a request may use only the messages, fields and enum values that the cluster's format has.
// Those are on record, so a field that is added later is refused without its author having to think of it.

var (
	//go:embed format-4.txt
	format4 string
	//go:embed format-5.txt
	format5 string
	//go:embed format-6.txt
	format6 string
)

// released has the record of each format before the newest.
var released = map[uint32]func() record{
	Format4: sync.OnceValue(func() record { return readRecord(format4) }),
	Format5: sync.OnceValue(func() record { return readRecord(format5) }),
	Format6: sync.OnceValue(func() record { return readRecord(format6) }),
}

// Gated reports whether Permit and Strip have anything to do at a format.
func Gated(format uint32) bool { return format >= Format4 && format < Format7 }

// Permit refuses a request that uses anything which a cluster's data format lacks.
// At the newest format that costs one comparison.
func Permit(format uint32, request proto.Message) *api.Error {
	if !Gated(format) {
		return nil
	}
	name := released[format]().firstUnknown(request.ProtoReflect())
	if name == "" {
		return nil
	}
	needed := format + 1
	for Gated(needed) && released[needed]().firstUnknown(request.ProtoReflect()) == name {
		needed++
	}
	return Require(format, Feature(needed), strconv.Quote(name))
}

// Require refuses a feature in a cluster that lacks it. It is for the few features that Permit
// cannot see, because they give an old field a value that used to be refused, or to mean something else.
func Require(format uint32, needed Feature, name string) *api.Error {
	if Has(format, needed) {
		return nil
	}
	const text = "%s needs data format %d, and the cluster is still at format %d: " +
		"upgrade every node first; `ledgerline status` names those that are left"
	return api.Errorf(api.Error_INVALID, text, name, needed, format).Because(api.Error_NEEDS_UPGRADE)
}

// Strip clears the fields that a cluster's data format lacks, at any depth. It is for what this program adds by itself
// to an ordinary command, such as the reason of a refusal. What is left is what that format's release would have logged.
func Strip(format uint32, command proto.Message) {
	if Gated(format) {
		released[format]().strip(command.ProtoReflect())
	}
}

func (r record) strip(m protoreflect.Message) {
	for field, v := range m.Range {
		switch {
		case !r.hasField(field):
			m.Clear(field)
		case field.Message() == nil:
		case field.IsList():
			for i := range v.List().Len() {
				r.strip(v.List().Get(i).Message())
			}
		default:
			r.strip(v.Message())
		}
	}
}

// member is a field of a message, or a value of an enum. The number wholeType stands for the type itself.
type member struct {
	of     protoreflect.FullName
	number int
}

const wholeType = -1

// record is all that the messages of one format have.
type record map[member]bool

// renamed gives today's names of the messages that a record knows by others. A name is never sent or stored, but
// without its line here a renamed message would pass for a new one, and Strip would empty it.
var renamed = map[string]string{
	"wire.Deposit":          "wire.Escrow",
	"wire.DepositStep":      "wire.EscrowStep",
	"wire.DepositStep.Kind": "wire.EscrowStep.Kind",
	"wire.Testify":          "wire.ListPending",
	"wire.Testimony":        "wire.PendingValues",
	"wire.Era":              "wire.ShardEra",
	"wire.KeysVouched":      "wire.ConfirmedKeys",
	"wire.Vouch":            "wire.Resumption",
}

// readRecord reads a record, whose lines begin with a type and a number, as in "v1.Node   2 name string".
func readRecord(text string) record {
	known := record{}
	for line := range strings.Lines(text) {
		words := strings.Fields(line)
		name := protoreflect.FullName("ledgerline." + cmp.Or(renamed[words[0]], words[0]))
		known[member{name, wholeType}] = true
		if number, err := strconv.Atoi(words[1]); err == nil {
			known[member{name, number}] = true
		}
	}
	return known
}

func (r record) hasField(field protoreflect.FieldDescriptor) bool {
	return r[member{field.Parent().FullName(), int(field.Number())}]
}

// firstUnknown names the first part of a message that the format lacks, or returns "" if there is none.
func (r record) firstUnknown(m protoreflect.Message) string {
	described := m.Descriptor()
	if !r[member{described.FullName(), wholeType}] {
		return string(described.Name())
	}
	for i := range described.Fields().Len() {
		if field := described.Fields().Get(i); m.Has(field) {
			if name := r.unknownInField(field, m.Get(field)); name != "" {
				return name
			}
		}
	}
	return ""
}

func (r record) unknownInField(field protoreflect.FieldDescriptor, v protoreflect.Value) string {
	if !r.hasField(field) {
		return nameOf(field)
	}
	if !field.IsList() {
		return r.unknownInValue(field, v)
	}
	for i := range v.List().Len() {
		if name := r.unknownInValue(field, v.List().Get(i)); name != "" {
			return name
		}
	}
	return ""
}

func (r record) unknownInValue(field protoreflect.FieldDescriptor, v protoreflect.Value) string {
	if field.Message() != nil {
		return r.firstUnknown(v.Message())
	}
	if enum := field.Enum(); enum != nil && !r[member{enum.FullName(), int(v.Enum())}] {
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

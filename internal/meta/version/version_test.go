package version_test

import (
	"flag"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/ledgerline/ledgerline/internal/meta/version"
	_ "github.com/ledgerline/ledgerline/internal/wire" // for its messages, and those of api
)

// -update saves writing the record by hand. The gain was not measured. It is off since the test would then accept any change. Turn it on
// after changing the messages of a format that is not yet released. See journal/bugs/bug-24-same-format-number.md.
var update = flag.Bool("update", false, "record the messages as those of the newest data format")

// It sees the shape of messages. A change in what a field means, or in a key or a file that is no message, is left to its author.
func TestMessagesChangeOnlyWithTheFormat(t *testing.T) {
	path, now := fmt.Sprintf("testdata/format-%d.txt", version.Known.Newest), strings.Join(describeAll(), "")
	if *update {
		if err := os.WriteFile(path, []byte(now), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	text, err := os.ReadFile(path)
	if recorded := string(text); err != nil || recorded != now {
		t.Fatalf("the messages are not those of data format %d (reading %s: %v)\n%s%s"+
			"Unless that format has never been released, add one, as version.go describes. Then run\n\tgo test ./internal/meta/version -update",
			version.Known.Newest, path, err, onlyIn(recorded, now, "- "), onlyIn(now, recorded, "+ "))
	}
}

func onlyIn(text, other, prefix string) (lines string) {
	for line := range strings.Lines(text) {
		if !strings.Contains("\n"+other, "\n"+line) {
			lines += prefix + line
		}
	}
	return lines
}

// describeAll has a line for each message, field, enum value and method. Each line stands alone, so that changes merge and read well.
func describeAll() []string {
	var lines []string
	add := func(format string, args ...any) {
		lines = append(lines, strings.ReplaceAll(fmt.Sprintf(format, args...), "ledgerline.", "")+"\n")
	}
	var walk func(protoreflect.MessageDescriptors, protoreflect.EnumDescriptors)
	walk = func(messages protoreflect.MessageDescriptors, enums protoreflect.EnumDescriptors) {
		for _, enum := range all(enums) {
			for _, value := range all(enum.Values()) {
				add("%s %3d %s", enum.FullName(), value.Number(), value.Name())
			}
		}
		for _, message := range all(messages) {
			if message.Fields().Len() == 0 {
				add("%s is empty", message.FullName())
			}
			for _, field := range all(message.Fields()) {
				add("%s %3d %s %s", message.FullName(), field.Number(), field.Name(), typeOf(field))
			}
			walk(message.Messages(), message.Enums())
		}
	}
	for file := range protoregistry.GlobalFiles.RangeFiles {
		if !strings.HasPrefix(string(file.Package()), "ledgerline.") {
			continue
		}
		walk(file.Messages(), file.Enums())
		for _, service := range all(file.Services()) {
			for _, method := range all(service.Methods()) {
				stream := map[bool]string{true: "stream "}
				add("%s(%s%s) %s%s", method.FullName(), stream[method.IsStreamingClient()], method.Input().FullName(), stream[method.IsStreamingServer()], method.Output().FullName())
			}
		}
	}
	slices.Sort(lines)
	return lines
}

func typeOf(field protoreflect.FieldDescriptor) string {
	name := field.Kind().String()
	if field.Message() != nil {
		name = string(field.Message().FullName())
	} else if field.Enum() != nil {
		name = string(field.Enum().FullName())
	}
	switch {
	case field.HasOptionalKeyword():
		return "optional " + name
	case field.Cardinality() == protoreflect.Repeated:
		return "repeated " + name
	case field.ContainingOneof() != nil:
		return name + " in " + string(field.ContainingOneof().Name())
	}
	return name
}

func all[T any](list interface {
	Len() int
	Get(int) T
}) (items []T) {
	for i := range list.Len() {
		items = append(items, list.Get(i))
	}
	return items
}

// The fields come from the records, so one that is added to the newest format is tested without a line of its own.
func TestEveryFieldThatAReleasedFormatLacksIsRefusedAndStrippedThere(t *testing.T) {
	for format := version.Known.Oldest; format < version.Known.Newest; format++ {
		if !version.Gated(format) {
			t.Fatalf("format %d has no gate", format)
		}
		text, err := os.ReadFile(fmt.Sprintf("format-%d.txt", format))
		if err != nil {
			t.Fatal(err)
		}
		has := map[string]bool{}
		for line := range strings.Lines(string(text)) {
			has["ledgerline."+strings.Join(strings.Fields(line)[:2], " ")] = true
		}
		for kind := range protoregistry.GlobalTypes.RangeMessages {
			name, fields := kind.Descriptor().FullName(), kind.Descriptor().Fields()
			for i := range fields.Len() {
				field, m := fields.Get(i), kind.New()
				if !strings.HasPrefix(string(name), "ledgerline.v1.") || has[fmt.Sprint(name, " ", field.Number())] {
					continue
				}
				fill(m, field)
				if version.Permit(format, m.Interface()) == nil || version.Permit(version.Known.Newest, m.Interface()) != nil {
					t.Errorf("%s should be refused at format %d, and pass at the newest", field.FullName(), format)
				}
				if version.Strip(format, m.Interface()); m.Has(field) {
					t.Errorf("%s is kept at format %d", field.FullName(), format)
				}
			}
		}
	}
}

// fill gives a field some value other than its default.
func fill(m protoreflect.Message, field protoreflect.FieldDescriptor) {
	switch {
	case field.IsList():
		list := m.Mutable(field).List()
		list.Append(list.NewElement())
	case field.Message() != nil:
		m.Mutable(field)
	case field.Kind() == protoreflect.BoolKind:
		m.Set(field, protoreflect.ValueOfBool(true))
	case field.Kind() == protoreflect.BytesKind:
		m.Set(field, protoreflect.ValueOfBytes([]byte{1}))
	default:
		m.Set(field, protoreflect.ValueOf(reflect.ValueOf(1).Convert(reflect.TypeOf(field.Default().Interface())).Interface()))
	}
}

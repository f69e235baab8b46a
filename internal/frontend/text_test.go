package frontend

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
)

type encoded []byte

func (e encoded) MarshalVT() ([]byte, error) { return e, nil }

// withBadText returns a message for each of a type's texts, at any depth, in which that text is not UTF-8.
func withBadText(of protoreflect.MessageDescriptor, depth int) (all []encoded) {
	for i := range of.Fields().Len() {
		field, values := of.Fields().Get(i), []encoded(nil)
		if field.Kind() == protoreflect.StringKind {
			values = []encoded{{0xff}}
		} else if field.Message() != nil && depth > 0 {
			values = withBadText(field.Message(), depth-1)
		}
		for _, v := range values {
			all = append(all, protowire.AppendBytes(protowire.AppendTag(nil, field.Number(), protowire.BytesType), v))
		}
	}
	return all
}

func TestNoCallTakesTextThatIsNotUTF8(t *testing.T) {
	s, conn := startServer(t)
	s.Attach(Backend{Host: &heldHost{}})
	tried := 0
	for _, name := range []string{api.Admin_ServiceDesc.ServiceName, api.Records_ServiceDesc.ServiceName} {
		service, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(name))
		must(t, err)
		methods := service.(protoreflect.ServiceDescriptor).Methods()
		for i := range methods.Len() {
			for _, request := range withBadText(methods.Get(i).Input(), 4) {
				tried++
				err := conn.Invoke(t.Context(), "/"+name+"/"+string(methods.Get(i).Name()), request, new(grpcutil.Raw))
				if refusal := grpcutil.FromStatus(err); refusal.GetCode() != api.Error_INVALID || !strings.Contains(refusal.Message, "UTF-8") {
					t.Fatalf("%s of %x got %v", methods.Get(i).Name(), request, err)
				}
			}
		}
	}
	if tried < 100 {
		t.Errorf("only %d texts were tried", tried)
	}
}

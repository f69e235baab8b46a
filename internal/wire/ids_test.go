package wire

import (
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/ledgerline/ledgerline/api"
)

// The protobuf runtime does not promise to take fields of named types, so an upgrade must not go unchecked.
func TestFieldsOfNamedTypesWorkWithTheProtobufRuntime(t *testing.T) {
	for name, m := range map[string]interface {
		proto.Message
		MarshalVT() ([]byte, error)
	}{
		"single":   &api.Member{Replica: 1 << 40, Node: 3},
		"repeated": &api.Delta{RemovedNodes: []api.NodeID{1, 300}, RemovedShards: []api.ShardID{1 << 31}},
		"optional": &api.WriteRequest{IfVersion: new(api.LSN(0))},
		"oneof":    &Reply{Result: &Reply_MarkedBy{MarkedBy: 1 << 33}},
	} {
		t.Run(name, func(t *testing.T) {
			check := func(way string, got proto.Message, err error) {
				if err != nil || !proto.Equal(got, m) {
					t.Errorf("by %s: got %v (%v), want %v", way, got, err, m)
				}
			}
			check("cloning", proto.Clone(m), nil)

			encoded, _ := m.MarshalVT()
			decoded := m.ProtoReflect().New().Interface()
			check("the runtime's decoder", decoded, proto.Unmarshal(encoded, decoded))

			encoded, _ = proto.Marshal(m)
			dynamic := dynamicpb.NewMessage(m.ProtoReflect().Descriptor())
			check("the runtime's encoder", dynamic, proto.Unmarshal(encoded, dynamic))

			text, _ := protojson.Marshal(m)
			check("JSON", decoded, protojson.Unmarshal(text, decoded))
		})
	}
}

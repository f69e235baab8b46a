package auth

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/ledgerline/ledgerline/api"
)

// HideValues returns a description of a table or of the cluster without the keys and values that it quotes, unless
// the rights let the caller read them.
func HideValues[M proto.Message](r Rights, table string, description M) M {
	if r.Allow(table, api.Grant_READ) {
		return description
	}
	description = proto.CloneOf(description)
	clearAll(description.ProtoReflect(), protoreflect.BytesKind) // Every key and value is a field of bytes.
	return description
}

// clearAll clears the fields of one kind. It goes by reflection, so that a new one cannot be forgotten.
// An index's definition quotes only what its maker wrote.
func clearAll(m protoreflect.Message, kind protoreflect.Kind) {
	if _, isDefinition := m.Interface().(*api.IndexDefinition); isDefinition {
		return
	}
	for field, v := range m.Range {
		switch {
		case field.Kind() == kind:
			m.Clear(field)
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for i := range v.List().Len() {
				clearAll(v.List().Get(i).Message(), kind)
			}
		default:
			clearAll(v.Message(), kind)
		}
	}
}

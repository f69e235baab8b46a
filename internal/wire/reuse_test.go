package wire

import (
	"errors"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// drawFields gives about half of a message's fields a random value. It goes by the descriptor, so it knows of new fields.
func drawFields(rng *rand.Rand, m protoreflect.Message, depth int) {
	for i := range m.Descriptor().Fields().Len() {
		field := m.Descriptor().Fields().Get(i)
		if rng.IntN(2) == 0 || field.Message() != nil && depth == 0 {
			continue
		}
		if !field.IsList() {
			m.Set(field, drawValue(rng, field, m.NewField(field), depth))
			continue
		}
		for list := m.Mutable(field).List(); rng.IntN(3) > 0; {
			list.Append(drawValue(rng, field, list.NewElement(), depth))
		}
	}
}

func drawValue(rng *rand.Rand, field protoreflect.FieldDescriptor, zero protoreflect.Value, depth int) protoreflect.Value {
	n := rng.Uint64() >> rng.IntN(64)
	var v any
	switch zero.Interface().(type) {
	case bool:
		v = true
	case uint32:
		v = uint32(n)
	case uint64:
		v = n
	case int64:
		v = int64(n)
	case string:
		v = "text"
	case []byte:
		v = protowire.AppendVarint(make([]byte, n%200), n)
	case protoreflect.EnumNumber:
		v = field.Enum().Values().Get(rng.IntN(field.Enum().Values().Len())).Number()
	default:
		drawFields(rng, zero.Message(), depth-1)
		return zero
	}
	return protoreflect.ValueOf(v)
}

func TestASlotDecodesAnyCommitAndKeepsNothingOfTheLast(t *testing.T) {
	var slot CommitSlot
	rng := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		want := &Commit{}
		drawFields(rng, want.ProtoReflect(), 3)
		got := slot.Decode(Encode(&BaseCommand{Commit: want}))
		if want.Capture != nil && want.Capture.Change == nil {
			want.Capture.Change = &StoredChange{}
		}
		if !got.EqualVT(want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
	if c := slot.Decode(Encode(&BaseCommand{Trim: 1})); c != nil {
		t.Fatalf("a trim was taken for the commit %v", c)
	}
}

func TestASlotStopsAtWhatItDoesNotKnow(t *testing.T) {
	withUnknown := func(m proto.Message) {
		m.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	}
	for name, spoil := range map[string]func(*Commit){
		"commit":        func(c *Commit) { withUnknown(c) },
		"attempt":       func(c *Commit) { withUnknown(c.Attempt) },
		"mutation":      func(c *Commit) { withUnknown(c.Mutations[0]) },
		"undo":          func(c *Commit) { withUnknown(c.Undo) },
		"capture":       func(c *Commit) { withUnknown(c.Capture) },
		"change":        func(c *Commit) { withUnknown(c.Capture.Change) },
		"commit's op":   func(c *Commit) { c.Op = 60 },
		"mutation's op": func(c *Commit) { c.Mutations[0].Op = 60 },
	} {
		t.Run(name, func(t *testing.T) {
			c := &Commit{Attempt: &Attempt{}, Mutations: []*Mutation{{}}, Undo: &Undo{}}
			c.Capture = &Capture{Change: &StoredChange{}}
			spoil(c)
			defer func() {
				if err, _ := recover().(error); !errors.Is(err, ErrUnknown) {
					t.Fatalf("got %v, want ErrUnknown", err)
				}
			}()
			new(CommitSlot).Decode(Encode(&BaseCommand{Commit: c}))
		})
	}
}

func TestAnyIndexCommandDecodesAndKeepsNothingOfTheLast(t *testing.T) {
	var decoder IndexCommandDecoder
	rng := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		want := &IndexCommand{Source: rng.Uint32N(3), Lost: rng.IntN(2) == 0}
		if rng.IntN(8) > 0 {
			want.Feed = &Feed{}
			drawFields(rng, want.Feed.ProtoReflect(), 2)
		}
		if got := decoder.Decode(Encode(want)); !got.EqualVT(want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}

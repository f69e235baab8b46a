package wire

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/ledgerline/api"
)

func withUnknown[M proto.Message](m M) M {
	m.ProtoReflect().SetUnknown([]byte{0xC0, 0x3E, 1}) // Field 1000 is 1.
	return m
}

func TestWhatIsUnknownIsFoundAtAnyDepth(t *testing.T) {
	for name, c := range map[string]*BaseCommand{
		"a command":    withUnknown(&BaseCommand{}),
		"a field":      {Commit: withUnknown(&Commit{Op: Commit_CREATE})},
		"a deep field": {Commit: &Commit{Mutations: []*Mutation{{}, withUnknown(&Mutation{})}}},
		"an operation": {Commit: &Commit{Op: 99}},
		"a state":      {Define: &api.Table{Indexes: []*api.Index{{State: 99}}}},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if err, _ := recover().(error); !errors.Is(err, ErrUnknown) {
					t.Errorf("got %v", err)
				}
			}()
			MustDecode(&BaseCommand{}, Encode(c))
		})
	}
}

func BenchmarkDecodeCommit(b *testing.B) {
	data := Encode(&BaseCommand{Commit: &Commit{
		Op: Commit_CREATE, Attempt: &Attempt{Term: 3, Sequence: 1 << 20}, Resolved: 1 << 20, TableVersion: 7, Fingerprint: 1,
		Key: make([]byte, 9), Record: make([]byte, 200), Request: make([]byte, 24),
		Mutations: []*Mutation{{Shard: 5, Op: Mutation_RELEASE, Key: make([]byte, 24), RecordAt: 15}},
	}})
	for name, decode := range map[string]func(Decodable, []byte){"checked": MustDecode, "unchecked": MustReread} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				decode(&BaseCommand{}, data)
			}
		})
	}
}

package wire

import (
	"math/rand/v2"
	"testing"
)

// FuzzCommands holds the decoders that reuse memory to the generated ones, for any message that a node could encode.
func FuzzCommands(f *testing.F) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 8 {
		commit, feed := &Commit{}, &Feed{}
		drawFields(rng, commit.ProtoReflect(), 2)
		drawFields(rng, feed.ProtoReflect(), 2)
		f.Add(Encode(commit))
		f.Add(Encode(&IndexCommand{Feed: feed}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if want := new(Commit); want.UnmarshalVTUnsafe(data) == nil && CheckKnown(want) == nil {
			got := new(CommitSlot).Decode(Encode(&BaseCommand{Commit: want}))
			if want.Capture != nil && want.Capture.Change == nil {
				want.Capture.Change = &StoredChange{}
			}
			if !got.EqualVT(want) {
				t.Fatalf("got %v, want %v", got, want)
			}
		}
		if want := new(IndexCommand); want.UnmarshalVTUnsafe(data) == nil && CheckKnown(want) == nil {
			if got := new(IndexCommandDecoder).Decode(Encode(want)); !got.EqualVT(want) {
				t.Fatalf("got %v, want %v", got, want)
			}
		}
	})
}

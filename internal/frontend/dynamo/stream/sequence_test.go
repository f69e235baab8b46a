package stream

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
)

// FuzzSequence holds that a sequence number which is taken keeps its meaning when it is spelt again.
func FuzzSequence(f *testing.F) {
	f.Add(Sequence{TimeUs: 1e15, Tie: 7}.String())
	f.Add(Sequence{TimeUs: 1e15, Tie: 7, Past: "0012"}.String())
	f.Fuzz(func(t *testing.T, text string) {
		for _, shard := range []Shard{{}, {Past: changefeed.ShortPast}, {Past: changefeed.LongPast}} {
			if s, err := shard.ParseSequence(text); err == nil {
				if again, err := shard.ParseSequence(s.String()); err != nil || again != s || s.TimeUs < 0 {
					t.Fatalf("%v is read again as %v, %v", s, again, err)
				}
			}
		}
	})
}

func TestANumberKeepsItsOrderAndGivesItsTieBackOnlyWithItsOwnPast(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for _, shard := range []Shard{{Past: changefeed.ShortPast}, {Past: changefeed.LongPast}} {
		modulus := uint64(shard.Past)
		spell := func(past uint64) string { return fmt.Sprintf("%0*d", shard.pastDigits(), past%modulus) }
		for range 10_000 {
			past := []uint64{0, modulus - 1, rng.Uint64N(modulus)}[rng.IntN(3)]
			s := Sequence{1e15, []uint64{1, longUnit, math.MaxUint64, rng.Uint64() | 1}[rng.IntN(4)], spell(past)}
			read, err := shard.ParseSequence(s.String())
			if found, ok := read.withPast(s.Past); err != nil || !ok || found != s || len(s.String()) != 40 {
				t.Fatalf("%#v is read again as %#v, %v", s, found, err)
			}
			if other, ok := read.withPast(spell(past + 1 + rng.Uint64N(1000))); ok && other.Tie == s.Tie {
				t.Fatalf("%#v passes for %#v", s, other)
			}
			if s.previous().String() >= s.String() {
				t.Fatalf("%v is not before %v", s.previous(), s)
			}
		}
	}
}

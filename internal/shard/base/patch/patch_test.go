package patch

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/record"
)

func TestAPatchLeadsExactlyThereAndBack(t *testing.T) {
	rng, names := rand.New(rand.NewPCG(1, 2)), []string{"", "a", "b", "ab", "c", "d"}
	draw := func() (doc record.Doc) {
		if rng.IntN(3) == 0 {
			rng.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		}
		for _, name := range names {
			if rng.IntN(4) > 0 {
				doc = doc.With(name, record.Text(strings.Repeat("x", rng.IntN(3)*100)+strings.Repeat("y", rng.IntN(2))))
			}
		}
		return doc
	}
	for range 20_000 {
		from, to := draw(), draw()
		p := Between(from, to)
		if !bytes.Equal(p.Apply(nil, from), to) || !bytes.Equal(p.AppendInverse(nil, from).Apply(nil, to), from) {
			t.Fatalf("from %x to %x: %x", from, to, p)
		}
		changed := Changed(nil, from, to)
		for _, name := range names {
			before, _ := from.Get(name)
			after, _ := to.Get(name)
			if !bytes.Equal(before, after) && !slices.ContainsFunc(changed, func(n []byte) bool { return string(n) == name }) {
				t.Fatalf("from %x to %x: %q is not among %q", from, to, name, changed)
			}
		}
	}
}

func TestTheSizeOfAnUpdatesPatchDoesNotDependOnWhatItLeavesAlone(t *testing.T) {
	large := record.Bytes(make([]byte, 10_000))
	from := record.Doc(nil).With("a", record.Int(1)).With("b", record.Int(1)).With("c", large).With("d", record.Int(1)).With("e", large)
	to := record.Update(from, record.Doc(nil).With("new", record.Int(2)).With("d", record.Int(1000)).With("a", record.Int(2)), []string{"b"})
	if p := Between(from, to); len(p) > 64 || len(p.AppendInverse(nil, from)) > 64 {
		t.Errorf("it has %d bytes, and %d to go back", len(p), len(p.AppendInverse(nil, from)))
	}
}

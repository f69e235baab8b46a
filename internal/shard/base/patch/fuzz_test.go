package patch

import (
	"bytes"
	"testing"

	"github.com/ledgerline/ledgerline/record"
)

// FuzzPatch holds that the patch between any two sound records leads exactly there and back.
func FuzzPatch(f *testing.F) {
	doc := record.Doc(nil).With("a", record.Int(1)).With("b", record.Text("x"))
	f.Add([]byte(doc), []byte(record.Doc(nil).With("b", record.Text("xy")).With("c", record.Map(doc))))
	f.Fuzz(func(t *testing.T, from, to []byte) {
		if record.Check(from) != nil || record.Check(to) != nil {
			return
		}
		p := Between(from, to)
		if !bytes.Equal(p.Apply(nil, from), to) || !bytes.Equal(p.AppendInverse(nil, from).Apply(nil, to), from) {
			t.Fatalf("from %x to %x: %x", from, to, p)
		}
	})
}

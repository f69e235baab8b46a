package catalog

import (
	"go/ast"
	"go/parser"
	"go/token"
	"testing"

	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestAnEraReplacesTheObjectsAndKeepsEveryOtherKindOfRow(t *testing.T) {
	for _, format := range []uint32{version.Format6, version.Format7} {
		w := newWorldAt(t, 3, format)
		for _, kind := range rowKinds {
			w.space.Set([]byte{kind.key, 0xff}, []byte{1})
		}
		w.machine.Apply(wire.Encode(&wire.CatalogChange{Delta: w.view().Whole(), Last: w.machine.last}))
		for _, kind := range rowKinds {
			// In format 6 every replica must do as version 0.2.0 does, or their checksums would differ.
			goes := kind.object || format == version.Format6 && apiKeyKey <= kind.key && kind.key <= tableKey
			if gone := w.space.Get([]byte{kind.key, 0xff}) == nil; gone != goes {
				t.Errorf("in format %d, row %q is gone: %v", format, kind.key, gone)
			}
		}
	}
}

func TestEveryKindOfRowIsListed(t *testing.T) {
	file, err := parser.ParseFile(token.NewFileSet(), "rows.go", nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	listed := map[byte]bool{}
	for _, kind := range rowKinds {
		listed[kind.key] = true
	}
	for n := range ast.Preorder(file) {
		if key, ok := n.(*ast.BasicLit); ok && key.Kind == token.CHAR && !listed[key.Value[1]] {
			t.Errorf("rowKinds lacks %s", key.Value)
		}
	}
}

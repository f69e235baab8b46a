package schema

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

func projected(doc record.Doc, paths []string) record.Doc {
	page := &api.QueryReply{Records: [][]byte{doc}}
	_ = (&Plan{project: paths}).Trim(page) // Only a sum can fail.
	return page.Records[0]
}

func naiveProjection(doc record.Doc, above string, paths []string) (part record.Doc) {
	for name, v := range doc.All() {
		at := above + string(name)
		enters := slices.ContainsFunc(paths, func(p string) bool { return strings.HasPrefix(p, at+".") })
		if slices.Contains(paths, at) || enters && v.Kind() == record.KindList {
			part = part.With(string(name), v)
		} else if inner, isMap := v.Map(); isMap && len(naiveProjection(inner, at+".", paths)) > 0 {
			part = part.With(string(name), record.Map(naiveProjection(inner, at+".", paths)))
		}
	}
	return part
}

func TestAProjectionAgreesWithANaiveOne(t *testing.T) {
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 0))
		text := func(most int) (s string) {
			for range r.IntN(most + 1) {
				s += string("ab.-"[r.IntN(4)])
			}
			return s
		}
		var draw func(depth int) record.Doc
		draw = func(depth int) (doc record.Doc) {
			for range r.IntN(8) {
				name, v := text(2), []record.Value{record.Int(1), record.List(record.Int(2))}[r.IntN(2)]
				if depth > 0 && r.IntN(2) == 0 {
					v = record.Map(draw(depth - 1))
				}
				if _, taken := doc.Get(name); !taken {
					doc = doc.With(name, v)
				}
			}
			return doc
		}
		doc, paths := draw(3), []string{"a"}
		for range r.IntN(40) {
			paths = append(paths, text(5))
		}
		if got, want := projected(doc, paths), naiveProjection(doc, "", paths); !bytes.Equal(got, want) {
			t.Fatalf("seed %d: %q of %v is %v, want %v", seed, paths, doc, got, want)
		}
	}
}

func TestTheDotsOfAProjectionCostNothing(t *testing.T) {
	doc := record.Doc{}.With("filler", record.Text(strings.Repeat("a", 2*MaxCarriedBytes)))
	for range 12 {
		doc = record.Doc{}.With("x", record.Map(doc))
	}
	var paths []string
	for i := range maxProjectedPaths {
		paths = append(paths, fmt.Sprint(strings.Repeat("x.", 12), i, strings.Repeat(".x", 100)))
	}
	if made := testing.AllocsPerRun(1, func() { projected(doc, paths) }); made > 30 {
		t.Errorf("a row of which nothing is shown takes %v allocations", made)
	}
}

package schema

import (
	"fmt"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/record"
)

func eachOf(path string) *api.IndexDefinition {
	return &api.IndexDefinition{Partition: []string{path}, Each: path, CaseInsensitive: true}
}

// tagged returns a record with so many distinct tags of one length.
func tagged(count, length int) record.Doc {
	var tags []record.Value
	for i := range count {
		tags = append(tags, record.Text(fmt.Sprintf("%0*d", length, i)))
	}
	return doc(`{"id":1}`).With("tags", record.List(tags...))
}

func TestEachDistinctElementHasAnEntry(t *testing.T) {
	x := NewIndex(orders, eachOf("tags"))
	for tags, want := range map[string]string{
		`["b","A","a",null,"B"]`: `["a" "b"]`,
		`[1.0,"1",true,1]`:       `[true 1 "1"]`,
		`{"$set":[2,1,2]}`:       `[1 2]`,
		`"alone"`:                `["alone"]`,
		`[]`:                     `[]`,
		`{"$set":[]}`:            `[]`,
		`[null]`:                 `[]`,
		`null`:                   `[]`,
	} {
		stored := doc(`{"id":1,"tags":` + tags + `}`)
		entries, err := x.Entries(stored.With("note", record.Int(1)), []byte("k"))
		var got []record.Value
		for _, e := range entries {
			values, _ := keys.Decode(e.Key[:e.SortAt])
			if got = append(got, values...); e.Fields.String() != stored.String() {
				t.Errorf("an entry of %s shows %v", tags, e.Fields)
			}
		}
		if fmt.Sprint(got) != want || err != nil {
			t.Errorf("%s has entries for %v (%v), want %s", tags, got, err, want)
		}
	}
}

func TestAListThatCannotBeIndexedHasNoEntryAtAll(t *testing.T) {
	x := NewIndex(orders, eachOf("tags"))
	if entries, err := x.Entries(tagged(MaxElements, 36), []byte("k")); len(entries) != MaxElements {
		t.Errorf("the longest list of UUIDs has %d entries: %v", len(entries), err)
	}
	for mention, stored := range map[string]record.Doc{
		"a list cannot":    doc(`{"tags":["a",["b"]]}`),
		"a map cannot":     doc(`{"tags":{"$set":["a"],"b":1}}`),
		"at most 256":      tagged(MaxElements+1, 3),
		"at most 4096":     tagged(1, 5000),
		"keys of its":      tagged(40, 4000),
		"would each hold ": tagged(200, 100),
	} {
		entries, err := x.Entries(stored, []byte("k"))
		if wantInvalid(t, err, mention); len(entries) > 0 {
			t.Errorf("it has %d entries besides %v", len(entries), err)
		}
	}
	_, err := NewIndex(orders, eachOf("a.b.c")).Entries(doc(`{"a":{"b":["x"]}}`), nil)
	wantInvalid(t, err, "goes through a list")
}

func TestATypeHoldsForEachElement(t *testing.T) {
	def := eachOf("tags")
	def.Types = []*api.FieldType{{Field: "tags", Kind: api.FieldType_TEXT}}
	x := NewIndex(orders, def)
	if err := x.CheckTypes(nil, tagged(3, 1)); err != nil {
		t.Error(err)
	}
	wantInvalid(t, x.CheckTypes(nil, doc(`{"tags":["a",1]}`)), "must be text")
}

func TestEachMustNameAPartitionFieldThatCanHoldAList(t *testing.T) {
	tags, id := []string{"tags"}, []string{"id"}
	for mention, def := range map[string]*api.IndexDefinition{
		"one of the partition": {Partition: id, Sort: tags, Each: "tags"},
		"table's key":          {Partition: id, Each: "id"},
		"leave out local":      {Partition: id, Each: "id", Local: true},
		"in where too":         {Partition: tags, Each: "tags", Where: doc(`{"tags":"a"}`)},
	} {
		wantInvalid(t, CheckIndex(orders, &api.CreateIndex{Name: &api.IndexName{Index: "x"}, Definition: def}), mention)
	}
}

func TestAfterTakesARowWithItsWholeList(t *testing.T) {
	x := NewIndex(orders, &api.IndexDefinition{Partition: []string{"shop", "tags"}, Each: "tags"})
	begins := func(tags string) string {
		after := doc(`{"id":7,"shop":1,"tags":` + tags + `}`)
		p, err := x.Plan(&api.QueryRequest{Match: doc(`{"shop":1,"tags":"b"}`), After: after})
		if err != nil {
			t.Fatal(err)
		}
		return string(p.Lo)
	}
	if list, element := begins(`["a","b"]`), begins(`"b"`); list != element {
		t.Errorf("the page begins at %q, want %q", list, element)
	}
}

package schema

import (
	"bytes"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

var byCity = NewIndex(orders, &api.IndexDefinition{
	Partition: []string{"to.city"}, Sort: []string{"to.at.day"}, Where: doc(`{"to.gone":null}`), Include: []string{"items.sku", "from.city"},
})

func TestAPathFindsAValueHoweverItIsNested(t *testing.T) {
	want := must(byCity.Value(doc(`{"to.city":"Oslo"}`)))
	if nested := must(byCity.Value(doc(`{"to":{"city":"Oslo"}}`))); !bytes.Equal(nested, want) {
		t.Errorf("the two forms of a match give %x and %x", want, nested)
	}
	for stored, row := range map[string]string{
		`{"id":1,"to":{"city":"Oslo","zip":1,"at":{"day":2,"hour":3}},"from":{"zip":4}}`: `{"id":1,"to":{"city":"Oslo","at":{"day":2}}}`,
		`{"id":1,"to.city":"Oslo","to":{"at.day":2},"items":[{"sku":5}],"from":6}`:       `{"id":1,"to.city":"Oslo","to":{"at.day":2},"items":[{"sku":5}]}`,
	} {
		e, ok, err := byCity.Entry(doc(stored), []byte("k"))
		if !ok || err != nil || !bytes.Equal(e.Key[:e.SortAt], want) || e.Fields.String() != row {
			t.Errorf("%s has the entry %x with %s (%t, %v)", stored, e.Key, e.Fields, ok, err)
		}
	}
	for _, stored := range []string{`{"to":"Oslo"}`, `{"to":{"city":"Oslo"}}`, `{"tox":{"city":1,"at.day":2}}`, `{"to":{"city":1,"at.day":2,"gone":true}}`} {
		if _, ok, err := byCity.Entry(doc(stored), nil); ok || err != nil {
			t.Errorf("%s: %t, %v", stored, ok, err)
		}
	}
}

func TestAPathWithoutOnePlainValueIsRefused(t *testing.T) {
	for stored, mention := range map[string]string{
		`{"to":{"city":1,"at":[{"day":2}]}}`:       "a list",
		`{"to":{"city":1,"at.day":2},"to.city":1}`: "ambiguous",
	} {
		_, _, err := byCity.Entry(doc(stored), nil)
		wantInvalid(t, err, mention)
	}
	for match, mention := range map[string]string{
		`{"to":{"city":1,"zip":2}}`:     "unexpected",
		`{"to":{"city":1},"to.city":1}`: "ambiguous",
		`{}`:                            "missing",
	} {
		_, err := byCity.Value(doc(match))
		wantInvalid(t, err, mention)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestAQueryOfAPartitionIsRoutedByEitherFormOfItsMatch(t *testing.T) {
	table := &api.Table{Key: []string{"k.1", "id"}, PartitionFields: 1}
	for _, match := range []string{`{"k.1":7}`, `{"k":{"1":7}}`} {
		if got, err := Partition(table, doc(match)); err != nil || string(got) != string(must(Primary(table).Value(doc(match)))) {
			t.Errorf("%s is routed by %x (%v)", match, got, err)
		}
	}
}

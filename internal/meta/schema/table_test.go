package schema

import (
	"cmp"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func TestATypeHoldsForANestedField(t *testing.T) {
	types := []*api.FieldType{{Field: "to.zip", Kind: api.FieldType_NUMBER}}
	x, wrong := NewIndex(orders, &api.IndexDefinition{Partition: []string{"to.zip"}, Types: types}), doc(`{"to":{"zip":"1"}}`)
	wantInvalid(t, x.CheckTypes(nil, wrong), "must be a number")
	if err := cmp.Or(x.CheckTypes(wrong, wrong), x.CheckTypes(wrong, doc(`{"to":{"zip":1}}`))); err != nil {
		t.Errorf("a value from before the index, or one of the right kind: %v", err)
	}
	if _, has, err := x.Entry(wrong, []byte("k")); has || err != nil {
		t.Errorf("a record from before the index has an entry, or fails the build: %v", err)
	}
}

func TestChangesOfSettingsAreCheckedWithoutTheirTable(t *testing.T) {
	local := &api.CreateIndex{
		Name: &api.IndexName{Table: "t", Index: "x"}, Definition: &api.IndexDefinition{Partition: []string{"a"}, Local: true},
	}
	if err := CheckAlter(&api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: local}}); err != nil {
		t.Error(err)
	}
	nested := &api.AlterRequest_SetExpiry{SetExpiry: &api.SetExpiry{Table: "t", Field: "meta.until"}}
	wantInvalid(t, CheckAlter(&api.AlterRequest{Change: nested}), "top-level")
	many := &api.AlterRequest_SetLabels{SetLabels: &api.SetLabels{Table: "t", Remove: make([]string, maxLabels+1)}}
	wantInvalid(t, CheckAlter(&api.AlterRequest{Change: many}), "at most 128 labels")
}

package client_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/record"
)

func TestIncrementsConditionsAndBatches(t *testing.T) {
	type page struct {
		ID    int                  `json:"id"`
		Views int                  `json:"views"`
		Tags  record.SetOf[string] `json:"tags,omitzero"`
		Log   []int                `json:"log"`
	}
	r := newRig(t, 3, 2)
	ctx, table, first := t.Context(), r.client.Table("t"), client.Fields{"id": 1}
	below := client.Not(client.Condition{Field: "views", Op: client.GreaterOrEqual, Value: 150})
	view := client.Update(first, nil, client.Upsert(), client.Add("views", 1), client.If(below), client.ReturnOnFailure())
	refused := 0
	for _, result := range table.WriteAll(ctx, slices.Repeat([]client.Write{view}, 200)...) {
		if failed, ok := client.FailedRecord(result.Err); ok && failed.Record.String() == `{"id":1,"views":150}` {
			refused++
		} else {
			r.must(nil, result.Err)
		}
	}
	commit, err := table.Update(ctx, first, nil, client.ReturnOld(), client.Append("log", 1, 2),
		client.Add("tags", record.SetOf[string]{Members: []string{"b", "a"}}), client.Set("views", client.Minus(client.Field("views"), 50)),
		client.If(client.Condition{Field: "views", Op: client.In, Value: []any{1, client.Plus(100, 50)}}))
	r.must(nil, err)
	results := table.GetAll(ctx, first, client.Fields{"id": 2})
	var got page
	r.must(nil, errors.Join(results[0].Err, results[0].Decode(&got)))
	want := page{1, 100, record.SetOf[string]{Members: []string{"a", "b"}}, []int{1, 2}}
	if refused != 50 || !reflect.DeepEqual(got, want) || commit.Old.String() != `{"id":1,"views":150}` || !errors.Is(results[1].Err, client.ErrNotFound) {
		t.Errorf("%d were refused; %s became %+v; the other is %v", refused, commit.Old, got, results[1].Err)
	}
	if n, err := table.ScanCount(ctx, client.Scan{Filter: []client.Condition{{Subject: client.Size("tags"), Op: client.Equal, Value: 2}}}); n != 1 {
		t.Errorf("counted %d (%v)", n, err)
	}

	shortened, err := table.Update(ctx, first, nil, client.RemoveAt("log[0]"))
	if log, _ := shortened.Record.Get("log"); log.String() != "[2]" {
		t.Errorf("without its first item the log is %v (%v)", log, err)
	}

	// A row of an ordinary index has version 0, which is no version.
	for _, result := range table.WriteAll(ctx, client.Put(first, client.IfVersion(0)),
		client.Update(first, nil, client.Upsert(), client.IfVersion(0)), client.Delete(first, client.IfVersion(0))) {
		if !errors.Is(result.Err, client.ErrInvalid) {
			t.Errorf("a write if at version 0 got %v", result.Err)
		}
	}

	_, noTable := r.client.Table("none").Get(ctx, first, &got)
	_, noIndex := table.Index("none").Lookup(ctx, first, &got)
	for want, err := range map[error]error{client.ErrNoTable: noTable, client.ErrNoIndex: noIndex} {
		if !errors.Is(err, want) || !errors.Is(err, client.ErrNotFound) {
			t.Errorf("got %v", err)
		}
	}
	_, noRecord := table.Get(ctx, client.Fields{"id": "none"}, &got)
	if !errors.Is(noRecord, client.ErrNotFound) || errors.Is(noRecord, client.ErrNoTable) {
		t.Errorf("got %v", noRecord)
	}
	if err := table.Index("none").Drop(ctx); !errors.Is(err, client.ErrNoIndex) {
		t.Errorf("got %v", err)
	}
}

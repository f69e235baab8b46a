package history

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func TestAHistorySurvivesItsFile(t *testing.T) {
	record := Record{"id": int64(math.MinInt64), "name": "", "open": true, "note": nil}
	record["price"], record["raw"], record["none"] = Decimal("1"), Bytes("\xff"), Bytes("")
	record["nested"] = NewMap(Record{"list": NewList(Decimal("1.0"), NewList(), NewMap(nil), nil), "set": NewSet("a", "b")})
	want := &History{
		Tables:  []Table{{Name: "t", Key: []string{"id"}}},
		Indexes: []Index{{Table: "t", Name: "x", Partition: []string{"name"}, Where: Record{"open": true}}},
		Events:  []Event{{At: 3, Text: "kill n1"}},
		Ops: []*Op{
			Write(Call{Client: "c", Sent: 1, Done: 2}, &api.WriteRequest{Table: "t", Fields: record.Encode()}, nil, errors.New("lost")),
			Query(Call{}, &api.QueryRequest{Match: record.Encode(), Filter: Compare("id", api.Condition_EQ, int64(4)).Conjuncts()},
				&api.QueryReply{Records: [][]byte{record.Encode()}, LagMs: new(uint32)}, nil),
		},
	}
	if op := want.Ops[0]; op.Failure != Unknown || !reflect.DeepEqual(op.Fields, record) {
		t.Fatalf("a write whose reply was lost became %+v", op)
	}
	var file bytes.Buffer
	r := NewRecorder(&file)
	r.Table(want.Tables[0])
	r.Index(want.Indexes[0])
	r.Event(want.Events[0])
	for _, op := range want.Ops {
		r.Op(op)
	}
	if err := r.End(); err != nil {
		t.Fatal(err)
	}
	if got, err := Read(bytes.NewReader(file.Bytes())); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("read %+v, %v from\n%s", got, err, &file)
	}
	unfinished, _, _ := bytes.Cut(file.Bytes(), []byte(`{"end"`))
	if _, err := Read(bytes.NewReader(unfinished)); err == nil {
		t.Fatal("a history without its end was accepted")
	}
}

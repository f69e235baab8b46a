package client

import (
	"errors"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

// A shard would take the version 0 for an absent record, so such a guard would pass just when the record had been deleted.
func TestNoWriteRestsOnTheVersionOfARowThatHasNone(t *testing.T) {
	key, guard := Fields{"id": 1}, IfVersion(Row{}.Version)
	for _, w := range []Write{Put(key, guard), Update(key, nil, Upsert(), guard), Delete(key, guard), Check(key, guard)} {
		if _, err := w.request("t"); !errors.Is(err, ErrInvalid) {
			t.Errorf("%v got %v", w.op, err)
		}
	}
}

func TestTheResultsThatAnOlderNodeHasCutAreToldFromAbsentRecords(t *testing.T) {
	old := &api.WriteRequest{ReturnOld: true}
	req := &api.TransactRequest{Writes: []*api.WriteRequest{old, old, {}, old}}
	reply := &api.TransactReply{Cut: true, Results: []*api.WriteReply{{}, {Old: []byte{1}}, {}, {}}}
	for i, want := range []bool{false, false, false, true} {
		if reply.LeavesOut(req, i) != want {
			t.Errorf("whether part %d is left out should be %v", i, want)
		}
	}
}

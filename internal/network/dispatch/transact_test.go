package dispatch

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/record"
)

func TestARetryIsInDoubtOnlyIfAnEarlierTableCouldHaveTakenIt(t *testing.T) {
	table := &api.Table{Id: 1, Name: "t", Key: []string{"id"}, Ranges: []*api.Range{{Shard: 2}}, TakenIds: []*api.TimeSpan{{First: 1, Last: 1}}}
	view := new(topology.View).Apply(&api.Delta{Version: 1, Tables: []*api.Table{table}})
	field := func(name string) record.Doc { return record.Doc{}.With(name, record.Int(1)) }
	deletion := &api.WriteRequest{Table: "t", Op: api.WriteRequest_DELETE, Key: field("id")}
	for name, c := range map[string]struct {
		part *api.WriteRequest
		want api.Error_Code
	}{
		"another key":      {&api.WriteRequest{Op: api.WriteRequest_DELETE, Key: field("sku")}, api.Error_OUTCOME_UNKNOWN},
		"set and removed":  {&api.WriteRequest{Op: api.WriteRequest_UPDATE, Key: field("id"), Fields: field("a"), Remove: []string{"a"}}, api.Error_INVALID},
		"an empty check":   {&api.WriteRequest{Op: api.WriteRequest_CHECK, Key: field("id")}, api.Error_INVALID},
		"one record twice": {deletion, api.Error_INVALID},
	} {
		c.part.Table = "t"
		req := &api.TransactRequest{Writes: []*api.WriteRequest{deletion, c.part}, RequestId: schema.NewRequestID(time.Now(), 0).Bytes(), Retry: true}
		_, refusal := schema.PlaceWrites(view.ServingTable, req)
		if got := refusalOfRetry(view, req, refusal); got.Code != c.want {
			t.Errorf("%s got %v", name, got)
		}
	}
}

func TestARefusalThatHasLostItsRecordIsMarked(t *testing.T) {
	refusal := &api.Error{Version: 1, Record: []byte{1}, Others: []*api.Error{{}, {Version: 2}}}
	if markCut(refusal); refusal.Cut || refusal.Others[0].Cut || !refusal.Others[1].Cut {
		t.Errorf("it is marked as %v", refusal.String())
	}
}

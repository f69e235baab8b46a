package quillmart

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

// refusing counts the tries of each order, and refuses the first of every seventh.
type refusing []atomic.Int32

func (tries refusing) BulkWrite(_ context.Context, writes []*api.WriteRequest, _ <-chan struct{}) []*api.WriteResult {
	var results []*api.WriteResult
	for _, w := range writes {
		result := &api.WriteResult{}
		if id := parseOrder(w.Fields).ID; tries[id].Add(1) == 1 && id%7 == 0 {
			result.Error = api.Errorf(api.Error_OVERLOADED, "refused")
		}
		results = append(results, result)
	}
	return results
}

func TestABulkLoadRepeatsJustWhatWasRefused(t *testing.T) {
	tries := make(refusing, 4*batchRecords+1)
	write := func(n int64) *api.WriteRequest { return &api.WriteRequest{Fields: intDoc("id", n)} }
	if err := loadInBulk(t.Context(), tries, int64(len(tries)), write, nil); err != nil {
		t.Fatal(err)
	}
	for id := range tries {
		if got := tries[id].Load(); got < 1 || got > 2 || (got == 2) != (id%7 == 0) {
			t.Fatalf("record %d had %d tries", id, got)
		}
	}
}

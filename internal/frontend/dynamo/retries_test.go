package dynamo

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
)

// forgetful has a catalog that has forgotten all request ids before some time.
type forgetful struct {
	*fake
	usable time.Time
	made   *api.AlterRequest
}

func (f *forgetful) Alter(_ context.Context, req *api.AlterRequest) (*api.AlterReply, error) {
	if req.RequestMs < f.usable.UnixMilli() {
		return nil, idtime.Refusal(req.RequestMs, f.usable.UnixMilli(), "is too old")
	}
	f.made = req
	return &api.AlterReply{}, nil
}

func TestOnlyAPromptChangeTakesTheTimeThatTheCatalogNames(t *testing.T) {
	for name, c := range map[string]struct {
		late, usable time.Duration
		made         bool
	}{
		"after clocks were ahead":             {usable: time.Hour, made: true},
		"a late try, after clocks were ahead": {late: time.Minute, usable: time.Hour},
		"a try whose twin may be forgotten":   {late: 5 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, r := &forgetful{fake: newFake(t), usable: time.Now().Add(c.usable)}, newCall(t.Context(), "DeleteTable")
			r.Header.Set(invocationHeader, uuid.NewString())
			r.Header.Set("X-Amz-Date", time.Now().Add(-c.late).UTC().Format("20060102T150405Z"))
			Serve(t.Context(), f, nil, httptest.NewRecorder(), r, []byte(`{"TableName":"orders"}`), func() {})
			if (f.made != nil) != c.made || c.made && f.made.SeenVersion != f.CatalogVersion() {
				t.Errorf("%s: the catalog made %v", name, f.made)
			}
		})
	}
}

// refusingPuts takes a put only if an earlier try has made it, as a shard does with an item that fits no index.
type refusingPuts struct {
	*fake
	madeBefore, deleted bool
}

func (f *refusingPuts) BatchWrite(_ context.Context, batch *api.BatchWriteRequest) (*api.BatchWriteReply, error) {
	reply := &api.BatchWriteReply{}
	for _, w := range batch.Writes {
		result := &api.WriteResult{Reply: &api.WriteReply{}}
		if w.Op == api.WriteRequest_DELETE {
			f.deleted = true
		} else if !f.madeBefore {
			result = &api.WriteResult{Error: api.Errorf(api.Error_INVALID, "it cannot be indexed")}
		}
		reply.Results = append(reply.Results, result)
	}
	return reply, nil
}

func TestARetriedBatchWithABadIndexKeyIsRefusedWhole(t *testing.T) {
	const body = `{"RequestItems":{"orders":[{"DeleteRequest":{"Key":{"pk":{"S":"old"},"sk":{"N":"1"}}}},
		{"PutRequest":{"Item":{"pk":{"S":"a"},"sk":{"N":"1"},"tag":{"NULL":true}}}}]}}`
	for _, madeBefore := range []bool{false, true} {
		f, r, w := &refusingPuts{fake: newFake(t), madeBefore: madeBefore}, newCall(t.Context(), "BatchWriteItem"), httptest.NewRecorder()
		f.table.LocalIndexes = nil
		r.Header.Set(invocationHeader, uuid.NewString())
		r.Header.Set("X-Amz-Date", time.Now().UTC().Format("20060102T150405Z"))
		r.Header.Set("Amz-Sdk-Request", "attempt=2")
		Serve(t.Context(), f, nil, w, r, []byte(body), func() {})
		if f.deleted != madeBefore || (w.Code == http.StatusOK) != madeBefore {
			t.Errorf("made before: %v, deleted: %v, answer: %s", madeBefore, f.deleted, w.Body)
		}
	}
}

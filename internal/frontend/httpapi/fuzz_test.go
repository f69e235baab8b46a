package httpapi

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

// refusing is a Backend that refuses every call.
type refusing struct{ *failing }

func (r refusing) GetThen(_ context.Context, _ *api.GetRequest, then func(*api.GetReply, error)) {
	then(nil, r.err)
}

func (r refusing) Scan(context.Context, *api.ScanRequest) (*api.ScanReply, error) { return nil, r.err }

func (r refusing) BatchGet(context.Context, *api.BatchGetRequest) (*api.BatchGetReply, error) {
	return nil, r.err
}

func (r refusing) BatchWrite(context.Context, *api.BatchWriteRequest) (*api.BatchWriteReply, error) {
	return nil, r.err
}

func (r refusing) Transact(context.Context, *api.TransactRequest) (*api.TransactReply, error) {
	return nil, r.err
}

func (r refusing) TransactGet(context.Context, *api.TransactGetRequest) (*api.TransactGetReply, error) {
	return nil, r.err
}

func (r refusing) Changes(context.Context, *api.ChangesRequest) (*api.ChangesReply, error) {
	return nil, r.err
}

func (r refusing) Status(context.Context, *api.StatusRequest) (*api.StatusReply, error) {
	return nil, r.err
}

func (r refusing) IndexStatus(context.Context, *api.IndexName) (*api.IndexStatusReply, error) {
	return nil, r.err
}

func (r refusing) SampleIndex(context.Context, *api.CreateIndex) (*api.IndexSample, error) {
	return nil, r.err
}

// FuzzEveryPath holds that every path answers any body in JSON, and never takes it for a fault of the node.
func FuzzEveryPath(f *testing.F) {
	for _, body := range []string{
		`{"key":{"id":1},"set":{"a":1},"add":{"n":1},"remove":["b"],"condition":{"field":"c","op":"eq","value":1}}`,
		`{"writes":[{"put":{"record":{"id":1},"if_version":3}},{"delete":{"key":{"id":2}}}]}`,
		`{"writes":[{"table":"t","update":{"key":{"id":1},"upsert":true}},{"table":"t","check":{"key":{"id":2}}}]}`,
		`{"gets":[{"table":"t","key":{"id":1}}]}`,
		`{"key":{"id":1}}`,
		`{}`,
		`{"keys":[{"id":1}]}`,
		`{"key":["id"],"shards":2,"types":[{"field":"id","kind":"text"}],"indexes":[{"name":"x","partition":["a"]}]}`,
		`{"start":"now","segment":1,"segments":2,"limit":5}`,
	} {
		f.Add(body)
	}
	backend := refusing{&failing{err: api.Errorf(api.Error_NOT_FOUND, "passed on")}}
	handler, patterns := newHandler(backend), slices.Sorted(maps.Keys(Routes(backend, nil)))
	names := strings.NewReplacer("{table}", "known", "{index}", "x")
	f.Fuzz(func(t *testing.T, body string) {
		for _, pattern := range patterns {
			for _, method := range []string{http.MethodPost, http.MethodPut, http.MethodDelete} {
				w := httptest.NewRecorder()
				handler.ServeHTTP(w, httptest.NewRequest(method, names.Replace(pattern), strings.NewReader(body)))
				if w.Code >= http.StatusInternalServerError || !json.Valid(w.Body.Bytes()) {
					t.Fatalf("%s %s got %d %s", method, pattern, w.Code, w.Body)
				}
			}
		}
	})
}

package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

// echoing answers a write with the fields that it was given.
type echoing struct{ Backend }

func (echoing) Write(_ context.Context, req *api.WriteRequest) (*api.WriteReply, error) {
	return &api.WriteReply{Version: 12345, Token: strings.Repeat("t", 32), Record: req.Fields}, nil
}

// BenchmarkUpdate measures this package's part of a call, with that of httptest.
func BenchmarkUpdate(b *testing.B) {
	const body = `{"key": {"id": 1234567}, "set": {"status": "closed", "note": "left at the door"}}`
	handler := newHandler(echoing{})
	for b.Loop() {
		r, _ := http.NewRequest(http.MethodPost, "/v1/tables/orders/update", strings.NewReader(body))
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, r)
		if w.Code != http.StatusOK {
			b.Fatal(w.Body)
		}
	}
}

func (e echoing) WriteThen(ctx context.Context, req *api.WriteRequest, then func(*api.WriteReply, error)) {
	then(e.Write(ctx, req))
}

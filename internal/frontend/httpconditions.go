package frontend

import (
	"context"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// ownHTTPBackend is that of our own API alone. In DynamoDB's protocol an absent attribute equals nothing.
type ownHTTPBackend struct{ httpBackend }

// absentAsNull gives conditions that have come by HTTP their full meaning (expr.AbsentAsNull).
// That waits for data format 5, or during an upgrade an answer would depend on which node had taken the call.
func (h ownHTTPBackend) absentAsNull(conditions ...*api.Condition) {
	for _, c := range conditions {
		if b := h.backend.Load(); c != nil && b != nil && version.Has(b.Host.View().Format, version.AbsentAsNull) {
			expr.AbsentAsNull(c)
		}
	}
}

func (h ownHTTPBackend) WriteThen(ctx context.Context, req *api.WriteRequest, then func(*api.WriteReply, error)) {
	h.absentAsNull(req.Condition)
	h.records.WriteThen(ctx, req, then)
}

func (h ownHTTPBackend) QueryThen(ctx context.Context, req *api.QueryRequest, then func(*api.QueryReply, error)) {
	h.absentAsNull(req.Filter...)
	h.records.QueryThen(ctx, req, then)
}

func (h ownHTTPBackend) Scan(ctx context.Context, req *api.ScanRequest) (*api.ScanReply, error) {
	h.absentAsNull(req.Filter)
	return h.records.Scan(ctx, req)
}

func (h ownHTTPBackend) BatchWrite(ctx context.Context, req *api.BatchWriteRequest) (*api.BatchWriteReply, error) {
	for _, w := range req.Writes {
		h.absentAsNull(w.GetCondition())
	}
	return h.records.BatchWrite(ctx, req)
}

func (h ownHTTPBackend) Transact(ctx context.Context, req *api.TransactRequest) (*api.TransactReply, error) {
	for _, w := range req.Writes {
		h.absentAsNull(w.GetCondition())
	}
	return h.records.Transact(ctx, req)
}

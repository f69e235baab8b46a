package httpapi

import (
	"context"
	"strconv"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

type queryBody struct {
	common
	Match  record.Doc  `json:"match"`
	Range  sortRange   `json:"range"`
	Filter []condition `json:"filter"`
	Order  *string     `json:"order"`
	Limit  uint32      `json:"limit"`
	Cursor string      `json:"cursor"`
	Tokens []string    `json:"tokens"`
	Full   bool        `json:"full"`
}

type sortRange struct {
	GT  record.Doc `json:"gt"`
	GTE record.Doc `json:"gte"`
	LT  record.Doc `json:"lt"`
	LTE record.Doc `json:"lte"`
}

type condition struct {
	Field *string      `json:"field"`
	Op    string       `json:"op"`
	Value record.Value `json:"value"`
}

var operators = map[string]api.Condition_Op{
	"eq": api.Condition_EQ, "ne": api.Condition_NE,
	"lt": api.Condition_LT, "lte": api.Condition_LE,
	"gt": api.Condition_GT, "gte": api.Condition_GE,
}

type queryReply struct{ *api.QueryReply }

func (q queryReply) size() int { return page{records: q.Records}.size() }

func (q queryReply) appendJSON(dst []byte) []byte {
	dst = append(page{q.Records, q.Versions, q.Cursor, q.StoppedEarly}.appendFields(append(dst, '{')), `,"lag_ms":`...)
	if q.LagMs == nil {
		return append(dst, "null}"...)
	}
	return append(strconv.AppendUint(dst, uint64(*q.LagMs), 10), '}')
}

func (s server) query(ctx context.Context, t target, b queryBody) (queryReply, error) {
	req, err := b.request(t)
	if err != nil {
		return queryReply{}, err
	}
	reply, err := s.backend.Query(ctx, req)
	return queryReply{reply}, err
}

func (b queryBody) request(t target) (*api.QueryRequest, error) {
	switch r := b.Range; {
	case b.Match == nil:
		return nil, missing("match")
	case b.Order != nil && *b.Order != "asc" && *b.Order != "desc":
		return nil, invalid(`order must be "asc" or "desc"`)
	case r.GT != nil && r.GTE != nil, r.LT != nil && r.LTE != nil:
		return nil, invalid("range takes at most one of gt and gte, and one of lt and lte")
	}
	req := &api.QueryRequest{
		Table: t.table, Index: t.index, Match: b.Match,
		Lower: bound(b.Range.GT, b.Range.GTE), Upper: bound(b.Range.LT, b.Range.LTE),
		Descending: b.Order != nil && *b.Order == "desc", Limit: b.Limit, Cursor: b.Cursor, Tokens: b.Tokens, Full: b.Full,
	}
	for _, c := range b.Filter {
		op, known := operators[c.Op]
		if !known || c.Field == nil || c.Value == nil {
			return nil, invalid("filter: each condition needs a field, a value, and an op among eq, ne, lt, lte, gt and gte")
		}
		req.Filter = append(req.Filter, &api.Condition{Field: *c.Field, Op: op, Value: c.Value})
	}
	return req, nil
}

func bound(exclusive, inclusive record.Doc) *api.Bound {
	switch {
	case exclusive != nil:
		return &api.Bound{Fields: exclusive, Exclusive: true}
	case inclusive != nil:
		return &api.Bound{Fields: inclusive}
	}
	return nil
}

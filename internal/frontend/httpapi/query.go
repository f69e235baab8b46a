package httpapi

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// reading is what queries and scans share.
type reading struct {
	Filter   condition  `json:"filter"`
	Limit    uint32     `json:"limit"`
	MaxBytes uint32     `json:"max_bytes"`
	Cursor   string     `json:"cursor"`
	After    record.Doc `json:"after"`
	Project  []string   `json:"project"`
	Count    bool       `json:"count"`
	Full     bool       `json:"full"`
	Inexact  bool       `json:"inexact"`
}

type queryBody struct {
	common
	reading
	Match  record.Doc `json:"match"`
	Range  sortRange  `json:"range"`
	Prefix record.Doc `json:"prefix"`
	Order  *string    `json:"order"`
	Tokens []string   `json:"tokens"`
	Sum    []string   `json:"sum"`
	// api.QueryRequest says why this is off, and when to turn it on.
	Consistent bool `json:"consistent"`
}

type sortRange struct {
	GT  record.Doc `json:"gt"`
	GTE record.Doc `json:"gte"`
	LT  record.Doc `json:"lt"`
	LTE record.Doc `json:"lte"`
}

func (s server) query(c call, t target, b queryBody) {
	req, err := b.request(t)
	if err != nil {
		c.answer(nil, err)
		return
	}
	showSums := b.Count && b.Sum != nil
	s.backend.QueryThen(c.ctx, req, func(reply *api.QueryReply, err error) {
		if err != nil {
			c.answer(nil, err)
			return
		}
		c.answer(page{
			records: reply.Records, versions: reply.Versions, cursor: reply.Cursor, stoppedEarly: reply.StoppedEarly,
			count: reply.Count, showCount: req.Count, lag: reply.LagMs, showLag: true, previous: reply.PreviousCursor,
			inexact: reply.Inexact, summed: req.Sum, sums: reply.Sums, showSums: showSums,
		}, nil)
	})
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
	filter, err := b.Filter.tree("filter")
	return &api.QueryRequest{
		Table: t.table, Index: t.index, Match: b.Match, Prefix: b.Prefix,
		Lower: bound(b.Range.GT, b.Range.GTE), Upper: bound(b.Range.LT, b.Range.LTE),
		Descending: b.Order != nil && *b.Order == "desc", Tokens: b.Tokens, Cursor: b.Cursor, Inexact: b.Inexact,
		Filter: filter.Conjuncts(), Limit: b.Limit, Full: b.Full, After: b.After, Project: b.Project, Count: b.Count, MaxBytes: b.MaxBytes,
		Sum: b.Sum, Consistent: b.Consistent,
	}, err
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

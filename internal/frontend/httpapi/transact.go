package httpapi

import (
	"context"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/record"
)

type transactBody struct {
	sending
	RequestID string                 `json:"request_id"`
	Writes    parts[transactedWrite] `json:"writes"`
}

type transactGetBody struct {
	common
	Gets parts[transactedGet] `json:"gets"`
}

// transactedWrite has a table, and one of its other fields.
type transactedWrite struct {
	Table  string    `json:"table"`
	Put    *put      `json:"put"`
	Update *update   `json:"update"`
	Delete *deletion `json:"delete"`
	Check  *deletion `json:"check"`
}

type transactedGet struct {
	Table string     `json:"table"`
	Key   record.Doc `json:"key"`
}

func (w transactedWrite) elements() int {
	return batchedWrite{w.Put, w.Update, w.Delete}.elements() + batchedWrite{Delete: w.Check}.elements()
}

func (transactedGet) elements() int { return 0 }

// ParseTransaction reads the list that is the `writes` of a transaction's body.
func ParseTransaction(text []byte) (*api.TransactRequest, error) {
	var b transactBody
	if err := json.Unmarshal(text, &b.Writes, strictly); err != nil {
		return nil, explain(err)
	}
	return b.request()
}

// ParseTransactGet reads the list that is the `gets` of a transactional get's body.
func ParseTransactGet(text []byte) (*api.TransactGetRequest, error) {
	var b transactGetBody
	if err := json.Unmarshal(text, &b.Gets, strictly); err != nil {
		return nil, explain(err)
	}
	return b.request()
}

// parts only counts those beyond the most that a transaction may have, since they would take far more memory than
// their JSON.
type parts[Part interface{ elements() int }] struct {
	first []Part
	count int
}

func (p *parts[Part]) UnmarshalJSONFrom(d *jsontext.Decoder) error {
	if d.PeekKind() != '[' {
		return json.UnmarshalDecode(d, &p.first)
	}
	_, err := d.ReadToken()
	for elements := 0; err == nil && d.PeekKind() != ']'; p.count++ {
		if p.count >= api.MaxTransaction {
			err = d.SkipValue()
			continue
		}
		var part Part
		err = json.UnmarshalDecode(d, &part)
		if p.first, elements = append(p.first, part), elements+part.elements(); elements > maxBatchNodes {
			return invalid("a transaction's conditions and actions may have at most %d parts together", maxBatchNodes)
		}
	}
	if err == nil {
		_, err = d.ReadToken()
	}
	return err
}

func (w transactedWrite) request() (*api.WriteRequest, error) {
	t, write := target{table: w.Table}, batchedWrite{w.Put, w.Update, w.Delete}
	given := 0
	for _, has := range []bool{w.Put != nil, w.Update != nil, w.Delete != nil, w.Check != nil} {
		if has {
			given++
		}
	}
	switch {
	case w.Table == "":
		return nil, missing("table")
	case given != 1:
		return nil, invalid("give one of put, update, delete and check")
	case w.Check != nil:
		return w.Check.complete(t, false, &api.WriteRequest{Op: api.WriteRequest_CHECK, Key: w.Check.Key})
	}
	return write.request(t, false)
}

func (b transactBody) request() (*api.TransactRequest, error) {
	if refusal := schema.CheckParts(b.Writes.count); refusal != nil {
		return nil, refusal
	}
	req := &api.TransactRequest{RequestId: []byte(b.RequestID), Retry: b.Retry}
	var nodes schema.Nodes
	for i, part := range b.Writes.first {
		w, err := part.request()
		if err == nil {
			err = nodes.Add(w)
		}
		if err != nil {
			return nil, public(err, api.Error_INVALID).OfPart(i)
		}
		req.Writes = append(req.Writes, w)
	}
	return req, nil
}

func (s server) transact(ctx context.Context, _ target, b transactBody) (transactReply, error) {
	req, err := b.request()
	if err != nil {
		return transactReply{}, err
	}
	nodes := 0
	for _, w := range req.Writes {
		nodes += partsOf(w)
	}
	if err := reserveParts(ctx, nodes, b.Retry); err != nil {
		return transactReply{}, err
	}
	reply, err := s.backend.Transact(ctx, req)
	if err != nil {
		return transactReply{}, public(err, api.Error_OUTCOME_UNKNOWN)
	}
	return transactReply{reply}, nil
}

func (b transactGetBody) request() (*api.TransactGetRequest, error) {
	if refusal := schema.CheckParts(b.Gets.count); refusal != nil {
		return nil, refusal
	}
	req := &api.TransactGetRequest{}
	for i, get := range b.Gets.first {
		if get.Table == "" {
			return nil, public(missing("table"), api.Error_INVALID).OfPart(i)
		}
		req.Gets = append(req.Gets, &api.GetRequest{Table: get.Table, Key: get.Key})
	}
	return req, nil
}

func (s server) transactGet(ctx context.Context, _ target, b transactGetBody) (batchGetReply, error) {
	req, err := b.request()
	if err != nil {
		return batchGetReply{}, err
	}
	reply, err := s.backend.TransactGet(ctx, req)
	return batchGetReply{&api.BatchGetReply{Results: reply.GetResults()}}, err
}

type transactReply struct{ *api.TransactReply }

func (r transactReply) size() int { return r.SizeVT() }

func (r transactReply) appendJSON(dst []byte) []byte {
	dst = appendResults(dst, r.Results, func(dst []byte, result *api.WriteReply) []byte {
		if result.Version == 0 { // It is that of a check.
			return append(dst, "{}"...)
		}
		return writeReply{result}.appendJSON(dst)
	})
	tokens, _ := json.Marshal(r.Tokens, json.Deterministic(true)) // Names and tokens are plain text.
	if dst = append(append(dst, `,"tokens":`...), tokens...); r.Cut {
		dst = append(dst, `,"cut":true`...)
	}
	return append(dst, '}')
}

package httpapi

import (
	"context"
	"fmt"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/record"
)

// maxBatchNodes bounds the trees of all of a batch's writes together, which take far more memory than their JSON.
const maxBatchNodes = 16 * api.MaxBatch

type batchGetBody struct {
	common
	Keys []record.Doc `json:"keys"`
}

type batchWriteBody struct {
	sending
	Writes batchedWrites `json:"writes"`
}

// batchedWrites stops decoding as soon as there is too much. Each write's lists are bounded, but not so all of them together.
type batchedWrites []batchedWrite

func (all *batchedWrites) UnmarshalJSONFrom(d *jsontext.Decoder) error {
	if d.PeekKind() != '[' {
		return json.UnmarshalDecode(d, (*[]batchedWrite)(all))
	}
	_, err := d.ReadToken()
	*all = batchedWrites{}
	for elements := 0; err == nil && d.PeekKind() != ']'; {
		var w batchedWrite
		err = json.UnmarshalDecode(d, &w)
		*all, elements = append(*all, w), elements+w.elements()
		switch {
		case len(*all) > api.MaxBatch:
			return invalid("a batch may have at most %d gets or writes", api.MaxBatch)
		case elements > maxBatchNodes:
			return errBatchNodes
		}
	}
	if err == nil {
		_, err = d.ReadToken()
	}
	return err
}

var errBatchNodes = invalid("a batch's conditions and actions may have at most %d parts together", maxBatchNodes)

// batchedWrite has one of its fields.
type batchedWrite struct {
	Put    *put      `json:"put"`
	Update *update   `json:"update"`
	Delete *deletion `json:"delete"`
}

// elements counts what the write's lists hold.
func (w batchedWrite) elements() (n int) {
	if w.Put != nil {
		n += len(w.Put.Condition)
	}
	if w.Update != nil {
		n += len(w.Update.Condition)
		for range w.Update.Remove.Items() {
			n++
		}
	}
	if w.Delete != nil {
		n += len(w.Delete.Condition)
	}
	return n
}

func (w batchedWrite) request(t target, retry bool) (*api.WriteRequest, error) {
	switch {
	case w.Put != nil && w.Update == nil && w.Delete == nil:
		return w.Put.request(t, retry)
	case w.Put == nil && w.Update != nil && w.Delete == nil:
		return w.Update.request(t, retry)
	case w.Put == nil && w.Update == nil && w.Delete != nil:
		return w.Delete.request(t, retry)
	}
	return nil, invalid("give one of put, update and delete")
}

func (s server) batchGet(ctx context.Context, t target, b batchGetBody) (batchGetReply, error) {
	if b.Keys == nil {
		return batchGetReply{}, missing("keys")
	}
	req := &api.BatchGetRequest{}
	for _, key := range b.Keys {
		req.Gets = append(req.Gets, &api.GetRequest{Table: t.table, Key: key})
	}
	reply, err := s.backend.BatchGet(ctx, req)
	return batchGetReply{reply}, err
}

func (s server) batchWrite(ctx context.Context, t target, b batchWriteBody) (batchWriteReply, error) {
	if b.Writes == nil {
		return batchWriteReply{}, missing("writes")
	}
	req, nodes := &api.BatchWriteRequest{}, 0
	for i, w := range b.Writes {
		write, err := w.request(t, b.Retry)
		if err != nil {
			return batchWriteReply{}, within(fmt.Sprint("writes.", i), err)
		}
		if nodes += partsOf(write); nodes > maxBatchNodes {
			return batchWriteReply{}, errBatchNodes
		}
		req.Writes = append(req.Writes, write)
	}
	if err := reserveParts(ctx, nodes, b.Retry); err != nil {
		return batchWriteReply{}, err
	}
	reply, err := s.backend.BatchWrite(ctx, req)
	if err != nil {
		return batchWriteReply{}, public(err, api.Error_OUTCOME_UNKNOWN)
	}
	return batchWriteReply{reply}, nil
}

type batchGetReply struct{ *api.BatchGetReply }

func (r batchGetReply) size() int { return r.SizeVT() }

func (r batchGetReply) appendJSON(dst []byte) []byte {
	return append(appendResults(dst, r.Results, func(dst []byte, result *api.GetResult) []byte {
		if result.Error != nil {
			return appendError(dst, public(result.Error, api.Error_UNAVAILABLE))
		}
		return rowOf(result.Reply).appendJSON(dst)
	}), '}')
}

type batchWriteReply struct{ *api.BatchWriteReply }

func (r batchWriteReply) size() int { return r.SizeVT() }

func (r batchWriteReply) appendJSON(dst []byte) []byte {
	dst = appendResults(dst, r.Results, func(dst []byte, result *api.WriteResult) []byte {
		if result.Error != nil {
			dst = appendError(dst, public(result.Error, api.Error_OUTCOME_UNKNOWN))
		} else {
			dst = writeReply{result.Reply}.appendJSON(dst)
		}
		if result.Cut {
			dst = append(dst[:len(dst)-1], `,"cut":true}`...)
		}
		return dst
	})
	return append(strconv.AppendQuote(append(dst, `,"token":`...), r.token()), '}')
}

// token stands for all the writes that succeeded, so that a caller need not take each one's apart. It is empty if none did.
func (r batchWriteReply) token() string {
	var all token.Token
	for _, result := range r.Results {
		if result.Reply != nil {
			t, _ := token.Parse(result.Reply.Token) // A shard made it.
			all.Add(t)
		}
	}
	if len(all.Positions) == 0 {
		return ""
	}
	return all.String()
}

// appendResults leaves its object open.
func appendResults[Result any](dst []byte, results []Result, appendOne func([]byte, Result) []byte) []byte {
	dst = append(dst, `{"results":[`...)
	for i, result := range results {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = appendOne(dst, result)
	}
	return append(dst, ']')
}

func appendError(dst []byte, err *api.Error) []byte {
	text, _ := json.Marshal(describeError(err), jsontext.AllowInvalidUTF8(true)) // Nothing else in it can fail.
	return append(dst, text...)
}

package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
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
	Writes []batchedWrite `json:"writes"`
}

// batchedWrite has one of its fields.
type batchedWrite struct {
	Put    *put      `json:"put"`
	Update *update   `json:"update"`
	Delete *deletion `json:"delete"`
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
		if nodes += expr.Nodes(write.Condition, write.Actions); nodes > maxBatchNodes {
			return batchWriteReply{}, invalid("a batch's conditions and actions may have at most %d parts together", maxBatchNodes)
		}
		req.Writes = append(req.Writes, write)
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
		return row{result.Reply.Record, result.Reply.Version}.appendJSON(dst)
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
	latest := map[api.ShardID]token.Position{}
	for _, result := range r.Results {
		if result.Reply == nil {
			continue
		}
		t, _ := token.Parse(result.Reply.Token) // A shard made it.
		for _, p := range t.Positions {
			if p.LSN > latest[p.Shard].LSN {
				all.Cluster, latest[p.Shard] = t.Cluster, p
			}
		}
	}
	if len(latest) == 0 {
		return ""
	}
	all.Positions = slices.SortedFunc(maps.Values(latest), func(a, b token.Position) int { return cmp.Compare(a.Shard, b.Shard) })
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

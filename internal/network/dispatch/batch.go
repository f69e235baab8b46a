package dispatch

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/ledgerline/ledgerline/api"
)

// A batch is its calls, all made at once. It is no transaction and has no order, and no shard knows of it: each
// call is routed, retried and answered as if it were alone. What it saves is a round trip for each from a caller
// that cannot have many under way, and the calls that share a node still share its frames and its log's syncs.

// MaxBatchReplyBytes bounds the records in the reply to a batch.
const MaxBatchReplyBytes = 3 << 20

// CheckBatch refuses a batch that has too many calls.
func CheckBatch(calls int) error {
	if calls > api.MaxBatch {
		return api.Errorf(api.Error_INVALID, "a batch may have at most %d gets or writes, and this has %d", api.MaxBatch, calls)
	}
	return nil
}

// BatchGet makes each of a batch's gets by a function such as Dispatcher.Get.
func BatchGet(ctx context.Context, req *api.BatchGetRequest, get func(context.Context, *api.GetRequest) (*api.GetReply, error)) (*api.BatchGetReply, error) {
	results, err := fanOut(req.Gets, func(req *api.GetRequest, fits func(int) bool) *api.GetResult {
		reply, err := get(ctx, req)
		switch {
		case err != nil:
			return &api.GetResult{Error: asError(err)}
		case !fits(len(reply.Record)):
			return &api.GetResult{Error: api.Errorf(api.Error_OVERLOADED, "the reply to the batch is full; ask for this record again")}
		}
		return &api.GetResult{Reply: reply}
	})
	return &api.BatchGetReply{Results: results}, err
}

// BatchWrite makes each of a batch's writes by a function such as Dispatcher.Write.
func BatchWrite(ctx context.Context, req *api.BatchWriteRequest, write func(context.Context, *api.WriteRequest) (*api.WriteReply, error)) (*api.BatchWriteReply, error) {
	results, err := fanOut(req.Writes, func(req *api.WriteRequest, fits func(int) bool) *api.WriteResult {
		reply, err := write(ctx, req)
		result := &api.WriteResult{Reply: reply}
		if err != nil {
			result = &api.WriteResult{Error: asError(err)}
		}
		if result.Cut = !fits(len(reply.GetRecord()) + len(reply.GetOld()) + len(result.Error.GetRecord())); !result.Cut {
			return result
		}
		if err != nil {
			result.Error.Record = nil
		} else {
			reply.Record, reply.Old = nil, nil
		}
		return result
	})
	return &api.BatchWriteReply{Results: results}, err
}

// fanOut gives each call a goroutine, so that those for a shard that is down hold up no others.
func fanOut[Request, Result any](requests []*Request, call func(req *Request, fits func(bytes int) bool) *Result) ([]*Result, error) {
	if err := CheckBatch(len(requests)); err != nil {
		return nil, err
	}
	var (
		calls sync.WaitGroup
		size  atomic.Int64
	)
	fits := func(bytes int) bool { return bytes == 0 || size.Add(int64(bytes)) <= MaxBatchReplyBytes }
	results := make([]*Result, len(requests))
	for i, req := range requests {
		if req == nil {
			req = new(Request)
		}
		calls.Go(func() { results[i] = call(req, fits) })
	}
	calls.Wait()
	return results, nil
}

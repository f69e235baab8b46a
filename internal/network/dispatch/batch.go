package dispatch

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/contain"
)

// A batch is its calls, made side by side. It is no transaction and has no order, and no shard knows of it: each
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
// It tells dropped the size of each record that it has read and then leaves out.
func BatchGet(
	ctx context.Context, req *api.BatchGetRequest,
	get func(context.Context, *api.GetRequest) (*api.GetReply, error), dropped func(bytes int),
) (*api.BatchGetReply, error) {
	room := replyRoom{dropped: dropped}
	results, err := fanOut(req.Gets, readingWindow, func(req *api.GetRequest) *api.GetResult {
		if !room.isFull() {
			reply, err := contained(ctx, get, req, api.Error_UNAVAILABLE)
			if err != nil || room.take(len(reply.Record)) {
				return &api.GetResult{Reply: reply, Error: err}
			}
		}
		cause.Process.Refuse(cause.Lookup, cause.CallerMemory)
		return &api.GetResult{Error: api.Errorf(api.Error_OVERLOADED, "the reply to the batch is full; ask for this record again")}
	})
	return &api.BatchGetReply{Results: results}, err
}

// BatchWrite is BatchGet for writes. If dropped is nil it leaves nothing out, which is for batches of only a few.
func BatchWrite(
	ctx context.Context, req *api.BatchWriteRequest,
	write func(context.Context, *api.WriteRequest) (*api.WriteReply, error), dropped func(bytes int),
) (*api.BatchWriteReply, error) {
	room := replyRoom{dropped: dropped}
	window := api.MaxBatch
	if slices.ContainsFunc(req.Writes, (*api.WriteRequest).MayReturnRecord) {
		window = readingWindow
	}
	results, err := fanOut(req.Writes, window, func(req *api.WriteRequest) *api.WriteResult {
		reply, err := contained(ctx, write, req, api.Error_OUTCOME_UNKNOWN)
		cut := !room.take(len(reply.GetRecord()) + len(reply.GetOld()) + len(err.GetRecord()))
		// A reply's texts point into the message that it came in, and would keep all of that.
		switch {
		case cut && err != nil:
			err.Record, err.Cut = nil, true
			err = err.CloneVT()
			err.Message = strings.Clone(err.Message)
		case cut:
			reply = &api.WriteReply{Version: reply.Version, Token: strings.Clone(reply.Token)}
		}
		return &api.WriteResult{Reply: reply, Error: err, Cut: cut}
	})
	return &api.BatchWriteReply{Results: results}, err
}

// contained makes one call of a batch. If that panics, it alone fails, with some code.
func contained[Request, Reply any](
	ctx context.Context, call func(context.Context, *Request) (*Reply, error), req *Request, onBug api.Error_Code,
) (_ *Reply, failure *api.Error) {
	defer contain.Panic(func(bug error) { failure = api.Errorf(onBug, "%v", bug) })
	reply, err := call(ctx, req)
	if err != nil {
		return nil, asError(err)
	}
	return reply, nil
}

// replyRoom counts the records in the reply to a batch.
type replyRoom struct {
	dropped func(bytes int)
	// offered includes those that did not fit.
	offered atomic.Int64
}

func (r *replyRoom) isFull() bool { return r.offered.Load() > MaxBatchReplyBytes }

// take reports whether some records fit.
func (r *replyRoom) take(bytes int) bool {
	if bytes == 0 || r.dropped == nil || r.offered.Add(int64(bytes)) <= MaxBatchReplyBytes {
		return true
	}
	r.dropped(bytes)
	return false
}

const (
	// A batch whose calls return records has so many under way.
	// With all at once, it might hold 400 MB, only to find that 3 MB fill its reply.
	readingWindow = 64
	// If no call has ended for so long, those under way are taken to wait for a shard that is down, and others begin.
	windowPatience = 50 * time.Millisecond
)

// fanOut gives each call a goroutine, and has a window of them under way.
func fanOut[Request, Result any](requests []*Request, window int, call func(*Request) *Result) ([]*Result, error) {
	if err := CheckBatch(len(requests)); err != nil {
		return nil, err
	}
	var calls sync.WaitGroup
	results, places := make([]*Result, len(requests)), make(chan struct{}, window)
	patience := time.NewTimer(windowPatience)
	defer patience.Stop()
	for i, req := range requests {
		if req == nil {
			req = new(Request)
		}
		patience.Reset(windowPatience)
		select {
		case places <- struct{}{}:
		case <-patience.C:
			places = make(chan struct{}, window)
			places <- struct{}{}
		}
		taken := places
		calls.Go(func() {
			results[i] = call(req)
			<-taken
		})
	}
	calls.Wait()
	return results, nil
}

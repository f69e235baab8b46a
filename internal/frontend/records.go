package frontend

import (
	"context"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/stream"
	"github.com/ledgerline/ledgerline/internal/frontend/gateway"
	"github.com/ledgerline/ledgerline/internal/frontend/grpcapi"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/network/dispatch"
)

// records serves api.Records. It checks and charges each call, and passes it to the gateway.
type records struct {
	api.UnsafeRecordsServer
	*Server
}

func (r records) Write(ctx context.Context, req *api.WriteRequest) (*api.WriteReply, error) {
	return pass(ctx, r.Server, (*gateway.Gateway).Write, req)
}

func (r records) Get(ctx context.Context, req *api.GetRequest) (*api.GetReply, error) {
	return pass(ctx, r.Server, (*gateway.Gateway).Get, req)
}

func (r records) WriteThen(ctx context.Context, req *api.WriteRequest, then func(*api.WriteReply, error)) {
	passThen(ctx, r.Server, (*gateway.Gateway).Write, (*gateway.Gateway).StartWrite, req, then)
}

func (r records) GetThen(ctx context.Context, req *api.GetRequest, then func(*api.GetReply, error)) {
	passThen(ctx, r.Server, (*gateway.Gateway).Get, (*gateway.Gateway).StartGet, req, then)
}

func (r records) QueryThen(ctx context.Context, req *api.QueryRequest, then func(*api.QueryReply, error)) {
	passThen(r.checkingScans(ctx, req), r.Server, (*gateway.Gateway).Query, (*gateway.Gateway).StartQuery, req, then)
}

// BatchGet checks and charges each get as if it had come alone. So does BatchWrite with each write.
func (r records) BatchGet(ctx context.Context, req *api.BatchGetRequest) (*api.BatchGetReply, error) {
	if err := r.beginBatch(ctx, len(req.Gets)); err != nil {
		return nil, err
	}
	return dispatch.BatchGet(asBatch(ctx), req, r.Get, uncharge(ctx))
}

func (r records) BatchWrite(ctx context.Context, req *api.BatchWriteRequest) (*api.BatchWriteReply, error) {
	return r.batchWrite(ctx, req, uncharge(ctx))
}

func (r records) batchWrite(ctx context.Context, req *api.BatchWriteRequest, dropped func(bytes int)) (*api.BatchWriteReply, error) {
	if err := r.beginBatch(ctx, len(req.Writes)); err != nil {
		return nil, limits.TurnAway(err, func() bool { return slices.ContainsFunc(req.Writes, (*api.WriteRequest).GetRetry) })
	}
	return dispatch.BatchWrite(asBatch(ctx), req, r.Write, dropped)
}

// uncharge gives back what a batch's calls were charged for the records that its reply leaves out.
func uncharge(ctx context.Context) func(bytes int) {
	return func(bytes int) { limits.ReservationOf(ctx).Shrink(limits.Copies * bytes) }
}

// beginBatch makes room for a batch's goroutines.
func (r records) beginBatch(ctx context.Context, calls int) error {
	if err := dispatch.CheckBatch(calls); err != nil {
		return err
	}
	if !limits.ReservationOf(ctx).Grow(calls * limits.BatchedCallBytes) {
		return limits.NoMemory()
	}
	return nil
}

func (r records) Scan(ctx context.Context, req *api.ScanRequest) (*api.ScanReply, error) {
	return pass(ctx, r.Server, (*gateway.Gateway).Scan, req)
}

func (r records) ConsistentScan(ctx context.Context, req *api.ScanRequest) (*api.ScanReply, error) {
	return pass(ctx, r.Server, (*gateway.Gateway).ConsistentScan, req)
}

func (r records) Query(ctx context.Context, req *api.QueryRequest) (*api.QueryReply, error) {
	return pass(r.checkingScans(ctx, req), r.Server, (*gateway.Gateway).Query, req)
}

// checkingScans keeps a count from reading the table for a caller who may not.
func (r records) checkingScans(ctx context.Context, req *api.QueryRequest) context.Context {
	if !req.Count {
		return ctx
	}
	return dispatch.WithScanCheck(ctx, func(ctx context.Context) error {
		_, _, err := r.authorize(ctx, req.Table, api.Grant_SCAN)
		return err
	})
}

func (r records) Changes(ctx context.Context, req *api.ChangesRequest) (*api.ChangesReply, error) {
	ctx, cancel := r.untilStop(ctx)
	defer cancel()
	return pass(ctx, r.Server, (*gateway.Gateway).Changes, req)
}

// Cut serves the streams of DynamoDB's protocol (stream.Feed). It is a backup's read, but needs only the right to the feed,
// since the time is one that a shard of the table has reached, and not one that the caller chose. It must return
// only the cursor, since a backup's read also has the changes of a table that has no feed.
func (r records) Cut(ctx context.Context, req *api.ChangesRequest, untilUs int64) (cursor string, _ error) {
	cut := func(g *gateway.Gateway, ctx context.Context, req *api.ChangesRequest) (*api.ChangesReply, error) {
		return g.Changes(ctx, stream.CutRequest(req, untilUs))
	}
	reply, err := pass(ctx, r.Server, cut, req)
	return reply.GetCursor(), err
}

// Watch checks the caller's right again before each message, since the stream may outlast it.
func (r records) Watch(req *api.ChangesRequest, stream api.Records_WatchServer) error {
	ctx, cancel := r.untilStop(stream.Context())
	defer cancel()
	b, _, err := r.letIn(ctx, req)
	if err != nil {
		return err
	}
	grpcapi.FitPages(req)
	for page, err := range b.Gateway.Watch(ctx, req) {
		if err == nil {
			err = r.stillLetIn(ctx, req)
		}
		if err == nil {
			err = sendReserved(ctx, stream, page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r records) untilStop(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(r.lingering, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

func sendReserved(ctx context.Context, stream api.Records_WatchServer, page *api.ChangesReply) error {
	ctx, release := limits.Step(ctx)
	defer release()
	if _, err := limits.ReserveReply(ctx, page); err != nil {
		return err
	}
	return stream.Send(page)
}

package workload

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/history"
	"github.com/ledgerline/ledgerline/internal/rpc"
)

// Store is a way to reach a cluster. The Go client is one.
type Store interface {
	Write(context.Context, *api.WriteRequest) (*api.WriteReply, error)
	Get(context.Context, *api.GetRequest) (*api.GetReply, error)
	Scan(context.Context, *api.ScanRequest) (*api.ScanReply, error)
	Query(context.Context, *api.QueryRequest) (*api.QueryReply, error)
}

// Witness is one client whose every call goes into a history. A call is bounded
// by its timeout alone, so that stopping a run leaves no call unrecorded.
type Witness struct {
	Name    string
	Store   Store
	Timeout time.Duration
	Audit   bool
	Now     func() time.Duration
	Record  func(*history.Op)
}

// Write sends one try of a write.
func (w *Witness) Write(req *api.WriteRequest) *history.Op {
	return witness(w, w.Store.Write, history.Write, req)
}

// Get reads a record.
func (w *Witness) Get(table string, key history.Record) *history.Op {
	return witness(w, w.Store.Get, history.Get, &api.GetRequest{Table: table, Key: key.Encode()})
}

// Query reads one page.
func (w *Witness) Query(req *api.QueryRequest) *history.Op {
	return witness(w, w.Store.Query, history.Query, req)
}

// Pages follows a query's cursor to the last page, or to a failure.
func (w *Witness) Pages(req *api.QueryRequest) {
	for op := w.Query(req); op.Cursor != ""; op = w.Query(req) {
		req.Cursor = op.Cursor
	}
}

// Scan reads a whole table, in pages of the given size.
func (w *Witness) Scan(table string, limit uint32) *history.Op {
	all := func(_ context.Context, table string) (pages []*api.ScanReply, err error) {
		for req := (&api.ScanRequest{Table: table, Limit: limit}); ; {
			ctx, cancel := context.WithTimeout(context.Background(), w.Timeout)
			page, err := w.Store.Scan(ctx, req)
			cancel()
			if pages = append(pages, page); err != nil || len(page.Cursor) == 0 {
				return pages, err
			}
			req.Cursor = page.Cursor
		}
	}
	return witness(w, all, history.Scan, table)
}

func witness[Request, Reply any](w *Witness, send func(context.Context, Request) (Reply, error),
	describe func(history.Call, Request, Reply, error) *history.Op, req Request,
) *history.Op {
	ctx, cancel := context.WithTimeout(context.Background(), w.Timeout)
	defer cancel()
	call := history.Call{Client: w.Name, Audit: w.Audit, Sent: w.Now()}
	reply, err := send(ctx, req)
	call.Done = w.Now()
	op := describe(call, req, reply, err)
	w.Record(op)
	return op
}

// oneNode sends every call to the same node, as a plain gRPC client would. It
// keeps asking a node that is cut off or out of date, which the Go client avoids.
type oneNode struct {
	*grpc.ClientConn
	records api.RecordsClient
}

func dialNode(address string) (oneNode, error) {
	params := grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1, MaxDelay: 100 * time.Millisecond}, MinConnectTimeout: time.Second}
	conn, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithConnectParams(params))
	return oneNode{conn, api.NewRecordsClient(conn)}, err
}

// reachable spares the history a flood of unknown outcomes from a node that is plainly down.
func (n oneNode) reachable() bool {
	n.Connect()
	return n.GetState() == connectivity.Ready
}

func (n oneNode) Write(ctx context.Context, req *api.WriteRequest) (*api.WriteReply, error) {
	return plain(n.records.Write(ctx, req))
}

func (n oneNode) Get(ctx context.Context, req *api.GetRequest) (*api.GetReply, error) {
	return plain(n.records.Get(ctx, req))
}

func (n oneNode) Scan(ctx context.Context, req *api.ScanRequest) (*api.ScanReply, error) {
	return plain(n.records.Scan(ctx, req))
}

func (n oneNode) Query(ctx context.Context, req *api.QueryRequest) (*api.QueryReply, error) {
	return plain(n.records.Query(ctx, req))
}

// plain returns the node's own error if the status holds one. Any other is a lost reply.
func plain[Reply any](reply Reply, err error) (Reply, error) {
	if refusal := rpc.FromStatus(err); refusal != nil {
		return reply, refusal
	}
	return reply, err
}

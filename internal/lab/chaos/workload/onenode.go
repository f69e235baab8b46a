package workload

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
)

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

func (n oneNode) Transact(ctx context.Context, req *api.TransactRequest) (*api.TransactReply, error) {
	return plain(n.records.Transact(ctx, req))
}

func (n oneNode) TransactGet(ctx context.Context, req *api.TransactGetRequest) (*api.TransactGetReply, error) {
	return plain(n.records.TransactGet(ctx, req))
}

func (n oneNode) batchWrite(ctx context.Context, req *api.BatchWriteRequest) (*api.BatchWriteReply, error) {
	return plain(n.records.BatchWrite(ctx, req))
}

func (n oneNode) batchGet(ctx context.Context, req *api.BatchGetRequest) (*api.BatchGetReply, error) {
	return plain(n.records.BatchGet(ctx, req))
}

// plain returns the node's own error if the status holds one. Any other is a lost reply.
func plain[Reply any](reply Reply, err error) (Reply, error) {
	if refusal := grpcutil.FromStatus(err); refusal != nil {
		return reply, refusal
	}
	return reply, err
}

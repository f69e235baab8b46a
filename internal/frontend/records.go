package frontend

import (
	"context"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
)

// records serves api.Records. The unary calls go through the node's client, so
// that routing and retrying exist once.
type records struct {
	api.UnsafeRecordsServer
	*Server
}

func (r records) Write(ctx context.Context, req *api.WriteRequest) (*api.WriteReply, error) {
	return forward(ctx, r.Server, api.Grant_WRITE, (*client.Client).Write, req)
}

func (r records) Get(ctx context.Context, req *api.GetRequest) (*api.GetReply, error) {
	return forward(ctx, r.Server, api.Grant_READ, (*client.Client).Get, req)
}

func (r records) Scan(ctx context.Context, req *api.ScanRequest) (*api.ScanReply, error) {
	return forward(ctx, r.Server, api.Grant_READ, (*client.Client).Scan, req)
}

func (r records) Query(ctx context.Context, req *api.QueryRequest) (*api.QueryReply, error) {
	return forward(ctx, r.Server, api.Grant_READ, (*client.Client).Query, req)
}

func forward[Request interface{ GetTable() string }, Reply any](ctx context.Context, s *Server, right api.Grant_Right,
	call func(*client.Client, context.Context, Request) (*Reply, error), req Request,
) (*Reply, error) {
	b, _, err := s.authorize(ctx, req.GetTable(), right)
	if err != nil {
		return nil, err
	}
	return call(b.Client, ctx, req)
}

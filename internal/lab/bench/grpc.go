package bench

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
)

// grpcCluster sends Quillmart's writes and queries by plain gRPC, each to a node drawn at random, as a generated
// client behind a load balancer would. It does not retry. The other calls go to the embedded Cluster.
type grpcCluster struct {
	quillmart.Cluster
	nodes   []api.RecordsClient
	apiKey  string
	timeout time.Duration
}

// dialGRPC gives one client a channel to each node.
func (c *Cluster) dialGRPC(rest quillmart.Cluster, secure *tls.Config) (quillmart.Cluster, error) {
	cluster := grpcCluster{Cluster: rest, apiKey: c.apiKey, timeout: c.Timeout}
	for _, address := range c.Addresses {
		credentials := grpc.WithTransportCredentials(grpcutil.Credentials(secure))
		channel, err := grpc.NewClient("passthrough:///"+address, credentials)
		if err != nil {
			return nil, err
		}
		c.channels, cluster.nodes = append(c.channels, channel), append(cluster.nodes, api.NewRecordsClient(channel))
	}
	return cluster, nil
}

func (c grpcCluster) Write(ctx context.Context, req *api.WriteRequest) (*api.WriteReply, error) {
	return callAnyNode(ctx, c, api.RecordsClient.Write, req)
}

func (c grpcCluster) Query(ctx context.Context, req *api.QueryRequest) (*api.QueryReply, error) {
	return callAnyNode(ctx, c, api.RecordsClient.Query, req)
}

func callAnyNode[Request, Reply any](
	ctx context.Context, c grpcCluster,
	method func(api.RecordsClient, context.Context, Request, ...grpc.CallOption) (Reply, error), req Request,
) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	if c.apiKey != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+c.apiKey)
	}
	reply, err := method(c.nodes[rand.IntN(len(c.nodes))], ctx, req)
	if refusal := grpcutil.FromStatus(err); refusal != nil {
		return reply, refusal
	}
	return reply, err
}

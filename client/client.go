// Package client is the Go client for Ledgerline.
//
// A Client keeps a copy of the catalog, sends each request straight to the node
// that leads its shard, and follows failovers until the request's deadline. It
// is safe for concurrent use, and one is enough for a process.
//
// Applications use [Client.Table], which reads and writes their own structs,
// and [Client.Session], which makes queries reflect earlier writes. The calls
// that take the messages of package api do the same on serialized documents.
//
// A write takes effect at most once, however often the client has to send it.
// If it fails with [ErrOutcomeUnknown] it may or may not have taken effect.
// Every other error means that nothing was written.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
	"github.com/ledgerline/ledgerline/internal/sys/stopper"
)

const (
	defaultTimeout = 5 * time.Second
	defaultSilence = 30 * time.Millisecond
	maxReplyBytes  = 1 << 30
)

// Config says how to reach a cluster.
type Config struct {
	// Addresses are the gRPC addresses of some nodes. The client finds the rest.
	Addresses []string
	// Timeout bounds a call whose context has no deadline. The default is 5 s.
	Timeout time.Duration
	// Silence is how long a node may say nothing, while it has requests to
	// answer, before other replicas are asked too. The default is 30 ms. Raise
	// it well above the round trip if the cluster is far away.
	Silence time.Duration
	// TLS is for a cluster that has certificates; see [LoadTLS]. Without it,
	// connections are not encrypted.
	TLS *tls.Config
	// APIKey is the secret that `ledgerline api-key create` printed. It needs TLS.
	APIKey string
	// Dialer, if set, makes every connection. It must return a *net.TCPConn.
	Dialer func(ctx context.Context, address string) (net.Conn, error)
	// View is for Ledgerline's own nodes, which have a copy of the catalog
	// already. With it, Dial contacts nobody.
	View func() *topology.View
}

// Client talks to one cluster.
type Client struct {
	config  Config
	crew    *stopper.Crew
	catalog catalog
	admin   admin

	links   registry[*link]         // by node
	routes  registry[*route]        // by shard
	indexes registry[*schema.Index] // by build
	relays  relays
}

// Dial returns a client once some node has given it the catalog.
func Dial(ctx context.Context, config Config) (*Client, error) {
	if len(config.Addresses) == 0 && config.View == nil {
		return nil, api.Errorf(api.Error_INVALID, "give the address of at least one node")
	}
	if config.APIKey != "" && config.TLS == nil {
		return nil, api.Errorf(api.Error_INVALID, "an API key is sent only over TLS; give the cluster's CA certificate too")
	}
	config.Timeout = cmp.Or(config.Timeout, defaultTimeout)
	config.Silence = cmp.Or(config.Silence, defaultSilence)
	if config.Dialer == nil {
		config.Dialer = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	c := &Client{config: config, crew: stopper.New()}
	c.catalog.view.Store(&topology.View{})
	if config.View != nil {
		return c, nil
	}
	if err := c.ask(ctx, func(context.Context, api.AdminClient) error { return nil }); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Close ends the calls in progress and closes all connections.
func (c *Client) Close() error {
	c.crew.Stop()
	c.admin.close()
	return nil
}

// connect makes a gRPC connection that dials when it is first used.
func (c *Client) connect(address string) (*grpc.ClientConn, error) {
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(grpcutil.Credentials(c.config.TLS)),
		grpc.WithDisableRetry(),
		grpc.WithContextDialer(c.config.Dialer),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxReplyBytes)),
	}
	if c.config.APIKey != "" {
		options = append(options, grpc.WithPerRPCCredentials(bearer(c.config.APIKey)))
	}
	return grpc.NewClient("passthrough:///"+address, options...)
}

// deadline returns when a call that begins now must end.
func (c *Client) deadline(ctx context.Context, now time.Time) time.Time {
	if deadline, ok := ctx.Deadline(); ok {
		return deadline
	}
	return now.Add(c.config.Timeout)
}

// registry holds what the client keeps for each of the catalog's objects of one kind.
type registry[T any] struct {
	mu    sync.RWMutex
	items map[uint32]T
}

func (r *registry[T]) get(id uint32, create func() T) T {
	r.mu.RLock()
	item, ok := r.items[id]
	r.mu.RUnlock()
	if ok {
		return item
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if item, ok = r.items[id]; !ok {
		if r.items == nil {
			r.items = map[uint32]T{}
		}
		item = create()
		r.items[id] = item
	}
	return item
}

func (r *registry[T]) retain(keep func(id uint32) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id := range r.items {
		if !keep(id) {
			delete(r.items, id)
		}
	}
}

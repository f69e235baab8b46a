// Package client is the Go client for Ledgerline.
//
// A Client keeps a copy of the catalog, sends each request straight to the node
// that leads its shard, and follows failovers until the request's deadline. It
// is safe for concurrent use, and one is enough for a process.
//
// Applications use [Client.Table], which reads and writes their own structs,
// and [Client.Session], which makes queries reflect earlier writes. The calls
// that take the messages of package api do the same on serialized documents.
// [Client.StartWrite] and its like do not wait, and call back instead.
//
// A write takes effect at most once, however often the client has to send it.
// If it fails with [ErrOutcomeUnknown] it may or may not have taken effect.
// Every other error means that nothing was written.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"google.golang.org/grpc"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/dispatch"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
)

// Config says how to reach a cluster.
type Config struct {
	// Addresses are the gRPC addresses of some nodes. The client finds the rest.
	Addresses []string
	// Timeout bounds a call whose context has no deadline. The default is 5 s.
	Timeout time.Duration
	// Silence is how long a node may say nothing, while it has requests to
	// answer, before other replicas are asked too. The default is 30 ms. Raise
	// it well above the round trip if the cluster is far away. After false
	// alarms the client waits up to 90 ms longer, for a few seconds. One
	// connection may be silent five times as long, while its node answers on others.
	Silence time.Duration
	// TLS is for a cluster that has certificates; see [LoadTLS]. Without it,
	// connections are not encrypted.
	// It encrypts, and lets the caller show credentials. The gain was not measured. It is off since a cluster without certificates speaks
	// no TLS. Turn it on whenever the nodes have --certs. See journal/cluster/access.md.
	TLS *tls.Config
	// APIKey is the secret that `ledgerline api-key create` printed. It needs TLS.
	APIKey string
	// Dialer, if set, makes every connection. It must return a *net.TCPConn.
	Dialer func(ctx context.Context, address string) (net.Conn, error)
	// Loop, if set, reads the client's connections and runs its callbacks; see [Loop]. It about halves the CPU of a call.
	// It is off since the application must then keep turning it. Give one to a program that makes tens of thousands of
	// calls a second from an event loop of its own. See journal/speed/asynchronous-client.md.
	Loop *Loop
	// LendReplies makes the reply that a callback gets, with all its records and strings, valid only until the callback
	// returns. Errors, and the replies to blocking calls, stay the caller's. A usual write or query then leaves no garbage. It
	// is off since a reply that is kept would change. Turn it on if the callbacks copy whatever they keep, and the
	// collector shows in your profile. See journal/speed/clients-garbage.md.
	LendReplies bool
}

// Client talks to one cluster.
type Client struct {
	config Config
	// data takes the calls on records, and admin the others.
	data  *dispatch.Dispatcher
	admin admin
	// life ends at Close.
	life context.Context
	end  context.CancelFunc
}

// Dial returns a client once some node has given it the catalog.
func Dial(ctx context.Context, config Config) (*Client, error) {
	if len(config.Addresses) == 0 {
		return nil, api.Errorf(api.Error_INVALID, "give the address of at least one node")
	}
	if config.APIKey != "" && config.TLS == nil {
		return nil, api.Errorf(api.Error_INVALID, "an API key is sent only over TLS; give the cluster's CA certificate too")
	}
	if config.Dialer == nil {
		config.Dialer = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	c := &Client{config: config}
	c.life, c.end = context.WithCancel(context.Background())
	c.data = dispatch.New(dispatch.Config{
		Timeout: config.Timeout, Silence: config.Silence, TLS: config.TLS, APIKey: config.APIKey, Dial: config.Dialer, ReadCatalog: c.readCatalog,
		NoteProgress: c.NoteProgress, Loop: (*dispatch.Loop)(config.Loop), LendReplies: config.LendReplies, Replaced: c.admin.replaced.Load,
	})
	if err := c.ask(ctx, func(context.Context, api.AdminClient) error { return nil }); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Close ends the calls in progress and closes all connections.
func (c *Client) Close() error {
	c.end()
	c.data.Close()
	c.admin.close()
	return nil
}

// connect makes a gRPC connection that dials when it is first used.
func (c *Client) connect(address string) (*grpc.ClientConn, error) {
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(grpcutil.Credentials(c.config.TLS)),
		grpc.WithDisableRetry(),
		grpc.WithContextDialer(c.config.Dialer),
		// The standard codec refuses a whole catalog for one text that is not UTF-8, which version 0.1.0 could store.
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(dispatch.MaxReplyBytes), grpc.ForceCodecV2(grpcutil.Codec{})),
	}
	if c.config.APIKey != "" {
		options = append(options, grpc.WithPerRPCCredentials(bearer(c.config.APIKey)))
	}
	return grpc.NewClient("passthrough:///"+address, options...)
}

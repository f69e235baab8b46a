package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"

	"google.golang.org/grpc"

	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// maxReplyBytes has room for the whole catalog of the largest cluster.
const maxReplyBytes = 256 << 20

// Dialer makes all of a node's outgoing connections.
type Dialer struct {
	// Proxy, unless empty, is the HTTP CONNECT proxy through which they go.
	Proxy string
	// TLS, unless nil, secures them.
	TLS *tls.Config
}

// Dial opens a TCP connection.
func (d *Dialer) Dial(ctx context.Context, address string) (net.Conn, error) {
	var tcp net.Dialer
	if d.Proxy == "" {
		return tcp.DialContext(ctx, "tcp", address)
	}
	conn, err := tcp.DialContext(ctx, "tcp", d.Proxy)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := openTunnel(conn, address); err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("proxy %s: %w", d.Proxy, err)
	}
	return conn, nil
}

// Ask makes calls to the node at an address, over a connection of their own.
func (d *Dialer) Ask(address string, calls func(wire.PeerClient) error) error {
	conn, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithContextDialer(d.Dial),
		grpc.WithTransportCredentials(grpcutil.Credentials(d.TLS)),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(grpcutil.Codec{}), grpc.MaxCallRecvMsgSize(maxReplyBytes)),
	)
	if err != nil {
		return err
	}
	defer conn.Close()
	return calls(wire.NewPeerClient(conn))
}

// openFramed makes a connection for frames, which is closed when the context ends.
func (d *Dialer) openFramed(ctx context.Context, address string) (*framed.Conn, error) {
	conn, err := d.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return framed.Open(ctx, conn, framed.FromNode, address, d.TLS), nil
}

// openTunnel cannot read too far: a node says nothing until it is spoken to.
func openTunnel(conn net.Conn, address string) error {
	if _, err := fmt.Fprintf(conn, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", address); err != nil {
		return err
	}
	resp, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodConnect}) //nolint:bodyclose // The body is the tunnel.
	if err != nil {
		return err
	}
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("connect to %s: %s", address, resp.Status)
	}
	return nil
}

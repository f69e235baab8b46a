package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"

	"google.golang.org/grpc"

	"github.com/ledgerline/ledgerline/internal/rpc"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// MaxMessageBytes bounds any one message between nodes.
const MaxMessageBytes = 64 << 20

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
	tunnel, err := openTunnel(conn, address)
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("proxy %s: %w", d.Proxy, err)
	}
	return tunnel, nil
}

// Ask makes calls to the node at an address, over a connection of their own.
func (d *Dialer) Ask(address string, calls func(wire.PeerClient) error) error {
	conn, err := d.connect(address)
	if err != nil {
		return err
	}
	defer conn.Close()
	return calls(wire.NewPeerClient(conn))
}

func (d *Dialer) connect(address string) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithContextDialer(d.Dial),
		grpc.WithTransportCredentials(rpc.Credentials(d.TLS)),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rpc.Codec{}), grpc.MaxCallRecvMsgSize(MaxMessageBytes)),
		grpc.WithStaticStreamWindowSize(1<<20), grpc.WithStaticConnWindowSize(1<<20),
		// Little comes back on these connections, and a node may have hundreds.
		grpc.WithReadBufferSize(512), grpc.WithSharedWriteBuffer(true),
		grpc.WithDisableRetry(), grpc.WithIdleTimeout(0),
	)
}

func openTunnel(conn net.Conn, address string) (net.Conn, error) {
	if _, err := fmt.Fprintf(conn, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", address); err != nil {
		return nil, err
	}
	reader := bufio.NewReaderSize(conn, 256)
	resp, err := http.ReadResponse(reader, &http.Request{Method: http.MethodConnect}) //nolint:bodyclose // The body is the tunnel.
	if err != nil {
		return nil, err
	}
	if resp.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("connect to %s: %s", address, resp.Status)
	}
	return bufferedConn{conn, reader}, nil
}

// bufferedConn is a connection of which a little may have been read ahead.
type bufferedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c bufferedConn) Read(p []byte) (int, error) { return c.reader.Read(p) }

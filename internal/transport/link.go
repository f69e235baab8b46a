package transport

import (
	"context"

	"google.golang.org/grpc"

	"github.com/ledgerline/ledgerline/internal/rpc"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// link is one end of a connection.
type link struct {
	stream interface {
		SendMsg(any) error
		RecvMsg(any) error
	}
	close func()
}

func (l link) send(message any) error { return l.stream.SendMsg(message) }

func (l link) receive() (rpc.Raw, error) {
	var data rpc.Raw
	err := l.stream.RecvMsg(&data)
	return data, err
}

func receiveMessage(l link, message any) error { return l.stream.RecvMsg(message) }

// openLink makes a connection that ends with the context.
func (d *Dialer) openLink(ctx context.Context, address string) (link, error) {
	conn, err := d.connect(address)
	if err != nil {
		return link{}, err
	}
	l := link{close: func() { _ = conn.Close() }}
	if l.stream, err = wire.NewFramesClient(conn).Carry(ctx); err != nil {
		l.close()
	}
	return l, err
}

// Register lets a gRPC server that uses rpc.Codec take frames.
func (t *Transport) Register(s grpc.ServiceRegistrar) { wire.RegisterFramesServer(s, frames{t: t}) }

type frames struct {
	wire.UnsafeFramesServer
	t *Transport
}

func (f frames) Carry(stream wire.Frames_CarryServer) error { return f.t.serve(link{stream: stream}) }

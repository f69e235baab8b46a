package transport

import (
	"context"

	"google.golang.org/grpc"

	"github.com/ledgerline/ledgerline/internal/rpc"
)

// FramesService is the gRPC service that carries frames. Its one stream begins
// with a Hello and a Welcome. Then frames go out, and empty messages come back
// to acknowledge them.
const FramesService = "ledgerline.wire.Frames"

var framesStream = grpc.StreamDesc{StreamName: "Carry", ClientStreams: true, ServerStreams: true}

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
	if l.stream, err = conn.NewStream(ctx, &framesStream, "/"+FramesService+"/"+framesStream.StreamName); err != nil {
		l.close()
	}
	return l, err
}

// Register lets a gRPC server that uses rpc.Codec take frames.
func (t *Transport) Register(s grpc.ServiceRegistrar) {
	desc := framesStream
	desc.Handler = func(_ any, stream grpc.ServerStream) error { return t.serve(link{stream: stream}) }
	s.RegisterService(&grpc.ServiceDesc{ServiceName: FramesService, Streams: []grpc.StreamDesc{desc}}, nil)
}

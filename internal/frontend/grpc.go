package frontend

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc"
	grpcpeer "google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
	"github.com/ledgerline/ledgerline/internal/network/ingress"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

// roomPoll is how often a stream looks whether its account has room for its next message.
const roomPoll = 10 * time.Millisecond

// registrar puts every method of a service behind an interceptor, and reads its messages within the caller's memory.
type registrar struct {
	*Server
	intercept interceptor
}

// GetServiceInfo is for the reflection service.
func (r registrar) GetServiceInfo() map[string]grpc.ServiceInfo { return r.grpc.GetServiceInfo() }

func (r registrar) RegisterService(service *grpc.ServiceDesc, impl any) {
	desc := *service
	desc.Methods, desc.Streams = slices.Clone(desc.Methods), slices.Clone(desc.Streams)
	for i, m := range service.Methods {
		desc.Methods[i].Handler = r.unary(m.Handler, "/"+service.ServiceName+"/"+m.MethodName == api.Records_Write_FullMethodName)
	}
	for i, m := range service.Streams {
		desc.Streams[i].Handler = r.streaming(m.Handler)
	}
	r.grpc.RegisterService(&desc, impl)
}

// enter takes a call through the interceptor. One that leaves its connection a stranger's counts against what that may spend.
func (r registrar) enter(ctx context.Context) (context.Context, *ingress.Conn, error) {
	p, _ := grpcpeer.FromContext(ctx)
	conn := ingress.Of(p.Addr)
	ctx, err := r.intercept(ctx, conn)
	if conn.Stranger() {
		conn.Spend(callBytes / 2)
	}
	return ctx, conn, err
}

func (r registrar) unary(handler grpc.MethodHandler, writes bool) grpc.MethodHandler {
	return func(impl any, ctx context.Context, _ func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		entered, conn, err := r.enter(ctx)
		if err != nil {
			return nil, grpcutil.ToStatus(turnAway(err, func() bool { return writes && mayRetry(ctx) }))
		}
		r.calls.Add(1)
		defer r.calls.Add(-1)
		memory := reservationOf(entered)
		reply, err := handler(impl, entered, func(req any) error { return r.receiveOnly(entered, conn, req, writes) }, nil)
		var buffer *[]byte
		if err == nil {
			buffer, err = grpcutil.Marshal(reply)
		}
		if err != nil {
			memory.Release()
			return nil, grpcutil.ToStatus(err)
		}
		return lend(conn, buffer, memory), nil
	}
}

// receiveOnly receives a unary call's request, if the caller has room for it.
func (s *Server) receiveOnly(ctx context.Context, conn *ingress.Conn, req any, writes bool) error {
	in, err := grpcutil.Next(ctx, maxRequestBytes)
	switch {
	case errors.Is(err, io.EOF):
		return api.Errorf(api.Error_INVALID, "the call has no request")
	case err != nil:
		return err
	}
	refusal := checkSize(in.Size, 0)
	if refusal == nil && !reservationOf(ctx).Grow(copies*in.Size) {
		refusal = noMemory()
	}
	if refusal == nil {
		return decode(in, req)
	}
	err = turnAway(refusal, func() bool { return writes && isRetry(in) })
	// The caller may send the message all the same, and the connection would have to read past it.
	conn.Pause(s.throttle.charge(quota.FromContext(ctx), refusalOf(in.Size), time.Now()))
	return err
}

func mayRetry(ctx context.Context) bool {
	in, err := grpcutil.Next(ctx, maxRequestBytes)
	return err != nil || isRetry(in)
}

// isRetry reads a write that will not be served. One that is too large to read without room may be a retry.
func isRetry(in grpcutil.Incoming) bool {
	var write api.WriteRequest
	return in.Size > streamWindow || decode(in, &write) != nil || write.Retry
}

// decode reads a message into a request, or an *grpcutil.Raw. Left to gRPC, a malformed one would be "internal".
func decode(in grpcutil.Incoming, req any) error {
	data, err := in.Read()
	if err != nil {
		return err
	}
	if m, ok := req.(proto.Message); ok && grpcutil.CountFields(data, m.ProtoReflect().Descriptor(), maxFields) > maxFields {
		return tooManyFields()
	}
	if err := grpcutil.Decode(data, req); err != nil {
		return malformed(err)
	}
	return nil
}

func malformed(err error) *api.Error {
	return api.Errorf(api.Error_INVALID, "the request is malformed protobuf: %v", err)
}

func (r registrar) streaming(handler grpc.StreamHandler) grpc.StreamHandler {
	return func(impl any, stream grpc.ServerStream) error {
		ctx, _, err := r.enter(stream.Context())
		if err != nil {
			return grpcutil.ToStatus(err)
		}
		memory := reservationOf(ctx)
		defer memory.Release()
		if !memory.Grow(streamWindow) {
			return grpcutil.ToStatus(noMemory())
		}
		return grpcutil.ToStatus(handler(impl, &enteredStream{ServerStream: stream, ctx: ctx, memory: memory}))
	}
}

// enteredStream is a stream that has been let in. It has room for one message that fits its window.
type enteredStream struct {
	grpc.ServerStream
	ctx    context.Context
	memory *quota.Reservation
	// extra is reserved for the last message, which was larger.
	extra int
}

func (s *enteredStream) Context() context.Context { return s.ctx }

// RecvMsg waits until the caller has room for the message. Meanwhile flow control holds the rest of it back.
func (s *enteredStream) RecvMsg(req any) error {
	s.memory.Shrink(s.extra)
	s.extra = 0
	in, err := grpcutil.Next(s.ctx, maxRequestBytes)
	if err != nil {
		return err
	}
	if in.Size > streamWindow {
		for !s.memory.Grow(2 * in.Size) {
			sleep(s.ctx, roomPoll)
			if s.ctx.Err() != nil {
				return s.ctx.Err()
			}
		}
		s.extra = 2 * in.Size
	}
	return decode(in, req)
}

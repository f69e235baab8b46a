package frontend

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"

	"google.golang.org/grpc/metadata"
	grpcpeer "google.golang.org/grpc/peer"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
	"github.com/ledgerline/ledgerline/internal/network/ingress"
	"github.com/ledgerline/ledgerline/internal/network/outbox"
)

// With this much unsent, a stream is not read until its client reads.
const pauseAtBytes = 16 << 20

// elementTag precedes each element of api.DirectRequests and of api.DirectReplies.
const elementTag = 1<<3 | byte(protowire.BytesType)

// directStream is a session on a gRPC stream. One goroutine reads and submits requests,
// lanes put replies in the outbox, and the stream's handler sends them.
type directStream struct {
	session
	stream api.Records_DirectServer
	conn   *ingress.Conn
	// sent is signalled after each batch of replies.
	sent chan struct{}
}

// Direct serves a client that routes by itself, and speaks only gRPC.
func (r records) Direct(stream api.Records_DirectServer) error {
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	p, _ := grpcpeer.FromContext(ctx)
	s := &directStream{stream: stream, conn: ingress.Of(p.Addr), sent: make(chan struct{}, 1)}
	s.outbox, s.end = outbox.New(), end
	s.queuedSize = func(size int) int { return 1 + protowire.SizeBytes(size) }
	s.enqueue = func(size int, fill func([]byte)) {
		s.outbox.Put(s.queuedSize(size), func(piece []byte) {
			fill(piece[len(protowire.AppendVarint(append(piece[:0], elementTag), uint64(size))):])
		})
	}
	if err := r.welcome(ctx, r.backend.Load(), &s.session, metadata.ValueFromIncomingContext(ctx, api.ClusterHeader)...); err != nil {
		return err
	}
	defer s.leave()
	// The reader cannot be waited for: only the handler's return interrupts it.
	go func() { end(s.read(ctx)) }()
	return except(io.EOF, s.write(ctx))
}

func (s *directStream) read(ctx context.Context) error {
	for {
		if err := s.await(ctx, func() bool { return s.outbox.Bytes() < pauseAtBytes }); err != nil {
			return err
		}
		var batch grpcutil.Raw
		err := s.stream.RecvMsg(&batch)
		if errors.Is(err, io.EOF) {
			// The client has no more to ask, but is still owed its replies.
			return cmp.Or(s.await(ctx, func() bool { return s.inFlight.Load() == 0 }), err)
		} else if err != nil {
			return err
		}
		if err := s.receiveAll(ctx, batch); err != nil {
			return err
		}
	}
}

// receiveAll takes the requests of an api.DirectRequests one by one, so that each is checked before it is decoded.
func (s *directStream) receiveAll(ctx context.Context, batch []byte) error {
	for len(batch) > 0 && ctx.Err() == nil {
		_, _, size := protowire.ConsumeField(batch)
		if size < 0 {
			return malformed(protowire.ParseError(size))
		}
		if batch[0] == elementTag {
			message, _ := protowire.ConsumeBytes(batch[1:])
			// It is copied, or a request that waits would keep its whole batch in memory.
			if err := s.receive(bytes.Clone(message)); err != nil {
				return malformed(err)
			}
		}
		batch = batch[size:]
		sleep(ctx, s.takeWait())
	}
	return context.Cause(ctx)
}

// await returns once a condition holds that only the sending of replies brings about.
func (s *directStream) await(ctx context.Context, holds func() bool) error {
	for !holds() {
		select {
		case <-s.sent:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (s *directStream) write(ctx context.Context) error {
	for ended := false; !ended; {
		select {
		case <-s.outbox.Ready():
		case <-ctx.Done():
			ended = true
		}
		for batch, ok := s.outbox.Take(); ok; batch, ok = s.outbox.Take() {
			if err := s.send(batch); err != nil {
				return err
			}
		}
		select {
		case s.sent <- struct{}{}:
		default:
		}
	}
	return context.Cause(ctx)
}

// send gives a batch a reservation of its own, since gRPC may keep it for longer than the stream's handler runs.
func (s *directStream) send(batch outbox.Batch) error {
	memory, size := new(s.memory.For(s.account)), len(batch.Bytes())
	s.buffered.Shrink(size)
	memory.Overdraw(size)
	return s.stream.SendMsg(lend(s.conn, batch.Buffer(), memory))
}

package frontend

import (
	"cmp"
	"context"
	"errors"
	"io"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
	"github.com/ledgerline/ledgerline/internal/network/outbox"
)

// With this much unsent, a stream is not read until its client reads.
const pauseAtBytes = 16 << 20

// repliesTag precedes each element of api.DirectReplies.
const repliesTag = 1<<3 | byte(protowire.BytesType)

// directStream is a guest on a gRPC stream. One goroutine reads and submits requests,
// lanes put replies in the outbox, and the stream's handler sends them.
type directStream struct {
	guest
	stream api.Records_DirectServer
	// sent is signalled after each batch of replies.
	sent chan struct{}
}

// Direct serves a client that routes by itself, and speaks only gRPC.
func (r records) Direct(stream api.Records_DirectServer) error {
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	s := &directStream{stream: stream, sent: make(chan struct{}, 1)}
	s.outbox, s.end = outbox.New(), end
	s.enqueue = func(size int, fill func([]byte)) {
		s.outbox.Put(1+protowire.SizeBytes(size), func(piece []byte) {
			fill(piece[len(protowire.AppendVarint(append(piece[:0], repliesTag), uint64(size))):])
		})
	}
	if err := r.admitGuest(ctx, &s.guest, metadata.ValueFromIncomingContext(ctx, api.ClusterHeader)...); err != nil {
		return err
	}
	defer r.guests.Add(-1)
	// The reader cannot be waited for: only the handler's return interrupts it.
	go func() { end(s.read(ctx)) }()
	return except(io.EOF, s.write(ctx))
}

func (s *directStream) read(ctx context.Context) error {
	var batch api.DirectRequests
	for {
		if err := s.await(ctx, func() bool { return s.outbox.Bytes() < pauseAtBytes }); err != nil {
			return err
		}
		// Requests point into the message, which is never reused: shards keep parts of them.
		err := decode(s.stream.RecvMsg, &batch)
		if errors.Is(err, io.EOF) {
			// The client has no more to ask, but is still owed its replies.
			return cmp.Or(s.await(ctx, func() bool { return s.inFlight.Load() == 0 }), err)
		} else if err != nil {
			return err
		}
		for _, req := range batch.Requests {
			s.submit(req)
		}
		clear(batch.Requests)
		batch = api.DirectRequests{Requests: batch.Requests[:0]}
	}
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
			if err := s.stream.SendMsg(grpcutil.Lent{Buffer: batch.Buffer(), Returned: func() {}}); err != nil {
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

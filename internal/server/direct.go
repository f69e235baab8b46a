package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/access"
	"github.com/ledgerline/ledgerline/internal/metrics"
	"github.com/ledgerline/ledgerline/internal/rpc"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The bounds on one Direct stream. A lane never waits for a client.
const (
	// Beyond these, requests are refused as overloaded.
	maxInFlight      = 16384
	maxInFlightBytes = 64 << 20
	// With this much unsent, the stream is not read until its client reads.
	pauseAtBytes = 16 << 20
	// With this much, all its replies are dropped, and the stream ends.
	maxUnsentBytes = 64 << 20

	defaultTimeoutMs = 5_000
	maxTimeoutMs     = 60_000
)

// repliesTag precedes each element of api.DirectReplies.
const repliesTag = 1<<3 | byte(protowire.BytesType)

// session is one Direct stream. One goroutine reads and submits requests, lanes
// put replies in the outbox, and the stream's handler sends them.
type session struct {
	host     Host
	requests *metrics.Requests
	caller   access.Caller
	stream   api.Records_DirectServer
	outbox   *rpc.Outbox
	// sent is signalled after each batch of replies.
	sent chan struct{}
	end  context.CancelCauseFunc

	inFlight, inFlightBytes atomic.Int64
	// cutOff frees a slow client's replies at once, though the handler may be stuck sending to it.
	cutOff atomic.Bool
}

// Direct is the hot path.
func (r records) Direct(stream api.Records_DirectServer) error {
	b, err := r.attached()
	if err != nil {
		return err
	}
	cluster := api.ClusterName(b.Host.View().Cluster)
	for _, meant := range metadata.ValueFromIncomingContext(stream.Context(), api.ClusterHeader) {
		if meant != cluster {
			return api.Errorf(api.Error_UNAVAILABLE, "this node belongs to another cluster")
		}
	}
	defer r.sessions.Add(-1)
	if r.sessions.Add(1) > maxSessions {
		return overloaded("this node has too many Direct streams")
	}
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	s := &session{
		host: b.Host, requests: b.Requests, caller: callerOf(ctx), stream: stream,
		outbox: rpc.NewOutbox(), sent: make(chan struct{}, 1), end: end,
	}
	// The reader cannot be waited for: only the handler's return interrupts it.
	go func() { end(s.read(ctx)) }()
	return except(io.EOF, s.write(ctx))
}

func (s *session) read(ctx context.Context) error {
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
func (s *session) await(ctx context.Context, holds func() bool) error {
	for !holds() {
		select {
		case <-s.sent:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (s *session) write(ctx context.Context) error {
	for ended := false; !ended; {
		select {
		case <-s.outbox.Ready():
		case <-ctx.Done():
			ended = true
		}
		for batch, ok := s.outbox.Take(); ok; batch, ok = s.outbox.Take() {
			if err := s.stream.SendMsg(batch); err != nil {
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

func (s *session) submit(direct *api.DirectRequest) {
	id, size := direct.Id, int64(direct.SizeVT())
	req, err := shardRequest(direct)
	if req != nil {
		err = s.refusal(direct)
	}
	s.inFlight.Add(1)
	if req == nil || err != nil {
		s.put(&api.DirectReply{Id: id, Error: err})
		return
	}
	s.inFlightBytes.Add(size)
	timer := s.requests.Start(req)
	s.host.Submit(direct.Shard, req, func(r *wire.Reply) {
		timer.Stop(r.Error)
		s.inFlightBytes.Add(-size)
		s.put(&api.DirectReply{Id: id, Error: r.Error, Write: r.GetWrite(), Get: r.GetGet(), Scan: r.GetScan(), Query: r.GetQuery()})
	})
}

func (s *session) refusal(req *api.DirectRequest) *api.Error {
	if s.inFlight.Load() >= maxInFlight || s.inFlightBytes.Load() >= maxInFlightBytes {
		return overloaded("this connection has too many requests in flight")
	}
	// This is asked anew each time, so that revoking a key also stops its open streams.
	return s.caller.CheckDirect(s.host.View(), req)
}

// put serializes a reply straight into the next batch.
func (s *session) put(reply *api.DirectReply) {
	if s.cutOff.Load() || s.outbox.Bytes() >= maxUnsentBytes {
		s.cutOff.Store(true)
		s.end(api.Errorf(api.Error_UNAVAILABLE, "the client does not read its replies"))
		s.outbox.Discard()
		return
	}
	size := reply.SizeVT()
	s.outbox.Put(1+protowire.SizeBytes(size), func(piece []byte) {
		protowire.AppendVarint(append(piece[:0], repliesTag), uint64(size))
		_, _ = reply.MarshalToSizedBufferVT(piece) // It fills from the end, and cannot fail.
		// Under the outbox's lock, so that whoever sees nothing in flight can take this reply.
		s.inFlight.Add(-1)
	})
}

// shardRequest returns what a client asks of a shard. For a ping, that is nothing.
func shardRequest(d *api.DirectRequest) (*wire.Request, *api.Error) {
	req := &wire.Request{CatalogVersion: d.CatalogVersion, TimeoutMs: min(cmp.Or(d.TimeoutMs, defaultTimeoutMs), maxTimeoutMs)}
	ops := 0
	if d.Write != nil {
		req.Op, ops = &wire.Request_Write{Write: d.Write}, ops+1
	}
	if d.Get != nil {
		req.Op, ops = &wire.Request_Get{Get: d.Get}, ops+1
	}
	if d.Scan != nil {
		req.Op, ops = &wire.Request_Scan{Scan: d.Scan}, ops+1
	}
	if d.Query != nil {
		req.Op, ops = &wire.Request_Query{Query: d.Query}, ops+1
	}
	switch {
	case ops == 0:
		return nil, nil
	case ops > 1:
		return nil, api.Errorf(api.Error_INVALID, "a request must hold one operation, not %d", ops)
	case d.Shard <= api.CatalogShard:
		return nil, api.Errorf(api.Error_INVALID, "shard %d holds no records", d.Shard)
	}
	return req, nil
}

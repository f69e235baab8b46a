package server

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/access"
	"github.com/ledgerline/ledgerline/internal/certs"
	"github.com/ledgerline/ledgerline/internal/metrics"
	"github.com/ledgerline/ledgerline/internal/outbox"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/transport"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The bounds on one session. A lane never waits for a client.
const (
	// Beyond these, requests are refused as overloaded.
	maxInFlight      = 16384
	maxInFlightBytes = 64 << 20
	// With this much unsent, pages give way to refusals. Were the session to end, a client
	// that reads too slowly would ask for them all again at once, and never get through.
	maxUnsentPageBytes = 16 << 20
	// With this much unsent, all its replies are dropped, and the session ends.
	maxUnsentBytes = 64 << 20

	defaultTimeoutMs = 5_000
	maxTimeoutMs     = 60_000
)

// session serves a client that routes by itself: it hands each request straight to its shard.
type session struct {
	host     Host
	requests *metrics.Requests
	caller   access.Caller
	outbox   *outbox.Queue
	// enqueue has a reply of some size written into the outbox.
	enqueue func(size int, fill func(message []byte))
	end     context.CancelCauseFunc

	inFlight, inFlightBytes atomic.Int64
	// cutOff frees a slow client's replies at once, though their sender may be stuck.
	cutOff atomic.Bool
}

func sessionLimit() int64 { return int64(min(maxSessions, connectionLimit())) }

// open counts a session in, unless it fails. Its caller counts it out.
func (s *Server) open(ctx context.Context, into *session, clustersMeant ...string) error {
	b, _, err := s.authorize(ctx, access.AllTables, api.Grant_NONE)
	if err != nil {
		return err
	}
	for _, meant := range clustersMeant {
		if meant != api.ClusterName(b.Host.View().Cluster) {
			return api.Errorf(api.Error_UNAVAILABLE, "this node belongs to another cluster")
		}
	}
	if s.sessions.Add(1) > sessionLimit() {
		s.sessions.Add(-1)
		return overloaded("this node has too many Direct streams")
	}
	into.host, into.requests, into.caller = b.Host, b.Requests, callerOf(ctx)
	return nil
}

// serveGuest is the hot path: a session over a framed connection, which the
// node's loop reads and writes. No goroutine wakes for a request.
func (s *Server) serveGuest(g *transport.Guest) {
	var hello api.DirectHello
	if g.ReceiveGreeting(&hello) != nil {
		return
	}
	ctx, end := context.WithCancelCause(s.withCaller(s.life, certs.RoleOf(g.TLS), hello.ApiKey))
	defer end(nil)
	own := &session{outbox: g.Outbox, enqueue: g.Put, end: end}
	if err := s.open(ctx, own, api.ClusterName(hello.Cluster)); err != nil {
		_ = g.SendGreeting(&api.DirectReply{Error: shard.AsError(err)})
		return
	}
	defer s.sessions.Add(-1)
	if g.SendGreeting(&api.DirectReply{}) != nil {
		return
	}
	// However it ends, the client sends again what is unanswered.
	_ = g.Serve(ctx, maxRequestBytes, func(message []byte) error {
		req := &api.DirectRequest{} // It points into the message, and shards keep parts of it.
		err := req.UnmarshalVTUnsafe(message)
		if err == nil {
			own.submit(req)
		}
		return err
	})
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
		s.inFlightBytes.Add(-size)
		if (r.GetQuery() != nil || r.GetScan() != nil) && s.outbox.Bytes() >= maxUnsentPageBytes {
			r = &wire.Reply{Error: overloaded("this connection reads its replies too slowly")}
		}
		timer.Stop(r.Error)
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
	s.enqueue(reply.SizeVT(), func(message []byte) {
		_, _ = reply.MarshalToSizedBufferVT(message) // It cannot fail.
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

package frontend

import (
	"context"
	"sync/atomic"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/metrics"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/network/outbox"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The bounds on one guest. A lane never waits for a client.
const (
	// Beyond these, requests are refused as overloaded.
	maxInFlight      = 16384
	maxInFlightBytes = 64 << 20
	// With this much unsent, pages give way to refusals. Were it cut off instead, a guest
	// that reads too slowly would ask for them all again at once, and never get through.
	maxUnsentPageBytes = 16 << 20
	// With this much unsent, all its replies are dropped, and it is cut off.
	maxUnsentBytes = 64 << 20
)

// guest is a client that routes by itself, so each of its requests goes straight to a shard.
// It comes by a framed connection (framed.go), or by a gRPC stream (direct.go).
type guest struct {
	host     Host
	requests *metrics.Requests
	caller   auth.Caller
	// refuse notes a refusal in the audit log, and returns it.
	refuse func(*api.Error) *api.Error
	outbox *outbox.Queue
	// enqueue has a reply of some size written into the outbox.
	enqueue func(size int, fill func(message []byte))
	end     context.CancelCauseFunc

	inFlight, inFlightBytes atomic.Int64
	// cutOff frees a slow client's replies at once, though their sender may be stuck.
	cutOff atomic.Bool
}

func guestLimit() int64 { return int64(min(maxGuests, connectionLimit())) }

// admitGuest counts a guest in, unless it fails. Its caller counts it out.
func (s *Server) admitGuest(ctx context.Context, into *guest, clustersMeant ...string) error {
	b, _, err := s.authorize(ctx, auth.AllTables, api.Grant_NONE)
	if err != nil {
		return err
	}
	for _, meant := range clustersMeant {
		if meant != api.ClusterName(b.Host.View().Cluster) {
			return api.Errorf(api.Error_UNAVAILABLE, "this node belongs to another cluster")
		}
	}
	if s.guests.Add(1) > guestLimit() {
		s.guests.Add(-1)
		return overloaded("this node has too many Direct streams and framed connections")
	}
	into.host, into.requests, into.caller = b.Host, b.Requests, callerOf(ctx)
	into.refuse = func(err *api.Error) *api.Error { return s.refuse(ctx, err) }
	return nil
}

func (g *guest) submit(direct *api.DirectRequest) {
	id, size := direct.Id, int64(direct.SizeVT())
	req, err := shardRequest(direct)
	if req != nil {
		err = g.refusal(direct)
	}
	g.inFlight.Add(1)
	if req == nil || err != nil {
		g.put(&api.DirectReply{Id: id, Error: err})
		return
	}
	g.inFlightBytes.Add(size)
	timer := g.requests.Start(req)
	g.host.Submit(direct.Shard, req, nil, func(r *wire.Reply) {
		g.inFlightBytes.Add(-size)
		if (r.GetQuery() != nil || r.GetScan() != nil) && g.outbox.Bytes() >= maxUnsentPageBytes {
			r = &wire.Reply{Error: overloaded("this connection reads its replies too slowly")}
		}
		timer.Stop(r.Error)
		g.put(&api.DirectReply{Id: id, Error: r.Error, Write: r.GetWrite(), Get: r.GetGet(), Scan: r.GetScan(), Query: r.GetQuery()})
	})
}

func (g *guest) refusal(req *api.DirectRequest) *api.Error {
	if g.inFlight.Load() >= maxInFlight || g.inFlightBytes.Load() >= maxInFlightBytes {
		return overloaded("this connection has too many requests in flight")
	}
	// This is asked anew each time, so that revoking a key also stops the guests that have it.
	if err := g.caller.CheckDirect(g.host.View(), req); err != nil {
		return g.refuse(err)
	}
	return nil
}

// put serializes a reply straight into the next batch.
func (g *guest) put(reply *api.DirectReply) {
	if g.cutOff.Load() || g.outbox.Bytes() >= maxUnsentBytes {
		g.cutOff.Store(true)
		g.end(api.Errorf(api.Error_UNAVAILABLE, "the client does not read its replies"))
		g.outbox.Discard()
		return
	}
	g.enqueue(reply.SizeVT(), func(message []byte) {
		_, _ = reply.MarshalToSizedBufferVT(message) // It cannot fail.
		// Under the outbox's lock, so that whoever sees nothing in flight can take this reply.
		g.inFlight.Add(-1)
	})
}

// shardRequest returns what a client asks of a shard. For a ping, that is nothing.
func shardRequest(d *api.DirectRequest) (*wire.Request, *api.Error) {
	req := &wire.Request{CatalogVersion: d.CatalogVersion, TimeoutMs: d.TimeoutMs, Detour: d.Detour}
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

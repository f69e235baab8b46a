// Package gateway takes the reads and writes that come by HTTP or plain gRPC, from callers that do not route by themselves.
//
// It routes and retries for them just as the Go client would, with the same dispatcher. A request for a
// replica on this node goes straight to the host, and any other over a connection in the native protocol.
// Either way it is charged to the account in its context, and is cancelled at the shard when that context is.
package gateway

import (
	"context"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/frontend/metrics"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/dispatch"
	"github.com/ledgerline/ledgerline/internal/network/transport"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Host is what a gateway needs of the replica host.
type Host interface {
	View() *topology.View
	ClusterTime() time.Time
	Submit(shard api.ShardID, req *wire.Request, cancelled func() bool, respond func(*wire.Reply))
	Call(shard api.ShardID, req *wire.Request, timeout time.Duration, done func(*wire.Reply))
	Attest(*api.AttestRequest) *api.Attestation
	Missed(node api.NodeID)
	Detoured(node api.NodeID) bool
}

// Config is what a gateway is made of.
type Config struct {
	Node     api.NodeID
	Host     Host
	Dialer   *transport.Dialer
	Memory   *quota.Pool
	Requests *metrics.Requests
	// Lanes, unless nil, has the sockets of the host's loops. Those then read the other nodes' answers.
	Lanes *transport.Transport
	// LoadOf returns how full one of those loops is, from 0 to 1. One lane alone needs none.
	LoadOf func(lane int) float64
}

// Gateway has the methods Write, Get, Scan and Query, and must be closed. It trusts its caller to have checked the rights.
type Gateway struct {
	*dispatch.Dispatcher
	lanes  *transport.Transport
	loadOf func(lane int) float64
}

// New returns a gateway, which dials other nodes when it first has something for them.
func New(cfg Config) *Gateway {
	node := local{cfg}
	config := dispatch.Config{
		TLS: cfg.Dialer.TLS, Dial: cfg.Dialer.Dial, Local: node, Hold: hold,
		ReadCatalog: node.readCatalog, NoteProgress: node.noteProgress,
	}
	if cfg.Lanes != nil {
		lanes := make([]lane, cfg.Lanes.Lanes())
		for i := range lanes {
			lanes[i] = lane{cfg.Lanes.Sockets(i), i, cfg.LoadOf}
		}
		config.LaneOf = func(shard api.ShardID) dispatch.Lane { return &lanes[api.LaneOf(shard, len(lanes))] }
	}
	return &Gateway{dispatch.New(config), cfg.Lanes, cfg.LoadOf}
}

func hold(ctx context.Context, bytes int) error {
	if memory := limits.ReservationOf(ctx); bytes < 0 {
		memory.Shrink(-bytes)
	} else if !memory.Grow(bytes) {
		return limits.NoMemory()
	}
	return nil
}

// local is the dispatch.Local of this node.
type local struct{ Config }

func (l local) ID() api.NodeID                { return l.Node }
func (l local) View() *topology.View          { return l.Host.View() }
func (l local) Missed(node api.NodeID)        { l.Host.Missed(node) }
func (l local) Detoured(node api.NodeID) bool { return l.Host.Detoured(node) }
func (l local) ClusterTime() time.Time        { return l.Host.ClusterTime() }

func (l local) Attest(ask *api.AttestRequest) *api.Attestation { return l.Host.Attest(ask) }

// Submit charges and counts a request as a client session would.
func (l local) Submit(native *api.NativeRequest, cancelled func() bool, respond func(*api.NativeReply)) {
	req, err := wire.FromNative(native)
	if err != nil {
		respond(&api.NativeReply{Error: err})
		return
	}
	req.Account = native.Account
	memory := new(l.Memory.For(quota.Account(native.Account)))
	turn, ok := limits.ReserveAtShard(memory, native.SizeVT(), fieldsOf(native))
	if turn == nil {
		l.submit(ok, memory, native.Shard, req, cancelled, respond)
		return
	}
	id := native.Shard
	turn.Then(func(granted bool) { l.submit(granted, memory, id, req, cancelled, respond) })
}

func (l local) submit(charged bool, memory *quota.Reservation, id api.ShardID, req *wire.Request, cancelled func() bool, respond func(*api.NativeReply)) {
	if !charged {
		respond(&api.NativeReply{Error: limits.NoMemory()})
		return
	}
	timer := l.Requests.Start(req)
	l.Host.Submit(id, req, cancelled, func(reply *wire.Reply) {
		memory.Release()
		timer.Stop(reply.Error)
		respond(new(reply.Native(0)))
	})
}

// fieldsOf counts what can be many in a request.
func fieldsOf(native *api.NativeRequest) (fields int) {
	for _, w := range native.Transact.GetWrites() {
		fields += expr.Nodes(w.Condition, w.Actions)
	}
	return fields + len(native.Query.GetTokens()) + len(native.Query.GetProject()) + len(native.Scan.GetProject()) +
		expr.Nodes(native.Query.Where(), nil) + expr.Nodes(native.Scan.GetFilter(), nil) + expr.Nodes(native.Write.GetCondition(), native.Write.GetActions())
}

// readCatalog asks the catalog's leader, since the node's own copy may be behind.
func (l local) readCatalog(ctx context.Context, have *topology.View) (*topology.View, error) {
	deadline, _ := ctx.Deadline()
	read := &wire.CatalogRequest{Op: &wire.CatalogRequest_Read{Read: have.Read()}}
	replies := make(chan *wire.Reply, 1)
	l.Host.Call(api.CatalogShard, &wire.Request{Op: &wire.Request_Catalog{Catalog: read}}, time.Until(deadline)*9/10, func(r *wire.Reply) { replies <- r })
	select {
	case reply := <-replies:
		if reply.Error != nil {
			return nil, reply.Error
		}
		if delta := reply.GetCatalog().GetDelta(); delta != nil {
			return have.Apply(delta), nil
		}
		return have, nil
	case <-ctx.Done():
		return nil, api.Errorf(api.Error_UNAVAILABLE, "the catalog did not answer in time")
	}
}

// noteProgress waits for no answer: the next note makes up for one that is lost.
func (l local) noteProgress(ctx context.Context, progress *api.Progress) error {
	deadline, _ := ctx.Deadline()
	note := &wire.CatalogRequest{Op: &wire.CatalogRequest_Progress{Progress: progress}}
	req := &wire.Request{Account: uint64(quota.FromContext(ctx)), Op: &wire.Request_Catalog{Catalog: note}}
	l.Host.Call(api.CatalogShard, req, time.Until(deadline), func(*wire.Reply) {})
	return nil
}

// Package transport holds the connections that a node's loops read and write: the
// links to its peers, and those of its clients. A link carries frames both ways, over
// one connection at a time, which either node may have made. Each lane has its own
// Sockets, and may have links of its own beside the main one (side.go).
//
// Of the links, it promises the host that
//   - Send never blocks, and a frame may be lost;
//   - a frame comes from the node that it is said to come from, and goes only to
//     the store that the catalog lists for the node that it was sent to;
//   - the frames that arrive by one link do so in order, also across connections;
//   - a frame arrives after the revocations that its sender knew of;
//   - it is told at once when a connection breaks or cannot be made.
//
// A peer is dialled when there is something to send, and hung up on when there
// has been nothing for a while, so cost follows traffic.
package transport

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/stopper"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Host is what a transport needs of the replica host.
type Host interface {
	View() *topology.View
	// ReceiveOn keeps a frame that a lane's loop has read. It must not block.
	ReceiveOn(lane int, from api.NodeID, frame []byte) error
	Disconnected(node api.NodeID)
	// Met is told of a node of this cluster that the view does not list.
	Met(node api.NodeID)
	// Supplanted is told of a node at whose address another store answers under its name.
	Supplanted(node api.NodeID)
}

// Transport is one node's end of all its connections.
type Transport struct {
	dialer  *Dialer
	log     *slog.Logger
	crew    *stopper.Crew
	refused func(from net.Addr, err error)
	mayLink func(context.Context, *api.Node) error
	self    atomic.Pointer[wire.Identity]
	// revocations is nil without TLS.
	revocations Revocations
	// host is set once, before ready is closed.
	host      Host
	ready     chan struct{}
	callers   chan *wire.Identity
	strangers chan *wire.Identity
	tooOld    chan error
	// numbers orders the connections.
	numbers atomic.Uint64
	peers   sync.Map   // api.NodeID to *peer
	sockets []*Sockets // by lane
	// clients counts their connections, in order to deal those out to the lanes.
	clients atomic.Uint64
	// sideSilence is the constant of that name, unless a test must know which link a frame takes.
	sideSilence time.Duration
}

// New returns a transport that tells callers who it is, but takes no frames
// until it has a host.
func New(self *wire.Identity, lanes int, dialer *Dialer, log *slog.Logger) (*Transport, error) {
	t := &Transport{dialer: dialer, log: log, crew: stopper.New(), ready: make(chan struct{}), callers: make(chan *wire.Identity, 1)}
	t.strangers = make(chan *wire.Identity, 1)
	t.refused = func(net.Addr, error) {}
	t.mayLink = func(context.Context, *api.Node) error { return nil }
	t.tooOld = make(chan error, 1)
	t.sideSilence = sideSilence
	t.self.Store(self)
	for lane := range lanes {
		s, err := newSockets(t, lane)
		if err != nil {
			t.Close()
			return nil, err
		}
		t.sockets = append(t.sockets, s)
	}
	return t, nil
}

// Lanes returns how many the node has.
func (t *Transport) Lanes() int { return len(t.sockets) }

// Sockets returns a lane's part of the transport.
func (t *Transport) Sockets(lane int) *Sockets { return t.sockets[lane] }

// SocketsOf returns those of a shard's lane.
func (t *Transport) SocketsOf(shard api.ShardID) *Sockets {
	return t.sockets[api.LaneOf(shard, len(t.sockets))]
}

// NextSockets deals the lanes out to the connections that have no lane of their own.
func (t *Transport) NextSockets() *Sockets { return t.sockets[t.clients.Add(1)%uint64(len(t.sockets))] }

// Queued returns how many bytes wait to be sent to a peer.
func (t *Transport) Queued(to api.NodeID) int { return t.peer(to).queued() }

// LinkWait returns how long a frame would wait to be sent to a peer, or 0 if there is little before it.
func (t *Transport) LinkWait(to api.NodeID) time.Duration { return t.peer(to).wait() }

// Arriving reports whether part of a large frame has come from a peer since the last call.
func (t *Transport) Arriving(from api.NodeID) bool { return t.peer(from).arriving.Swap(false) }

// OnRefusal has a function told of each caller whose handshake fails. It must precede Divert.
func (t *Transport) OnRefusal(tell func(from net.Addr, err error)) { t.refused = tell }

// BeforeLink has a function asked after each handshake with a peer, before any frame flows. An error ends the connection. It must precede Attach.
func (t *Transport) BeforeLink(check func(context.Context, *api.Node) error) { t.mayLink = check }

// Identity returns who this node is.
func (t *Transport) Identity() *wire.Identity { return t.self.Load() }

// SetIdentity is for a blank node that has found its cluster.
func (t *Transport) SetIdentity(self *wire.Identity) { t.self.Store(self) }

// Attach starts the flow of frames. It must precede Send, Learn and Locate.
func (t *Transport) Attach(h Host) {
	t.host = h
	close(t.ready)
}

// HangUp ends every connection, and makes no more. The host may still be running.
func (t *Transport) HangUp() { t.crew.Stop() }

// Close hangs up, and must follow the host's last Poll.
func (t *Transport) Close() {
	t.HangUp()
	for _, s := range t.sockets {
		s.Close()
	}
}

// Learn notes where a node has said that it is, for the catalog may not know of it yet,
// or may list where it used to be. It reports whether that is another node of this cluster.
func (t *Transport) Learn(other *wire.Identity) bool {
	self, node := t.Identity(), other.GetNode()
	listed := t.host.View().Node(node.GetId())
	if other.GetCluster() != self.Cluster || node.GetId() == self.Node.Id || listed != nil && listed.Store != node.Store {
		return false
	}
	t.peer(node.Id).learn(node)
	return true
}

// Unreachable returns the listed nodes whose last dial failed.
func (t *Transport) Unreachable() (nodes []api.NodeID) {
	for _, p := range t.peers.Range {
		if p := p.(*peer); p.unreachable.Load() && p.listed() != nil {
			nodes = append(nodes, p.id)
		}
	}
	return nodes
}

// Callers yields members of a cluster that have dialled this node by its name while it
// was blank. They dial again and again, so only one is kept.
func (t *Transport) Callers() <-chan *wire.Identity { return t.callers }

// Strangers is like Callers, for members that sought a node of another name at this address.
func (t *Transport) Strangers() <-chan *wire.Identity { return t.strangers }

// Locate returns a node with the best address known for it, or nil.
func (t *Transport) Locate(node api.NodeID) *api.Node { return t.peer(node).locate() }

func (t *Transport) peer(id api.NodeID) *peer {
	p, ok := t.peers.Load(id)
	if !ok {
		p, _ = t.peers.LoadOrStore(id, newPeer(t, id))
	}
	return p.(*peer)
}

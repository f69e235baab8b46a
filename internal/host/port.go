package host

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/internal/lane"
	"github.com/ledgerline/ledgerline/internal/liveness"
	"github.com/ledgerline/ledgerline/internal/route"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	defaultTimeout = 5 * time.Second
	maxTimeout     = time.Minute
	// A lane with so many posts waiting drops what peers send it.
	maxBacklog = 1 << 16
	// An outbox that grew beyond this is not kept for reuse.
	keepOutbox = 64 << 10
)

// port is a lane with its connection to the world. It gathers a turn's
// envelopes into one frame for each node.
type port struct {
	host   *Host
	lane   *lane.Lane
	router *route.Router
	view   *topology.View
	peers  map[uint32]liveness.Peer

	// serve takes requests, and other takes what is neither request nor reply.
	serve func(shard uint32, req *shard.Request)
	other func(from uint32, e *wire.Envelope)

	outboxes map[uint32]*outbox
	filled   []*outbox
	local    []*wire.Envelope
}

type outbox struct {
	node  uint32
	frame []byte
}

func newPort(h *Host, owner lane.Owner) *port {
	p := &port{host: h, view: h.cfg.View, peers: map[uint32]liveness.Peer{}, outboxes: map[uint32]*outbox{}}
	p.lane = h.loop.NewLane(h.cfg.Seed+uint64(len(h.ports)), h.cfg.Offload, owner)
	p.router = route.New(p.lane, p, cmp.Or(h.cfg.CourierAbove, route.DefaultCourierAbove))
	h.ports = append(h.ports, p)
	return p
}

func (p *port) View() *topology.View { return p.view }

func (p *port) Peer(node uint32) liveness.Peer {
	if node == p.host.cfg.Node {
		return liveness.Peer{Watched: true}
	}
	return p.peers[node]
}

func (p *port) setPeer(node uint32, peer liveness.Peer) (wentDown bool) {
	wentDown = peer.Down && !p.peers[node].Down
	if p.peers[node] = peer; !peer.Watched {
		delete(p.peers, node)
	}
	if wentDown {
		p.router.Down(node)
	}
	return wentDown
}

// Send encodes an envelope at once, unless it is for this node.
func (p *port) Send(node uint32, e *wire.Envelope) {
	if node == p.host.cfg.Node {
		p.local = append(p.local, e)
		return
	}
	box := p.outboxes[node]
	if box == nil {
		box = &outbox{node: node}
		p.outboxes[node] = box
	}
	if len(box.frame) == 0 {
		p.filled = append(p.filled, box)
	}
	box.frame = appendEnvelope(box.frame, e)
}

func appendEnvelope(frame []byte, e *wire.Envelope) []byte {
	size := e.SizeVT()
	frame = protowire.AppendVarint(protowire.AppendTag(frame, 1, protowire.BytesType), uint64(size))
	frame = slices.Grow(frame, size)[:len(frame)+size]
	if _, err := e.MarshalToSizedBufferVT(frame); err != nil {
		panic(err)
	}
	return frame
}

func (p *port) flush() {
	for _, box := range p.filled {
		if box.node != 0 {
			p.host.cfg.Network.Send(box.node, box.frame)
		}
		if box.frame = box.frame[:0]; cap(box.frame) > keepOutbox {
			box.frame = nil
		}
	}
	p.filled = p.filled[:0]
	if len(p.local) > 0 {
		p.host.distribute(p.host.cfg.Node, p.local)
		p.local = nil
	}
}

// isUrgent reports whether an envelope is a step of a lookup.
func isUrgent(e *wire.Envelope) bool {
	switch body := e.Body.(type) {
	case *wire.Envelope_Request:
		return isLookup(body.Request)
	case *wire.Envelope_Reply:
		return body.Reply.GetRead() != nil || body.Reply.GetQuery() != nil || body.Reply.GetBucket() != nil
	}
	return e.GetConfirm() != nil
}

func isLookup(req *wire.Request) bool {
	switch req.Op.(type) {
	case *wire.Request_Query, *wire.Request_Get, *wire.Request_Read, *wire.Request_Bucket, *wire.Request_Relay:
		return true
	}
	return false
}

func (p *port) takes(e *wire.Envelope) bool { return p.host.portOf(e) == p }

func (p *port) receiveAll(from uint32, envelopes []*wire.Envelope, urgent bool) {
	for _, e := range envelopes {
		if p.takes(e) && isUrgent(e) == urgent {
			p.receive(from, e)
			if !urgent {
				p.lane.Yield()
			}
		}
	}
}

func (p *port) receive(from uint32, e *wire.Envelope) {
	switch {
	case e.Onward != 0:
		p.host.keeper.courier.Hold(from, e)
	case e.GetRequest() != nil:
		p.take(from, e)
	case e.Tenure != nil:
		p.router.Unconfirmed(from, e.Call, e.Tenure, e.GetReply())
	case e.GetReply() != nil:
		p.router.Replied(cmp.Or(e.Origin, from), e.Call, e.GetReply())
	case e.Call != 0:
		p.router.Attested(e.Call, e.GetConfirm())
	default:
		p.other(from, e)
	}
}

func (p *port) take(from uint32, e *wire.Envelope) {
	var req *shard.Request
	req = shard.NewRequest(e.GetRequest(), shard.Address{Node: cmp.Or(e.Origin, from), Shard: e.FromShard}, p.host.deadline(e.GetRequest()), func(reply *wire.Reply) {
		if e.Call == 0 {
			return
		}
		answer := &wire.Envelope{ToShard: e.FromShard, FromShard: e.ToShard, Call: e.Call, Body: &wire.Envelope_Reply{Reply: reply}}
		if reply.Error == nil {
			answer.Tenure = req.Tenure
		}
		p.Send(route.WayBack(from, e, answer), answer)
	})
	req.Attested = e.Attested
	p.serve(e.ToShard, req)
}

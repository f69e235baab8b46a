package transport

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/internal/network/outbox"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
)

// Two nodes begin with one main link, which the first lane reads at both ends, and by which all lanes send. A lane that
// has much to say to a peer gets a side link, which is read by the same lane of that peer. Since a shard is on the same
// lane everywhere, its Raft messages then never cross cores.
//
// A lane sends everything by its own link, also what is for another lane of the peer. That is handed over there, which
// is cheaper than a packet of its own. So two nodes have at most as many links as the smaller has lanes, and
// the many pairs of a large cluster that say little have one.
//
// A side link is only a short cut. While there is none, frames go by the main link, and its loss is told to nobody.
// They also go by the main link while the side link is silent, as it is when a router loses just that one connection.

// A lane gets a side link once it has written to a near peer so often in a second. Ticks alone stay below that.
const sideWrites = 64

// A side link is passed by once an acknowledgement is this late. It stays open until ackTimeout, so a peer that
// was merely slow loses no frame, and its next frame brings the link back into use.
const sideSilence = 75 * time.Millisecond

// distant reports whether the peer is across a slow network.
func (p *peer) distant() bool {
	c := p.current.Load()
	return c != nil && c.Socket().Distant()
}

// sideSlot is the place for one side link.
type sideSlot struct {
	current atomic.Pointer[sideLink]
	// dialled is set from this node's dial until the end of that connection.
	dialled atomic.Bool
}

// sideLink is one connection. What its outbox holds when it ends is lost.
type sideLink struct {
	*connection
	outbox *outbox.Queue
}

func (l *sideLink) flush() {
	if !l.TryDrain(l.outbox) {
		l.outbox.Wake()
	}
}

// links returns how many links there may be with a node that has so many lanes, the main one included.
func (t *Transport) links(peerLanes uint32) int { return max(min(len(t.sockets), int(peerLanes)), 1) }

// sideOf returns the number of a lane's link to the peer. The main link is 0.
// Lanes hold ranges of the shards' hashes, so neighbouring lanes share a link if the peer has fewer.
func (p *peer) sideOf(lane int) int { return lane * p.t.links(p.lanes.Load()) / len(p.t.sockets) }

// workingSide returns the side link by which a lane should send, or nil.
func (p *peer) workingSide(lane int) *sideLink {
	if link := p.sides[p.sideOf(lane)].current.Load(); link != nil && link.watch.owedFor() < p.t.sideSilence {
		shortcut.Took(shortcut.SideLink)
		return link
	}
	return nil
}

// readerOf returns the first of the lanes that send by a link to a node with so many lanes.
func (t *Transport) readerOf(side int, peerLanes uint32) *Sockets {
	links := t.links(peerLanes)
	return t.sockets[(side*len(t.sockets)+links-1)/links]
}

// openSide dials a side link in the background. Only the node with the lower id does, so that both send by one
// connection. It sees the need as well as the other would, since nearly every message has an answer.
func (p *peer) openSide(side int) {
	slot := &p.sides[side]
	if side == 0 || p.t.Identity().Node.Id > p.id || p.current.Load() == nil || slot.dialled.Swap(true) {
		return
	}
	p.t.crew.Go(func() {
		defer slot.dialled.Store(false)
		c, err := p.dial(p.locate(), side)
		if err == nil {
			err = p.sendBySide(c)
		}
		p.t.log.Debug("a side link has ended", "peer", p.id, "side", side, "reason", err)
	})
}

// sendBySide has the lanes use a side link until it breaks, falls idle or is replaced.
func (p *peer) sendBySide(c *connection) error {
	slot, link := &p.sides[c.side], &sideLink{c, outbox.New()}
	if old := slot.current.Swap(link); old != nil {
		old.hangUp(errSuperseded)
	}
	err := c.pump(link.outbox)
	slot.current.CompareAndSwap(link, nil)
	c.hangUp(err)
	return context.Cause(c.life)
}

// eachSide yields the side links that are open.
func (p *peer) eachSide(yield func(*sideLink) bool) {
	for i := range p.sides {
		if link := p.sides[i].current.Load(); link != nil && !yield(link) {
			return
		}
	}
}

// hangUpSides follows the loss of the main link. Whatever broke that has probably
// broken them too, and a quiet one would take long to find that out by itself.
func (p *peer) hangUpSides(why error) {
	for link := range p.eachSide {
		link.hangUp(why)
	}
}

// wait returns how long a frame would be queued in the fullest of the links.
func (p *peer) wait() time.Duration {
	wait := p.outbox.Wait()
	for link := range p.eachSide {
		wait = max(wait, link.outbox.Wait())
	}
	return wait
}

// queued returns how many bytes wait in all of the links.
func (p *peer) queued() int {
	bytes := p.outbox.Bytes()
	for link := range p.eachSide {
		bytes += link.outbox.Bytes()
	}
	return bytes
}

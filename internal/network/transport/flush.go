package transport

import (
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/framed"
)

// A write to a socket costs both machines more than all the work on the messages in it. So a frame may have some
// patience: it leaves with the link's next write, and causes one itself only once the link has been silent for that long.
// On a busy link such frames are free, and on a quiet one they do not wait. Frames keep their order either way.

// A link that holds more than this is written at once, since a packet would hold no more.
const maxHeldBytes = 32 << 10

// A flusher is a peer or a client.
type flusher interface{ flush() }

// unflushed is what has been queued since it was last written.
type unflushed struct {
	sync.Mutex
	clients []flusher
	peers   []*peer
}

// pacing is a peer's part of that, under the same lock.
type pacing struct {
	waiting          bool // the peer is in the list
	flushedAt, dueAt time.Duration
}

var epoch = time.Now()

// Queued returns how many bytes wait to be sent to a peer.
func (t *Transport) Queued(to api.NodeID) int { return t.peer(to).outbox.Bytes() }

// Send queues a copy of a frame, or drops it if too much is queued for that peer.
func (t *Transport) Send(to api.NodeID, frame []byte, patience time.Duration) {
	p := t.peer(to)
	if p.outbox.Bytes() >= maxQueuedBytes {
		return
	}
	framed.Put(p.outbox, len(frame), func(message []byte) { copy(message, frame) })
	if p.outbox.Bytes() > maxHeldBytes {
		patience = 0
	}
	u := &t.unflushed
	u.Lock()
	defer u.Unlock()
	if due := p.flushedAt + patience; !p.waiting {
		p.waiting, p.dueAt = true, due
		u.peers = append(u.peers, p)
	} else {
		p.dueAt = min(p.dueAt, due)
	}
}

func (t *Transport) flushSoon(c *ClientConn) {
	t.unflushed.Lock()
	defer t.unflushed.Unlock()
	t.unflushed.clients = append(t.unflushed.clients, c)
}

// Flush sends what is due, answers to clients first, and never blocks. It returns how soon more will be due.
func (t *Transport) Flush() time.Duration {
	var space [32]flusher
	due, next := t.unflushed.takeDue(space[:0], time.Since(epoch))
	for _, f := range due {
		f.flush()
	}
	return next
}

func (u *unflushed) takeDue(due []flusher, now time.Duration) (_ []flusher, next time.Duration) {
	u.Lock()
	defer u.Unlock()
	due, next = append(due, u.clients...), time.Hour
	clear(u.clients)
	u.clients = u.clients[:0]
	u.peers = slices.DeleteFunc(u.peers, func(p *peer) bool {
		if p.dueAt > now {
			next = min(next, p.dueAt-now)
			return false
		}
		p.waiting, p.flushedAt = false, now
		due = append(due, p)
		return true
	})
	return due, next
}

package transport

import (
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/network/poller"
	"github.com/ledgerline/ledgerline/internal/sys/trial"
)

// A write to a socket costs both machines more than all the work on the messages in it. So a frame may have some
// patience: it leaves with its lane's next write to that peer, and causes one itself only once there has been none for
// that long. On a busy link such frames are free, and on a quiet one they do not wait.

// A link that holds more than this is written at once, since a packet would hold no more.
const maxHeldBytes = 32 << 10

// Sockets is one lane's part of a transport: the connections that its loop reads, and what that loop has yet to write.
// It is safe for concurrent use, but cheapest for that loop.
type Sockets struct {
	*poller.Poller
	t    *Transport
	lane int

	mu     sync.Mutex
	queued func()
	routes map[api.NodeID]*route
	// These have had something queued since they were last written.
	waitingClients []*ClientConn
	waitingRoutes  []*route
	// waitingCalls is bounded by the calls that the node's gateway has under way.
	waitingCalls []flusher
}

// route is one lane's way to one peer. It is under the lock of the lane's Sockets.
type route struct {
	peer *peer
	// way is the peer itself or one of its side links, whichever the last frame was queued for.
	way              flusher
	waiting          bool
	flushedAt, dueAt time.Duration
	demand           framed.Demand
}

// A flusher is a client, a call by HTTP, a peer's main link or a side link.
type flusher interface{ flush() }

type flushFunc func()

func (f flushFunc) flush() { f() }

var epoch = time.Now()

func newSockets(t *Transport, lane int) (*Sockets, error) {
	polled, err := poller.New()
	return &Sockets{Poller: polled, t: t, lane: lane, queued: func() {}, routes: map[api.NodeID]*route{}}, err
}

// OnQueued has a function called whenever Flush has more to do. It must not block.
func (s *Sockets) OnQueued(queued func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queued = queued
}

// Send queues a copy of a frame, or drops it if too much is queued for that peer.
func (s *Sockets) Send(to api.NodeID, frame []byte, patience time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.routes[to]
	if r == nil {
		r = &route{peer: s.t.peer(to)}
		s.routes[to] = r
	}
	way, queue := flusher(r.peer), r.peer.outbox
	if side := r.peer.workingSide(s.lane); side != nil {
		way, queue = side, side.outbox
	}
	if r.waiting && way != r.way {
		r.way.flush()
	}
	r.way = way
	if queue.Bytes()+len(frame) > maxHeldBytes {
		if r.peer.queued() >= maxQueuedBytes {
			return
		}
		patience = 0
	}
	framed.Put(queue, len(frame), func(message []byte) { copy(message, frame) })
	if due := r.flushedAt + patience; !r.waiting {
		r.waiting, r.dueAt = true, due
		s.waitingRoutes = append(s.waitingRoutes, r)
	} else {
		r.dueAt = min(r.dueAt, due)
	}
	s.queued()
}

func (s *Sockets) flushSoon(c *ClientConn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := len(s.waitingClients); n == 0 || s.waitingClients[n-1] != c {
		s.waitingClients = append(s.waitingClients, c)
		s.queued()
	}
}

// Soon has the next Flush run a function, which writes a caller's reply and must not block.
func (s *Sockets) Soon(reply func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waitingCalls = append(s.waitingCalls, flushFunc(reply))
	s.queued()
}

// Flush sends what is due, and never blocks. It returns how soon more will be due.
func (s *Sockets) Flush() time.Duration {
	var space [64]flusher
	due, clients, next := s.takeDue(space[:0])
	cPeer.Add(int64(len(due) - clients))
	cClient.Add(int64(clients))
	// The smaller group goes first, so that neither a lookup's answer waits for many
	// peers nor Raft for the answers to a whole group of writes.
	if kLifo.On() {
		slices.Reverse(due[:clients])
	}
	first, second := due[:clients], due[clients:]
	if len(first) > len(second) {
		first, second = second, first
	}
	for _, group := range [...][]flusher{first, second} {
		for _, f := range group {
			f.flush()
		}
	}
	return next
}

// takeDue appends so many clients, and then the links that are due.
func (s *Sockets) takeDue(due []flusher) (_ []flusher, clients int, next time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.waitingClients {
		due = append(due, c)
	}
	clear(s.waitingClients)
	due = append(due, s.waitingCalls...)
	clear(s.waitingCalls)
	s.waitingCalls = s.waitingCalls[:0]
	s.waitingClients, clients, next = s.waitingClients[:0], len(due), time.Hour
	if len(s.waitingRoutes) == 0 {
		return due, clients, next
	}
	now := time.Since(epoch)
	s.waitingRoutes = slices.DeleteFunc(s.waitingRoutes, func(r *route) bool {
		if r.dueAt > now {
			next = min(next, r.dueAt-now)
			return false
		}
		if r.way == flusher(r.peer) && r.demand.Count(now, sideWrites, r.peer.distant) {
			r.peer.openSide(r.peer.sideOf(s.lane))
		}
		r.waiting, r.flushedAt = false, now
		due = append(due, r.way)
		return true
	})
	return due, clients, next
}

var cPeer, cClient = trial.NewCounter("toPeer"), trial.NewCounter("toCli")

var kLifo = trial.New("lifo", 0)

package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/network/outbox"
)

const (
	// Beyond these a link refuses requests as overloaded.
	maxQueuedBytes = 32 << 20
	maxUnanswered  = 1 << 16
	// redialGap is the wait after a connection has failed.
	redialGap = 50 * time.Millisecond
	// hangUpAfter ends a silent connection. After a long partition, a new connection
	// gets through sooner than TCP would retransmit on the old one.
	hangUpAfter = 5 * time.Second
)

var (
	errLinkDown = errors.New("the link is down")
	errLinkFull = errors.New("the link is full")
	errSilent   = errors.New("it does not answer")
)

// event tells a call about one of its tries. Every try gets one event with a
// reply or with a loss, unless it is withdrawn. An event with neither only wakes
// the call, because the node has become suspect.
type event struct {
	link  *link
	reply *api.NativeReply
	lost  *api.Error
	// With lost: the node may have received the try.
	received bool
}

// inbox is where a call hears of its tries. A link never waits at one: it has room
// for the end of every try, and for a nudge from each.
type inbox chan event

func newInbox() inbox { return make(inbox, 2*maxTries) }

func (in inbox) nudge() {
	if len(in) == 0 {
		in <- event{}
	}
}

// link is the way to one node: a connection that is dialled when there is something
// to send, and a judgement of whether the node is alive.
//
// Liveness is judged here, for all requests at once. A node that owes answers is
// pinged after half of Config.Silence, and is suspect from the end of the other
// half until it says anything. A node that is merely slow with some requests
// answers the ping, and is left in peace.
type link struct {
	client  *Client
	node    uint32
	suspect atomic.Bool
	open    atomic.Pointer[connection] // nil until the handshake is over

	mu sync.Mutex
	// hangUp ends the connection, and is nil while there is none.
	hangUp   context.CancelCauseFunc
	redialAt time.Time
	waiting  map[uint64]inbox
	queue    *outbox.Queue
	lastID   uint64

	watchdog *time.Timer
	watching bool
	// quietSince is when the node last spoke, or began to owe an answer.
	quietSince   time.Time
	pinged       bool
	suspectSince time.Time
}

// connection is a connection with its own queue, so that a late flush cannot lose the next one's requests.
type connection struct {
	conn  *framed.Conn
	queue *outbox.Queue
}

func (c *Client) link(node uint32) *link {
	return c.links.get(node, func() *link {
		l := &link{client: c, node: node, queue: outbox.New(), waiting: map[uint64]inbox{}}
		l.watchdog = time.AfterFunc(hangUpAfter, l.watch)
		l.watchdog.Stop()
		return l
	})
}

// send queues a try of a call, and returns its id.
func (l *link) send(req *api.NativeRequest, events inbox, now time.Time) (uint64, error) {
	defer l.flush()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hangUp == nil && !l.dial(now) {
		return 0, errLinkDown
	}
	if l.queue.Bytes() >= maxQueuedBytes || len(l.waiting) >= maxUnanswered {
		return 0, errLinkFull
	}
	l.expect(now)
	l.enqueue(req)
	l.waiting[l.lastID] = events
	return l.lastID, nil
}

// expect precedes whatever the node will owe an answer to.
func (l *link) expect(now time.Time) {
	if !l.owes() {
		l.quietSince = now
	}
	if !l.watching {
		l.watching = true
		l.watchdog.Reset(l.client.config.Silence / 2)
	}
}

// outOfReach reports whether the node has long been suspect. Calls then avoid it,
// so it is pinged, or it could never clear itself.
func (l *link) outOfReach(now time.Time) bool {
	if !l.suspect.Load() {
		return false
	}
	defer l.flush()
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.suspectSince) < detourAfter {
		return false
	}
	if !l.owes() && (l.hangUp != nil || l.dial(now)) {
		l.expect(now)
		l.pinged = true
		l.enqueue(&api.NativeRequest{})
	}
	return true
}

// doubt makes the node suspect, and reports whether it was not before.
func (l *link) doubt() bool {
	if l.suspect.Swap(true) {
		return false
	}
	l.suspectSince = time.Now()
	return true
}

// withdraw forgets a try, which the node may serve all the same.
func (l *link) withdraw(id uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.waiting, id)
}

// cancel tells the node that a try is no longer wanted. Ids are never used again, so it does no harm on a later connection.
func (l *link) cancel(id uint64) {
	defer l.flush()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hangUp != nil {
		l.put(&api.NativeRequest{Id: id, Cancel: true})
	}
}

func (l *link) owes() bool { return len(l.waiting) > 0 || l.pinged }

func (l *link) enqueue(req *api.NativeRequest) {
	l.lastID++
	req.Id = l.lastID
	l.put(req)
}

func (l *link) put(req *api.NativeRequest) {
	// It is serialized at once, so the client holds nothing of its caller's after the call.
	framed.Put(l.queue, req.SizeVT(), func(message []byte) { _, _ = req.MarshalToSizedBufferVT(message) })
}

// flush writes the queue on the caller's goroutine if it can without waiting.
func (l *link) flush() {
	if s := l.open.Load(); s != nil && s.queue.Bytes() > 0 && !s.conn.TryDrain(s.queue) {
		s.queue.Wake()
	}
}

// watch runs on the watchdog, for as long as the node owes an answer.
func (l *link) watch() {
	defer l.flush()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.watching = l.hangUp != nil && l.owes(); !l.watching {
		return
	}
	half := l.client.config.Silence / 2
	next := half
	switch quiet := time.Since(l.quietSince); {
	case quiet < half:
		next -= quiet
	case !l.pinged:
		// The ping gets its half even if it was this process that stood still.
		l.pinged, l.quietSince = true, time.Now().Add(-half)
		l.enqueue(&api.NativeRequest{})
	case quiet > hangUpAfter+l.client.config.Silence:
		l.hangUp(errSilent)
	case l.doubt():
		for _, events := range l.waiting {
			events.nudge()
		}
	}
	l.watchdog.Reset(next)
}

// dial starts a connection, unless the last one has only just failed.
func (l *link) dial(now time.Time) bool {
	view := l.client.catalog.view.Load()
	node := view.Node(l.node)
	if node == nil || now.Before(l.redialAt) {
		return false
	}
	ctx, hangUp := context.WithCancelCause(l.client.crew.Life)
	if !l.client.crew.Go(func() { l.fail(node, l.carry(ctx, hangUp, node.Address, view.Cluster)) }) {
		hangUp(nil)
		return false
	}
	l.hangUp = hangUp
	return true
}

// carry runs a connection until something fails, and returns what.
func (l *link) carry(ctx context.Context, hangUp context.CancelCauseFunc, address string, cluster uint64) error {
	var pump sync.WaitGroup
	defer pump.Wait()
	conn, err := l.client.openFramed(ctx, address, cluster)
	if err == nil {
		conn.EndWhenRevoked(ctx, hangUp)
		l.open.Store(&connection{conn, l.queue})
		pump.Go(func() { hangUp(conn.Pump(ctx, l.queue)) })
		err = l.receive(conn)
	}
	hangUp(err)
	return context.Cause(ctx)
}

// openFramed makes a framed connection, which is closed when the context ends.
func (c *Client) openFramed(ctx context.Context, address string, cluster uint64) (*framed.Conn, error) {
	raw, err := c.config.Dialer(ctx, address)
	if err != nil {
		return nil, err
	}
	conn := framed.Open(ctx, raw, framed.FromClient, address, c.config.TLS)
	if err := conn.SendHandshake(&api.NativeHello{Cluster: cluster, ApiKey: c.config.APIKey, Gateway: c.config.View != nil}); err != nil {
		return nil, err
	}
	var welcome api.NativeReply
	if err := conn.ReceiveHandshake(&welcome); err != nil {
		return nil, err
	}
	if welcome.Error != nil {
		return nil, welcome.Error
	}
	return conn, nil
}

func (l *link) receive(conn *framed.Conn) error {
	for {
		// Each reply has memory of its own, so a caller who keeps one keeps nobody else's alive.
		message, err := conn.Receive(maxReplyBytes)
		if err != nil {
			return err
		}
		reply := &api.NativeReply{}
		if err := reply.UnmarshalVTUnsafe(message); err != nil {
			return err
		}
		clipRecords(reply)
		now := time.Now()
		l.mu.Lock()
		l.quietSince, l.pinged = now, false
		if l.suspect.Load() {
			l.suspect.Store(false)
		}
		events := l.waiting[reply.Id]
		delete(l.waiting, reply.Id)
		l.mu.Unlock()
		if events != nil {
			events <- event{link: l, reply: reply}
		}
	}
}

// clipRecords keeps an append to one record from running into what follows it.
func clipRecords(reply *api.NativeReply) {
	switch {
	case reply.Write != nil:
		reply.Write.Record = slices.Clip(reply.Write.Record)
	case reply.Get != nil:
		reply.Get.Record = slices.Clip(reply.Get.Record)
	}
	for _, records := range [...][][]byte{reply.Query.GetRecords(), reply.Scan.GetRecords()} {
		for i := range records {
			records[i] = slices.Clip(records[i])
		}
	}
}

// fail gives back the tries of a connection that has ended. The node stays suspect
// until it speaks on another.
func (l *link) fail(node *api.Node, cause error) {
	err, answered := fromStatus(cause)
	if !answered {
		err = api.Errorf(api.Error_UNAVAILABLE, "cannot reach node %s at %s: %s", node.Name, node.Address, err.Message)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.doubt()
	established := l.open.Swap(nil) != nil // Until then, no request is sent.
	for _, events := range l.waiting {
		events <- event{link: l, lost: err, received: established}
	}
	clear(l.waiting)
	l.hangUp, l.redialAt = nil, time.Now().Add(redialGap)
	l.pinged = false
	l.queue = outbox.New()
}

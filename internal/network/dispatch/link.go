package dispatch

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/peerclock"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/network/outbox"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/drain"
	"github.com/ledgerline/ledgerline/internal/sys/warm"
)

const (
	// Beyond these a link refuses requests as overloaded.
	maxQueuedBytes = 32 << 20
	maxUnanswered  = 1 << 16
	// redialGap is the wait after a connection has failed.
	redialGap = 50 * time.Millisecond
	// avoidGap bounds how often a node's refusals move all its shards' calls elsewhere.
	avoidGap = time.Second
	// hangUpAfter ends a silent connection. After a long partition, a new connection
	// gets through sooner than TCP would retransmit on the old one.
	hangUpAfter = 5 * time.Second
	// Links that are full lose packets, and TCP then pauses. So for this long after refusing a write for that, a gateway
	// bears as long a silence. To suspect the node would send the writes round by others, and fill the links further.
	busySilence = 2 * time.Second
	// Each false alarm adds this to both halves of Config.Silence, which leaves about two false alarms a second.
	// With the most that is added, a frozen node is still suspected before its peers have replaced it.
	patiencePerAlarm, maxExtraPatience = 5 * time.Millisecond, 45 * time.Millisecond
	// connectTimeout ends a dial before TCP's pauses between its attempts grow to seconds.
	connectTimeout = 2 * time.Second
)

var errSilent = errors.New("it does not answer")

// link is the way to one node: a connection that is dialled when there is something
// to send, and a judgement of whether the node is alive.
//
// Liveness is judged here, for all requests at once. A node that owes answers is
// pinged after half of Config.Silence, and is suspect from the end of the other
// half until it says anything. A node that is merely slow with some requests
// answers the ping, and is left in peace. So is one whose answers this process
// has been too busy to read: asking other replicas too would make it busier yet.
// Nor is a node silent while a part of an answer comes in, or the requests ahead of the ping are getting through to it.
// False alarms make both halves longer for a while: see router.Patience.
type link struct {
	owner *Dispatcher
	node  api.NodeID
	// main is nil unless this is a side link, and side is then 0: see lanes.go.
	main *link
	side uint64

	suspect atomic.Bool
	// behind says that at the last check the node had seemed silent, but its answers lay unread.
	behind atomic.Bool
	open   atomic.Pointer[connection] // nil until the handshake is over
	// avoidAt is when a refusal may next move the node's calls elsewhere. It is the reader's.
	avoidAt time.Duration
	// These two are used only in a main link: see clocks.go.
	clock       peerclock.Watch
	pausedUntil atomic.Int64
	// spokeAt is used only in a main link: see nodeSpokeAt.
	spokeAt atomic.Int64
	// Until shunnedUntil the node is the last to be asked for attestations. Until restsUntil it is not asked at all.
	shunnedUntil, restsUntil atomic.Int64

	mu sync.Mutex
	// hangUp ends the connection, and is nil while there is none.
	hangUp   context.CancelCauseFunc
	redialAt time.Time
	// failure is what a try is told that cannot be sent.
	failure *api.Error
	owed    owed
	queue   *outbox.Queue
	lastID  uint64
	// throttle has the client refuse lookups itself: see throttle.go.
	throttle throttle

	// watching says that the timer will check the link.
	watching bool
	// quietSince is when the node last spoke, or began to owe an answer.
	quietSince time.Duration
	pinged     bool
	// unheard says that something has been sent since the node last spoke, be it only a try that is now withdrawn.
	// So a connection that a partition has swallowed is always ended, and is not found in TCP's back-off once it is needed again.
	unheard bool

	// This is large, and comes last so that the fields which every call uses share their cache lines.
	lanes
}

// connection is a connection with its own queue, so that a late flush cannot lose the next one's requests.
type connection struct {
	conn  *framed.Conn
	queue *outbox.Queue
	parts *warm.List
	// It is served by this lane, of so many that the node has.
	lane, lanes int
	// reader is nil unless a lane of a gateway's node reads it. flushDue says that this is about to call flushOnLane.
	reader      Lane
	flushDue    atomic.Bool
	flushOnLane func()
	// These are under the link's lock. The first two are counts of the connection's bytes, as they were last noted.
	// The ping has arrived once pingEnd bytes have been delivered.
	received, delivered, pingEnd int64
}

// notePing follows the queuing of a ping. It does nothing for nil.
func (c *connection) notePing() {
	if c != nil {
		_, c.delivered = c.conn.Sent()
		c.pingEnd = 0
	}
}

// advanced reports whether bytes have come since the last look, or have gone ahead of a ping that is still on its way.
// Those behind a ping do not count, since the kernel of a frozen node takes them too. It is false for nil.
func (c *connection) advanced(pinged bool) bool {
	if c == nil {
		return false
	}
	received, delivered := c.received, c.delivered
	if c.received = c.conn.Received(); pinged {
		// The ping's place is noted at the first look after it, since it may have been queued before the connection was open.
		queued := int64(c.queue.Bytes())
		written, now := c.conn.Sent()
		c.delivered, c.pingEnd = now, cmp.Or(c.pingEnd, written+queued)
	}
	return c.received > received || c.delivered > delivered && c.delivered < c.pingEnd
}

func (d *Dispatcher) link(node api.NodeID) *link {
	return d.links.get(node, func() *link { return d.newLink(node) })
}

func (d *Dispatcher) newLink(node api.NodeID) *link {
	l := &link{owner: d, node: node, queue: outbox.New()}
	l.failure = api.Errorf(api.Error_UNAVAILABLE, "cannot reach node %d", node)
	return l
}

// send queues a try for the next flush, and returns its id.
func (l *link) send(k *call) (uint64, *api.Error) {
	l.fetchParts()
	l.mu.Lock()
	defer l.mu.Unlock()
	full := l.queue.Bytes() >= maxQueuedBytes || l.owed.calls >= maxUnanswered
	switch {
	case l.hangUp == nil && !l.dial(k.request.Shard), full && l.suspect.Load():
		return 0, l.failure
	case full:
		cause.Process.Refuse(cause.Unknown, cause.CallerRequests)
		return 0, api.Errorf(api.Error_OVERLOADED, "this client has too many requests waiting for one node; send fewer at once")
	case l.owner.config.Local != nil && l.queue.Wait() > drain.LargeWriteWait && !l.suspect.Load() && k.isLargeWrite():
		// A gateway's link also carries the lookups of other callers.
		l.owner.linksFullUntil.Store(int64(l.owner.timer.now() + busySilence))
		cause.Process.Refuse(cause.Unknown, cause.LinkFull)
		refusal := api.Errorf(api.Error_OVERLOADED, "the link to node %d is full; slow down and try again", l.node)
		refusal.RetryAfterMs = uint32(drain.LargeWriteWait.Milliseconds())
		return 0, refusal
	}
	l.expect()
	k.routed.Bytes = l.enqueue(&k.request)
	l.owed.add(waiter{id: k.request.Id, call: k, throttled: l.throttles(k)})
	return k.request.Id, nil
}

func (l *link) fetchParts() {
	if open := l.open.Load(); open != nil {
		open.parts.Fetch()
	}
}

func (k *call) isLargeWrite() bool {
	return k.request.Writes() && k.request.SizeVT() > drain.LargeWriteBytes
}

func (d *Dispatcher) linksFull(now time.Duration) bool {
	return now < time.Duration(d.linksFullUntil.Load())
}

// expect precedes whatever the node will owe an answer to.
func (l *link) expect() {
	now := l.owner.timer.now()
	if !l.owes() {
		l.quietSince = now
	}
	l.unheard = true
	if !l.watching {
		l.watching = true
		l.owner.timer.watch(l, now, l.quietSince+l.owner.patience.At(now))
	}
}

// withdraw forgets a try, which the node may serve all the same, unless it is told to cancel it.
// Ids are never used again, so that does no harm on a later connection.
func (l *link) withdraw(id uint64, cancel bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.owed.take(id)
	if cancel && l.hangUp != nil {
		l.put(&api.NativeRequest{Id: id, Cancel: true})
	}
}

func (l *link) owes() bool { return l.owed.calls+l.owed.inquiries > 0 || l.unheard || l.pinged }

func (l *link) enqueue(req *api.NativeRequest) (size int) {
	l.lastID++
	req.Id = l.lastID*linksPerNode + l.side
	return l.put(req)
}

func (l *link) put(req *api.NativeRequest) (size int) {
	size = req.SizeVT()
	// It is serialized at once, so the client holds nothing of its caller's after the call.
	framed.Put(l.queue, size, func(message []byte) { _, _ = req.MarshalToSizedBufferVT(message) })
	return size
}

// flush writes the queue on the caller's goroutine if it can without waiting.
// It does nothing for nil.
func (c *connection) flush() {
	if c != nil && c.queue.Bytes() > 0 && !c.conn.TryDrain(c.queue) {
		c.queue.Wake()
	}
}

func (c *connection) readBy(lane Lane) {
	c.reader, c.flushOnLane = lane, func() {
		c.flushDue.Store(false)
		c.flush()
	}
}

// flushSoon is flush, unless the lane that reads the connection is full. That then writes it once in a cycle, for all
// of the gateway's lanes. A packet costs more than anything else that a gateway does for a call.
func (c *connection) flushSoon() {
	if c == nil || c.reader == nil || !c.reader.Full() {
		c.flush()
	} else if !c.flushDue.Swap(true) {
		c.reader.Soon(c.flushOnLane)
	}
}

// watch runs on the timer, for as long as the node owes an answer.
func (l *link) watch() {
	suspected := l.check()
	l.open.Load().flush()
	if suspected && l.main == nil {
		l.owner.suspected(l.node)
	}
}

// check reports whether the node has just become suspect.
func (l *link) check() (suspected bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.owner.timer.now()
	half := l.owner.patience.At(now)
	quiet, next := now-l.quietSince, now+half
	l.watching = l.hangUp != nil && l.owes()
	nodeSilentAt := time.Duration(l.nodeSpokeAt().Load()) + half
	borne := now < nodeSilentAt && quiet/loneSilences < l.owner.config.Silence
	l.behind.Store(l.watching && quiet >= half && !borne && l.hasUnread())
	switch {
	case !l.watching:
		return false
	case quiet < half:
		next = l.quietSince + half
	case borne:
		next = nodeSilentAt
	case l.open.Load().advanced(l.pinged):
		l.quietSince = now
		l.suspect.Store(false)
	case l.behind.Load():
	case !l.pinged:
		// The ping gets its half even if it was this process that stood still.
		l.pinged, l.quietSince = true, now-half
		l.enqueue(&api.NativeRequest{})
		l.open.Load().notePing()
		if l.main != nil {
			l.main.askAfterNode()
		}
	case quiet < busySilence && l.owner.linksFull(now):
	case quiet < 2*half:
		next = l.quietSince + 2*half
	case quiet > hangUpAfter+l.owner.config.Silence:
		l.hangUp(errSilent)
	default:
		suspected = !l.suspect.Swap(true)
	}
	l.owner.timer.watch(l, now, next)
	return suspected
}

func (l *link) hasUnread() bool {
	s := l.open.Load()
	return s != nil && s.conn.Socket().HasUnread()
}

// dial starts a connection to the lane that has a shard, unless the last one has only just failed.
func (l *link) dial(shard api.ShardID) bool {
	view := l.owner.catalog.view.Load()
	node := view.Node(l.node)
	if node == nil || time.Now().Before(l.redialAt) {
		return false
	}
	ctx, hangUp := context.WithCancelCause(l.owner.crew.Life)
	shard = cmp.Or(shard, api.CatalogShard) // A node tells its lanes only to a hello that names some shard.
	hello := &api.NativeHello{Cluster: view.Cluster, Shard: shard, ApiKey: l.owner.config.APIKey, Gateway: l.owner.config.Local != nil}
	if !l.owner.crew.Go(func() { l.fail(node, l.carry(ctx, hangUp, node.Address, hello)) }) {
		hangUp(nil)
		return false
	}
	l.hangUp = hangUp
	return true
}

// carry runs a connection until something fails, and returns what.
func (l *link) carry(ctx context.Context, hangUp context.CancelCauseFunc, address string, hello *api.NativeHello) error {
	var pump sync.WaitGroup
	defer pump.Wait()
	conn, lanes, err := l.owner.openFramed(ctx, address, hello)
	if err != nil {
		hangUp(err)
		return context.Cause(ctx)
	}
	if hello.Gateway {
		conn.Socket().LimitUnsent()
	}
	replies := newReplyReader(conn, l.owner.config.LendReplies)
	read := func(context.Context) error { return l.receive(replies) }
	open := &connection{conn: conn, queue: l.queue, lane: api.LaneOf(hello.Shard, lanes), lanes: lanes, received: conn.Received()}
	receive := func() error { return l.receive(replies) }
	l.listParts(open, replies, receive)
	if loop := l.owner.config.Loop; loop != nil {
		read, err = loop.poller.Serve(conn.Socket(), receive)
	} else if laneOf := l.owner.config.LaneOf; laneOf != nil {
		open.readBy(laneOf(hello.Shard))
		read, err = open.reader.Serve(conn.Socket(), receive)
	}
	if err == nil {
		conn.EndWhenRevoked(ctx, hangUp)
		l.open.Store(open)
		pump.Go(func() { hangUp(conn.Pump(ctx, l.queue)) })
		err = read(ctx)
	}
	hangUp(err)
	return context.Cause(ctx)
}

// listParts lists the memory that a request or a reply needs, so that all of it is fetched at once.
func (l *link) listParts(open *connection, replies *replyReader, receive func() error) {
	open.parts = &open.conn.Socket().Parts
	warm.AddFunc(open.parts, receive)
	warm.AddFunc(open.parts, open.conn.Allocate)
	warm.AddRange(open.parts, l, &l.lanes)
	warm.Add(open.parts, replies)
	warm.Add(open.parts, open)
	warm.Add(open.parts, open.queue)
	warm.Add(open.parts, open.conn.Socket())
	open.conn.ListParts(open.parts)
}

// openFramed makes a framed connection, which is closed when the context ends. It also returns how many lanes the node has.
func (d *Dispatcher) openFramed(ctx context.Context, address string, hello *api.NativeHello) (*framed.Conn, int, error) {
	dialling, cancel := context.WithTimeout(ctx, connectTimeout)
	raw, err := d.config.Dial(dialling, address)
	cancel()
	if err != nil {
		return nil, 0, err
	}
	conn := framed.Open(ctx, raw, framed.FromClient, address, d.config.TLS)
	if err := conn.SendHandshake(hello); err != nil {
		return nil, 0, err
	}
	var welcome api.NativeReply
	if err := conn.ReceiveHandshake(&welcome); err != nil {
		return nil, 0, err
	}
	if welcome.Error != nil {
		return nil, 0, welcome.Error
	}
	return conn, max(int(welcome.Lanes), 1), nil
}

func (l *link) receive(replies *replyReader) error {
	for {
		got, err := replies.next()
		if err != nil {
			return err
		}
		reply, now := got.reply, l.owner.timer.now()
		l.nodeSpokeAt().Store(int64(now))
		l.mu.Lock()
		if l.pinged && l.suspect.Load() {
			l.owner.patience.FalseAlarm(now)
		}
		l.quietSince, l.pinged, l.unheard = now, false, false
		if open := l.open.Load(); open != nil {
			open.received = open.conn.Received()
		}
		if l.suspect.Load() {
			l.suspect.Store(false)
		}
		w := l.owed.take(reply.Id)
		k, q := w.call, w.inquiry
		if w.throttled {
			l.throttle.heard(l.refusedByLane(reply), now)
		}
		l.mu.Unlock()
		if reply.Error.GetAvoid() && now >= l.avoidAt {
			l.avoidAt = now + avoidGap
			l.owner.avoid(l.node)
		}
		switch e := (event{node: l.node, id: reply.Id, reply: reply, lent: got.lent}); {
		case q != nil:
			q.attested(l.node, got.attestation, now)
			q.release()
			got.lent.giveBack()
		case k == nil:
		case got.proviso == nil:
			k.replied(e)
		case k.inquiry == nil:
			k.replied(event{node: l.node, id: reply.Id, unproven: true})
		default:
			k.inquiry.hold(k, e, got.proviso, now)
		}
	}
}

// fail gives back the tries of a connection that has ended. The node stays suspect until it speaks on another.
func (l *link) fail(node *api.Node, cause error) {
	err, refused := errors.AsType[*api.Error](cause)
	if !refused {
		err = api.Errorf(api.Error_UNAVAILABLE, "cannot reach node %s at %s: %v", node.Name, node.Address, cause)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.suspect.Store(true)
	established := l.open.Swap(nil) != nil // Until then, no request is sent.
	for w := range l.owed.all() {
		if w.call != nil {
			w.call.tell(event{node: l.node, id: w.id, lost: err, received: established})
		}
	}
	l.owed = owed{}
	l.hangUp, l.redialAt = nil, time.Now().Add(redialGap)
	l.pinged, l.unheard = false, false
	l.queue = outbox.New()
	if err.Code == api.Error_UNAVAILABLE {
		l.failure = err
	}
}

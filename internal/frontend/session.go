package frontend

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/metrics"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
	"github.com/ledgerline/ledgerline/internal/network/outbox"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// maxNativeBytes is several times the largest record. A longer request is refused undecoded.
	maxNativeBytes = 2<<20 + 4<<10
	// A shorter one than this is decoded without a count of its fields.
	uncountedBytes = 256
	// A longer reply to a read gives way to a refusal if its account has no room. Were it cut off
	// instead, a session that reads too slowly would ask for them all again at once, and never get through.
	smallReplyBytes = 1 << 10
	// A session with more unsent than this is cut off once its account has used up its overdraft.
	backlogBytes = 64 << 10
	// A slow session has slowRequests read, and then waits for slowPause. That is more than refusals are allowed.
	slowRequests, slowPause = 2, time.Millisecond
)

var nativeRequest = new(api.NativeRequest).ProtoReflect().Descriptor()

// session is the connection of a client that routes by itself, so each of its requests goes straight to a shard.
// It comes by a framed connection (framed.go), or by a gRPC stream (native.go). A lane never waits for it.
type session struct {
	host     Host
	requests *metrics.Requests
	memory   *quota.Pool
	throttle *throttle
	caller   auth.Caller
	account  quota.Account
	// gateway marks a node's own client. It names an account in each request, and
	// is never made to wait, since that would hold up all of its callers for one.
	gateway bool
	// refuse notes a refusal in the audit log, and returns it.
	refuse func(*api.Error) *api.Error
	outbox *outbox.Queue
	// enqueue has a reply of some size written into the outbox, where it takes queuedSize.
	enqueue    func(size int, fill func(message []byte))
	queuedSize func(size int) int
	end        context.CancelCauseFunc

	// buffered is charged with the replies that are not yet sent, and a large message that is coming in.
	buffered quota.Reservation
	// queued counts the bytes that have gone into the outbox, and is under its lock.
	queued   int
	inFlight atomic.Int64
	// waitUntil, unless nil, is when the session may be read again.
	waitUntil atomic.Pointer[time.Time]
	// slowUntil, unless nil, is for how long it is read a few requests at a time. A cost that a shard finds
	// is known late, and at full speed thousands more of the same would be on their way by then.
	slowUntil  atomic.Pointer[time.Time]
	slowlyRead int // its reader's
	// gone cancels its requests, and drops their replies.
	gone atomic.Bool

	mu   sync.Mutex
	open map[uint64]*request // by id; of several with one id, the last
	// A gateway's large replies are charged to their own accounts instead, or one of them could fill its outbox.
	unsent  []unsentReply // oldest first
	written int
}

type unsentReply struct {
	// end is what written is once the reply has been.
	end, size int
	memory    *quota.Reservation
}

// request is one that the host has.
type request struct {
	session     *session
	id          uint64
	size        int
	write, full bool
	account     quota.Account
	memory      quota.Reservation
	timer       metrics.Timer
	cancelled   atomic.Bool
}

// welcome readies a session whose caller has been authorized. If it succeeds, the session must leave.
func (s *Server) welcome(ctx context.Context, b *Backend, g *session, clustersMeant ...string) *api.Error {
	for _, meant := range clustersMeant {
		if meant != api.ClusterName(b.Host.View().Cluster) {
			return api.Errorf(api.Error_UNAVAILABLE, "this node belongs to another cluster")
		}
	}
	g.host, g.requests, g.memory, g.throttle = b.Host, b.Requests, s.Memory, &s.throttle
	g.caller, g.account = callerOf(ctx), quota.FromContext(ctx)
	g.refuse = func(err *api.Error) *api.Error { return s.refuse(ctx, err) }
	g.buffered, g.open = s.Memory.For(g.account), map[uint64]*request{}
	return nil
}

// leave frees all that the session holds. Its requests go at their shards' next tick.
func (g *session) leave() {
	g.gone.Store(true)
	g.outbox.Discard()
	g.buffered.Release()
	g.releaseUnsent(0)
}

// noteWritten takes word that more of the outbox is with the kernel.
func (g *session) noteWritten(bytes int) {
	if g.gateway {
		bytes -= g.releaseUnsent(bytes)
	}
	g.buffered.Shrink(bytes)
}

// releaseUnsent returns the size of the large replies that are now written. Once the session has gone, that is all of them.
func (g *session) releaseUnsent(written int) (released int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.written += written
	for len(g.unsent) > 0 && (g.unsent[0].end <= g.written || g.gone.Load()) {
		released += g.unsent[0].size
		g.unsent[0].memory.Release()
		g.unsent = g.unsent[1:]
	}
	return released
}

// receive takes a serialized request, and keeps it: shards point into it. It returns an error if that is malformed.
func (g *session) receive(message []byte) error {
	fields := 0
	if len(message) > uncountedBytes {
		fields = grpcutil.CountFields(message, nativeRequest, maxFields)
	}
	if err := checkSize(len(message), fields); err != nil {
		g.turnAway(idOf(message), len(message), err)
		return nil
	}
	native := &api.NativeRequest{}
	if err := native.UnmarshalVTUnsafe(message); err != nil {
		return err
	}
	g.submit(native, len(message), fields)
	return nil
}

func checkSize(size, fields int) *api.Error {
	switch {
	case size > maxNativeBytes:
		return api.Errorf(api.Error_INVALID, "the request has %d bytes, and a record may have 400 KB at most", size)
	case fields > maxFields:
		return tooManyFields()
	}
	return nil
}

func tooManyFields() *api.Error {
	return api.Errorf(api.Error_INVALID, "the request has over %d fields and elements of lists", maxFields)
}

// idOf returns the id of a request that is not decoded, if that is its first field, as every encoder makes it.
func idOf(message []byte) uint64 {
	const idTag = 1<<3 | byte(protowire.VarintType)
	if len(message) == 0 || message[0] != idTag {
		return 0
	}
	id, _ := protowire.ConsumeVarint(message[1:])
	return id
}

func (g *session) submit(native *api.NativeRequest, size, fields int) {
	req, err := shardRequest(native)
	if req != nil {
		// This is asked anew each time, so that a revoked key is refused before its connections are closed.
		if err = g.caller.CheckNative(g.host.View(), native); err != nil {
			err = g.refuse(err)
		}
	}
	switch {
	case err != nil:
		g.turnAway(native.Id, size, err)
	case req != nil:
		g.start(native, req, size, fields)
	case native.Cancel:
		g.cancel(native.Id)
		g.charge(pingCost + time.Duration(size)*byteCost)
	default:
		g.inFlight.Add(1)
		_ = g.put(&api.NativeReply{Id: native.Id}, 0)
		g.charge(pingCost + time.Duration(size)*byteCost)
	}
}

func (g *session) start(native *api.NativeRequest, req *wire.Request, size, fields int) {
	r := &request{session: g, id: native.Id, size: size, write: native.Write != nil, full: native.Query.GetFull(), account: g.account}
	if g.gateway {
		r.account = quota.Account(native.Account)
	}
	req.Account, r.memory = uint64(r.account), g.memory.For(r.account)
	if !r.memory.Grow(requestBytes + 2*size + fields*fieldBytes) { // A shard makes one copy: a command, or a plan.
		g.turnAway(r.id, size, noMemory())
		return
	}
	g.inFlight.Add(1)
	g.mu.Lock()
	g.open[r.id] = r
	g.mu.Unlock()
	r.timer = g.requests.Start(req)
	g.host.Submit(native.Shard, req, r.abandoned, r.respond)
}

func (g *session) cancel(id uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if r := g.open[id]; r != nil {
		r.cancelled.Store(true)
	}
}

func (r *request) abandoned() bool { return r.cancelled.Load() || r.session.gone.Load() }

func (r *request) respond(reply *wire.Reply) {
	g := r.session
	g.mu.Lock()
	if g.open[r.id] == r {
		delete(g.open, r.id)
	}
	g.mu.Unlock()
	r.memory.Release()
	if g.charge(g.throttle.costOf(r.account, outcome{r.size, r.write, r.full, reply.GetQuery(), reply.Error})) {
		g.slowUntil.Store(new(time.Now().Add(maxWait + burst)))
	}
	r.timer.Stop(g.put(&api.NativeReply{
		Id: r.id, Error: reply.Error, Write: reply.GetWrite(), Get: reply.GetGet(), Scan: reply.GetScan(), Query: reply.GetQuery(),
	}, r.account))
}

// turnAway refuses a request that no shard has seen.
func (g *session) turnAway(id uint64, size int, err *api.Error) {
	g.inFlight.Add(1)
	_ = g.put(&api.NativeReply{Id: id, Error: err}, 0)
	g.charge(refusalOf(size))
}

// charge reports whether a cost has made the session wait.
func (g *session) charge(cost time.Duration) bool {
	if cost == 0 || g.gateway {
		return false
	}
	now := time.Now()
	wait := g.throttle.charge(g.account, cost, now)
	if wait > 0 {
		g.waitUntil.Store(new(now.Add(wait)))
	}
	return wait > 0
}

// takeWait precedes the reading of each request, and returns how long the session must now go unread.
func (g *session) takeWait() time.Duration {
	if g.waitUntil.Load() != nil {
		return time.Until(*g.waitUntil.Swap(nil))
	}
	until := g.slowUntil.Load()
	if until == nil {
		return 0
	}
	if time.Now().After(*until) {
		g.slowUntil.CompareAndSwap(until, nil)
	}
	g.slowlyRead++
	if g.slowlyRead%slowRequests == 0 {
		return slowPause
	}
	return 0
}

// put serializes a reply straight into the next batch, and returns the error that the client is told.
func (g *session) put(reply *api.NativeReply, account quota.Account) *api.Error {
	if g.gone.Load() {
		return reply.Error
	}
	size := reply.SizeVT()
	queued := g.queuedSize(size)
	var own *quota.Reservation
	if size > smallReplyBytes && reply.Write == nil && reply.Error == nil {
		if g.gateway && size > backlogBytes {
			own = new(g.memory.For(account))
		}
		if !cmp.Or(own, &g.buffered).Grow(queued) {
			return g.put(&api.NativeReply{Id: reply.Id, Error: noMemory()}, account)
		}
	} else if !g.buffered.Overdraw(queued) && g.outbox.Bytes() > backlogBytes {
		// The replies are freed at once, since their sender may be stuck.
		g.end(api.Errorf(api.Error_UNAVAILABLE, "the client does not read its replies"))
		g.leave()
		return reply.Error
	}
	g.enqueue(size, func(message []byte) {
		_, _ = reply.MarshalToSizedBufferVT(message) // It cannot fail.
		g.queued += queued
		if own != nil {
			g.holdUntilWritten(own, queued)
		}
		// Under the outbox's lock, so that whoever sees nothing in flight can take this reply.
		g.inFlight.Add(-1)
	})
	return reply.Error
}

func (g *session) holdUntilWritten(memory *quota.Reservation, size int) {
	g.mu.Lock()
	g.unsent = append(g.unsent, unsentReply{g.queued, size, memory})
	g.mu.Unlock()
	g.releaseUnsent(0) // The session may have left meanwhile.
}

// shardRequest returns what a client asks of a shard. For a ping, that is nothing.
func shardRequest(d *api.NativeRequest) (*wire.Request, *api.Error) {
	req := &wire.Request{CatalogVersion: d.CatalogVersion, TimeoutMs: d.TimeoutMs, Forward: d.Forward}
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

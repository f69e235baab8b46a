package native

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/frontend/metrics"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/network/outbox"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/sys/warm"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// A shorter request than this is decoded without a count of its fields.
	uncountedBytes = 256
	// A longer reply to a read gives way to a refusal if its account has no room. Were it cut off
	// instead, a session that reads too slowly would ask for them all again at once, and never get through.
	smallReplyBytes = 1 << 10
	// So many bytes of unsent replies count as part of the connection, like its read buffer, and are not charged.
	// Most replies thus never take the lock of the node's pool, which all lanes share.
	freeReplyBytes = 8 << 10
	// A session with more unsent than this is cut off once its account has used up its overdraft.
	backlogBytes = 64 << 10
	// A slow session has at most slowRequests read in each slowPause. That is more than refusals are allowed.
	// To pause and resume a session costs the node more than many requests do, so the pauses are few and long.
	slowRequests, slowPause = 32, 16 * time.Millisecond
	// A longer request for an attestation is taken for a ping. So many are charged at once.
	attestBytes, attestBatch = 64, 64
)

var nativeRequest = new(api.NativeRequest).ProtoReflect().Descriptor()

// session is one client's connection. A lane never waits for it.
type session struct {
	Config
	outbox *outbox.Queue
	// flushSoon has the lane of a shard write the outbox.
	flushSoon func(from api.ShardID)
	end       context.CancelCauseFunc

	// buffered is charged with the replies that are not yet sent, and a large message that is coming in.
	buffered quota.Reservation
	// uncharged counts the bytes of those replies that are free.
	uncharged atomic.Int64
	// arrival is charged with such a message instead, if that has to wait. It is the reader's.
	arrival arrival
	// decoded is the request that the reader is submitting. Only its operation may be kept.
	decoded api.NativeRequest
	// queued counts the bytes that have gone into the outbox, and is under its lock.
	queued int
	// waitUntil, unless nil, is when the session may be read again.
	waitUntil atomic.Pointer[time.Time]
	// slowUntil, unless nil, is for how long it is read a few requests at a time. A cost that a shard finds
	// is known late, and at full speed thousands more of the same would be on their way by then.
	slowUntil atomic.Pointer[time.Time]
	// A slow session has had batchRead requests read since batchBegan. Both are its reader's.
	batchRead  int
	batchBegan time.Time
	// These are its reader's too. attested says that the present read has answered a request for an attestation.
	attestations int
	attested     bool
	// gone cancels its requests, and drops their replies.
	gone atomic.Bool

	// parts is the memory of the session and of its connection.
	parts *warm.List

	mu   sync.Mutex
	open openRequests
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
	session                 *session
	id                      uint64
	shard                   api.ShardID
	size                    int
	write, onlyChecks, full bool
	account                 quota.Account
	memory                  quota.Reservation
	// arrived, unless nil, was charged with its message as that came in.
	arrived   *quota.Reservation
	timer     metrics.Timer
	cancelled atomic.Bool
}

// A request's memory is used again once it has been answered. The host then calls neither of its functions any more.
type pooledRequest struct {
	request
	// These are made once, since each would otherwise be an allocation.
	onAsked func() bool
	onReply func(*wire.Reply)
}

var spareRequests sync.Pool

func newRequest() *pooledRequest {
	r, _ := spareRequests.Get().(*pooledRequest)
	if r == nil {
		r = &pooledRequest{}
		r.onAsked, r.onReply = r.abandoned, r.respondAndRecycle
	}
	return r
}

func (r *pooledRequest) respondAndRecycle(reply *wire.Reply) {
	r.respond(reply)
	r.request = request{} // Whoever has wrongly kept it finds no session, and panics.
	spareRequests.Put(r)
}

func newSession(cfg Config, out *outbox.Queue, flushSoon func(api.ShardID), end context.CancelCauseFunc) *session {
	return &session{
		Config: cfg, outbox: out, flushSoon: flushSoon, end: end, buffered: cfg.Memory.For(cfg.Account), parts: &warm.List{},
	}
}

// leave frees all that the session holds. Its requests go at their shards' next tick.
func (s *session) leave() {
	s.gone.Store(true)
	s.outbox.Discard()
	s.buffered.Release()
	s.releaseUnsent(0)
}

// noteWritten is told that more of the outbox is with the kernel.
func (s *session) noteWritten(bytes int) {
	bytes -= s.releaseUnsent(bytes)
	free := min(bytes, int(s.uncharged.Load())) // It has one caller at a time, and the others only add to this.
	if s.uncharged.Add(int64(-free)); bytes > free {
		s.buffered.Shrink(bytes - free)
	}
}

// releaseUnsent returns the size of the large replies that are now written. Once the session has gone, that is all of them.
func (s *session) releaseUnsent(written int) (released int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.written += written
	for len(s.unsent) > 0 && (s.unsent[0].end <= s.written || s.gone.Load()) {
		released += s.unsent[0].size
		s.unsent[0].memory.Release()
		s.unsent = s.unsent[1:]
	}
	return released
}

// receive takes a serialized request, and keeps it: shards point into it. It returns an error if that is malformed.
func (s *session) receive(message []byte) error {
	s.batchRead++
	fields, refusal := 0, limits.CheckSize(len(message))
	if refusal == nil && len(message) > uncountedBytes {
		fields, refusal = limits.CountFields(message, nativeRequest)
	}
	if refusal != nil {
		s.turnAway(idOf(message), len(message), refusal)
		return nil
	}
	native := &s.decoded
	defer func() { *native = api.NativeRequest{} }()
	if err := native.UnmarshalVTUnsafe(message); err != nil {
		return err
	}
	s.submit(native, len(message), fields)
	return nil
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

func (s *session) submit(native *api.NativeRequest, size, fields int) {
	req, err := wire.FromNative(native)
	if req != nil {
		// This is asked anew each time, so that a revoked key is refused before its connections are closed.
		err = s.Caller.CheckNative(s.Host.View(), native)
		if err != nil {
			err = s.Refuse(err)
		} else if s.KeysUnconfirmed != nil && s.KeysUnconfirmed() {
			err = api.Errorf(api.Error_NOT_LEADER, "this node is finding out which credentials are valid")
		} else {
			err = s.checkRate(native.Shard, req)
		}
	}
	switch {
	case err != nil:
		s.turnAway(native.Id, size, err)
	case req != nil:
		s.start(native, req, size, fields)
	case native.Cancel:
		s.cancel(native.Id)
		s.charge(limits.PingCost(size))
	case native.Attest != nil && size <= attestBytes:
		s.attest(native)
	default:
		_ = s.put(&api.NativeReply{Id: native.Id}, 0, 0)
		s.charge(limits.PingCost(size))
	}
}

// attest answers straight from the socket. Every lookup brings such a request, so they cost far less than pings, and are charged in batches.
func (s *session) attest(native *api.NativeRequest) {
	_ = s.put(&api.NativeReply{Id: native.Id, Attestation: s.Host.Attest(native.Attest)}, 0, 0)
	s.attested = true
	if s.attestations++; s.attestations%attestBatch == 0 {
		s.charge(attestBatch * limits.AttestCost)
	}
}

func (s *session) start(native *api.NativeRequest, req *wire.Request, size, fields int) {
	var auditing context.Context
	if s.Exported != nil {
		auditing = s.Exported(auth.NativeExports(s.Host.View(), native))
	}
	r := newRequest()
	r.session, r.id, r.shard, r.size, r.account = s, native.Id, native.Shard, size, s.Account
	r.write, r.full = native.Writes() || native.Load != nil, native.Query.GetFull()
	r.onlyChecks = auth.OnlyChecks(native.Transact)
	if s.Gateway {
		r.account = quota.Account(native.Account)
	}
	req.Account, r.memory = uint64(r.account), s.Memory.For(r.account)
	turn, ok := r.reserve(fields)
	if !ok {
		r.release()
		s.turnAway(r.id, size, limits.NoMemory())
		return
	}
	s.mu.Lock()
	s.open.add(&r.request)
	s.mu.Unlock()
	id := native.Shard
	r.timer = s.Requests.Start(req)
	if turn == nil && auditing == nil {
		s.Host.Submit(id, req, r.onAsked, r.onReply)
		return
	}
	// The turn points to this request's reservation, so it is not used again.
	submit := func(granted bool) {
		if granted {
			s.Host.Submit(id, req, r.abandoned, r.respond)
		} else {
			r.respond(&wire.Reply{Error: limits.NoMemory()})
		}
	}
	inTurn := func() {
		if turn == nil {
			submit(true)
		} else {
			turn.Then(submit)
		}
	}
	if auditing == nil {
		inTurn()
	} else {
		context.AfterFunc(auditing, inTurn)
	}
}

func (r *request) reserve(fields int) (_ *quota.Turn, ok bool) {
	a := r.session.arrival
	if a.memory == nil {
		return limits.ReserveAtShard(&r.memory, r.size, fields)
	}
	if r.arrived, r.session.arrival = a.memory, (arrival{}); a.turn != nil {
		a.turn.Arrived(r.size)
	}
	return a.turn, r.memory.Grow(limits.AtShard(0, fields))
}

func (r *request) release() {
	if r.memory.Release(); r.arrived != nil {
		r.arrived.Release()
	}
}

func (s *session) cancel(id uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r := s.open.find(id); r != nil {
		r.cancelled.Store(true)
	}
}

func (r *request) abandoned() bool { return r.cancelled.Load() || r.session.gone.Load() }

func (r *request) respond(reply *wire.Reply) {
	s := r.session
	s.parts.Fetch()
	s.mu.Lock()
	s.open.remove(r)
	s.mu.Unlock()
	r.release()
	if !s.Caller.Trusted && (!r.write || r.onlyChecks || auth.ShowsRecords(reply.Error)) { // Its key may have ended while the read waited.
		if _, ended := s.Caller.Rights(s.Host.View()); ended != nil {
			reply = &wire.Reply{Error: ended}
		}
	}
	outcome := limits.Outcome{Size: r.size, Write: r.write, Full: r.full, Page: reply.GetQuery(), Err: reply.Error}
	waits := s.charge(s.Throttle.CostOf(r.account, outcome))
	if waits {
		s.slowUntil.Store(new(time.Now().Add(limits.MaxDebt)))
	}
	r.timer.Stop(s.put(new(reply.Native(r.id)), r.shard, r.account))
}

// turnAway refuses a request that no shard has seen.
func (s *session) turnAway(id uint64, size int, err *api.Error) {
	_ = s.put(&api.NativeReply{Id: id, Error: err}, 0, 0)
	if s.charge(limits.RefusalCost(size)) {
		s.waitAtLeast(slowPause)
	}
}

// waitAtLeast keeps a session that is at its limit from being paused anew for each refusal.
// Its account recovers meanwhile, so its rate is the same.
func (s *session) waitAtLeast(wait time.Duration) {
	until := time.Now().Add(wait)
	if set := s.waitUntil.Load(); set == nil || set.Before(until) {
		s.waitUntil.Store(&until)
	}
}

// charge reports whether a cost has made the session wait.
func (s *session) charge(cost time.Duration) bool {
	if cost == 0 || s.Gateway {
		return false
	}
	now := time.Now()
	wait := s.Throttle.Charge(s.Account, cost, now)
	if wait > 0 {
		s.waitUntil.Store(new(now.Add(wait)))
	}
	return wait > 0
}

// takeWait precedes the reading of each request, and returns how long the session must now go unread.
func (s *session) takeWait() time.Duration {
	if s.waitUntil.Load() != nil {
		if wait := time.Until(*s.waitUntil.Swap(nil)); wait > 0 {
			return wait
		}
	}
	until := s.slowUntil.Load()
	if until == nil {
		return 0
	}
	now := time.Now()
	if now.After(*until) {
		s.slowUntil.CompareAndSwap(until, nil)
	}
	if s.batchRead >= slowRequests {
		s.batchRead = 0
		if wait := s.batchBegan.Add(slowPause).Sub(now); wait > 0 {
			return wait
		}
	}
	if s.batchRead == 0 {
		s.batchBegan = now
	}
	return 0
}

// maxReplyCharge is within an account's share of the smallest node. The changes of one transaction can be more, and
// must still reach their reader.
const maxReplyCharge = 12 << 20

// put serializes a reply straight into the next batch, and returns the error that the client is told.
func (s *session) put(reply *api.NativeReply, from api.ShardID, account quota.Account) *api.Error {
	if s.gone.Load() {
		return reply.Error
	}
	size := reply.SizeVT()
	queued := framed.Size(size)
	var own *quota.Reservation
	apart := queued // what own holds in place of the session
	switch refusable := size > smallReplyBytes && !reply.AnswersWrite() && reply.Error == nil || limits.IsLargeRefusal(reply.Error); {
	case refusable && s.Gateway && size > backlogBytes:
		if own = new(s.Memory.For(account)); !own.GrowWork(min(queued, maxReplyCharge)) {
			return s.put(&api.NativeReply{Id: reply.Id, Error: limits.NoMemory()}, from, account)
		}
	case refusable:
		if s.reserveReply(queued) {
			break
		}
		if own = s.buffered.Another(); !own.GrowWork(min(queued, maxReplyCharge)) {
			return s.put(&api.NativeReply{Id: reply.Id, Error: limits.NoMemory()}, from, account)
		}
		// The reply counts against its account as well, so a client that keeps the loan by not reading is seen to hoard.
		s.buffered.Overdraw(queued)
		apart = 0
	case !s.chargeReply(queued) && s.outbox.Bytes() > backlogBytes:
		// The replies are freed at once, since their sender may be stuck.
		s.end(api.Errorf(api.Error_UNAVAILABLE, "the client does not read its replies"))
		s.leave()
		return reply.Error
	}
	framed.Put(s.outbox, size, func(message []byte) {
		_, _ = reply.MarshalToSizedBufferVT(message) // It cannot fail.
		s.queued += queued
		if own != nil {
			s.holdUntilWritten(own, apart)
		}
	})
	s.flushSoon(from)
	return reply.Error
}

// reserveReply counts a reply in, unless its account has no room.
func (s *session) reserveReply(bytes int) bool {
	reserved := s.takeFree(bytes) || s.buffered.Grow(min(bytes, maxReplyCharge))
	if reserved && bytes > maxReplyCharge {
		s.buffered.Overdraw(bytes - maxReplyCharge)
	}
	return reserved
}

// chargeReply counts a reply in, and reports false if its account has used up its overdraft.
func (s *session) chargeReply(bytes int) bool { return s.takeFree(bytes) || s.buffered.Overdraw(bytes) }

func (s *session) takeFree(bytes int) bool {
	before := s.uncharged.Load()
	return before+int64(bytes) <= freeReplyBytes && s.uncharged.CompareAndSwap(before, before+int64(bytes))
}

func (s *session) holdUntilWritten(memory *quota.Reservation, size int) {
	s.mu.Lock()
	s.unsent = append(s.unsent, unsentReply{s.queued, size, memory})
	s.mu.Unlock()
	s.releaseUnsent(0) // The session may have left meanwhile.
}

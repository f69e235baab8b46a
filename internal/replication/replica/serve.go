package replica

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/replication/usage"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
	"github.com/ledgerline/ledgerline/internal/sys/warm"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// maxOpen bounds a replica's unanswered requests, and with them every list
	// of waiters in its Leader. Clients share these places by the rule of package quota.
	maxOpen = 8192
	// An index shard has so many more for its sources' changes and marks. If queries could crowd those out, it
	// would fall behind and check every row, so that it stayed full. See journal/indexes/hot-merchant.md.
	placesForSources = maxOpen / 2
	// A replica that knows no leader holds a request for this long. Then the
	// caller had better ask elsewhere: this replica may be the one cut off.
	maxPark = 300 * time.Millisecond
)

// requests are those that a replica has taken. Answered ones are swept out at each tick.
type requests struct {
	served   []*shard.Request // given to the Leader, or made up by the shard
	followed []*shard.Request // given to the Reader, or being prefetched
	parked   []parked         // waiting for an election
	// cancelled holds the calls of other shards that the next sweep is to end.
	cancelled map[callID]bool
	places    map[uint64]int // how many of them each account has, or nil
	watchers  *usage.Watchers
}

type callID struct {
	from   shard.Address
	number uint64
}

type parked struct {
	*shard.Request
	since, until time.Duration
}

// Serve takes a request for a shard.
func (s *Set) Serve(id api.ShardID, req *shard.Request) {
	if r := s.byShard[id]; r != nil {
		warm.Object(r)
		done := false
		defer r.noteCrash(&done)
		r.raftParts.Fetch()
		r.shardParts.Fetch()
		r.wake()
		r.doubtLeader()
		r.asked = r.asked || showsUse(req.Request)
		if t := r.term; t != nil && t.slept {
			t.slept = false
			t.leader.Tick()
		}
		if (r.dirty || r.raft.Fast()) && r.raft.Commit() > r.applied.Index {
			r.flush() // A read must wait for what has committed, and need not for the end of the turn.
		}
		r.watch(req)
		s.Meter.Serve(id, req, func() {
			if !r.prefetch(req) {
				r.serve(req)
			}
		})
		done = true
		return
	}
	view := s.View()
	if sh := view.Shard(id); sh != nil || view.Version < req.CatalogVersion {
		req.Fail(NotLeader(id, sh.GetPreferredLeader()))
	} else {
		req.Fail(api.Errorf(api.Error_SHARD_GONE, "shard %d no longer exists", id))
	}
}

// watch has the waits of a client's request counted.
func (r *replica) watch(req *shard.Request) {
	if !req.Timeline.Kept() {
		return
	}
	if r.watchers == nil {
		r.watchers = r.set.Meter.WatchersOf(r.shard)
	}
	r.watchers.Watch(r.shard, req)
}

func (r *replica) serve(req *shard.Request) {
	if r.set.Judge != nil {
		if refusal := r.set.Judge(req.Request); refusal != nil {
			req.Fail(refusal)
			return
		}
	}
	if refusal := r.checkFormat(req.Request); refusal != nil {
		req.Fail(refusal)
		return
	}
	if !r.takePlace(req) {
		req.Fail(shard.Overloaded(r.set.Lane, req.Class(), cause.ShardRequests, "shard %d has too many requests waiting", r.shard))
		return
	}
	if r.term == nil {
		req.Leader = r.nodeOf(r.leader)
	}
	switch {
	case req.GetListPending() != nil:
		pending{r}.list(req)
	case r.inquiry.leadsAlone():
		req.Fail(NotLeader(r.shard, 0))
	case r.disputed() && r.term != nil && r.term.leader != nil && req.GetCheckReplicas() == nil:
		req.Fail(api.Errorf(api.Error_UNAVAILABLE, "the replicas of shard %d differ, and none is known to be right: see `ledgerline status`", r.shard))
	case r.term != nil && r.term.leader != nil:
		r.served = append(r.served, req)
		r.term.serve(req)
		r.dropIfAnswered(req)
	case r.term != nil && r.term.readsAtStandstill(req):
		r.served = append(r.served, req)
		r.term.serveAtStandstill(req)
	case !r.normal():
		req.Fail(NotLeader(r.shard, 0))
	case r.term == nil && r.avoided():
		refusal := NotLeader(r.shard, req.Leader)
		refusal.Avoid = true
		req.Fail(refusal)
	case !r.disputed() && r.reader.Read(req):
		r.followed = append(r.followed, req)
	case r.leader != 0 && r.leader != r.id:
		req.Fail(NotLeader(r.shard, req.Leader))
	default:
		req.Timeline.Await(shard.AwaitsLeader, r.set.Lane)
		r.parked = append(r.parked, parked{req, r.set.Lane.Now(), min(req.Deadline, r.set.Lane.Now()+maxPark)})
	}
	r.expireSoon(req, r.set.Lane.Now())
}

// dropIfAnswered forgets a request that was answered at once, as most are. By the next sweep it would have left the
// processor's caches.
func (r *requests) dropIfAnswered(req *shard.Request) {
	if last := len(r.served) - 1; req.Answered() && last >= 0 && r.served[last] == req && r.places == nil {
		r.served[last], r.served = nil, r.served[:last]
	}
}

// avoided reports whether a follower's callers are better off elsewhere: its node is sick and it knows a leader,
// or its node is in touch with no peer. It may still know a leader then, over a link that works one way.
func (r *replica) avoided() bool {
	return r.set.CutOff() || r.leader != 0 && r.set.Peer(r.set.Self).Sick && !r.set.Peer(r.nodeOf(r.leader)).Down
}

// serve passes on all but the requests that concern Raft itself.
func (t *term) serve(req *shard.Request) {
	invariant.Check(!failpoint.SkipAt("serve", uint32(t.r.shard)), "a test has not broken this shard")
	t.r.countLoad(req.Request)
	if req.GetTransact() != nil || req.GetTransactGet() != nil {
		req.Timeline.Await(shard.AwaitsShards, t.r.set.Lane) // Each of them does its part under a request of its own.
	}
	switch {
	case req.GetCheckReplicas() != nil:
		t.checker.Serve(req)
	case bringsWrites(req.Request):
		if refusal := t.refuseWrite(req); refusal != nil {
			req.Fail(refusal)
			return
		}
		t.r.set.countTransaction(req)
		t.leader.Serve(req)
	default:
		t.leader.Serve(req)
	}
}

func (r *replica) releaseParked() {
	waiting := r.parked
	r.parked = nil
	for _, p := range waiting {
		if !p.Answered() {
			r.set.Lane.Causes().Wait(p.Class(), cause.NoLeader, r.set.Lane.Now()-p.since)
			r.serve(p.Request)
		}
	}
}

// takePlace counts a request in, if there is room for it.
func (r *replica) takePlace(req *shard.Request) bool {
	feedsIndex := req.GetFeed() != nil || req.GetIntent().GetMark()
	if spare := feedsIndex && r.open() < maxOpen+placesForSources; !spare && !r.hasPlaces(req.Account, 1) {
		if !r.worthSweeping() {
			return false
		}
		r.sweep()
		if !r.hasPlaces(req.Account, maxOpen/8) {
			return false
		}
	}
	r.countPlace(req)
	return true
}

// hasPlaces leaves the last places to the calls between shards, which have no account.
func (r *requests) hasPlaces(account uint64, n int) bool {
	free := maxOpen - r.open()
	return account == 0 && n <= free || quota.Fits(r.open(), n, free) || quota.Fits(r.placesOf(account), n, free)
}

// placesOf is needed only while most places are taken, so nothing is counted until it is first asked after a sweep.
func (r *requests) placesOf(account uint64) int {
	if r.places == nil {
		r.places = map[uint64]int{}
		for _, req := range slices.Concat(r.served, r.followed) {
			r.countPlace(req)
		}
		for _, p := range r.parked {
			r.countPlace(p.Request)
		}
	}
	return r.places[account]
}

func (r *requests) countPlace(req *shard.Request) {
	if r.places != nil && req.Account != 0 {
		r.places[req.Account]++
	}
}

// worthSweeping keeps a full shard from going through all its requests for each one that it refuses.
func (r *replica) worthSweeping() bool {
	return len(r.served) > 0 && r.served[0].Answered() || len(r.followed) > 0 && r.followed[0].Answered()
}

// sweep forgets the answered requests, and those whose callers have gone.
func (r *replica) sweep() {
	r.places = nil
	r.served = slices.DeleteFunc(r.served, r.ended)
	r.followed = slices.DeleteFunc(r.followed, r.ended)
	r.parked = slices.DeleteFunc(r.parked, func(p parked) bool { return r.ended(p.Request) })
	r.cancelled = nil
}

// cancel is told that another shard no longer waits for an answer.
func (r *requests) cancel(from shard.Address, call uint64) {
	if r.open() == 0 || len(r.cancelled) >= maxOpen {
		return
	}
	if r.cancelled == nil {
		r.cancelled = map[callID]bool{}
	}
	r.cancelled[callID{from, call}] = true
}

// ended answers a request that has been cancelled, and reports whether the request is answered now.
func (r *replica) ended(req *shard.Request) bool {
	switch {
	case req.Answered():
	case !req.Abandoned() && !r.cancelled[callID{req.From, req.Call}]:
	case req.Writes():
		req.Fail(outcomeUnknown(r.shard))
	default:
		req.Fail(api.Errorf(api.Error_UNAVAILABLE, "the request was cancelled"))
	}
	return req.Answered()
}

func (r *requests) open() int { return len(r.served) + len(r.followed) + len(r.parked) }

func (r *replica) expireRequests(now time.Duration) {
	r.sweep()
	for _, p := range r.parked {
		if now >= p.until {
			r.set.Lane.Causes().Wait(p.Class(), cause.NoLeader, now-p.since)
			r.set.Lane.Causes().Refuse(p.Class(), cause.NoLeader)
			p.Fail(NotLeader(r.shard, 0))
		}
	}
	for _, req := range r.served {
		r.expireSoon(req, now)
	}
	for _, req := range r.followed {
		r.expireSoon(req, now)
	}
}

// expireSoon sets a timer for a deadline that falls before the next tick.
// Nearly all requests are answered long before, and never cost one.
func (r *replica) expireSoon(req *shard.Request, now time.Duration) {
	if req.Deadline-now > shard.TickInterval || req.Answered() {
		return
	}
	r.set.Lane.After(req.Deadline-now, func() {
		if req.Answered() {
			return
		}
		r.set.Lane.Causes().Refuse(req.Class(), cause.TimedOut)
		switch {
		case req.Proposed:
			req.Fail(outcomeUnknown(r.shard))
		case req.Late != nil:
			req.Fail(req.Late())
		default:
			req.Fail(api.Errorf(api.Error_UNAVAILABLE, "shard %d could not answer in time; try again", r.shard))
		}
	})
}

// dismissServed answers what a Leader leaves behind.
func (r *replica) dismissServed() {
	for _, req := range r.served {
		switch {
		case req.Answered():
		case req.Proposed:
			req.Fail(outcomeUnknown(r.shard))
		default:
			req.Fail(NotLeader(r.shard, 0))
		}
	}
	r.served = nil
}

func (r *replica) dismissAll() {
	r.served = append(r.served, r.followed...)
	for _, p := range r.parked {
		r.served = append(r.served, p.Request)
	}
	r.dismissServed()
}

// NotLeader sends a caller on to a shard's leader.
func NotLeader(id api.ShardID, leader api.NodeID) *api.Error {
	err := api.Errorf(api.Error_NOT_LEADER, "this node does not lead shard %d", id)
	err.Leader = leader
	return err
}

func outcomeUnknown(id api.ShardID) *api.Error {
	return api.Errorf(api.Error_OUTCOME_UNKNOWN, "shard %d has not decided the write; retry it with the same request id", id)
}

// env is a shard.Env whose callbacks stop once it is no longer current.
type env struct {
	r       *replica
	current func() bool
}

// resume reports whether a callback may run, and wakes the replica for whatever that leads to.
func (e env) resume() bool {
	current := e.current()
	if current {
		e.r.wake()
	}
	return current
}

func (e env) Now() time.Duration   { return e.r.set.Lane.Now() }
func (e env) Wall() time.Time      { return e.r.set.Lane.Wall() }
func (e env) Rand() *rand.Rand     { return e.r.set.Lane.Rand() }
func (e env) Log() *slog.Logger    { return e.r.logger }
func (e env) View() *topology.View { return e.r.set.View() }

func (e env) ClockDispute() time.Duration { return e.r.set.ClockDispute() }
func (e env) ClusterTime() time.Time      { return e.r.set.ClusterTime() }

func (e env) Adopt(req *shard.Request) { e.r.served = append(e.r.served, req) }

func (e env) gate() *sched.Gate {
	return e.r.set.Lane.Gates.Of(uint64(e.View().Shard(e.r.shard).GetTable()))
}

func (e env) FanOut(req *shard.Request, rows int, work func()) {
	gate := e.gate()
	req.Timeline.Await(shard.AwaitsShards, e.r.set.Lane)
	gate.Join(req.AtGate(e, rows, func(hold sched.Hold) {
		if req.Answered() {
			e.resumeWith(req, work)
			gate.Release(hold)
			return
		}
		e.Share(req, func() { // If the term ends first, the hold lapses.
			work()
			gate.Release(hold)
		})
	}))
}

func (e env) Share(req *shard.Request, work func()) {
	share, link := &e.r.set.Lane.Reads, uint32(req.From.Node)
	if req.Writes() {
		share = &e.r.set.Lane.Writes
	}
	if !share.Try(link, func() { e.resumeWith(req, work) }) {
		req.Timeline.Await(shard.AwaitsLane, e.r.set.Lane)
		share.Queue(sched.Job{Account: req.Account, Link: link, Request: req, Run: func() { e.resumeWith(req, work) }})
	}
}

// resumeWith gives the work what was prefetched for its request, which may have waited for its turn or its tokens.
func (e env) resumeWith(req *shard.Request, work func()) {
	switch {
	case !e.resume():
	case req.Prefetched != nil:
		e.Charge(req, func() { req.Prefetched.Use(work) })
	default:
		e.Charge(req, work)
	}
}

func (e env) Charge(req *shard.Request, work func()) {
	e.r.guard(func() { e.r.set.Meter.Resume(e.r.shard, req, work) })
}

func (e env) After(d time.Duration, f func()) {
	e.r.set.Lane.After(d, func() {
		if e.resume() {
			e.r.guard(f)
		}
	})
}

func (e env) Call(to api.ShardID, req *wire.Request, timeout time.Duration, done func(*wire.Reply)) {
	if req.GetFetch() != nil || req.GetAggregate() != nil {
		e.r.set.Counters.Fetches.Add(1)
	}
	e.r.countLoad(req)
	e.r.set.Caller.Call(e.r.shard, to, req, timeout, func(reply *wire.Reply) {
		if e.resume() {
			e.r.guard(func() { done(reply) })
		}
	})
}

func (e env) CallFor(parent *shard.Request, to api.ShardID, req *wire.Request, timeout time.Duration, done func(*wire.Reply)) {
	if req.GetRead() != nil {
		e.r.set.Counters.BaseReads.Add(1)
	}
	e.r.countLoad(req)
	parent.Timeline.Await(shard.AwaitsShards, e.r.set.Lane)
	gate, hold := e.gate(), sched.Hold{}
	if !e.r.set.Caller.IsOut(to) { // A call that only waits for a leader is no load.
		hold = gate.Hold(req.Rows())
	}
	e.r.set.Caller.CallFor(parent, e.r.shard, to, req, timeout, func(reply *wire.Reply) {
		gate.Release(hold)
		if e.resume() {
			e.Charge(parent, func() { done(reply) })
		}
	})
}

func (e env) Tell(to shard.Address, req *wire.Request) {
	e.r.countLoad(req)
	out := &e.r.set.scratch.told
	if to.Node == e.r.set.Self { // For any other node it is encoded at once.
		out, req = &told{}, req.CloneVT()
	}
	out.body.Request, out.envelope.Body = req, &out.body
	out.envelope.ToShard, out.envelope.FromShard = to.Shard, e.r.shard
	e.r.set.Send(to.Node, &out.envelope)
	e.r.set.scratch.told.body.Request = nil
}

// told is the envelope of a request that gets no answer.
type told struct {
	envelope wire.Envelope
	body     wire.Envelope_Request
}

func (e env) Causes() *cause.Counter { return e.r.set.Lane.Causes() }

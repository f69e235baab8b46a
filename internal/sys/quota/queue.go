package quota

import (
	"context"
	"maps"
	"slices"
)

// With more accounts than there is room for large requests, an equal share holds none, and what is given back would go to
// whoever asks most often. So the large requests of small accounts may fill only half of a pool. Beyond that they take
// turns at a reserve, by start-time fair queueing: the next is of the account that has had least, in bytes and time.
//
// A message is read while it waits, and gets its turn only once it is whole. So a sender that stalls holds up nobody. It keeps
// only its place in the lobby, and when that is full, the request that would be served last is refused.

// Stage names a queue. A request that has a turn may wait only at a later stage, also on another node, so no waits form a cycle.
type Stage int

const (
	// Body is where an HTTP or gRPC call waits before its message is decoded.
	Body Stage = iota
	// Shard is where a request waits before its shard gets it.
	Shard
	// Reply is where an HTTP or gRPC call waits before its reply is serialized.
	Reply
	stages
)

const (
	// Each queue's reserve is the pool's capacity, divided by this.
	reserveDivisor = 4
	// A request waits for so many ticks at most. That outlasts a turn that is hoarded.
	waitTicks = 2 * hoardTicks
	// A turn counts as if it were held for this part of a tick, and for each whole tick that it lasts.
	grantDivisor = 4
	// maxWaiters bounds the work of choosing among them.
	maxWaiters = 1024
)

// lobbyQuarters is what those who wait may hold, in quarters of the capacity.
var lobbyQuarters = [stages]int{Body: 4, Shard: 3, Reply: 1}

type queue struct {
	reserve, lobby   int
	holders, waiters []*Turn // oldest first
	used, waiting    int
	// had is the service that each account has had, and now what the last to get a turn had then. An account with less than that is left out.
	had map[Account]int
	now int
}

// Turn is a request's place in a queue. It lasts until its reservation is released.
type Turn struct {
	decided context.Context
	decide  context.CancelFunc
	granted bool // once it is decided

	// These are under the pool's lock.
	queue         *queue
	owner         *Reservation
	size, waiting int
	ticks         int
	// abort is nil once the message is whole.
	abort func()
	// atShard says that it is not the caller who makes it last.
	atShard bool
	// wanted is nil until Wanted is called.
	wanted chan struct{}
}

// WithQueues lets a new pool's large requests wait for their turns. It must then be ticked.
func (p *Pool) WithQueues() *Pool {
	p.loans = loans{to: map[Account]*Reservation{}, lately: map[Account]bool{}}
	for _, quarters := range lobbyQuarters {
		p.queues = append(p.queues, &queue{reserve: p.capacity / reserveDivisor, lobby: p.capacity / 4 * quarters, had: map[Account]int{}})
	}
	return p
}

// GrowLarge is Grow for the message of a large request, once for each reservation. If it returns a turn, the n bytes
// may be used only once that is granted. Until then the request holds `waiting` bytes.
func (r *Reservation) GrowLarge(stage Stage, n, waiting int) (pending *Turn, ok bool) {
	return r.growLarge(stage, &Turn{size: n, waiting: waiting})
}

// GrowArriving is GrowLarge for a message that is yet to be read. If its turn is refused before Arrived, abort must end the reading.
func (r *Reservation) GrowArriving(stage Stage, n, waiting int, abort func()) (pending *Turn, ok bool) {
	return r.growLarge(stage, &Turn{size: n, waiting: waiting, abort: abort})
}

// Arrived says that the message is whole, and holds no more than so much.
func (t *Turn) Arrived(waiting int) {
	t.owner.pool.mu.Lock()
	defer t.owner.pool.mu.Unlock()
	if t.decided.Err() == nil {
		freed := max(t.waiting-waiting, 0)
		t.waiting, t.queue.waiting, t.abort, t.ticks = t.waiting-freed, t.queue.waiting-freed, nil, 0
		t.queue.advance(nil)
	}
}

func (r *Reservation) growLarge(stage Stage, turn *Turn) (pending *Turn, ok bool) {
	p := r.pool
	if p == nil {
		return nil, true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	// A call's own request must not keep its reply from a turn, or that might never fit.
	own := 0
	if stage == Reply && !r.released {
		own = r.size
		if earlier := r.turn; earlier != nil && earlier.granted && p.held[r.account]-own <= p.capacity/wantDivisor && !p.fits(r.account, turn.size) {
			earlier.queue.leave(earlier)
			r.turn, turn.size = nil, turn.size+earlier.size
		}
	}
	if !r.wouldQueue(turn.size, own) {
		return nil, r.grow(turn.size)
	}
	q := p.queues[stage]
	turn.queue, turn.owner, turn.atShard = q, r, stage == Shard
	turn.decided, turn.decide = context.WithCancel(context.Background())
	r.turn, q.waiters, q.waiting = turn, append(q.waiters, turn), q.waiting+turn.waiting
	q.advance(turn)
	if turn.decided.Err() != nil {
		return nil, turn.granted
	}
	return turn, true
}

// SetAtShard says whether a call waits for its shard. It does not hoard its turn meanwhile: the shard may have no leader.
func (r *Reservation) SetAtShard(atShard bool) {
	if r.pool == nil {
		return
	}
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	if r.turn != nil {
		r.turn.atShard = atShard
	}
}

// Wanted has a signal at each tick at which others wait for a call's turn, and the pool has no room for it either. The call
// must then end if its shard is out of service, since it would keep the turn until its deadline. Without a turn it is nil.
func (r *Reservation) Wanted() <-chan struct{} {
	if r.pool == nil {
		return nil
	}
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	if r.turn == nil {
		return nil
	}
	if r.turn.wanted == nil {
		r.turn.wanted = make(chan struct{}, 1)
	}
	return r.turn.wanted
}

// WouldQueue reports whether GrowLarge would take a turn for so much now.
func (r *Reservation) WouldQueue(n int) bool {
	if r.pool == nil {
		return false
	}
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	return r.wouldQueue(n, 0)
}

func (r *Reservation) wouldQueue(n, own int) bool {
	p := r.pool
	small := p.held[r.account]-own <= p.capacity/wantDivisor
	return p.queues != nil && !r.released && r.turn == nil && small && (p.used+n > p.capacity/2 || !p.fits(r.account, n))
}

// Wait reports whether the turn was granted before the context ended.
func (t *Turn) Wait(ctx context.Context) bool {
	select {
	case <-t.decided.Done():
		return t.granted
	case <-ctx.Done():
		return false
	}
}

// Then calls f in a goroutine of its own once the turn is decided.
func (t *Turn) Then(f func(granted bool)) { context.AfterFunc(t.decided, func() { f(t.granted) }) }

// start is where an account's next turn would begin. One that has been away goes first, but has saved nothing up.
func (q *queue) start(a Account) int {
	if had, ok := q.had[a]; ok {
		return max(had, q.now-1)
	}
	return q.now - 1
}

// advance grants the turns that there is room for, and then refuses those for whom there is no room to wait. A newcomer has yet to be read.
func (q *queue) advance(newcomer *Turn) {
	for t := q.first(); t != nil && (q.used == 0 || q.used+t.size <= q.reserve); t = q.first() {
		q.grant(t)
		q.holders, q.used, t.ticks = append(q.holders, t), q.used+t.size, 0
	}
	for q.waiting > q.lobby || len(q.waiters) > maxWaiters {
		t := q.last()
		if q.endWait(t); t.abort != nil && t != newcomer {
			go t.abort() // It may take the pool's lock.
		}
	}
}

func (q *queue) grant(t *Turn) {
	q.now = max(q.now, q.start(t.owner.account))
	q.had[t.owner.account] = q.now + t.size/grantDivisor
	t.granted = true
	q.endWait(t)
}

// first returns the waiter that is to be served next, or nil.
func (q *queue) first() (first *Turn) {
	earliest := 0
	for _, t := range q.waiters {
		if start := q.start(t.owner.account); t.abort == nil && (first == nil || start < earliest) {
			first, earliest = t, start
		}
	}
	return first
}

// last returns the waiter that would be served last.
func (q *queue) last() (last *Turn) {
	before, latest := map[Account]int{}, 0
	for _, t := range q.waiters {
		a := t.owner.account
		if start := q.start(a) + before[a]; last == nil || start >= latest {
			last, latest = t, start
		}
		before[a] += t.size / grantDivisor
	}
	return last
}

func (q *queue) endWait(t *Turn) {
	if i := slices.Index(q.waiters, t); i >= 0 {
		q.waiters, q.waiting = slices.Delete(q.waiters, i, i+1), q.waiting-t.waiting
		t.decide()
	}
}

func (q *queue) leave(t *Turn) {
	q.endWait(t)
	if i := slices.Index(q.holders, t); i >= 0 {
		q.holders, q.used = slices.Delete(q.holders, i, i+1), q.used-t.size
	}
	q.advance(nil)
}

// tickQueue returns the accounts that hoard a turn. One that lasts long while others wait goes on in the pool instead, if there is room.
func (p *Pool) tickQueue(q *queue) (hoarders []Account) {
	for _, t := range slices.Clone(q.holders) {
		a := t.owner.account
		if t.ticks++; t.ticks > 1 {
			q.had[a] = q.start(a) + t.size
		}
		switch room := p.used+t.size <= Most(p.capacity) && p.fits(a, t.size); {
		case !slices.ContainsFunc(q.waiters, func(w *Turn) bool { return w.owner.account != a && w.abort == nil }):
		case t.atShard && !room:
			select {
			case t.wanted <- struct{}{}:
			default:
			}
		case t.ticks <= hoardTicks:
		case room:
			t.owner.add(t.size)
			q.leave(t)
		default:
			hoarders = append(hoarders, a)
		}
	}
	// Turns that wait for a shard may last. If only such are left, those who wait ask the pool, which a refusal crowds.
	if !slices.ContainsFunc(q.holders, func(t *Turn) bool { return t.ticks <= hoardTicks || !t.atShard }) {
		for t := q.first(); t != nil && t.owner.grow(t.size); t = q.first() {
			q.grant(t)
		}
	}
	for _, t := range slices.Clone(q.waiters) {
		switch t.ticks++; {
		case t.abort != nil && t.ticks > 1:
			q.had[t.owner.account] = q.start(t.owner.account) + t.size
		case t.ticks > waitTicks:
			q.endWait(t)
		}
	}
	q.advance(nil)
	idle := len(q.holders)+len(q.waiters) == 0
	maps.DeleteFunc(q.had, func(_ Account, had int) bool { return idle || had < q.now })
	return hoarders
}

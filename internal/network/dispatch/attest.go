package dispatch

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/network/router"
)

// An index's leader may have been replaced, or paused with its clocks, so some follower must be heard during every query.
// If the leader asks, that takes four hops in a row. So a query's first try goes to the leader, and a request for an
// attestation goes to one follower beside it. The leader then answers at once, with a proviso (replica/proviso.go).
// The call sees that answer only once an attestation has borne the proviso out. That takes two hops.
//
// If the follower is late or disagrees, the other is asked, and the first is shunned for a while. If that does not help
// either, the answer is thrown away, and the call's further tries leave it to the leader to make its round. So do the
// queries that follow, for a while, if they would ask the same followers. Whatever made these late would have each of them run twice.

const (
	// An attestation is late once it has taken twice as long as the leader's answer, and this much more.
	attestationSlack = 2 * time.Millisecond
	// The answer is thrown away after as long again, and this much more.
	attestationPatience = 25 * time.Millisecond
	shunFor, restFor    = 5 * time.Second, 5 * time.Second
)

// inquiry is one query's business with the followers. Links and the timer may keep it after the call has ended.
type inquiry struct {
	// holders counts the call, each link that waits for an attestation, the timer, and whoever is in hold. Only a holder may use
	// the inquiry, and the last gives it back. One that never says so, such as a failed link, merely leaves it to the collector.
	holders atomic.Int32

	owner  *Dispatcher
	shard  api.ShardID
	leader api.NodeID
	// followers is in the order in which they are asked.
	followers [2]*api.Member
	began     time.Duration
	login     bool

	mu              sync.Mutex
	given           [2]*api.Attestation
	asked, answered int
	// call is nil unless its answer is being held. The next step is due at dueAt, and took is how long the leader has taken.
	call        *call
	answer      event
	proviso     proviso
	dueAt, took time.Duration
	// copies is the memory of what other nodes have given.
	copies [2]api.Attestation
}

var idleInquiries = sync.Pool{New: func() any { return new(inquiry) }}

// release does nothing for nil. It wipes an inquiry that it gives back, so whoever has wrongly kept one panics.
func (q *inquiry) release() {
	if q != nil && q.holders.Add(-1) == 0 {
		*q = inquiry{}
		idleInquiries.Put(q)
	}
}

// inquire asks a follower about the leader that is to get a call's first try, and returns it, or 0. The stripe is locked.
func (k *call) inquire(t router.Try) api.ReplicaID {
	d, view := k.owner, k.owner.catalog.view.Load() // View may adopt a later one, which takes every stripe's lock.
	members := view.Shard(k.routed.Shard).GetMembers()
	at := slices.IndexFunc(members, func(m *api.Member) bool { return m.Node == t.Node })
	// With more replicas one follower is too few. A leader on this node has its round in the time that an attestation would take.
	if len(members) != 3 || at < 0 || t.Via != 0 || d.isLocal(t.Node) || !version.Has(view.Format, version.Attestations) {
		return 0
	}
	now, turn := d.timer.now(), int((uint32(k.routed.Shard)+d.salt)%2)
	first, second := members[(at+1+turn)%3], members[(at+2-turn)%3]
	if k.target.login && d.isLocal(first.Node) { // This node's clock is to be the third: see clocks.go.
		first = second
	} else if k.target.login && d.isLocal(second.Node) {
		second = first
	}
	rank := d.rankAsAttester(first.Node, now)
	if other := d.rankAsAttester(second.Node, now); other < rank {
		first, second, rank = second, first, other
	}
	if rank == router.Never || first == second && rank > now {
		for _, follower := range [...]api.NodeID{first.Node, second.Node} {
			if !d.isLocal(follower) {
				k.stripe.flushLater(d.link(follower).prepare(k.routed.Shard))
			}
		}
		return 0
	}
	q := idleInquiries.Get().(*inquiry)
	*q = inquiry{owner: d, shard: k.routed.Shard, leader: t.Node, followers: [2]*api.Member{first, second}, began: now, login: k.target.login, asked: 1}
	q.holders.Store(1)
	if d.isLocal(first.Node) {
		if q.given[0], q.answered = d.config.Local.Attest(&api.AttestRequest{Replica: first.Replica, Leader: t.Node}), 1; q.given[0] == nil {
			return 0
		}
	} else if l := d.link(first.Node); l.ask(q, first.Replica) {
		k.stripe.flushLater(l)
	} else {
		return 0
	}
	if !k.mayRelyOn(first.Node, now) {
		return 0
	}
	k.inquiry = q
	return first.Replica
}

// rankAsAttester is lower for a better node, and router.Never for one that cannot be asked at once.
func (d *Dispatcher) rankAsAttester(node api.NodeID, now time.Duration) time.Duration {
	l := d.link(node)
	switch {
	case now < time.Duration(l.restsUntil.Load()):
		return router.Never
	case d.isLocal(node):
		return 0
	case l.open.Load() == nil, l.suspect.Load():
		return router.Never
	}
	return max(time.Duration(l.shunnedUntil.Load()), now)
}

// hold takes a call's answer and its encoded proviso. Like the other steps it may end the call, so no lock may be held.
func (q *inquiry) hold(k *call, answer event, proviso []byte, now time.Duration) {
	q.holders.Add(1)
	q.mu.Lock()
	q.call, q.answer, q.took = k, answer, now-q.began
	q.dueAt = now + q.took + attestationSlack
	q.proviso.decode(proviso)
	q.owner.timer.await(q, q.step(now))
}

// attested takes a follower's encoded attestation, which is nil if it has given none.
func (q *inquiry) attested(node api.NodeID, encoded []byte, now time.Duration) {
	var a api.Attestation
	counts := encoded != nil && a.UnmarshalVTUnsafe(encoded) == nil && q.judgeClock(node, &a, now) != nil
	q.mu.Lock()
	at := slices.IndexFunc(q.followers[:], func(m *api.Member) bool { return m.Node == node })
	if q.given[at] = nil; counts {
		q.copies[at] = api.Attestation{Replica: a.Replica, Term: a.Term, VectorHash: a.VectorHash, Run: a.Run, Clock: a.Clock}
		q.given[at] = &q.copies[at]
	}
	q.answered++
	q.step(now)
}

// tick returns when it is next needed, or router.Never.
func (q *inquiry) tick(now time.Duration) time.Duration {
	q.mu.Lock()
	return q.step(now)
}

// step unlocks the inquiry, does what is due, and returns when the timer is next needed.
func (q *inquiry) step(now time.Duration) (dueAt time.Duration) {
	k, answer := q.call, q.answer
	if k == nil {
		q.mu.Unlock()
		return router.Never
	}
	proviso := &q.proviso.Proviso
	holds, stuck := proviso.HoldsBy(q.given[0]) || proviso.HoldsBy(q.given[1]), q.answered == q.asked || now >= q.dueAt
	if !holds {
		q.judgeLeadersClock(proviso, now)
	}
	switch {
	case !holds && !stuck:
		defer q.mu.Unlock()
		return q.dueAt
	case !holds && q.asked == 1:
		q.asked, q.dueAt = 2, now+q.took+attestationPatience
		dueAt, named := q.dueAt, proviso.Names(q.followers[1].Replica)
		q.mu.Unlock()
		q.askSecond(named, now)
		return dueAt
	}
	q.call, q.answer = nil, event{}
	q.mu.Unlock()
	if !holds {
		answer = event{node: answer.node, id: answer.id, unproven: true}
		for _, follower := range q.followers {
			q.owner.link(follower.Node).restsUntil.Store(int64(now + restFor))
		}
	}
	k.replied(answer)
	return router.Never
}

// askSecond is told whether the proviso names that follower.
func (q *inquiry) askSecond(named bool, now time.Duration) {
	d, first, second := q.owner, q.followers[0], q.followers[1]
	if !d.isLocal(first.Node) {
		d.link(first.Node).shunnedUntil.Store(int64(now + shunFor))
	}
	if l := d.link(second.Node); named && l.ask(q, second.Replica) {
		l.open.Load().flush()
	} else {
		q.attested(second.Node, nil, now)
	}
}

// ask queues a request for an attestation, and reports whether it could. If the connection fails, the inquiry finds the reply late.
func (l *link) ask(q *inquiry, replica api.ReplicaID) bool {
	l.fetchParts()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.owed.inquiries >= maxUnanswered || l.hangUp == nil && !l.dial(q.shard) {
		return false
	}
	l.expect()
	request := api.NativeRequest{Attest: &api.AttestRequest{Replica: replica, Leader: q.leader}}
	l.enqueue(&request)
	q.holders.Add(1)
	l.owed.add(waiter{id: request.Id, inquiry: q})
	return true
}

// prepare returns a link that is connecting, if it can, so that later queries may use it. The shard picks its lane, which will give all its attestations.
func (l *link) prepare(shard api.ShardID) *link {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hangUp == nil && l.dial(shard) {
		l.expect() // The ping that follows bounds the handshake, and its answer clears an earlier suspicion.
	}
	return l
}

// heldAnswers are the inquiries that have lately held one. Nearly all have ended by the time that the timer looks.
type heldAnswers struct {
	mu          sync.Mutex
	open, spare []*inquiry
}

// await takes over the caller's hold on an inquiry, which needs a tick at some time, or never.
func (t *timer) await(q *inquiry, at time.Duration) {
	if at == router.Never {
		q.release()
		return
	}
	h := &t.held
	h.mu.Lock()
	h.open = append(h.open, q)
	h.mu.Unlock()
	t.fireBy(at)
}

func (t *timer) tickInquiries(now time.Duration) {
	h := &t.held
	h.mu.Lock()
	open := h.open
	h.open, h.spare = h.spare, nil
	h.mu.Unlock()
	for _, q := range open {
		t.await(q, q.tick(now))
	}
	clear(open)
	h.mu.Lock()
	h.spare = open[:0]
	h.mu.Unlock()
}

// Package lease is the leader lease, which lets a leader know that it still leads without asking anybody.
// (The source leases that base shards grant to index shards are another thing: see base/lease.go.)
//
// Each follower gives a [Promise]: for a while it will neither campaign nor vote. While a majority's promises hold,
// the leader has a [Lease], and no other can have been elected. The promises ride on ReadIndex rounds.
//
// This leans on the rate of clocks, and never on their agreement. The leader counts a promise from before it was
// given, and for four fifths of its length. So it is safe unless a follower's clock runs over a quarter faster than
// both of the leader's. Only lookups in an index, and the marks that serve them, may rely on it.
//
// The package keeps no clock and does no I/O. journal/speed/leader-leases.md has the other designs, and what a lease costs a failover.
package lease

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
)

const (
	// PromiseTime is how long a follower keeps still. An election after a leader's death waits for up to this long.
	PromiseTime = 125 * time.Millisecond
	// leaseTime is how long the leader counts on that. It outlasts a tick, at which it is renewed, by as much again.
	leaseTime = PromiseTime * 4 / 5
	// A lease is renewed for this long after it was last of use. So an idle shard sends nothing, and fails over at once.
	renewFor = 5 * time.Second
)

// Instant is a time on both of a node's clocks, since the monotonic one stops while a machine is suspended.
type Instant struct{ Monotonic, Wall time.Duration }

// Lease is the leader's side, for one term. The zero Lease has no promises.
type Lease struct {
	promises    []promised
	wantedUntil time.Duration
	renounced   bool
}

// promised is a follower's latest promise, and when it was asked for.
type promised struct {
	follower api.ReplicaID
	asked    Instant
}

// Want says that a lease would be of use now.
func (l *Lease) Want(now time.Duration) { l.wantedUntil = now + renewFor }

// Wanted reports whether rounds should ask for promises.
func (l *Lease) Wanted(now time.Duration) bool { return now < l.wantedUntil && !l.renounced }

// Promised takes a follower's promise. It counts from the question, since the answer may have been held up for any time.
func (l *Lease) Promised(follower api.ReplicaID, asked Instant) {
	for i, p := range l.promises {
		if p.follower == follower {
			if asked.Monotonic > p.asked.Monotonic {
				l.promises[i].asked = asked
			}
			return
		}
	}
	l.promises = append(l.promises, promised{follower, asked})
}

// Binds reports whether a follower is still bound by a promise. The lease holds while a majority is, with the leader.
func (l *Lease) Binds(follower api.ReplicaID, now Instant) bool {
	for _, p := range l.promises {
		if p.follower == follower {
			age := max(now.Monotonic-p.asked.Monotonic, now.Wall-p.asked.Wall)
			return age < leaseTime && !l.renounced
		}
	}
	return false
}

// Forget drops all promises so far.
func (l *Lease) Forget() { l.promises = nil }

// Renounce ends the lease for the rest of the term. A leader does that before it tells a successor to campaign,
// which releases the followers. That message may arrive at any later time, so there is no taking it back.
func (l *Lease) Renounce() { l.renounced = true }

// Missed reports whether a lease would be of use, and only a new term can have one.
func (l *Lease) Missed(now time.Duration) bool { return now < l.wantedUntil && l.renounced }

// Promise is a follower's side. The zero Promise has given none, and is ready to.
type Promise struct {
	// No term before this one gets a promise.
	fromTerm api.Term
	until    time.Duration
}

// Give reports whether the follower promises to the leader of its present term.
func (p *Promise) Give(term api.Term, now time.Duration) bool {
	if term < p.fromTerm {
		return false
	}
	p.until = max(p.until, now+PromiseTime)
	return true
}

// Stop ends the promising to the leader of a term, and returns when the follower is free.
// It must be called before each campaign and vote, which must wait until then.
func (p *Promise) Stop(term api.Term) (free time.Duration) {
	p.fromTerm = term + 1
	return p.until
}

// Resume is for a replica that follows the leader of a term, and is no candidate.
func (p *Promise) Resume(term api.Term) { p.fromTerm = term }

// Presume binds a replica that may have promised and forgotten, or whose hung original may have.
func (p *Promise) Presume(now time.Duration) { p.until = max(p.until, now+PromiseTime) }

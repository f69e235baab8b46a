package lease

import (
	"testing"
	"time"
)

const follower, term = 2, 7

func at(d time.Duration) Instant { return Instant{d, d} }

func TestALeaseEndsBeforeAFastFollowerIsFree(t *testing.T) {
	var l Lease
	var p Promise
	p.Give(term, 0)
	l.Promised(follower, at(0))
	for now := time.Duration(0); now < time.Second; now += time.Millisecond {
		if l.Binds(follower, at(now)) && now*5/4 >= p.Stop(term) {
			t.Fatalf("at %v the leader counts on a follower that is free", now)
		}
	}
	if !l.Binds(follower, at(leaseTime-1)) || l.Binds(follower+1, at(0)) {
		t.Error("a promise binds its giver, for the length of a lease")
	}
}

func TestEitherClockEndsALease(t *testing.T) {
	var l Lease
	l.Promised(follower, at(0))
	if l.Binds(follower, Instant{Wall: leaseTime}) || l.Binds(follower, Instant{Monotonic: leaseTime, Wall: -time.Hour}) {
		t.Error("the lease outlives a suspension, or a wall clock that was set back")
	}
}

func TestALateAnswerShortensNoLeaseAndRevivesNoRenouncedOne(t *testing.T) {
	var l Lease
	l.Want(time.Second)
	l.Promised(follower, at(time.Second))
	l.Promised(follower, at(0))
	if !l.Binds(follower, at(time.Second)) {
		t.Error("an old promise has replaced a newer one")
	}
	l.Renounce()
	l.Promised(follower, at(2*time.Second))
	if l.Binds(follower, at(2*time.Second)) || l.Wanted(2*time.Second) || !l.Missed(2*time.Second) {
		t.Error("a lease that was renounced is back")
	}
}

func TestAFollowerThatWantsToVotePromisesOnlyToALaterTerm(t *testing.T) {
	var p Promise
	p.Stop(term)
	if p.Give(term, 0) || !p.Give(term+1, 0) {
		t.Error("it promises to the leader that it has given up, or not to the next")
	}
	p.Stop(term + 1)
	p.Resume(term + 1)
	if p.Give(term, 0) || !p.Give(term+1, 0) {
		t.Error("it does not promise to just the leader that it follows again")
	}
}

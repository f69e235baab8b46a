package dispatch

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/peerclock"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// An attestation shows that the leader was not paused by itself. The two may have been paused together, with all their
// clocks, and the leader then trusts a lease that has run out. So the caller holds each attester's clock to its own, which costs no wait.
//
// A login is accepted only if that clock has run since before the lease. Otherwise it is left to the leader, which waits for a third
// (replica/thirdclock.go). A page has no such way. But once the caller knows of a pause, it asks that leader for consistent
// pages, which rest on no clock, until its leases have ended. model/thirdclock.pml checks the rule for logins.

// mayRelyOn reports whether a call may name an attester that it has just asked. If not, the answer only serves to time later ones.
func (k *call) mayRelyOn(attester api.NodeID, now time.Duration) bool {
	return !k.target.login || k.owner.link(attester).clock.CanTime(now)
}

// judgeClock returns an attestation, or nil if its clock is no evidence.
func (q *inquiry) judgeClock(node api.NodeID, a *api.Attestation, now time.Duration) *api.Attestation {
	if a == nil {
		return nil
	}
	verdict := q.owner.link(node).clock.Hear(peerclock.Reading{Node: node, Run: a.Run, Time: time.Duration(a.Clock)}, q.began, now)
	if verdict == peerclock.Stopped {
		q.notePause(now)
	}
	if verdict == peerclock.Stopped || verdict == peerclock.Untimed && q.login {
		return nil
	}
	return a
}

// judgeLeadersClock takes a proviso that has not held. An attester's clock may have been beyond its bound before the call began.
func (q *inquiry) judgeLeadersClock(proviso *api.Proviso, now time.Duration) {
	for _, a := range q.given {
		for _, f := range proviso.GetFollowers() {
			if a != nil && a.Replica == f.Replica && a.Run == f.Run && time.Duration(a.Clock-f.Latest) > now-q.began+peerclock.MaxLoss {
				q.notePause(now)
			}
		}
	}
}

func (q *inquiry) notePause(now time.Duration) {
	q.owner.link(q.leader).pausedUntil.Store(int64(now + wire.SourceLeaseWait))
}

// distrustLeases makes the call's page a consistent one, if the node that is to get it may have been paused. A standby has no such pages.
func (k *call) distrustLeases(at *link) {
	until := time.Duration(at.pausedUntil.Load())
	if until != 0 && !k.target.login && !k.request.Query.GetConsistent() && k.owner.timer.now() < until && k.view.Role() == nil {
		k.request.Query = k.request.Query.CloneVT()
		k.request.Query.Consistent = true
	}
}

package agent

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A revocation succeeds once every node has saved it. A node that has rebooted may have come back with a disk from
// before that, so it accepts no API key until it has saved a view as new as one that cannot be so old: that of the catalog's
// confirmed leader, or of a node whose own keys are confirmed. No length of silence stands in for those.
// The same holds after a long absence, since a revocation does not wait for a node that was given up or replaced.
// The revocations of certificates have come ahead of that view (package transport), and are saved too.

// A revocation does not wait for a silent node that knows that it is drained. So such a node takes credentials only for drainedLease
// after it has sent a heartbeat that was answered. That is less than the catalog takes to call it silent.
const drainedLease = 3 * time.Second

type keyConfirmation struct {
	leaseUntil     time.Duration
	wallLeaseUntil time.Time
	// trustedView is the version of such a view, or 0.
	trustedView uint64
	askAt       time.Duration
	asked       int
	saving      bool
	// confirmed says that the host has been told, though it may have yet to store that.
	confirmed bool
}

func (a *agent) confirmKeys() {
	d, absence := &a.keys, a.absence.number
	switch {
	case a.env.KeysConfirmed(), d.confirmed, d.saving:
	case d.trustedView != 0 && a.saved >= d.trustedView && a.SaveRevocations == nil:
		d.confirmed = true
		a.env.ConfirmKeys(absence)
	case d.trustedView != 0 && a.saved >= d.trustedView:
		var err error
		d.saving = true
		a.env.Offload(func() { err = a.SaveRevocations() }, func() {
			if d.saving = false; err == nil && absence == a.absence.number {
				d.confirmed = true
				a.env.ConfirmKeys(absence)
			}
		})
	case a.env.Now() >= d.askAt:
		// After a power cut nobody can confirm them, and each question takes a new connection. So later ones are rarer.
		const quickQuestions = 8
		d.askAt = a.env.Now() + retryAfter
		if d.asked >= quickQuestions && a.env.View().Size() > quickQuestions {
			d.askAt = a.env.Now() + beatInterval
		}
		// The catalog has a start, since a node's answer is its whole view.
		if nodes := a.env.View().Nodes(); d.asked > 0 {
			question := &wire.CatalogRequest_ConfirmKeys{ConfirmKeys: a.keysQuestion()}
			a.tell(nodes[(int(a.Node.Id)+d.asked)%len(nodes)].Id, &wire.CatalogRequest{Op: question})
		}
		d.asked++
	}
}

// keysQuestion tells an answer from one that was meant for an earlier run, or has waited out a pause in a socket.
func (a *agent) keysQuestion() uint64 { return a.Run + a.absence.number }

// mayConfirmKeys leaves out a node that is given up, replaced or being drained, since a revocation may not have waited for it.
func mayConfirmKeys(n *api.Node) bool {
	return n != nil && !n.GivenUp && (n.State == api.Node_ACTIVE || n.State == api.Node_AWAY)
}

func (a *agent) sendConfirmedKeys(to api.NodeID, run uint64) {
	if view := a.env.View(); a.env.KeysConfirmed() && mayConfirmKeys(view.Node(a.Node.Id)) {
		a.tell(to, &wire.CatalogRequest{Op: &wire.CatalogRequest_ConfirmedKeys{ConfirmedKeys: &wire.ConfirmedKeys{Run: run, Whole: view.Whole()}}})
	}
}

// hearConfirmedKeys judges the node by the later of the two views, since one that was off does not know what became of it.
func (a *agent) hearConfirmedKeys(from api.NodeID, answer *wire.ConfirmedKeys) {
	if answer.Run != a.keysQuestion() || answer.Whole == nil || a.heeded != nil {
		return
	}
	if a.learn(answer.Whole); mayConfirmKeys(a.env.View().Node(from)) {
		a.takeKeys(answer.Whole)
	}
}

func (a *agent) takeKeys(delta *api.Delta) {
	if a.learn(delta); a.keys.trustedView == 0 && a.has(delta) {
		a.keys.trustedView = delta.Version
	}
}

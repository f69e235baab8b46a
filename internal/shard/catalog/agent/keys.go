package agent

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A revocation succeeds once every node has saved it. A node that has rebooted may have come back with a disk from
// before that, so it accepts no API key until it has saved a view as new as one that cannot be so old: that of the catalog's
// confirmed leader, or of a node whose own keys are not in doubt. No length of silence stands in for those.

type keyDoubt struct {
	// vouched is the version of such a view, or 0.
	vouched uint64
	calling bool
	askAt   time.Duration
	asked   int
}

func (a *agent) confirmKeys() {
	d := &a.keys
	switch {
	case a.env.KeysConfirmed():
	case d.vouched != 0 && a.saved >= d.vouched:
		a.env.ConfirmKeys()
	case a.env.Now() >= d.askAt:
		d.askAt = a.env.Now() + retryAfter
		a.askCatalogForKeys()
		// The catalog has a start, since a node's answer is its whole view.
		if nodes := a.env.View().Nodes(); d.asked > 0 {
			a.tell(nodes[(int(a.Node.Id)+d.asked)%len(nodes)].Id, &wire.CatalogRequest{Op: &wire.CatalogRequest_DoubtKeys{DoubtKeys: a.Run}})
		}
		d.asked++
	}
}

// askCatalogForKeys reads, because a leader that has been deposed still answers heartbeats.
func (a *agent) askCatalogForKeys() {
	if a.keys.calling {
		return
	}
	a.keys.calling = true
	a.env.Call(api.CatalogShard, &wire.Request{Op: &wire.Request_Catalog{Catalog: a.readRequest()}}, beatTimeout, func(reply *wire.Reply) {
		a.keys.calling = false
		if delta := reply.GetCatalog().GetDelta(); delta != nil {
			a.takeKeys(delta)
		}
	})
}

// vouchForKeys leaves out a node that is being drained, for which a revocation does not wait once it is silent.
func (a *agent) vouchForKeys(to api.NodeID, run uint64) {
	view := a.env.View()
	if self := view.Node(a.Node.Id); a.env.KeysConfirmed() && self != nil && (self.State == api.Node_ACTIVE || self.State == api.Node_AWAY) {
		a.tell(to, &wire.CatalogRequest{Op: &wire.CatalogRequest_KeysVouched{KeysVouched: &wire.KeysVouched{Run: run, Whole: view.Whole()}}})
	}
}

func (a *agent) hearKeysVouched(vouched *wire.KeysVouched) {
	if vouched.Run == a.Run && vouched.Whole != nil {
		a.takeKeys(vouched.Whole)
	}
}

func (a *agent) takeKeys(delta *api.Delta) {
	a.learn(delta)
	if a.keys.vouched == 0 && a.env.View().Version >= delta.Version {
		a.keys.vouched = delta.Version
	}
}

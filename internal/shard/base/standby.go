package base

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A standby's replies state their lag by the catalog's last cut. A shard that has begun an era may have lost writes of
// that cut, and only the follower has the tokens that tell. So until it has checked those, the shard shows its records
// to nobody: neither to clients, nor to index shards, which would pass for up to date. model/standby.pml checks this.

// unchecked reports whether the shard is a standby's, and has begun an era since the follower last checked it.
// A child's first era is no such era. If a parent was unchecked, the child begins another.
func (m *machine) unchecked(view *topology.View) bool {
	if m.table.GetStandby().GetFollower() == 0 || m.table.Restoring || !view.Role().GetFollowing().GetChecksEras() {
		return false
	}
	onlyBorn := len(m.timelines.Ancestors) > 0 && len(m.timelines.Eras) == 1
	return m.state.EraDue || !onlyBorn && m.state.CheckedEra != m.lastEra()
}

func (m *machine) lastEra() uint64 {
	if eras := m.timelines.Eras; len(eras) > 0 {
		return eras[len(eras)-1].Id
	}
	return 0
}

// awaitsCheck reports whether a request would show records that may lack the follower's writes.
func (l *leader) awaitsCheck(req *shard.Request) bool {
	if l.table.Standby.GetFollower() == 0 || l.sealed { // A sealed shard's last changes prove nothing of the present.
		return false
	}
	switch req.Op.(type) {
	case *wire.Request_Get, *wire.Request_Read, *wire.Request_Scan, *wire.Request_Query, *wire.Request_Fetch, *wire.Request_Refreshes:
		return l.beginningEra || l.unchecked(l.term.View())
	}
	return false
}

// askerMissesDemotion reports whether an index shard would take the answer for a current one. Its node adds the lag of a
// demotion by its own copy of the catalog, which is old if it has been cut off.
func (l *leader) askerMissesDemotion(req *shard.Request) bool {
	demoted := l.table.Standby != nil && l.table.Standby.Follower == 0
	return demoted && req.CatalogVersion < l.table.Version && (req.GetRead() != nil || req.GetFetch() != nil)
}

func (l *leader) notChecked() *api.Error {
	const text = "shard %d of this standby may have lost writes, by a power cut, a restore or a give-up, " +
		"and serves again once `ledgerline restore --follow` has checked it"
	return api.Errorf(api.Error_UNAVAILABLE, text, l.id)
}

// checkFollowersTokens follows a barrier and acceptsTokens. It calls done
// once the shard serves reads, if it is for this caller to bring that about.
func (l *leader) checkFollowersTokens(req *shard.Request, op *api.LoadRequest, done func()) {
	switch {
	case !l.follows(op.Follower):
		done()
	case l.beginningEra:
		req.Fail(l.notChecked())
	case l.state.CheckedEra == l.lastEra():
		done()
	default:
		l.propose(&wire.BaseCommand{CheckedEra: l.lastEra()}, func(any) { done() })
	}
}

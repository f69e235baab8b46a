package replica

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
)

func TestACopyBecomesTheNodesOwnOnlyOnceItHasCaughtUp(t *testing.T) {
	later := new(topology.View).Apply(&api.Delta{Version: 2})
	for name, c := range map[string]struct {
		change func(*rig)
		want   fingerprint.Origin
	}{
		"all is done":               {func(*rig) {}, fingerprint.Own},
		"the view is not confirmed": {func(r *rig) { r.set.standing = &shard.Standing{} }, fingerprint.Copied},
		"the view is not saved":     {func(r *rig) { r.node.view = later }, fingerprint.Copied},
		"a replica recovers":        {func(r *rig) { r.rejoin.RecoverAgain() }, fingerprint.CatchingUp},
		"a replica is unlisted":     {func(r *rig) { r.rejoin.SetUnlisted(true) }, fingerprint.CatchingUp},
	} {
		r := foundedBy(t, 1, 2, 3)
		r.set.Origin, r.set.standing = fingerprint.Copied, &shard.Standing{Confirmed: true}
		if c.change(r); r.set.AdvanceOrigin() != c.want {
			t.Errorf("if %s, the origin is %d", name, r.set.Origin)
		}
	}
}

package replica

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
)

func TestACopyBecomesTheNodesOwnOnlyOnceItHasCaughtUp(t *testing.T) {
	later := new(topology.View).Apply(&api.Delta{Version: 2})
	for name, c := range map[string]struct {
		change          func(*rig)
		hasView, isCopy bool
	}{
		"all is done":               {func(*rig) {}, true, false},
		"the view is not confirmed": {func(r *rig) { r.set.standing = &shard.Standing{} }, false, true},
		"the view is not saved":     {func(r *rig) { r.node.view = later }, false, true},
		"a replica recovers":        {func(r *rig) { r.rejoin.RecoverAgain() }, true, true},
		"a replica is unlisted":     {func(r *rig) { r.rejoin.SetUnlisted(true) }, true, true},
	} {
		r := foundedBy(t, 1, 2, 3)
		r.set.Start.Copy, r.set.standing = true, &shard.Standing{Confirmed: true}
		c.change(r)
		r.set.EndCopyIfCaughtUp()
		if hasView := r.set.HasSavedLiveView(); hasView != c.hasView || r.set.Start.Copy != c.isCopy {
			t.Errorf("if %s, it has the live view: %v, and is a copy: %v", name, hasView, r.set.Start.Copy)
		}
	}
}

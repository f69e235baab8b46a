package replica

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/birthmark"
)

// The view has version 1, and the log a give-up of version 2. To shelve a sound replica could cost a last copy.
func TestWhichReplicasAreTorn(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*rig)
		torn   bool
	}{
		"the log has seen a later view": {func(*rig) {}, true},
		"the view is the latest saved":  {func(r *rig) { r.set.SavedView = 1 }, false},
		"the disk is current":           {func(r *rig) { r.meta.NormalIn = r.set.Incarnation }, false},
		"the view has the give-up":      {func(r *rig) { r.set.saved.Shard(r.shard).Members[2].GivenUp = true }, false},
		"it is the catalog's":           {func(r *rig) { r.shard = api.CatalogShard }, false},
		"it withdrew before the save": {func(r *rig) {
			r.set.SavedView = 1
			r.rejoin.GiveUp(r.id, 2)
		}, true},
	} {
		r := foundedBy(t, 1, 2, 3)
		r.meta.NormalIn, r.set.SavedView = 0, 2
		r.rejoin.GiveUp(3, 2)
		if c.change(r); r.isTorn(r.set.saved) != c.torn {
			t.Errorf("if %s, it is torn: %t", name, !c.torn)
		}
	}
}

func TestACopyBecomesTheNodesOwnOnlyOnceItHasCaughtUp(t *testing.T) {
	later := new(topology.View).Apply(&api.Delta{Version: 2})
	for name, c := range map[string]struct {
		change func(*rig)
		want   birthmark.Origin
	}{
		"all is done":               {func(*rig) {}, birthmark.Own},
		"the view is not confirmed": {func(r *rig) { r.set.standing = &shard.Standing{} }, birthmark.Copied},
		"the view is not saved":     {func(r *rig) { r.node.view = later }, birthmark.Copied},
		"a replica recovers":        {func(r *rig) { r.recoverAgain() }, birthmark.CatchingUp},
		"a replica is unlisted":     {func(r *rig) { r.unlisted = true }, birthmark.CatchingUp},
	} {
		r := foundedBy(t, 1, 2, 3)
		r.set.Origin, r.set.standing = birthmark.Copied, &shard.Standing{Confirmed: true}
		if c.change(r); r.set.AdvanceOrigin() != c.want {
			t.Errorf("if %s, the origin is %d", name, r.set.Origin)
		}
	}
}

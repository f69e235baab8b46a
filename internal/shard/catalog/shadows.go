package catalog

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard/catalog/sizing"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// An index is resharded by building it again. The new build is a shadow: base shards keep it as they would any other
// index, but it has no name for clients. The old build serves meanwhile, and refuses duplicates as before.
//
//	shadow:  SAMPLING ─▶ BUILDING ─▶ READY ─▶ warm ─┬▶ has the name
//	old:     READY ─────────────────────────────────┴▶ RETIRING ─▶ DROPPING ─▶ gone
//
// Either build keeps every promise alone, from when it is warm until its shards have logged their seals. So it does
// not matter which a client asks, nor when it hears of the switch. Tokens name base shards, and cursors name entries.
//
// A shadow is only ever a way to other shards, or to another text rule (textrule.go). So whatever goes wrong, with it or with the old build, cancels it.

// tendLayout takes a ready build towards the number of shards that it is to have. An index has one shadow
// at a time, and its next waits for the last one's shards to go, so it never has more than two builds' worth.
func (l *leader) tendLayout(e *edit, t *api.Table, x *api.Index) {
	switch {
	case failedToNormalize(x) && x.Failure != failureToNormalize:
		e.index(t.Id, x.Build).Failure = failureToNormalize
	case !onlyBuild(t, x):
	case x.WantedShards == 0:
		if t.WantedShards == 0 && l.mustNormalize(t, x) {
			l.normalize(e, t, x)
		}
	case x.WantedShards == x.Definition.Shards:
		e.index(t.Id, x.Build).WantedShards = 0
	case t.WantedShards == 0: // A new build would hold up the table's own cutovers.
		l.addShadow(e, t, x, x.WantedShards, spreads(x, l.roll.heard.reports(l.ahead, x.Ranges)), x.Isolated)
	}
}

func onlyBuild(t *api.Table, x *api.Index) bool {
	return !slices.ContainsFunc(t.Indexes, func(other *api.Index) bool { return other.Name == x.Name && other != x })
}

// awaitsShadow reports whether a build is to get a shadow that is not listed yet.
func awaitsShadow(t *api.Table, x *api.Index) bool {
	return x.WantedShards != 0 && x.WantedShards != x.Definition.Shards && !topology.Dropping(x) && topology.Shadow(t, x) == nil
}

func (l *leader) addShadow(e *edit, t *api.Table, x *api.Index, shards uint32, frozen []*api.Spread, isolated [][]byte) {
	l.term.Log().Info("resharding index", "table", t.Name, "index", x.Name, "from", x.Definition.Shards, "to", shards)
	x = l.wantIndexShards(e, t, x, shards)
	addBuild(e, t, shadowOf(x, shards, frozen, isolated))
}

// shadowOf returns a shadow that has no id yet. The values that get shards of their own are kept like its definition, so their bytes are bounded.
func shadowOf(x *api.Index, shards uint32, frozen []*api.Spread, isolated [][]byte) *api.Index {
	isolated = isolated[:min(len(isolated), sizing.MostIsolated(int(shards)))]
	for !sizing.IsolatedFit(isolated) {
		isolated = isolated[:len(isolated)-1]
	}
	return &api.Index{
		Name: x.Name, Definition: withShards(x.Definition, shards), State: api.Index_SAMPLING, Replaces: x.Build, FirstBuild: x.FirstBuild,
		Frozen: widestWithin(frozen, maxFrozenBytes), Declared: x.Declared, Isolated: isolated,
	}
}

func withShards(definition *api.IndexDefinition, shards uint32) *api.IndexDefinition {
	definition = definition.CloneVT()
	definition.Shards = shards
	return definition
}

// tendShadow takes a shadow one step further. The build that it replaces is ready, or setState would have cancelled it.
func (l *leader) tendShadow(e *edit, t *api.Table, shadow *api.Index) {
	old := topology.Build(t, shadow.Replaces)
	reports := l.roll.heard.reports(l.ahead, shadow.Ranges)
	covered, lost, duplicates := condition(shadow, reports)
	normalizes := shadow.Definition.Normalized != old.Definition.Normalized
	switch {
	case lost || old.WantedShards != shadow.Definition.Shards && !normalizes:
		l.cancelShadow(e, t, shadow)
	case normalizes && len(duplicates)+len(l.unindexable(t, shadow)) > 0:
		l.cancelShadow(e, t, shadow)
		e.index(t.Id, old.Build).Failure = failureToNormalize
	case len(duplicates) > 0 || len(l.unindexable(t, shadow)) > 0:
		// The old build rules both out, so it must be damaged. Another shadow would only meet the same.
		l.cancelShadow(e, t, shadow)
		next := e.index(t.Id, old.Build)
		next.WantedShards, next.Failure = 0, "its table has records that the index should have refused; run `ledgerline index verify`, mend them, and reshard it again"
	case shadow.State == api.Index_SAMPLING:
		l.beginBuilding(e, t, shadow)
	case shadow.State == api.Index_BUILDING:
		if covered {
			l.makeReady(e, t, shadow)
		}
	// Until it has its leases, it may hold a change that is still hidden (base/invalidate.go), and would check every row of every page.
	case every(reports, func(r *wire.Report) bool { return r.GetIndex().GetWarm() }):
		l.supersede(e, t, old, shadow)
	}
}

// supersede gives a shadow its index's name. It is one command, so every copy of the catalog has a ready build of that name.
func (l *leader) supersede(e *edit, t *api.Table, old, shadow *api.Index) {
	next := e.index(t.Id, shadow.Build)
	next.Replaces = 0
	handOn(old, next)
	l.setState(e, t, old, api.Index_RETIRING).Superseded = true
}

// cancelShadow needs no RETIRING, since no client has been sent to the shadow. So base shards stop
// placing claims there even while some of its shards are down. If its number is still wanted, another follows.
func (l *leader) cancelShadow(e *edit, t *api.Table, shadow *api.Index) {
	l.setState(e, t, shadow, api.Index_DROPPING)
}

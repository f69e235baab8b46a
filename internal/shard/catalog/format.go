package catalog

import (
	"math"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Permit refuses a request that would have the catalog log what the cluster's data format lacks.
// What a node says of itself always passes, and the leader logs only as much of that as the format has.
func Permit(format uint32, req *wire.CatalogRequest) *api.Error {
	if req.GetHeartbeat() != nil || req.GetJoin() != nil {
		return nil
	}
	return version.Permit(format, req)
}

// raiseFormat takes the cluster to the newest data format that every node knows.
// They must all be up, since one that is down may be on its way back to an older
// program. Only a node that is gone for good has no say: replaced, or drained and long silent.
// A new leader has heard nobody yet, so a short silence shows nothing.
func (l *leader) raiseFormat(e *edit) {
	format := uint32(math.MaxUint32)
	for _, n := range l.ahead.Nodes() {
		switch {
		case !current(n):
		case l.roll.heard.up(n.Id):
			format = min(format, n.NewestFormat)
		case n.State != api.Node_DRAINING, l.ahead.CountOn(n.Id) > 0, l.roll.silence(n.Id) < l.awayAfter():
			return
		}
	}
	if format > e.format && format != math.MaxUint32 {
		if version.Lacks(e.format, version.TransactionTrails) && version.Has(format, version.TransactionTrails) && len(l.ahead.Tables()) > 0 {
			e.trailsSinceMs = l.term.ClusterTime().UnixMilli()
		}
		e.format = format
		l.term.Log().Info("every node knows a newer data format, so the cluster moves to it", "format", format)
	}
}

// formatNotes says who holds up an upgrade.
func formatNotes(view *topology.View) []string {
	var behind []string
	begun := false
	for _, n := range view.Nodes() {
		if current(n) && n.NewestFormat <= view.Format {
			behind = append(behind, n.Name)
		}
		begun = begun || current(n) && n.NewestFormat > view.Format
	}
	if !begun {
		return nil
	}
	return note(nil, "The cluster keeps its data format until every node is up and knows a newer one. Yet to be upgraded: %s.", "node", behind)
}

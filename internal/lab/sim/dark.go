package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// fleetSize is the fewest machines among which the catalog does without a dark one.
const fleetSize = 10

// dieInPowerCut loses the suspect in a power cut. The clients go on for a while before the operator may act.
func (w *world) dieInPowerCut() {
	w.loseSuspect()
	for _, m := range w.machines {
		m.keepDown(w.upTo(time.Second), true)
	}
	w.faultsUntil = max(w.faultsUntil, w.now+7*time.Second)
}

// mayDoWithout reports whether a canvass must end unaided, although some nodes are silent. See agent/dark.go.
func (w *world) mayDoWithout(silent []api.NodeID) bool {
	return !slices.ContainsFunc(w.processes(), func(p *process) bool {
		view := p.host.View()
		awaited := slices.DeleteFunc(view.Nodes(), func(n *api.Node) bool { return !isAwaited(view, n.Id) })
		isSilent := func(m *api.Member) bool { return slices.Contains(silent, m.Node) }
		return len(silent) > len(awaited)/fleetSize || slices.ContainsFunc(view.Shard(api.CatalogShard).Members, isSilent)
	})
}

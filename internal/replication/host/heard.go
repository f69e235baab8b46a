package host

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A give-up's probes see only instants, whereas a node sends frames to its partners and to the catalog from its start on, and so
// before it can take a write. So each node that carries a give-up out checks that it has had none.

// HeardWithin reports whether any frame of a node has come within some time.
func (h *Host) HeardWithin(node api.NodeID, d time.Duration) bool {
	return h.rollbacks.HeardWithin(node, d, h.cfg.Clock.Now())
}

// ShutOut keeps the replicas of some nodes from being heeded, so that none can start between that check and the give-up.
// The end takes effect after any GiveUp that came before it.
func (h *Host) ShutOut(nodes []api.NodeID) (end func()) {
	readmit := h.rollbacks.ShutOut(nodes)
	return func() { h.control.lane.Post(func() { h.workerOf(api.CatalogShard).lane.Post(readmit) }) }
}

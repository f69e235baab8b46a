package host

import (
	"sync/atomic"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/replication/rollback"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// rollbacks is the node's part in the rule of package rollback.
type rollbacks struct {
	*rollback.Detector
	// noticed cuts this run off from its peers for good.
	noticed atomic.Bool
}

// detectRollbacks takes what the last run has stored, once this run's incarnation is settled.
func (c *control) detectRollbacks(found *wire.NodeMeta) {
	cfg := &c.host.cfg
	c.host.rollbacks.Detector = rollback.New(rollback.Config{Incarnation: c.meta.Incarnation, Run: cfg.Run, Start: cfg.Logs.FoundEnd()})
	c.meta.Heard = found.Heard
	for _, heard := range found.Heard {
		c.host.rollbacks.Recall(heard.Node, heard.Stamp)
	}
}

// noteStamps has the partners' stamps stored with the next probe of the disk, so that they outlast this process.
func (c *control) noteStamps() {
	if version.Lacks(c.savedFormat, version.Format6) {
		return
	}
	c.meta.Heard = nil
	for node := range c.monitor.Peers {
		if stamp := c.host.rollbacks.Heard(node); stamp != nil {
			c.meta.Heard = append(c.meta.Heard, &wire.HeardStamp{Node: node, Stamp: stamp})
		}
	}
}

// checkStamps reports whether a frame may be heeded. If it shows that this machine was set back, the node starts again as after a reboot.
func (h *Host) checkStamps(from api.NodeID, frame *wire.Frame) bool {
	if h.rollbacks.Take(from, frame.Stamps) {
		return !h.rollbacks.noticed.Load()
	}
	if h.control.deposits.unproven.Load() {
		return true // Its replicas take no part, and it needs its witnesses' answers to learn that the disk is old.
	}
	known := h.rollbacks.noticed.Swap(true)
	if !known {
		h.cfg.Marker.Forget()
		h.cfg.Log.Warn("this machine has been set back to a snapshot, so the node starts again, and its replicas ask the others", "shown_by", from)
		h.control.lane.Post(h.cfg.Restart)
	}
	return false
}

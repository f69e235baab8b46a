package host

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Only the nodes that share a shard with a silent one miss its heartbeats. The others would find out shard by shard,
// each time by a call that has waited in vain, and so would hold lookups up long after the elections. So a busy node
// tells its counterparts of a peer that it has missed. They only suspect that peer, so a false report costs some
// copies of calls.

// A suspicion lasts for a second, so the report is repeated until every source lease has been renewed.
const reportMissedEvery, reportMissedTimes = 700 * time.Millisecond, 4

// reportMissed is called when a peer goes down.
func (c *control) reportMissed(node api.NodeID) {
	// After a power cut every node misses peers, and has no links yet to its counterparts.
	if c.Now() >= c.busyUntil || version.Lacks(c.View().Format, version.MissedPeers) {
		return
	}
	since, counterparts := c.Peer(node).Since, c.counterparts()
	var report func(times int)
	report = func(times int) {
		if peer := c.Peer(node); times == 0 || !peer.Down || peer.Since != since || c.monitor.CutOff() {
			return
		}
		for _, to := range counterparts {
			c.Send(to, &wire.Envelope{Body: &wire.Envelope_Missed{Missed: uint32(node)}})
		}
		c.After(reportMissedEvery, func() { report(times - 1) })
	}
	report(reportMissedTimes)
}

// hearMissed takes such a report. A node trusts its own judgement of the peers that it watches.
func (c *control) hearMissed(node api.NodeID) {
	if c.View().Node(node) != nil && !c.Peer(node).Watched {
		c.monitor.Disconnected(node, c.Now())
	}
}

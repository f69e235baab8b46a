package host

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Only the nodes that share a shard with a silent one miss its heartbeats. The others would find out shard by shard,
// each time by a call that has waited in vain, and so would hold lookups up long after the elections. So a busy node
// tells its counterparts of a peer that it has missed. They only suspect that peer, so a false report costs some
// copies of calls. It tells them the same of a peer that is swamped, and gives its partners a second opinion.

// A suspicion lasts for a second, so the report is repeated until every source lease has been renewed.
const reportMissedEvery, reportMissedTimes = 700 * time.Millisecond, 4

// reportsPeers is false after a power cut, when every node misses peers, and has no links yet to its counterparts.
func (c *control) reportsPeers() bool {
	return c.Now() < c.busyUntil && version.Has(c.View().Format, version.MissedPeers)
}

func (c *control) tellMissed(node api.NodeID, others []api.NodeID) {
	for _, to := range others {
		c.Send(to, &wire.Envelope{Body: &wire.Envelope_Missed{Missed: uint32(node)}})
	}
}

// reportMissed is called when a peer goes down.
func (c *control) reportMissed(node api.NodeID) {
	if !c.reportsPeers() {
		return
	}
	for partner, up := range c.monitor.Peers {
		if up {
			c.tellMissed(node, []api.NodeID{partner})
		}
	}
	since, counterparts := c.Peer(node).Since, c.counterparts()
	var report func(times int)
	report = func(times int) {
		if peer := c.Peer(node); times == 0 || !peer.Down || peer.Since != since || c.monitor.CutOff() {
			return
		}
		c.tellMissed(node, counterparts)
		c.After(reportMissedEvery, func() { report(times - 1) })
	}
	report(reportMissedTimes)
}

// hearMissed takes such a report. A peer that this node watches must be silent here too.
func (c *control) hearMissed(node api.NodeID) {
	if c.Peer(node).Watched {
		c.monitor.Reported(node, c.Now())
		c.timeSilence(c.Now() + shard.TickInterval/2)
	} else if c.View().Node(node) != nil {
		c.monitor.Disconnected(node, c.Now())
	}
}

package host

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/replication/rollback"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// rollbacks is the node's part in the rule of package rollback.
type rollbacks struct {
	*rollback.Detector
	// noticed cuts this run off from its peers for good.
	noticed atomic.Bool
	// sharers are the nodes that share a shard with this one, in order. They and settled belong to the control lane.
	sharers []api.NodeID
	// settled says that this run has once had no challenge open with any of them that was up.
	settled bool
}

// detectRollbacks takes what the last run has stored, once this run's incarnation is settled.
func (c *control) detectRollbacks(found *wire.NodeMeta) {
	cfg := &c.host.cfg
	if c.meta.Rank = found.Rank; c.meta.Incarnation != found.Incarnation {
		c.rankIncarnation(cfg.View)
	}
	run := rollback.Config{Incarnation: c.meta.Incarnation, Rank: c.meta.Rank, Run: cfg.Run, Start: cfg.Logs.FoundEnd()}
	if c.verdict.Copy {
		run.IsGuest = c.host.terms.NoneTookPart
	}
	c.host.rollbacks.Detector = rollback.New(run)
	c.meta.Heard = found.Heard
	for _, heard := range found.Heard {
		c.host.rollbacks.Recall(heard.Node, rollback.Record{Heard: heard.Stamp, Taken: heard.Taken})
	}
}

// rankIncarnation follows the beginning of a new one.
func (c *control) rankIncarnation(saved *topology.View) {
	if c.meta.Rank != 0 || version.Has(saved.Format, version.RankedIncarnations) {
		c.meta.Rank = rollback.NextRank(c.meta.Rank, c.host.cfg.Clock.Wall())
	}
}

// watchSharers takes the nodes that share a shard with this one, in any order.
func (r *rollbacks) watchSharers(nodes []api.NodeID) {
	r.sharers = slices.Compact(slices.Sorted(slices.Values(nodes)))
	r.Watch(r.sharers)
}

// storeStamps stores what has been heard of each node that is or was a partner, so that it outlasts this process.
func (c *control) storeStamps(done func()) {
	if version.Lacks(c.savedFormat, version.StoredStamps) {
		c.storeMeta(done)
		return
	}
	detector, records := c.host.rollbacks.Detector, map[api.NodeID]rollback.Record{}
	for node := range c.partners {
		records[node] = detector.Record(node)
	}
	for _, heard := range c.meta.Heard {
		if c.View().Node(heard.Node) != nil {
			records[heard.Node] = detector.Record(heard.Node)
		}
	}
	c.meta.Heard = nil
	for _, node := range slices.Sorted(maps.Keys(records)) {
		c.meta.Heard = append(c.meta.Heard, &wire.HeardStamp{Node: node, Stamp: records[node].Heard, Taken: records[node].Taken})
	}
	c.storeMeta(func() {
		for node, record := range records {
			detector.Stored(node, record)
		}
		done()
	})
}

// partners leaves out those that count as lost, since no shard waits for them.
func (c *control) partners(yield func(api.NodeID) bool) {
	for _, node := range c.host.rollbacks.sharers {
		if n := c.View().Node(node); n.GetGivenUp() || n.GetState() == api.Node_REPLACED {
			continue
		}
		if !yield(node) {
			return
		}
	}
}

func (c *control) meetChallenges() {
	r := &c.host.rollbacks
	if r.MeetChallenges(c.partners, c.Now()); r.settled {
		return
	}
	for node := range c.partners {
		if !c.Peer(node).Down && !r.Settled(node, c.Now()) {
			return
		}
	}
	r.settled = true
}

// checkStamps returns the envelopes of a frame that its stamps allow. If they show that this machine was rolled back,
// the node starts again as after a reboot.
func (h *Host) checkStamps(from api.NodeID, frame *wire.Frame) []*wire.Envelope {
	verdict := h.rollbacks.Take(from, frame.Stamps, h.cfg.Clock.Now())
	// The replicas of an unproven disk take no part, and it needs its witnesses' answers to learn that it is old.
	if verdict == rollback.RolledBack && !h.control.escrows.unproven.Load() && !h.isOutrankedByAbandoned(frame) {
		h.noteRollback(from)
	}
	if verdict == rollback.Heed {
		return frame.Envelopes
	}
	// A recovering replica's question counts towards no majority. It comes in a run's first frame, and is slow to be repeated.
	// But it supersedes the earlier incarnation, which a copy must not do before it has even been reached.
	mayAsk := !h.rollbacks.IsGuest(from)
	return slices.DeleteFunc(frame.Envelopes, func(e *wire.Envelope) bool {
		return isReplicasTalk(e) && (e.GetRejoinQuery() == nil || !mayAsk) && !h.allows(verdict, e.ToShard)
	})
}

// isOutrankedByAbandoned is for a frame that shows a rollback. A disk of an abandoned history remembers incarnations that a restore has undone.
// To start again for those would stop the shards, since its answers do not come across the fork. Nor do its votes, so it has taken no write with
// this node since that knew of the fork. The frame meets no challenge, so its sender counts as out of reach.
func (h *Host) isOutrankedByAbandoned(frame *wire.Frame) bool {
	return h.View().History().Abandoned(frame.CatalogEra, frame.Version) && h.rollbacks.EchoesAnother(frame.Stamps)
}

func (h *Host) allows(verdict rollback.Verdict, shard api.ShardID) bool {
	return verdict == rollback.Heed || verdict == rollback.HeedIfNeeded && h.terms.Needed(shard)
}

// heeds reports whether the next message of a node's replica of a shard would be let through.
func (h *Host) heeds(node api.NodeID, shard api.ShardID) bool {
	return h.allows(h.rollbacks.Expect(node, h.cfg.Clock.Now()), shard)
}

// heedsFor is heeds for the shard of one of this node's replicas.
func (h *Host) heedsFor(node api.NodeID, own api.ReplicaID) bool {
	verdict := h.rollbacks.Expect(node, h.cfg.Clock.Now())
	return verdict == rollback.Heed || h.allows(verdict, h.terms.ShardOf(own))
}

// doubtsLeader reports whether a round is a third node's check of a leader that may have been rolled back. The answer would
// make a majority with that leader, as if this node had heeded it. A caller of the last release names no leader.
func (h *Host) doubtsLeader(e *wire.Envelope) bool {
	leader := e.GetReadIndex().From
	if e.Call == 0 || leader == 0 {
		return false
	}
	return !slices.ContainsFunc(h.View().Shard(e.ToShard).GetMembers(), func(m *api.Member) bool {
		return m.Replica == leader && h.heeds(m.Node, e.ToShard)
	})
}

// isRolledBack reports whether this run must have no more to do with its peers.
func (h *Host) isRolledBack() bool {
	if h.cfg.Resumed != nil && h.cfg.Resumed() {
		h.noteRollback(0)
	}
	return h.rollbacks.noticed.Load()
}

// noteRollback takes the peer that has shown it, or 0 for the hypervisor.
func (h *Host) noteRollback(shownBy api.NodeID) {
	known := h.rollbacks.noticed.Swap(true)
	if !known {
		h.cfg.Marker.Forget()
		h.cfg.Log.Warn("this machine has been rolled back to a snapshot, so the node starts again, and its replicas ask the others", "shown_by", shownBy)
		c := h.control
		c.lane.Post(func() {
			c.meta.Rank = max(c.meta.Rank, h.rollbacks.HighestRank()) // The next incarnation must outrank all that the peer has heard.
			c.storeMeta(func() { h.cfg.RolledBack(shownBy) })
		})
	}
}

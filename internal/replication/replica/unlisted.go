package replica

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The catalog drops a replica once others have taken its place. But those may since have been set back to before they were filled,
// and the replica is then the last copy. So it lies dormant until a listed member says that it is a voter. It does not wait for a leader,
// since a new member on its own node cannot be made before it has gone, and the others may need that one to elect any.
//
// If every member holds nothing, or is a mere learner, it reports that, and the catalog lists it again (catalog/relist.go).

// inquiry is what a dormant replica has heard from the members in one version of its shard's placement.
type inquiry struct {
	version uint64
	answers map[api.ReplicaID]wire.Holding_Answer
}

func (r *replica) listedIn(view *topology.View) bool {
	return membership.Find(view.Shard(r.shard).GetMembers(), r.id) != nil
}

// leftBehind reports whether a replica holds something of a shard that has moved away. The catalog's need not be kept: every node has a copy of that.
func (r *replica) leftBehind(view *topology.View) bool {
	moved := view.Shard(r.shard) != nil && !r.listedIn(view) && view.Version > r.meta.BornVersion
	return moved && r.shard != api.CatalogShard && !r.blank()
}

func (r *replica) blank() bool {
	return r.applied.Index == 0 && r.log.LastIndex() == 0 && r.meta.FormerSpace == 0
}

func (r *replica) askMembers(plan *api.Shard) {
	if r.listedIn(r.set.View()) {
		return // Prune wakes it once that view is saved.
	}
	if r.inquiry.version != plan.Version {
		r.inquiry = inquiry{plan.Version, map[api.ReplicaID]wire.Holding_Answer{}}
	}
	for _, m := range plan.Members {
		switch {
		case m.GivenUp:
		case m.Node == r.set.Self:
			r.inquiry.answers[m.Replica] = r.holding(m.Replica)
		default:
			r.send(m.Node, &wire.Envelope{Body: &wire.Envelope_Holding{Holding: &wire.Holding{Member: m.Replica, PlacementVersion: plan.Version}}})
		}
	}
}

func (s *Set) receiveHolding(from api.NodeID, shard api.ShardID, h *wire.Holding) {
	switch r := s.byShard[shard]; {
	case r == nil:
	case h.Answer == wire.Holding_QUESTION:
		answer := &wire.Holding{Member: h.Member, PlacementVersion: h.PlacementVersion, Answer: r.holding(h.Member)}
		// The asker may delete itself on this word, so what it rests on must outlast a crash.
		s.AfterSync(func() { r.send(from, &wire.Envelope{Body: &wire.Envelope_Holding{Holding: answer}}) })
	case r.dormant() && h.PlacementVersion == r.inquiry.version && h.PlacementVersion == s.View().Shard(shard).GetVersion():
		r.inquiry.answers[h.Member] = h.Answer
		r.released = r.released || h.Answer == wire.Holding_VOTER
	}
}

// holding says what a member on this replica's node holds. That is the replica itself, or one that waits for it to go.
func (r *replica) holding(member api.ReplicaID) wire.Holding_Answer {
	waiting := member != r.id && r.dormant() && !r.set.LogsMissing
	sound := member == r.id && !r.dormant() && !r.meta.Damaged
	switch {
	case waiting, sound && r.blank():
		return wire.Holding_NOTHING
	case sound && membership.Find(r.applied.Group.Voters, r.id) != nil:
		return wire.Holding_VOTER
	case sound && r.applied.Index > 0 && r.applied.Index >= r.raft.BasicStatus().GetCommit():
		return wire.Holding_LEARNER
	default:
		return wire.Holding_OTHER
	}
}

func (r *replica) reportUnlisted() *wire.Report {
	plan := r.set.View().Shard(r.shard)
	if plan == nil || r.rejoin.IsGivenUp(r.id) {
		return nil
	}
	unlisted := &wire.Unlisted{Replica: r.id, Voters: r.withoutGivenUp(r.applied.Group.Voters), Applied: r.applied.Index}
	unlisted.NoVoterIn = r.inquiry.version
	for _, m := range plan.Members {
		switch answer := r.inquiry.answers[m.Replica]; {
		case m.GivenUp, answer == wire.Holding_NOTHING:
		case answer == wire.Holding_LEARNER:
			unlisted.Learners = append(unlisted.Learners, m.Replica)
		default:
			unlisted.NoVoterIn = 0
		}
	}
	return &wire.Report{Shard: r.shard, Unlisted: unlisted}
}

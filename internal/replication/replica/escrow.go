package replica

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
)

// A node that stops in good order may leave its marker with other nodes (package escrow). The host does that. This
// file has what it needs to know of the replicas, and what their partners make of such a stop.

// BesideLostVoter reports whether some replica shares its group with a voter that is down, and not for a mere restart.
func (s *Set) BesideLostVoter() bool {
	lost := func(v *api.Member) bool {
		peer := s.Peer(v.Node)
		return peer.Down && (!peer.Stopping || s.unchangedForLong(v.Node))
	}
	return slices.ContainsFunc(s.replicas, func(r *replica) bool { return slices.ContainsFunc(r.voters(), lost) })
}

// MayLeadAlone reports whether some replica's group is at most one change away from having a single voter.
func (s *Set) MayLeadAlone() bool {
	return slices.ContainsFunc(s.replicas, func(r *replica) bool {
		voters := r.applied.Group.GetVoters() // One that has yet to be filled knows of none.
		return len(voters) > 0 && len(r.rejoin.WithoutGivenUp(voters)) < api.DefaultReplicas
	})
}

// staysAway reports whether a node that is down is not expected back soon, so that its voters are to be demoted.
//
// One that has left an escrow will need no answer when it returns, so it can then stand in for a partner that has died
// meanwhile. A demotion would prevent that. So it keeps its vote until the catalog has stopped waiting for it.
func (s *Set) staysAway(node api.NodeID) bool {
	expected := s.Peer(node).Escrowed && s.View().Node(node).GetState() == api.Node_ACTIVE
	return s.unchangedForLong(node) && !expected
}

// unchangedForLong reports whether a node has been as it is, up or down, for longer than a restart takes.
func (s *Set) unchangedForLong(node api.NodeID) bool {
	return s.Lane.Now()-s.Peer(node).Since >= cmp.Or(s.AbsentAfter, shard.DefaultAbsentAfter)
}

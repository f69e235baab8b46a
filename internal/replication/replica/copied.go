package replica

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
)

// AdvanceOrigin returns how far this lane's part of a copied store has caught up.
//
// It is not enough that the replicas which the copy holds have rejoined. The node's own disk may have held later ones,
// which are made again, empty, only by the latest view, and only once an unlisted replica of their shard has gone.
func (s *Set) AdvanceOrigin() fingerprint.Origin {
	if s.Origin == fingerprint.Own || !s.standing.Confirmed || !s.hasSavedView() {
		return s.Origin
	}
	s.Origin = fingerprint.CatchingUp
	if s.Rejoining() == 0 && !slices.ContainsFunc(s.replicas, func(r *replica) bool { return r.rejoin.Unlisted() }) {
		s.Origin = fingerprint.Own
	}
	return s.Origin
}

// hasSavedView reports whether a restart would find the node's present view.
func (s *Set) hasSavedView() bool { return s.saved != nil && s.saved.Version >= s.View().Version }

// shelveIfTorn reports whether a replica that has just been loaded was copied at another time than its node's view.
func (s *Set) shelveIfTorn(shard api.ShardID, view *topology.View) bool {
	r := s.byShard[shard]
	if r == nil || !r.rejoin.ShelveIfTorn(view) {
		return false
	}
	s.Logs.Submit(nil)
	return true
}

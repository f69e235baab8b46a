package replica

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// HasSavedLiveView reports whether a restart would find a view that the live catalog has confirmed.
func (s *Set) HasSavedLiveView() bool { return s.standing.Confirmed && s.hasSavedView() }

// EndCopyIfCaughtUp makes this lane's part of a copied store the node's own, once it is time.
//
// It is not enough that the replicas which the copy holds have rejoined. The node's own disk may have held later ones,
// which are made again, empty, only by the latest view, and only once an unlisted replica of their shard has gone.
func (s *Set) EndCopyIfCaughtUp() {
	if !s.Start.Copy || !s.HasSavedLiveView() {
		return
	}
	if s.Rejoining() == 0 && !slices.ContainsFunc(s.replicas, func(r *replica) bool { return r.rejoin.Unlisted() }) {
		s.Start.Copy = false
	}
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

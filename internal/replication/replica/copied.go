package replica

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/storage/birthmark"
)

// AdvanceOrigin returns how far this lane's part of a copied store has caught up.
//
// It is not enough that the replicas which the copy holds have rejoined. The node's own disk may have held later ones,
// which are made again, empty, only by the latest view, and only once an unlisted replica of their shard has gone.
func (s *Set) AdvanceOrigin() birthmark.Origin {
	if s.Origin == birthmark.Own || !s.standing.Confirmed || !s.hasSavedView() {
		return s.Origin
	}
	s.Origin = birthmark.CatchingUp
	if s.Rejoining() == 0 && !slices.ContainsFunc(s.replicas, func(r *replica) bool { return r.unlisted }) {
		s.Origin = birthmark.Own
	}
	return s.Origin
}

// hasSavedView reports whether a restart would find the node's present view.
func (s *Set) hasSavedView() bool { return s.saved != nil && s.saved.Version >= s.View().Version }

// isTorn reports whether a replica's log has a give-up that the view which its node started with lacks.
//
// A running node never leaves that behind, since it saves a view before it acts on a give-up. But a directory that is
// copied file by file can have a later log than view. If a restore has undone the give-up, no view would show the fork,
// and the intact replicas would take the word and withdraw.
//
// Two kinds of replica do not wait for the view. One that is itself given up withdraws at once, so a power cut can
// tear it too. To shelve it costs nothing. The catalog's replicas have rules of their own.
func (r *replica) isTorn(view *topology.View) bool {
	heardEarly := view.Version < r.set.SavedView || r.rejoin.Phase() == rejoin.GivenUp
	if !heardEarly || r.shard == api.CatalogShard || r.disk().Current {
		return false
	}
	return slices.ContainsFunc(r.rejoin.Unrecorded(view.Shard(r.shard)), func(id api.ReplicaID) bool {
		return r.rejoin.Latest(id).Nonce > view.Version
	})
}

// shelveIfTorn reports whether it has shelved a replica that has just been loaded, and put an empty one in its place.
func (s *Set) shelveIfTorn(shard api.ShardID, view *topology.View) bool {
	r := s.byShard[shard]
	if r == nil || !r.isTorn(view) {
		return false
	}
	r.logger.Error("this replica has a give-up that its node's copy of the catalog lacks, as if the directory " +
		"had been copied while the node ran; it is shelved, and will be rebuilt from the others")
	r.forgetHistory(nil)
	s.Logs.Submit(nil)
	return true
}

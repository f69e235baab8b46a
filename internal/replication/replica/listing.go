package replica

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A node makes and removes replicas only by a view that is on its disk. So the view that it shows after a restart
// accounts for all that it holds, and no replica comes back empty, to answer a recovering one as if it had never held
// anything. rejoin/listing.go decides when a replica that the catalog has dropped may go.

// Follow makes the set agree with a view that has been saved.
func (s *Set) Follow(saved *topology.View) {
	s.saved = saved
	s.parents.reopenListed()
	for _, r := range slices.Clone(s.replicas) {
		plan := saved.Shard(r.shard)
		r.rejoin.SetUnlisted(false)
		switch r.outlived = false; {
		case membership.Find(plan.GetMembers(), r.id) != nil:
		case saved.Version <= r.meta.BornVersion: // Damage has taken the newer view that created it.
		case r.applied.Group.Index > 0 && saved.History().Skipped(r.meta.BornVersion):
			s.shelf.add(r)
		case plan == nil:
			s.parents.outliveShard(r)
		case r.rejoin.Dispensable():
			s.partWith(r)
		default:
			r.rejoin.SetUnlisted(true)
			s.accountFor(r) // Already now, so that no crash comes between its removal and the note.
		}
	}
	s.fill()
}

// mayHaveLost reports whether a gap in the log may be why the node lacks a replica.
func (s *Set) mayHaveLost(id api.ReplicaID) bool {
	return id <= s.Start.MissingThrough && !slices.Contains(s.Start.NotMissing, id)
}

// accountFor notes that a replica which is about to go has outlived the log's gaps, and has got back whatever those
// took.
func (s *Set) accountFor(r *replica) {
	if s.mayHaveLost(r.id) && !r.meta.Damaged() {
		s.Start.NotMissing = append(s.Start.NotMissing, r.id)
		s.StoreNotMissing(r.id)
	}
}

// partWith deletes a replica, unless it has records and was given up. The rest may have been a minority, or old copies,
// and so lack some writes. One that has lost or given up its state has lost its group too, and so cannot tell why it
// goes. Whatever is left of that state is kept.
func (s *Set) partWith(r *replica) {
	s.accountFor(r)
	if r.meta.Damaged() {
		s.KeepDamagedFiles()
	}
	if r.meta.Kind == api.Shard_BASE && (r.rejoin.Phase() == rejoin.GivenUp && !r.rejoin.Empty() || r.meta.FormerSpace != 0) {
		s.shelf.add(r)
	} else {
		s.remove(r)
	}
}

// fill creates the replicas that the saved view lists, and that the node's view has not dropped since.
func (s *Set) fill() {
	for _, sh := range s.saved.Shards() {
		for _, m := range sh.Members {
			if m.Node == s.Self && s.Owns(sh.Id) && s.byShard[sh.Id] == nil && !s.crashing.has(m.Replica) &&
				membership.Find(s.View().Shard(sh.Id).GetMembers(), m.Replica) != nil {
				s.create(sh, m, s.saved.Version)
			}
		}
	}
	s.HeedGiveUps()
}

func (s *Set) create(sh *api.Shard, m *api.Member, version uint64) {
	s.shelf.vacate(m.Replica)
	log := s.Logs.Create(uint64(m.Replica))
	meta := rejoin.OpenRecord(log, &wire.ReplicaMeta{Shard: sh.Id, Kind: sh.Kind, Space: s.newSpace(), BornVersion: version})
	if membership.Find(sh.Founders, m.Replica) != nil {
		// Founders start after entry 1, so whoever joins later needs a snapshot
		// and learns the group from it.
		meta.Founders = membership.Founding(sh)
		log.Reset(1, 1)
		log.SetHardState(1, 0, 1)
	}
	switch {
	case s.neverHeld(sh, m):
		meta.MarkNew(s.Start.Incarnation)
	case m.Replica <= s.Start.MissingThrough:
		meta.MarkDamaged(nil)
		s.mustBeRepairable(sh.Id)
	}
	meta.Store()
	s.add(log, meta)
	if r := s.byShard[sh.Id]; r.normal() {
		// A new table need not wait. Only the node's last run can have made this replica before, promised, and died
		// before a sync.
		r.keepOldPromise(0)
	}
}

// neverHeld reports whether a replica that the log lacks cannot have lived before, here or on a copy of this disk.
// If it was assigned to this incarnation, any other must recover it, and thereby fences this one.
func (s *Set) neverHeld(sh *api.Shard, m *api.Member) bool {
	switch m.Incarnation {
	case s.Run:
		return true
	case s.Start.Incarnation:
		// The view that a run starts with may be older than the log, and list a replica that has come and gone.
		return s.saved.Version >= s.Start.SavedView
	default:
		// The first catalog names runs that were still blank, and may have ended since.
		return s.Start.FirstRun && sh.Id == api.CatalogShard && membership.Find(sh.Founders, m.Replica) != nil
	}
}

package replica

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A replica's log names the space, its keys in the engine, that holds its state. A space that no log names is an
// orphan. A crash leaves only orphans that nobody needs. But a log that is damaged, or older than the engine, may fail
// to name what is the shard's last copy. So a replica that has lost its state takes an orphan that lists it as a
// member: any whole state is one that its shard has committed.

// Load opens the replicas that the last run left, and deletes the spaces that none of them needs.
// If it reports a torn copy, the caller must sync the log before it saves another view, which would hide the tear.
func Load(logs []*raftlog.Log, view *topology.View, setOf func(shard api.ShardID) *Set) (torn bool) {
	site := setOf(api.CatalogShard)
	found := findSpaces(site.Engine)
	metas := make([]*rejoin.Record, len(logs))
	for i, log := range logs {
		stored := &wire.ReplicaMeta{}
		wire.MustDecode(stored, log.Meta())
		metas[i] = rejoin.OpenRecord(log, stored)
		found.keep(metas[i].Space)
		found.keep(metas[i].FormerSpace)
	}
	// The shelved go first, so that none is taken for the forerunner of a later replica of its shard, and removed.
	var open []int
	for i, log := range logs {
		meta := metas[i]
		if meta.Shelved = meta.Shelved && membership.Find(view.Shard(meta.Shard).GetMembers(), api.ReplicaID(log.ID())) == nil; !meta.Shelved {
			open = append(open, i)
			continue
		}
		s := setOf(meta.Shard)
		s.load(log, meta, found)
		s.shelf.add(s.byShard[meta.Shard])
	}
	for _, i := range open {
		s := setOf(metas[i].Shard)
		s.load(logs[i], metas[i], found)
		s.crashing.close(metas[i].Shard)
		torn = s.shelveIfTorn(metas[i].Shard, view) || torn
	}
	for _, sh := range view.Shards() {
		for _, m := range sh.Members {
			if s := setOf(sh.Id); m.Node == site.Self && s.byShard[sh.Id] == nil && !s.crashing.has(m.Replica) {
				s.loadFromState(sh, m, view.Version, found)
				s.crashing.close(sh.Id)
			}
		}
	}
	for _, space := range found {
		if !space.kept {
			site.Engine.Drop(space.id)
		}
	}
	return torn
}

func (s *Set) load(log *raftlog.Log, meta *rejoin.Record, found spaces) {
	s.Logs.Adopt(log)
	other := s.byShard[meta.Shard]
	if other != nil {
		// One was removed before the other was made, and a gap has swallowed that. Ids rise, and logs come in their
		// order.
		s.remove(other)
	}
	if meta.Space == 0 { // Every record of its meta is lost.
		log.Remove()
		s.Logs.Submit(nil) // Another lane may make it again.
		return
	}
	named := found.byID(meta.Space)
	if !named.whole() && !Replayable(log, meta.Founders) && log.LastIndex() > 0 {
		if named != nil {
			named.kept = false // It is part of a snapshot.
			meta.Space = s.newSpace()
		}
		if orphan := found.adopt(api.ReplicaID(log.ID())); orphan != nil {
			meta.Space, meta.Founders = orphan.id, nil
		}
		meta.Store()
	}
	s.add(log, meta)
	// One that has a position passes for a state, and so must not be written to any more.
	if partial := found.byID(meta.PartialSpace); partial != nil && !partial.whole() && !partial.kept {
		partial.kept = true
		s.byShard[meta.Shard].incoming.Resume(partial.id)
	}
}

// Replayable reports whether a log reaches back to its shard's first state, and so needs none from the engine.
func Replayable(log *raftlog.Log, founders *wire.Group) bool {
	return founders != nil && log.FirstIndex() <= 2
}

// loadFromState opens a replica that has lost its whole log, if its state is there.
func (s *Set) loadFromState(sh *api.Shard, m *api.Member, version uint64, found spaces) {
	if orphan := found.adopt(m.Replica); orphan != nil {
		log := s.Logs.Create(uint64(m.Replica))
		meta := &wire.ReplicaMeta{Shard: sh.Id, Kind: sh.Kind, Space: orphan.id, BornVersion: version}
		s.add(log, rejoin.OpenRecord(log, meta))
	}
}

// spaces are what the engine held at the start.
type spaces []*foundSpace

type foundSpace struct {
	id      uint64
	applied *wire.Applied // nil unless it holds a whole state
	kept    bool
}

func (f *foundSpace) whole() bool { return f != nil && f.applied != nil }

func findSpaces(engine kv.Engine) (found spaces) {
	for _, id := range engine.Spaces() {
		f, space := &foundSpace{id: id}, engine.Space(id)
		if stored := space.Get(appliedKey); stored != nil {
			f.applied = &wire.Applied{}
			wire.MustDecode(f.applied, stored)
		}
		space.Close()
		found = append(found, f)
	}
	return found
}

func (found spaces) byID(id uint64) *foundSpace {
	for _, f := range found {
		if f.id == id {
			return f
		}
	}
	return nil
}

func (found spaces) keep(id uint64) {
	if f := found.byID(id); f != nil {
		f.kept = true
	}
}

// adopt keeps and returns the latest orphan that lists a replica, or nil. A founder's first
// state does not count: it can be durable before its log is, and holds nothing.
func (found spaces) adopt(replica api.ReplicaID) (latest *foundSpace) {
	for _, f := range found {
		group := f.applied.GetGroup()
		listed := membership.Find(group.GetVoters(), replica) != nil || membership.Find(group.GetLearners(), replica) != nil
		if !f.kept && listed && f.applied.Index > 1 && (latest == nil || f.applied.Index > latest.applied.Index) {
			latest = f
		}
	}
	if latest != nil {
		latest.kept = true
	}
	return latest
}

package replica

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The catalog removes a shard that has been split or merged once its children have all its records. But a node may hear of that
// much later: it was away, or has been restored from a backup. If the children have been set back meanwhile, its replica may be
// the last copy of those records. So the replica lies dormant, and is deleted only once the shards that should have them have answered.
// A dormant replica takes no part in anything, since it may never have logged its fence.

const heirTimeout = time.Second

// outlivesShard reports whether a replica is of a base shard that a view has removed.
func (r *replica) outlivesShard(view *topology.View) bool {
	return r.meta.Kind == api.Shard_BASE && view.Shard(r.shard) == nil && view.Version > r.meta.BornVersion
}

func (r *replica) dormant() bool { return r.rejoin.Phase() == rejoin.Dormant }

func (r *replica) lieDormant() {
	if r.dormant() {
		return
	}
	r.rejoin.LieDormant()
	r.retireRaft()
	r.dismissAll()
	r.incoming.Abandon()
	r.startRaft()
	r.after(0, r.awaitHeirs)
}

// wake opens a replica again that the catalog lists again. Its group may have gone on without it, so it counts as an old copy.
func (r *replica) wake() {
	r.meta.NormalIn, r.meta.TargetIn = 0, 0
	r.save()
	r.close()
	r.set.reopen(r)
}

func (r *replica) awaitHeirs() {
	if r.applied.Index < r.raft.BasicStatus().GetCommit() {
		r.after(shard.TickInterval, r.awaitHeirs) // Its log may yet say which records it has.
		return
	}
	var heirs []api.ShardID
	if parent, ok := r.machine.(shard.Parent); ok && r.outlivesShard(r.set.View()) {
		heirs = parent.Heirs(r.set.View())
	}
	r.askHeirs(heirs)
}

// askHeirs has the replica deleted once all have answered. If one does not, it begins again, since that may have been replaced in its turn.
func (r *replica) askHeirs(heirs []api.ShardID) {
	if plan := r.set.View().Shard(r.shard); plan != nil {
		r.askMembers(plan)
		r.after(heirTimeout/4, r.awaitHeirs)
		return
	}
	if len(heirs) == 0 {
		r.released = true
		return
	}
	r.set.Caller.Call(r.shard, heirs[0], &wire.Request{Op: &wire.Request_Read{Read: &wire.Read{}}}, heirTimeout, func(reply *wire.Reply) {
		switch {
		case r.closed:
		case reply.Error == nil:
			r.askHeirs(heirs[1:])
		default:
			r.after(heirTimeout/4, r.awaitHeirs)
		}
	})
}

// removeReleased is left to the tick, since an answer may come while the set is going through its replicas.
func (s *Set) removeReleased() {
	for i := len(s.replicas) - 1; i >= 0; i-- {
		if r := s.replicas[i]; r.released && !r.listedIn(s.View()) {
			s.remove(r)
			s.Fill(func(id api.ShardID) bool { return id == r.shard }) // A new replica may have waited for this one to go.
		}
	}
}

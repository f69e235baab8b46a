package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Of three voters with one demoted, the other two are in every majority. So whatever a resumed snapshot of one has forgotten, the
// other has heard, and nobody need wait for the third to show the rollback (package rollback, model/rollback_silent.pml).

// Needed reports whether every majority of a shard has this node's replica, as far as its own log can tell.
func (ts *Terms) Needed(shard api.ShardID) bool {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	_, needed := ts.needed[shard]
	return needed
}

// isPair reports whether a group needs both of two voters, and sends entries to nobody else but a demoted one.
func (r *replica) isPair() bool {
	g := r.applied.Group
	return len(g.Voting()) == 2 && len(r.voters()) == 2 && len(g.Learners) == 0
}

// publishNeeded must follow each change of the group, and come before any change that is logged is acknowledged.
// The other voter may then have applied that.
func (r *replica) publishNeeded() {
	g := r.applied.Group
	needed := !r.closed && r.isPair() && !g.Unsealed && !g.TieBreaks && membership.Find(g.Voting(), r.id) != nil &&
		!r.meta.Damaged() && len(r.changeEntriesAfter(r.applied.Index)) == 0
	if needed == r.needed {
		return
	}
	r.needed = needed
	ts := r.set.Terms
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if !needed {
		delete(ts.needed, r.shard)
		return
	}
	if ts.needed == nil {
		ts.needed = map[api.ShardID]struct{}{}
	}
	ts.needed[r.shard] = struct{}{}
}

func isGroupChange(e *raftpb.Entry) bool { return e.GetType() == raftpb.EntryConfChange }

// keepUncommittedFromDemoted cuts a message's entries short. If this leader were rolled back and went on in its term, it would give
// their places to other entries, and the demoted voter would keep the wrong ones.
func (t *term) keepUncommittedFromDemoted(m *wire.RaftMessage) {
	if m.To == t.r.applied.Group.Demoted && t.r.isPair() {
		m.Entries = m.Entries[:min(uint64(len(m.Entries)), m.Commit-min(m.Commit, m.Index))]
	}
}

package base

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A shard that begins an era may have lost changes that its indexes still have. An index shard that has not rebooted
// does not know that, and would contradict the table in two ways.
//
//   - Under its last lease, it shows a row or a record that is lost. So the leader answers no client until that has run out.
//   - A unique one takes a value for free that has come back with its record. No lease bounds
//     that, so the leader withholds each record whose value belongs to such a shard.
//
// Both end for an index shard once it has said, after a barrier, that it has only changes which this shard has too,
// or has logged that it is lost. After a mere power cut that takes a tick or two.

const (
	reconcileTimeout = 2 * time.Second
	// A shard that has not agreed is asked again after a pause, which grows with the time since the election.
	maxReconcilePause = 400 * time.Millisecond
	// After a power cut every shard of a table would ask every shard of an index. Beyond so many pairs it is quicker
	// to let the leases run out.
	maxReconciledPairs = 4096
)

// reconciliation is a leader's progress with that. It is logged only when complete, so the next leader may ask all again.
type reconciliation struct {
	leader *leader
	// asking is also set during the pause that follows a question.
	asking, agreed map[api.ShardID]bool
	// holding is set while a shard that has not agreed may have a lease. Requests then wait, instead of failing, for a unique one too.
	holding bool
	// unique has the unique builds with a shard that has not agreed.
	unique []*build
}

func (l *leader) beginReconciling() {
	l.reconciling = &reconciliation{leader: l, asking: map[api.ShardID]bool{}, agreed: map[api.ShardID]bool{}}
	l.locks.Withhold(l.reconciling.withheld)
	l.reconciling.tick()
}

// Pinned implements shard.Pinner. A successor would wait for the leases all over again.
func (l *leader) Pinned() bool { return l.reconciling != nil && l.reconciling.holding }

func (r *reconciliation) end() {
	l := r.leader
	l.reconciling = nil
	l.locks.Withhold(nil)
}

// tick goes by the view, since a build may be newer than the backup, or be replaced and still answer.
func (r *reconciliation) tick() {
	l := r.leader
	view := l.term.View()
	if l.sealed { // It answers no client again, and its children reconcile in its place.
		r.end()
		l.serveEarly()
		return
	}
	r.holding, r.unique = false, nil
	table, leasesOver := view.Table(view.Shard(l.id).GetTable()), l.lessor.allLeasesOver()
	for _, x := range table.GetIndexes() {
		if x.State == api.Index_FAILED || !x.Definition.Unique && (leasesOver || x.Definition.CheckOnRead) {
			continue
		}
		awaited := false
		worthAsking := x.Definition.Unique || len(x.Ranges)*len(table.Ranges) <= maxReconciledPairs
		for _, at := range x.Ranges {
			if givenUp(view.Shard(at.Shard)) {
				r.agreed[at.Shard] = true
			}
			if !r.agreed[at.Shard] {
				awaited = true
				if worthAsking {
					r.askToAgree(at.Shard)
				}
			}
		}
		r.holding = r.holding || awaited && !leasesOver
		if awaited && x.Definition.Unique {
			r.unique = append(r.unique, &build{Index: x, schema: schema.NewIndex(table, x.Definition)})
		}
	}
	if !r.holding && len(r.unique) == 0 {
		r.end()
		l.propose(&wire.BaseCommand{Reconciled: true}, nil)
	}
	l.serveEarly()
}

// givenUp reports whether an operator has said that a shard will never answer again.
func givenUp(s *api.Shard) bool {
	members := s.GetMembers()
	return len(members) > 0 && !slices.ContainsFunc(members, func(m *api.Member) bool { return !m.GivenUp && !slices.Contains(s.Joining, m.Replica) })
}

// askToAgree is called at every tick until the shard has agreed. One that has a lost change finds out by its own fetch.
func (r *reconciliation) askToAgree(to api.ShardID) {
	l := r.leader
	if r.asking[to] {
		return
	}
	r.asking[to] = true
	l.term.Call(to, &wire.Request{Op: &wire.Request_Reconcile{Reconcile: true}}, reconcileTimeout, func(reply *wire.Reply) {
		l.term.After(min((l.term.Now()-l.electedAt)/8, maxReconcilePause), func() { r.asking[to] = false })
		r.agreed[to] = reply.Error == nil && r.agrees(reply.GetReconcile())
	})
}

// agrees asks more of a unique index: it must have logged the era. A backup may hold a commit
// that the lost history abandoned, and the index has then ended its claim without any lost change.
func (r *reconciliation) agrees(index *wire.ReconcileReply) bool {
	l := r.leader
	if l.sealed {
		return false // The seal may have come before the era, which then never began. The next tick ends the asking.
	}
	eras := l.timelines.Eras
	return l.hasAllOf(index.Has) && (!index.Denies || !l.resuming && index.Has.Checkpoint > eras[len(eras)-1].After)
}

// holds reports whether a request must wait. Those of index shards that bring them up to date never do.
func (r *reconciliation) holds(req *shard.Request) bool {
	switch req.Op.(type) {
	case *wire.Request_Write, *wire.Request_Get, *wire.Request_Read, *wire.Request_Scan, *wire.Request_Query,
		*wire.Request_Changes, *wire.Request_Transact, *wire.Request_TransactGet, *wire.Request_TxnStep:
		return r != nil && r.holding
	}
	return false
}

// allowsLease is false while an index shard could show under a lease what this shard holds back.
func (r *reconciliation) allowsLease(b *build) bool {
	return r == nil || !r.holding && !b.Definition.Unique
}

// withheld is the locks.Rule of a leader that is reconciling.
func (r *reconciliation) withheld(key, doc []byte) *api.Error {
	for _, b := range r.unique {
		entries, _ := b.schema.Entries(doc, key)
		for _, e := range entries {
			if at := b.shardFor(e, 1); !r.agreed[at] {
				const text = "the machines of shard %d have rebooted, and it waits for shard %d of unique index %q " +
					"to confirm that the two still agree: see `ledgerline status`"
				return api.Errorf(api.Error_UNAVAILABLE, text, r.leader.id, at, b.Name)
			}
		}
	}
	return nil
}

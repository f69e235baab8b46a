package unique

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A machine that dies in a power cut stalls its own shards until it is given up. If one of those is a source, the steps
// of witness.go cannot end, and nobody at all could take a new value.
//
// But the running replicas of that source can testify: each lists the values that its log may have given to a record
// since this shard's checkpoint. Once they all have, and the shard has caught up with the other sources, it serves every
// value that no testimony lists. It can be wrong about one only if most of its own replicas run on block-exact
// snapshots, and no disk that is in reach knows better. It stays unconfirmed otherwise, and still trusts no entry.
// model/testimony.pml checks this.
//
// A source that has a leader may hold branches of transactions whose homes are stalled. It lists their values likewise.

// askInterval is also how long a shard is unconfirmed before its first question. Most are confirmed sooner.
const askInterval = 500 * time.Millisecond

// inquest is what an unconfirmed shard has found out about each of its sources, under one crash vector.
type inquest struct {
	id     uint64
	vector []*wire.Incarnation
	ranges []*api.Range
	askAt  time.Duration
	// open holds the sources that are not accounted for, each with the nodes that have testified. It is nil at first.
	open map[api.ShardID]map[api.NodeID]bool
	// unsettled holds the values that a testimony has listed.
	unsettled map[string]bool
	// heard has, for a replica that testifies in parts, the LSN up to which it has listed its changes.
	heard map[shard.Address]api.LSN
}

// MayLack reports whether the shard may have forgotten a holder of a value.
func (w *Witness) MayLack(value []byte) bool {
	if !w.state.Unconfirmed(w.term) {
		return false
	}
	q := w.inquest
	return q == nil || q.open == nil || len(q.open) > 0 || q.unsettled[string(value)] || w.term.MayHaveForgotten(q.vector)
}

// tickInquest asks the replicas of each source that is not accounted for.
func (w *Witness) tickInquest() {
	view, now := w.term.View(), w.term.Now()
	if !w.state.Unconfirmed(w.term) || version.Behind(view.Format) {
		w.inquest = nil
		return
	}
	ranges := w.state.Table.Ranges
	if q := w.inquest; q == nil || w.term.MayHaveForgotten(q.vector) || !sameRanges(q.ranges, ranges) {
		w.inquest = &inquest{id: w.term.Rand().Uint64(), vector: w.term.CrashVector(), ranges: ranges, askAt: now + askInterval}
	}
	// A shard that has yet to follow a split or a merge may have forgotten claims of the children too.
	q := w.inquest
	if now < q.askAt || !sameRanges(ranges, view.Table(w.state.Table.Id).GetRanges()) {
		return
	}
	if q.askAt = now + askInterval; q.open == nil {
		w.openInquest(q)
	}
	for _, source := range ranges {
		if q.open[source.Shard] == nil {
			continue
		}
		for _, m := range view.Shard(source.Shard).GetMembers() {
			w.ask(q, shard.Address{Node: m.Node, Shard: source.Shard})
		}
	}
}

// ask has a replica testify to what neither the shard nor the inquest has of it yet.
func (w *Witness) ask(q *inquest, replica shard.Address) {
	position, isSource := w.state.Source(replica.Shard)
	if !isSource {
		return
	}
	question := &wire.Testify{Inquest: q.id, Build: w.state.Index.Build, Checkpoint: max(w.state.Checkpoint(position), q.heard[replica])}
	view := w.term.View()
	table := view.Table(w.state.Table.Id)
	if x := topology.Build(table, question.Build); x != nil && x.State == api.Index_BUILDING && !version.Lacks(view.Format, version.Format5) {
		question.BuildingIn = table.Version
	}
	w.term.Tell(replica, &wire.Request{Op: &wire.Request_Testify{Testify: question}})
}

func sameRanges(a, b []*api.Range) bool { return slices.EqualFunc(a, b, (*api.Range).EqualVT) }

// openInquest accounts for each source that has a leader by the first two steps of witness.go.
func (w *Witness) openInquest(q *inquest) {
	q.open, q.unsettled, q.heard = map[api.ShardID]map[api.NodeID]bool{}, map[string]bool{}, map[shard.Address]api.LSN{}
	for _, source := range q.ranges {
		q.open[source.Shard] = map[api.NodeID]bool{}
		w.awaitIntents(source.Shard, true, func(undecided *wire.Testimony) {
			accountFor := func() { delete(q.open, source.Shard) }
			if undecided == nil {
				w.ingest.CatchUpWith(source.Shard, accountFor)
				return
			}
			// No feed of this source counts as current while it has those branches.
			q.unsettle(undecided)
			w.ingest.CatchUpTo(source.Shard, undecided.Through, accountFor)
		})
	}
}

func (q *inquest) unsettle(testimony *wire.Testimony) {
	for _, value := range testimony.GetValues() {
		q.unsettled[string(value)] = true
	}
}

// Hear takes the testimony of one of a source's replicas.
func (w *Witness) Hear(from shard.Address, testimony *wire.Testimony) {
	q := w.inquest
	if q == nil || q.id != testimony.Inquest || q.open[from.Shard] == nil {
		return
	}
	q.unsettle(testimony)
	if testimony.MoreAfter != 0 {
		if testimony.MoreAfter > q.heard[from] { // The answer to a repeated question leads to no further one.
			q.heard[from] = testimony.MoreAfter
			w.ask(q, from)
		}
		return
	}
	said := q.open[from.Shard]
	said[from.Node] = true
	plan := w.term.View().Shard(from.Shard)
	silent := func(m *api.Member) bool { return !said[m.Node] }
	for _, m := range plan.GetMembers() {
		if silent(m) && !slices.Contains(testimony.Dark, m.Node) {
			return
		}
	}
	if heard, meetsEveryMajority := topology.Survivors(plan, silent); heard > 0 && meetsEveryMajority {
		delete(q.open, from.Shard)
	}
}

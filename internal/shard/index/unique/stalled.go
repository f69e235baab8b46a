package unique

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A machine that dies in a power cut stalls its own shards until it is given up. If one of those is a source, the steps
// of witness.go cannot end, and nobody at all could take a new value.
//
// But the running replicas of that source can report pending values: each lists the values that its log may have given to a record
// since this shard's checkpoint. Once they all have, and the shard has caught up with the other sources, it serves every
// value that no pending-value report lists. It can be wrong about one only if most of its own replicas run on block-exact
// snapshots, and no disk that is in reach knows better. It stays unconfirmed otherwise, and still trusts no entry.
// model/pendingvalues.pml checks this.
//
// A source that has a leader may hold branches of transactions whose homes are stalled. It lists their values likewise.
//
// A source that stalls at its cutover keeps this shard from following that. Its children may have served all the same,
// before this shard was rolled back. So all replicas of that step's parents and children report pending values, stalled or not.
// A child lists only its own changes, and leaves the rest to its parents. But those may have been rolled back too, and have lost
// a change that it has copied. So the shard also waits until it, or a parent's report, has each parent's last change.
// That holds after the cutover too, since the shard may have followed a parent that was sealed again without the change.
// model/pendingvalues_split.pml checks that.
//
// Where no change log has what this shard lacks, a replica reads its records instead (recordscan.go).

// askInterval is also how long a shard is unconfirmed before its first question. Most are confirmed sooner.
const askInterval = 500 * time.Millisecond

// inquest is what an unconfirmed shard has found out about each of its sources, under one crash vector.
type inquest struct {
	id     uint64
	vector []*wire.Incarnation
	ranges []*api.Range
	askAt  time.Duration
	// open holds the sources that are not accounted for, each with the nodes that have reported. It is nil at first.
	open map[api.ShardID]map[api.NodeID]bool
	// unsettled holds the values that a pending-value report has listed.
	unsettled map[string]bool
	// heard says how far each replica has got with a report in parts.
	heard map[shard.Address]progress
	// steps has the cutovers that the catalog has made while the inquest was open. Their children count as sources.
	steps []*api.ReshardStep
	// copied has the last change of each ancestor that a child has reported, and listed how far the parents' own reports reach.
	copied map[token.Position]bool
	listed map[shard.Address]*wire.Ancestor
}

// MayLack reports whether the shard may have forgotten a holder of a value.
func (w *Witness) MayLack(value []byte) bool {
	if !w.state.Unconfirmed(w.term) {
		return false
	}
	q := w.inquest
	return q == nil || q.open == nil || len(q.open) > 0 || q.unsettled[string(value)] || w.term.MayHaveForgotten(q.vector) || w.lacksCopied(q)
}

// lacksCopied reports whether a child has copied a change that neither this shard nor any report accounts for.
func (w *Witness) lacksCopied(q *inquest) bool {
	for at := range q.copied {
		accounted := w.state.Reflects([]token.Position{at})
		for _, parent := range q.listed {
			accounted = accounted || parent.Shard == at.Shard && parent.Has(at.Era, at.LSN)
		}
		if !accounted {
			return true
		}
	}
	return false
}

// tickInquest asks the replicas of each source that is not accounted for.
func (w *Witness) tickInquest() {
	view, now := w.term.View(), w.term.Now()
	if !w.state.Unconfirmed(w.term) {
		w.inquest = nil
		return
	}
	ranges := w.state.Table.Ranges
	if q := w.inquest; q == nil || w.term.MayHaveForgotten(q.vector) || !sameRanges(q.ranges, ranges) {
		w.inquest = &inquest{id: w.term.Rand().Uint64(), vector: w.term.CrashVector(), ranges: ranges, askAt: now + askInterval}
	}
	q := w.inquest
	if now < q.askAt {
		return
	}
	steps, known := stepsSince(ranges, view.Table(w.state.Table.Id))
	if !known || len(steps) > 0 && version.Lacks(view.Format, version.PendingValueLists) {
		return
	}
	if q.askAt = now + askInterval; q.open == nil {
		w.openInquest(q)
	}
	for _, step := range steps {
		q.extendTo(step)
	}
	for _, source := range slices.Sorted(maps.Keys(q.open)) {
		for _, m := range view.Shard(source).GetMembers() {
			w.ask(q, shard.Address{Node: m.Node, Shard: source})
		}
	}
}

// stepsSince returns the cutovers that lead from some ranges to a table's present ones, if the table still lists them all.
func stepsSince(ranges []*api.Range, table *api.Table) (steps []*api.ReshardStep, known bool) {
	isOther := func(parent *api.Range) bool { return !topology.Has(ranges, parent.Shard) }
	for _, step := range table.GetSteps() {
		if step.Cutover != 0 && !slices.ContainsFunc(step.Parents, isOther) {
			steps, ranges = append(steps, step), topology.CutOver(ranges, step)
		}
	}
	return steps, sameRanges(ranges, table.GetRanges())
}

// extendTo has an open inquest await a step's children too.
func (q *inquest) extendTo(step *api.ReshardStep) {
	if len(q.open) == 0 || slices.ContainsFunc(q.steps, func(s *api.ReshardStep) bool { return sameRanges(s.Children, step.Children) }) {
		return
	}
	q.steps = append(q.steps, step)
	for _, child := range step.Children {
		q.open[child.Shard] = map[api.NodeID]bool{}
	}
}

// ask has a replica report pending values to what neither the shard nor the inquest has of it yet.
func (w *Witness) ask(q *inquest, replica shard.Address) {
	if !sameRanges(q.ranges, w.state.Table.Ranges) { // The next tick begins another inquest.
		return
	}
	heard := q.heard[replica]
	question := &wire.ListPending{Inquest: q.id, Build: w.state.Index.Build, Checkpoint: heard.through, MayScan: w.mayScan(q)}
	if question.Scan = heard.scan; heard.scan != nil && !question.MayScan {
		return
	}
	if position, isSource := w.state.Source(replica.Shard); isSource {
		question.Checkpoint = max(question.Checkpoint, w.state.Checkpoint(position))
	}
	for _, step := range q.steps {
		if topology.Has(step.Parents, replica.Shard) || topology.Has(step.Children, replica.Shard) {
			question.Children = step.Children
		}
	}
	if version.Has(w.term.View().Format, version.PendingValueLists) {
		question.BuildingIn = w.buildingIn()
	}
	w.term.Tell(replica, &wire.Request{Op: &wire.Request_ListPending{ListPending: question}})
}

// buildingIn returns a version of the table by which the build had not been removed, or 0. For a ready build the catalog's
// version will not do: a restored catalog gives a new one to a build that the sources may have removed since.
func (w *Witness) buildingIn() uint64 {
	table := w.term.View().Table(w.state.Table.Id)
	if topology.Build(table, w.state.Index.Build).GetState() == api.Index_BUILDING {
		return table.Version
	}
	if w.state.Index.State == api.Index_BUILDING { // This is as of the shard's own definition.
		return w.state.Table.Version
	}
	return 0
}

func sameRanges(a, b []*api.Range) bool { return slices.EqualFunc(a, b, (*api.Range).EqualVT) }

// openInquest accounts for each source that has a leader by the first two steps of witness.go.
func (w *Witness) openInquest(q *inquest) {
	q.open, q.unsettled, q.heard = map[api.ShardID]map[api.NodeID]bool{}, map[string]bool{}, map[shard.Address]progress{}
	q.copied, q.listed = map[token.Position]bool{}, map[shard.Address]*wire.Ancestor{}
	for _, source := range q.ranges {
		q.open[source.Shard] = map[api.NodeID]bool{}
		w.awaitIntents(source.Shard, true, func(undecided *wire.PendingValues) {
			accountFor := func() { delete(q.open, source.Shard) }
			if undecided == nil {
				w.ingest.CatchUpWith(source.Shard, accountFor)
				return
			}
			// No feed of this source counts as current while it has those branches.
			q.unsettle(undecided)
			w.noteCopied(q, undecided.Copied)
			w.ingest.CatchUpTo(source.Shard, undecided.Through, accountFor)
		})
	}
}

func (q *inquest) unsettle(pendingValues *wire.PendingValues) {
	for _, value := range pendingValues.GetValues() {
		q.unsettled[string(value)] = true
	}
}

// noteCopied keeps the last change of each ancestor that a source names. It leaves out those that ended before the build
// began and that no scan has told of yet, since the scan will bring their values.
func (w *Witness) noteCopied(q *inquest, copied []*wire.Ancestor) {
	for _, a := range copied {
		isParent := func(step *api.ReshardStep) bool { return topology.Has(step.Parents, a.Shard) }
		if w.state.Ancestor(a.Shard) != nil || topology.Has(q.ranges, a.Shard) || slices.ContainsFunc(q.steps, isParent) {
			q.copied[w.endOf(a)] = true
		}
	}
}

func (w *Witness) endOf(a *wire.Ancestor) token.Position {
	return token.Position{Table: w.state.Table.Id, Shard: a.Shard, Era: wire.ShardEraOf(a.Eras, a.Last), LSN: a.Last}
}

// Hear takes the pending-value report of one of a source's replicas.
func (w *Witness) Hear(from shard.Address, pendingValues *wire.PendingValues) {
	q := w.inquest
	if q == nil || q.id != pendingValues.Inquest || q.open[from.Shard] == nil {
		return
	}
	q.unsettle(pendingValues)
	heard, goesOn := q.heard[from], false
	switch {
	case pendingValues.Scan != nil:
		goesOn = heard.takePart(pendingValues)
	case heard.scan != nil: // It answers a question from before that scan.
	case pendingValues.MoreAfter != 0:
		goesOn = pendingValues.MoreAfter > heard.through // The answer to a repeated question leads to no further one.
		heard.through = max(heard.through, pendingValues.MoreAfter)
	case !heard.whole && w.needsAllRecords(q, pendingValues.Copied):
		heard.scan, heard.whole, goesOn = &wire.RecordScan{}, true, true
	default:
		w.hearLastPart(q, from, pendingValues)
	}
	if q.heard[from] = heard; goesOn {
		w.ask(q, from)
	}
}

func (w *Witness) hearLastPart(q *inquest, from shard.Address, pendingValues *wire.PendingValues) {
	w.noteCopied(q, q.heard[from].unscanned(pendingValues.Copied))
	if pendingValues.Listed != nil {
		q.listed[from] = pendingValues.Listed.CloneVT()
	}
	said := q.open[from.Shard]
	said[from.Node] = true
	plan := w.term.View().Shard(from.Shard)
	silent := func(m *api.Member) bool { return !said[m.Node] }
	for _, m := range plan.GetMembers() {
		if silent(m) && !slices.Contains(pendingValues.Dark, m.Node) {
			return
		}
	}
	if heard, meetsEveryMajority := topology.Survivors(plan, silent); heard > 0 && meetsEveryMajority {
		delete(q.open, from.Shard)
	}
}

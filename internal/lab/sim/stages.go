package sim

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// stage is how far a split or a merge has come, at one of the shards that take part.
type stage int

const (
	logging  stage = iota // a parent keeps a dirty log
	filled                // a child has logged a round of pulls
	cutOver               // the catalog has given the children the parents' ranges
	sealed                // a parent has logged that
	serving               // a child has all its rows
	followed              // an index shard has made the children its sources
	removed               // the catalog has removed the parents
)

func (s stage) String() string {
	return [...]string{"keeps a dirty log", "has pulled", "cuts over", "is sealed", "serves", "follows the cutover", "removes the parents"}[s]
}

func (p *process) reach(reached stage, step *api.ReshardStep, shard api.ShardID) {
	if reached != filled {
		p.note("shard %d %v, on %s: %v to %v", shard, reached, p.machine, shardsOf(step.Parents), shardsOf(step.Children))
	}
	if p.resharding != nil && p.resharding.onStage != nil {
		p.resharding.onStage(reached, step, shard, p.machine)
	}
}

func shardsOf(ranges []*api.Range) (shards []api.ShardID) {
	for _, r := range ranges {
		shards = append(shards, r.Shard)
	}
	return shards
}

// watchSteps is called with each view that is newer than any before, once it is the world's.
func (p *process) watchSteps(before *topology.View) {
	if p.resharding == nil {
		return
	}
	for _, t := range p.view.Tables() {
		old := before.Table(t.Id)
		for _, step := range t.Steps {
			if step.Cutover == 0 || !topology.Has(old.GetRanges(), step.Parents[0].Shard) {
				continue
			}
			if len(step.Parents) == 1 {
				p.stats.Reshards.Splits++
			} else {
				p.stats.Reshards.Merges++
			}
			p.reach(cutOver, step, api.CatalogShard)
		}
		for _, step := range old.GetSteps() {
			if step.Cutover != 0 && p.view.Shard(step.Parents[0].Shard) == nil {
				p.reach(removed, step, api.CatalogShard)
			}
		}
	}
	for _, k := range p.resharding.located {
		k.relocateSoon()
	}
}

// noteParent is called as the first replica of a base shard logs a definition.
func (w *watched) noteParent(table *api.Table) {
	step, before := topology.ParentIn(table, w.id), topology.ParentIn(w.truth.table, w.id)
	switch {
	case w.truth.table == nil && topology.ChildIn(table, w.id) != nil && w.process.losses == 0:
		w.process.fail("shard %d has logged a definition before it had its parents' rows", w.id)
	case step == nil:
	case step.Cutover != 0 && before.GetCutover() == 0:
		w.process.reach(sealed, step, w.id)
	case before == nil:
		w.process.reach(logging, step, w.id)
	}
}

// noteFill is called as the first replica of a child logs a pull. Once it serves, it is held to all that its parents have promised.
func (w *watched) noteFill(answer *wire.Pulled) {
	t, view := w.truth, w.process.view
	if r := w.process.resharding; r != nil && r.watch != nil {
		r.watch.notePull(w.id, answer)
	}
	if answer.To == nil {
		t.finals = nil
	} else if answer.To.Final != nil {
		t.finals = append(t.finals, answer.To.Final.Table.CloneVT())
		t.inheritedFloorUs = max(t.inheritedFloorUs, answer.To.Final.Captured.GetFloorUs())
	}
	step := topology.ChildIn(view.Table(view.Shard(w.id).GetTable()), w.id)
	if step == nil {
		return
	}
	if len(t.finals) < len(step.Parents) {
		w.process.reach(filled, step, w.id)
		return
	}
	t.table = slices.MinFunc(t.finals, func(a, b *api.Table) int { return int(a.Version) - int(b.Version) })
	for _, parent := range shardsOf(step.Parents) {
		t.ancestors = append(append(t.ancestors, parent), w.process.truths[parent].ancestors...)
		w.process.truths[parent].showHidden()
	}
	w.process.reach(serving, step, w.id)
}

// noteCutover is called as the first replica of an index shard applies a command.
func (w *watched) noteCutover(command []byte) {
	var c wire.IndexCommand
	if wire.MustReread(&c, command); c.Cutover != nil {
		w.process.reach(followed, c.Cutover.CloneVT(), w.id)
	}
}

// Report keeps from the catalog that a child has caught up, while cutovers are held.
func (l watchedLeader) Report(r *wire.Report) {
	l.Leader.Report(r)
	l.process.misreport(r)
	if held := l.process.resharding; held != nil && held.holdingCutovers && r.Base != nil {
		r.Base.CaughtUp = false
	}
}

package catalog

import (
	"fmt"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// afterUnevenRestore is the way out for a table whose shards were rolled back to both sides of a split or a merge.
const afterUnevenRestore = "It refuses requests. Bring back the later disks. If there are none, " +
	"get the records with `ledgerline extract` or from a backup, and drop the table."

// reshardProblems names what an operator must know of the tables that are being resharded, or have been.
func (c census) reshardProblems(view *topology.View) (all []string) {
	for _, t := range view.Tables() {
		if !t.Dropping {
			all = slices.Concat(all, c.waitingSteps(view, t), c.strandedShards(view, t))
		}
	}
	return all
}

func (c census) waitingSteps(view *topology.View, t *api.Table) (all []string) {
	if x := holdsUpCutovers(t); t.WantedShards != 0 && x.GetPaused() {
		all = append(all, fmt.Sprintf("Table %s cannot be resharded while the build of its index %s is paused.",
			t.Name, x.Name))
	}
	if t.WantedShards != 0 && len(t.Steps) == 0 && len(c.fullNodes(view, t.Ranges)) > 0 {
		all = append(all, fmt.Sprintf("Table %s is resharded only while enough nodes have room for its new shards.", t.Name))
	}
	for _, step := range t.Steps {
		silent := slices.Index(c.reports(view, step.Parents), nil)
		if silent >= 0 && step.Cutover != 0 && !every(c.reports(view, step.Children), hasDefinition) {
			all = append(all, fmt.Sprintf("Shard %d of table %s has no leader, and is half way through a split or a merge. "+
				"The records of shard %d wait for it.", step.Parents[silent].Shard, t.Name, step.Children[0].Shard))
			continue
		}
		for _, r := range c.reports(view, step.Children) {
			if base := r.GetBase(); base.GetStalledAt() != 0 {
				const text = "The split or merge of shard %d of table %s does not advance: %s."
				all = append(all, fmt.Sprintf(text, base.StalledAt, t.Name, base.StalledBy))
				break
			}
		}
	}
	return all
}

// strandedShards names those that are in the middle of a step which the catalog does not list.
func (c census) strandedShards(view *topology.View, t *api.Table) (all []string) {
	for i, r := range c.reports(view, t.Ranges) {
		switch id := t.Ranges[i].Shard; {
		case r != nil && view.Shard(id).GetChild() && !hasDefinition(r) && topology.ChildIn(t, id) == nil:
			all = append(all, fmt.Sprintf("Shard %d of table %s has been rolled back to before it had all its records, "+
				"and the shards that it was made from are gone. %s", id, t.Name, afterUnevenRestore))
		case isSealed(r) && topology.ParentIn(t, id) == nil:
			all = append(all, fmt.Sprintf("Shard %d of table %s has been split or merged, "+
				"and the catalog has been rolled back to before that. %s", id, t.Name, afterUnevenRestore))
		}
	}
	return all
}

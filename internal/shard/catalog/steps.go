package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The life of a step that splits or merges base shards:
//
//	listed ─▶ cut over ─▶ gone, with its parents
//	   └─ the children cannot keep up, or are lost ─▶ gone, with its children
//
// The catalog only says when. Which shard serves a record is decided by the parents' own logs (base/parent.go), so an
// old copy of the catalog can only cause a refusal.

const (
	// Every node and client gets each change to a table. So the steps go in waves, this far apart at least.
	waveInterval = 500 * time.Millisecond
	// Parents are kept until their children have served for this long, with every replica.
	// A survivor of those must never be left unfilled, with nobody to pull from.
	parentsLinger = 2 * time.Second
	// A wave has a step for each node, since every index shard takes its cutovers at once and lookups feel that. It is at most a
	// quarter of the table, since their writes all wait then. But it may always have minWave steps, if that is no more than two for each node.
	minWave = 8
	// Steps that linger hold no wave up until there are this many waves of them. That bounds the disk that the parents take.
	maxWaves = 4
)

// tendSteps takes a table's steps further, and begins the next.
func (l *leader) tendSteps(e *edit, t *api.Table) {
	if t.WantedShards == 0 && len(t.Steps) == 0 {
		return
	}
	var ended, ready, cancelled []*api.ReshardStep
	copying := 0
	for _, step := range t.Steps {
		parents, children := l.roll.heard.reports(l.ahead, step.Parents), l.roll.heard.reports(l.ahead, step.Children)
		switch {
		case step.Cutover != 0:
			if l.childrenAreWhole(step, children) && len(l.roll.heard.cutoverAwaits(l.ahead, t, step)) == 0 {
				ended = append(ended, step)
			}
		case slices.ContainsFunc(parents, isFenced) || slices.ContainsFunc(children, hasDefinition): // This catalog has lost the cutover.
			ready = append(ready, step)
		case slices.ContainsFunc(parents, func(r *wire.Report) bool { return r.GetBase().GetDirtyLogFull() }), anyAbandoned(l.ahead, step.Children):
			cancelled = append(cancelled, step)
		case every(children, func(r *wire.Report) bool { return r.GetBase().GetCaughtUp() }) && holdsUpCutovers(t) == nil && l.parentsAreSound(step, parents):
			ready = append(ready, step)
		default:
			copying++
		}
	}
	if l.timers.elapsed("wave", api.ReplicaID(t.Version)) < waveInterval {
		return
	}

	for _, step := range ended {
		e.removeShards(step.Parents)
		removeStep(e.table(t.Id), step)
	}
	for _, step := range cancelled {
		l.term.Log().Warn("new shards cannot keep up with the writes, or are lost; beginning again", "table", t.Name, "parent", step.Parents[0].Shard)
		e.removeShards(step.Children)
		removeStep(e.table(t.Id), step)
	}
	if len(cancelled) > 0 {
		e.table(t.Id).RestartedSteps++
	}
	for _, step := range ready {
		next := e.table(t.Id)
		next.Ranges = topology.CutOver(next.Ranges, step)
		topology.ParentIn(next, step.Parents[0].Shard).Cutover = e.version
	}
	wave := l.waveOf(t)
	l.beginSteps(e, cmp.Or(e.tables[t.Id], t), min(wave-copying, maxWaves*wave-len(t.Steps)+len(ended)+len(cancelled)))
}

// waveOf returns how many steps of a table begin at once.
func (l *leader) waveOf(t *api.Table) int {
	nodes := activeNodes(l.ahead)
	return max(min(nodes, len(t.Ranges)/4), min(minWave, 2*nodes))
}

// beginSteps lists at most so many new steps, or ends the resharding if there is nothing left to do.
func (l *leader) beginSteps(e *edit, t *api.Table, most int) {
	if t.WantedShards == 0 {
		return
	}
	steps := planSteps(t, t.WantedShards, most)
	if len(steps) == 0 && len(t.Steps) == 0 && most > 0 {
		l.term.Log().Info("table resharded", "table", t.Name, "shards", len(t.Ranges))
		next := e.table(t.Id)
		next.WantedShards, next.RestartedSteps = 0, 0
	}
	if len(steps) == 0 || holdsUpCutovers(t) != nil || !l.canPlace(api.Shard_BASE, t.WantedReplicas()) {
		return
	}
	var children []*api.Range
	for _, step := range steps {
		children = append(children, step.Children...)
	}
	for i, made := range l.createShards(e, t, 0, uint32(len(children))) {
		children[i].Shard, e.shards[made.Shard].Child = made.Shard, true
	}
	next := e.table(t.Id)
	next.Steps = append(next.Steps, steps...)
	slices.SortFunc(next.Steps, func(a, b *api.ReshardStep) int { return cmp.Compare(a.Last, b.Last) })
}

func removeStep(t *api.Table, step *api.ReshardStep) {
	t.Steps = slices.DeleteFunc(t.Steps, func(other *api.ReshardStep) bool { return other.Last == step.Last })
}

func isFenced(r *wire.Report) bool { return r.GetBase().GetFenced() }

func hasDefinition(r *wire.Report) bool { return r.GetBase().GetTableVersion() > 0 }

// holdsUpCutovers returns a build whose shards may not yet have all of the table's scan, or nil. Children do not go on with their parents' scans.
func holdsUpCutovers(t *api.Table) *api.Index {
	for _, x := range t.Indexes {
		if x.State == api.Index_BUILDING || x.State == api.Index_RETIRING {
			return x
		}
	}
	return nil
}

func anyAbandoned(view *topology.View, ranges []*api.Range) bool {
	return slices.ContainsFunc(ranges, func(r *api.Range) bool { return topology.Abandoned(view.Shard(r.Shard)) })
}

// staying returns the members of a shard that are worth waiting for. Those on a node that is away may have nowhere else to go.
func (l *leader) staying(shard api.ShardID) []*api.Member {
	return slices.DeleteFunc(slices.Clone(l.ahead.Shard(shard).Members), func(m *api.Member) bool {
		state := l.ahead.Node(m.Node).GetState()
		return m.Leaving || state == api.Node_AWAY || state == api.Node_REPLACED
	})
}

// parentsAreSound holds a merge back while a parent lacks a replica. If that lost its majority
// between the cutover and its last answer, the records of the other parents would wait for it too.
func (l *leader) parentsAreSound(step *api.ReshardStep, reports []*wire.Report) bool {
	for i, r := range reports {
		if len(reports) > 1 && int(r.GetHealthyReplicas()) < len(l.staying(step.Parents[i].Shard)) {
			return false
		}
	}
	return true
}

// childrenAreWhole must be called in every tick.
func (l *leader) childrenAreWhole(step *api.ReshardStep, reports []*wire.Report) bool {
	for i, r := range reports {
		unfilled := func(m *api.Member) bool { return !slices.Contains(r.Base.Filled, m.Replica) }
		if !hasDefinition(r) || slices.ContainsFunc(l.staying(step.Children[i].Shard), unfilled) {
			return false
		}
	}
	return l.timers.elapsed("children whole", api.ReplicaID(step.Children[0].Shard)) >= parentsLinger
}

// cutoverAwaits returns the index shards that may still need the last changes of a step's parents.
// If a parent is lost for good they cannot have them, and its removal has their indexes rebuilt.
func (c census) cutoverAwaits(view *topology.View, t *api.Table, step *api.ReshardStep) (shards []api.ShardID) {
	if anyAbandoned(view, step.Parents) {
		return nil
	}
	isParent := func(shard api.ShardID) bool { return topology.Has(step.Parents, shard) }
	for _, x := range t.Indexes {
		if active(x) || x.State == api.Index_RETIRING {
			shards = append(shards, c.unfenced(view, x.Ranges, func(r *wire.Report) bool {
				return r.GetIndex().GetLost() || r.GetIndex().GetTableVersion() >= step.Cutover && !slices.ContainsFunc(r.Index.FormerSources, isParent)
			})...)
		}
	}
	return shards
}

// reshardProblems names what an operator must know of the tables that are being resharded.
func (c census) reshardProblems(view *topology.View) (all []string) {
	for _, t := range view.Tables() {
		if x := holdsUpCutovers(t); t.WantedShards != 0 && x.GetPaused() {
			all = append(all, fmt.Sprintf("Table %s cannot be resharded while the build of its index %s is paused.", t.Name, x.Name))
		}
		for _, r := range t.Ranges {
			if c.orphan(view, r.Shard) {
				all = append(all, fmt.Sprintf("Shard %d of table %s has been set back to before it had all its records, and the shards that it was made from are gone. "+
					"It refuses requests until all machines are restored from backups of one time. To go on with the records that it has: ledgerline give-up --shard %[1]d --accept-data-loss", r.Shard, t.Name))
			}
		}
		for _, step := range t.Steps {
			children := c.reports(view, step.Children)
			if silent := slices.Index(c.reports(view, step.Parents), nil); silent >= 0 && step.Cutover != 0 && !every(children, hasDefinition) {
				all = append(all, fmt.Sprintf("Shard %d of table %s has no leader, and is half way through a split or a merge. The records of shard %d wait for it.",
					step.Parents[silent].Shard, t.Name, step.Children[0].Shard))
			}
		}
	}
	return all
}

// orphan reports whether a shard is a child that waits for parents which have been removed.
func (c census) orphan(view *topology.View, id api.ShardID) bool {
	s := view.Shard(id)
	_, r := c.leader(s)
	return s.GetChild() && r != nil && !hasDefinition(r) && topology.ChildIn(view.Table(s.Table), id) == nil
}

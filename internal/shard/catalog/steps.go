package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The life of a step that splits or merges base shards:
//
//	listed ─▶ cut over ─▶ its parents are inherited ─▶ gone, with its parents
//	   └─ the children cannot keep up, have no room, or are lost ─▶ gone, with its children
//
// The catalog only says when. Which shard serves a record is decided by the parents' own logs (base/seal.go), so an
// old copy of the catalog can only cause a refusal. A catalog that has lost its latest changes may not know that it
// has cut over. So it never takes children away until a parent has shown that they cannot have served since.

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

// verdict is what is to become of a step.
type verdict int

const (
	keepCopying verdict = iota
	cutOver
	linger
	endStep
	cancelStep
	replaceChildren
)

// judgeStep must be called for every step in every tick.
func (l *leader) judgeStep(t *api.Table, step *api.ReshardStep) verdict {
	parents, children := l.roll.heard.reports(l.ahead, step.Parents), l.roll.heard.reports(l.ahead, step.Children)
	lost, someSealed := anyAbandoned(l.ahead, step.Children), slices.ContainsFunc(parents, isSealed)
	switch {
	case step.Cutover != 0:
		if l.childrenAreWhole(step, children) && len(l.roll.heard.cutoverAwaits(l.ahead, t, step)) == 0 {
			return endStep
		}
		return linger

	// In these three cases the catalog has lost a cutover.
	case every(parents, isSealed):
		return cutOver
	case slices.ContainsFunc(children, hasDefinition), someSealed && lost:
		// A parent that has lost its seal too may have taken writes since, which a filled child would never pull.
		if slices.ContainsFunc(parents, l.isOpen) && l.canPlace(api.Shard_BASE, t.WantedReplicas()) {
			return replaceChildren
		}
	case someSealed:
		if !slices.Contains(children, nil) {
			return cutOver
		}

	case lost, slices.ContainsFunc(parents, outranChildren), len(l.roll.heard.fullNodes(l.ahead, step.Children)) > 0:
		if every(parents, l.isOpen) {
			return cancelStep
		}
	case every(children, hasCaughtUp) && holdsUpCutovers(t) == nil && l.parentsAreSound(step, parents):
		return cutOver
	}
	return keepCopying
}

// isOpen reports whether a parent has no seal, and has logged a definition of the
// catalog's present era. No cutover that the catalog has lost can seal it any more.
func (l *leader) isOpen(parent *wire.Report) bool {
	eras := l.ahead.History().Eras
	return hasDefinition(parent) && !isSealed(parent) &&
		(len(eras) == 0 || parent.Base.TableVersion >= eras[len(eras)-1].First)
}

// tendSteps takes a table's steps further, and begins the next.
func (l *leader) tendSteps(e *edit, t *api.Table) {
	if t.WantedShards == 0 && len(t.Steps) == 0 {
		return
	}
	steps := map[verdict][]*api.ReshardStep{}
	for _, step := range t.Steps {
		l.noteInherited(e, step)
		v := l.judgeStep(t, step)
		steps[v] = append(steps[v], step)
	}
	if l.timers.elapsed("wave", api.ReplicaID(t.Version)) < waveInterval {
		return
	}

	for _, step := range steps[endStep] {
		e.removeShards(step.Parents)
		removeStep(e.table(t.Id), step)
	}
	for _, step := range steps[cancelStep] {
		l.term.Log().Warn("new shards cannot keep up with the writes, have no room, or are lost; beginning again",
			"table", t.Name, "parent", step.Parents[0].Shard)
		for _, node := range l.roll.heard.fullNodes(l.ahead, step.Children) {
			l.roll.restIfFull(node)
		}
		e.removeShards(step.Children)
		removeStep(e.table(t.Id), step)
	}
	if len(steps[cancelStep]) > 0 {
		e.table(t.Id).RestartedSteps++
	}
	for _, step := range steps[replaceChildren] {
		e.removeShards(step.Children)
		l.createChildren(e, t, topology.ParentIn(e.table(t.Id), step.Parents[0].Shard).Children)
	}
	for _, step := range steps[cutOver] {
		next := e.table(t.Id)
		if version.Has(l.ahead.Format, version.FormerShards) {
			l.ahead.NoteFormer(next, step.Parents)
		}
		next.Ranges = topology.CutOver(next.Ranges, step)
		topology.ParentIn(next, step.Parents[0].Shard).Cutover = e.version
	}
	wave, next := l.waveOf(t), cmp.Or(e.tables[t.Id], t)
	l.beginSteps(e, next, min(wave-len(steps[keepCopying]), maxWaves*wave-len(next.Steps)))
}

// noteInherited records that a step's children have all the records of its parents.
func (l *leader) noteInherited(e *edit, step *api.ReshardStep) {
	if step.Cutover == 0 || l.ahead.Shard(step.Parents[0].Shard).Inherited {
		return
	}
	if every(l.roll.heard.reports(l.ahead, step.Children), hasDefinition) {
		for _, parent := range step.Parents {
			e.shard(parent.Shard).Inherited = true
		}
	}
}

// createChildren makes a new shard for each of some ranges, and puts its id there.
func (l *leader) createChildren(e *edit, t *api.Table, children []*api.Range) {
	for i, made := range l.createShards(e, t, 0, uint32(len(children))) {
		children[i].Shard, e.shards[made.Shard].Child = made.Shard, true
	}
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
	if !l.hasRoomForChildren(t, len(children)) {
		return
	}
	l.createChildren(e, t, children)
	next := e.table(t.Id)
	next.Steps = append(next.Steps, steps...)
	slices.SortFunc(next.Steps, func(a, b *api.ReshardStep) int { return cmp.Compare(a.Last, b.Last) })
}

func removeStep(t *api.Table, step *api.ReshardStep) {
	t.Steps = slices.DeleteFunc(t.Steps, func(other *api.ReshardStep) bool { return other.Last == step.Last })
}

func isSealed(r *wire.Report) bool { return r.GetBase().GetSealed() }

func outranChildren(r *wire.Report) bool { return r.GetBase().GetDirtyLogFull() }

func hasCaughtUp(r *wire.Report) bool { return r.GetBase().GetCaughtUp() }

// fullNodes returns the nodes that have a replica of some shards, and no room.
func (c census) fullNodes(view *topology.View, ranges []*api.Range) (full []api.NodeID) {
	for _, r := range ranges {
		for _, m := range view.Shard(r.Shard).Members {
			if c[m.Node].Disk.GetState() != api.Disk_OK {
				full = append(full, m.Node)
			}
		}
	}
	return full
}

// hasRoomForChildren reports whether so many new shards of a table would all be placed on nodes with room.
// To find out is costly in a large cluster, so a refusal holds for a while.
func (l *leader) hasRoomForChildren(t *api.Table, count int) bool {
	if l.term.Now() < l.noRoomUntil[t.Id] {
		return false
	}
	delete(l.noRoomUntil, t.Id)
	for _, placed := range l.plan(poolOf(l.ahead, api.Shard_BASE)).Place(l.last.Shard+1, count, t.WantedReplicas()) {
		if slices.ContainsFunc(placed.Staying, l.roll.lacksRoom) {
			l.noRoomUntil[t.Id] = l.term.Now() + planInterval
			return false
		}
	}
	return true
}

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
// Those on a full disk are sent nothing, and may get their room only once the parents have gone.
func (l *leader) staying(shard api.ShardID) []*api.Member {
	return slices.DeleteFunc(slices.Clone(l.ahead.Shard(shard).Members), func(m *api.Member) bool {
		state := l.ahead.Node(m.Node).GetState()
		full := l.roll.heard[m.Node].Disk.GetState() != api.Disk_OK
		return m.Leaving || full || state == api.Node_AWAY || state == api.Node_REPLACED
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
		if r.GetBase().GetTableVersion() < step.Cutover || slices.ContainsFunc(l.staying(step.Children[i].Shard), unfilled) {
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
			shards = append(shards, c.unsealed(view, x.Ranges, func(r *wire.Report) bool {
				return r.GetIndex().GetLost() || r.GetIndex().GetTableVersion() >= step.Cutover && !slices.ContainsFunc(r.Index.FormerSources, isParent)
			})...)
		}
	}
	return shards
}

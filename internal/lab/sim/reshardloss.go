package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard/catalog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// These disasters (restore.go) strike in the middle of a split or a merge. They may lose the latest writes, but never
// a record that was written long before, since parents are kept until every replica of their children has it.

// drawReshardDisaster returns nil if a schedule is to have one of the others, or none.
func (l *workload) drawReshardDisaster() func(*contest) {
	if l.resharding == nil || len(l.processes()) < len(l.machines) {
		return nil
	}
	l.resharding.onStage = nil
	l.dropExtraIndexes()
	var strike func(*contest)
	switch n := l.rand.IntN(100); {
	case l.forgetting != nil: // The seed names its disaster, and a search for that kind relies on it.
		return nil
	case n < 30 && len(l.machines) > 3:
		strike = oneOf(l.schedule, (*contest).forgetCutover, (*contest).forgetCopiedWrites, (*contest).forgetStart,
			(*contest).forgetSeal)
	case n < 45:
		strike = oneOf(l.schedule, (*contest).giveUpMidStep, (*contest).giveUpMidStep, (*contest).giveUpWholeShard)
	case n < 50 && len(l.machines) > 3:
		strike = (*contest).orphanChild
	case n < 65:
		strike = oneOf(l.schedule, (*contest).restoreMidStep, (*contest).restoreAroundCutover)
	case n < 80 || l.reshardsIntoLoss:
		strike = (*contest).loseTwoMidStep
	default:
		return nil
	}
	return func(c *contest) {
		kept := c.writeHeirlooms()
		strike(c)
		c.stopped = true
		c.settle("after the loss")
		c.await("the clients to finish", func() bool { return c.running == 0 })
		c.sleep(healthyLag)
		c.rest()
		for _, table := range []string{users, orders} {
			found := c.versionsIn(table)
			for _, id := range kept[table] {
				if found[id] == 0 {
					c.fail("after a loss, table %s lacks record %d, which was written long before", table, id)
				}
			}
		}
	}
}

// writeHeirlooms writes records that nobody changes, lets every replica get them, and returns their ids by table.
func (c *contest) writeHeirlooms() map[string][]int64 {
	const first, count = 100_000, 8
	kept, open := map[string][]int64{}, 0
	for id := int64(first); id < first+2*count; id++ {
		table := [...]string{users, orders}[id%2]
		open++
		c.newClient("heir").write(c.newWrite(api.WriteRequest_PUT, table, fields{"id": id}, fields{}), func(reply *api.WriteReply) {
			if open--; reply != nil {
				kept[table] = append(kept[table], id)
			}
		})
	}
	c.await("some records to be written", func() bool { return open == 0 })
	c.sleep(time.Second)
	return kept
}

// dropExtraIndexes keeps a contest to one claim for each write. With more, its index would never be seen without an intent.
func (l *workload) dropExtraIndexes() {
	for _, x := range slices.Clone(l.indexes) {
		if x.definition == l.byEmail.definition && x != l.byEmail {
			l.dropIndex(x)
			l.rest()
		}
	}
}

// awaitStage reshards a table, and returns the first of its steps that reaches a stage at a chosen shard, or nil.
func (w *world) awaitStage(table string, awaited stage, chosen func(api.ShardID) bool) (found *api.ReshardStep) {
	id := w.view.TableNamed(table).Id
	w.resharding.onStage = func(reached stage, step *api.ReshardStep, shard api.ShardID, _ *machine) {
		if found == nil && reached == awaited && chosen(shard) && w.view.Shard(step.Children[0].Shard).GetTable() == id {
			found = step
		}
	}
	defer func() { w.resharding.onStage = nil }()
	if w.view.TableNamed(table).WantedShards == 0 {
		w.askToReshard(table)
	}
	w.wait(10*time.Second, func() bool { return found != nil })
	return found
}

func anyShard(api.ShardID) bool { return true }

// forgetAcrossChanges is restoreAllBut for something that changes the catalog. It does nothing if the catalog could lose by it.
func (w *world) forgetAcrossChanges(shard api.ShardID, happen func() bool) (struck bool) {
	holders := w.holders(shard)
	for i, behind := range holders {
		others := slices.Delete(slices.Clone(holders), i, i+1)
		spared := func() bool { return !w.mayLoseWrites(w.view.Shard(api.CatalogShard), others) }
		if !spared() {
			continue
		}
		backups := map[*machine]*disk{}
		for _, m := range others {
			backups[m] = m.copyDisk()
		}
		behind.parted = shard
		if struck = happen() && spared() && w.view.Shard(shard) != nil; struck {
			w.stats.Reshards.Disasters++
			w.setAllBack(backups, w.upTo(4*time.Second))
		}
		behind.parted = 0
		break
	}
	return struck
}

// forgetCutover rolls an index shard back to when the parents were its sources. They may have been removed since.
func (c *contest) forgetCutover() {
	table, shard := users, c.anyShard().GetId()
	if l := c.newListing(merchants); l != nil && c.chance(50) {
		table, shard = orders, l.shard
		l.step()
	}
	if shard == 0 {
		return
	}
	c.forgetAcrossChanges(shard, func() bool {
		step := c.awaitStage(table, followed, func(at api.ShardID) bool { return at == shard })
		c.sleep(oneOf(c.schedule, 0, c.upTo(time.Second), 4*time.Second))
		return step != nil
	})
}

// forgetCopiedWrites sets a parent back behind what its children have pulled. They must end up with just the records that it ends up with.
func (c *contest) forgetCopiedWrites() {
	r := c.resharding
	r.holdingCutovers = true
	defer func() { r.holdingCutovers = false }()
	parent := oneOf(c.schedule, c.view.TableNamed(orders).Ranges...).Shard
	isParent := func(at api.ShardID) bool { return at == parent }
	if c.chance(70) && c.awaitStage(orders, logging, isParent) == nil {
		return
	}
	if !c.forgetAcrossChanges(parent, func() bool {
		if topology.ParentIn(c.view.TableNamed(orders), parent) == nil && c.awaitStage(orders, logging, isParent) == nil {
			return false
		}
		c.sleep(between(c.schedule, time.Second/2, 2*time.Second))
		r.pullsHeldUntil = c.now + c.upTo(8*time.Second) // New writes get the time to overtake the lost ones.
		return true
	}) {
		return
	}
	c.stopped = true
	c.await("the clients to finish", func() bool { return c.running == 0 })
	c.sleep(healthyLag)
	before := c.versionsIn(orders)
	r.holdingCutovers = false
	c.rest()
	if after := c.versionsIn(orders); !maps.Equal(before, after) {
		c.fail("after a loss, the parents had the versions %v, and their children have %v", before, after)
	}
}

// versionsIn returns that of each record, by its id.
func (w *world) versionsIn(table string) map[any]api.LSN {
	c := w.newClient("auditor")
	c.audit = true
	var scan *history.Op
	var read func()
	read = func() {
		c.scan(table, func() {
			if last := w.history.Ops[len(w.history.Ops)-1]; last.Answered() {
				scan = last
			} else {
				w.after(pollInterval, read)
			}
		})
	}
	read()
	versions := map[any]api.LSN{}
	if w.await("a scan", func() bool { return scan != nil }) {
		for _, row := range scan.Rows {
			versions[row.Record["id"]] = row.Version
		}
	}
	return versions
}

// holdFilledStep holds cutovers back, amid a listing, and returns a step whose children are filled, or nil.
func (c *contest) holdFilledStep() (table string, _ *api.ReshardStep) {
	table = oneOf(c.schedule, users, orders)
	if l := c.newListing(merchants); l != nil {
		l.step()
	}
	c.resharding.holdingCutovers = true
	return table, c.awaitStage(table, filled, anyShard)
}

// forgetStart rolls a child back to before it served. One of its replicas lags, so its parents are still there.
func (c *contest) forgetStart() {
	r := c.resharding
	defer func() { r.holdingCutovers = false }()
	table, step := c.holdFilledStep()
	if step == nil {
		return
	}
	child := oneOf(c.schedule, step.Children...).Shard
	c.sleep(c.upTo(time.Second))
	c.forgetAcrossChanges(child, func() bool {
		r.holdingCutovers = false
		served := c.awaitStage(table, serving, func(at api.ShardID) bool { return at == child }) != nil
		c.sleep(c.upTo(4 * time.Second))
		return served
	})
}

// forgetSeal rolls a parent back to before its seal, while its children may serve.
func (c *contest) forgetSeal() {
	r := c.resharding
	defer func() { r.holdingCutovers = false }()
	table, step := c.holdFilledStep()
	if step == nil {
		return
	}
	parent := oneOf(c.schedule, step.Parents...).Shard
	c.forgetAcrossChanges(parent, func() bool {
		r.holdingCutovers = false
		return c.awaitStage(table, sealed, func(at api.ShardID) bool { return at == parent }) != nil
	})
}

// restoreAroundCutover sets the catalog's machines back to before a cutover, and the others to the moment at which
// some shard had acted on it. Those may not yet have saved the news, and the catalog then loses its cutover.
func (c *contest) restoreAroundCutover() {
	table := oneOf(c.schedule, users, orders)
	if l := c.newListing(merchants); l != nil {
		l.step()
	}
	if c.awaitStage(table, filled, anyShard) == nil {
		return
	}
	early := c.copyDisks(c.holders(api.CatalogShard))
	unaware := c.copyDisks(c.machines)
	if c.awaitStage(table, oneOf(c.schedule, sealed, serving), anyShard) == nil {
		return
	}
	backups := c.copyDisks(c.machines)
	for m, d := range backups {
		// A node may be slow to save a view, as long as it has made and removed no replica by that.
		if slices.EqualFunc(d.view.GetShards(), unaware[m].view.GetShards(), (*api.Shard).EqualVT) {
			d.view = unaware[m].view
		}
	}
	maps.Copy(backups, early)
	c.sleep(c.upTo(time.Second))
	c.stats.Reshards.Disasters++
	c.putBack(backups)
	c.bootAll(backups)
	c.sleep(3 * time.Second)
}

// giveUpMidStep lets one replica of a parent or a child fall behind before the cutover, and gives up the rest after it.
func (c *contest) giveUpMidStep() {
	r, table := c.resharding, oneOf(c.schedule, users, orders)
	r.holdingCutovers = true
	step := c.awaitStage(table, filled, anyShard)
	if r.holdingCutovers = false; step == nil {
		return
	}
	id := oneOf(c.schedule, slices.Concat(step.Parents, step.Children)...).Shard
	before := c.view.Shard(id)
	last := oneOf(c.schedule, before.Members...)
	behind := c.homes[last.Node]
	if c.chance(70) {
		behind.parted = id
	}
	defer func() { behind.parted = 0 }()
	c.awaitStage(table, serving, func(at api.ShardID) bool { return topology.Has(step.Children, at) })
	c.sleep(oneOf(c.schedule, c.upTo(time.Second), 4*time.Second)) // The second is time enough for the parents to go.
	s := c.view.Shard(id)
	if s.GetVersion() != before.Version || len(s.Joining) > 0 || slices.ContainsFunc(s.Members, (*api.Member).GetLeaving) {
		return
	}
	c.stats.Reshards.Disasters++
	c.silenced = id // Or the shard would have two leaders for a moment, and no one instant at which it loses writes.
	c.sleep(leasesOver / 4)
	c.giveUpAllBut(s, last)
	c.silenced = 0
}

// restoreMidStep sets every machine back, the catalog's too. The backups are made around one stage, each at a time of its own.
func (c *contest) restoreMidStep() {
	if c.awaitStage(oneOf(c.schedule, users, orders), between(c.schedule, logging, removed), anyShard) == nil {
		return
	}
	backups := map[*machine]*disk{}
	for _, i := range c.rand.Perm(len(c.machines)) {
		backups[c.machines[i]] = c.machines[i].copyDisk()
		c.sleep(c.upTo(300 * time.Millisecond))
	}
	c.sleep(c.upTo(3 * time.Second))
	c.stats.Reshards.Disasters++
	c.putBack(backups)
	c.bootAll(backups)
	c.sleep(3 * time.Second)
}

// loseTwoMidStep keeps one machine down from some stage on. It returns when two others have been lost, which are then given up.
func (c *contest) loseTwoMidStep() {
	table, order := oneOf(c.schedule, users, orders), c.rand.Perm(len(c.machines))
	behind, gone := c.machines[order[0]], []*machine{c.machines[order[1]], c.machines[order[2]]}
	if c.awaitStage(table, between(c.schedule, logging, followed), anyShard) == nil {
		return
	}
	behind.crash(false)
	defer behind.boot()
	c.sleep(c.upTo(4 * time.Second))
	lost := &wire.Lost{Nodes: []api.NodeID{gone[0].disk.node, gone[1].disk.node}}
	if slices.ContainsFunc(catalog.Risks(c.view, lost), func(r *api.Risk) bool { return len(r.NoneLeft) > 0 }) {
		return
	}
	c.stats.Reshards.Disasters++
	c.loseAndGiveUp(gone, behind)
}

// loseAndGiveUp destroys some machines just as another returns. No shard may lose what the rest have applied.
func (w *world) loseAndGiveUp(gone []*machine, behind *machine) {
	w.note("%v are lost, and given up", gone)
	lost := &wire.Lost{}
	for _, m := range gone {
		lost.Nodes = append(lost.Nodes, m.disk.node)
	}
	for _, m := range gone {
		m.crash(true)
		m.held++
	}
	w.acceptLoss(lost)
	behind.boot()
	w.sleep(time.Second) // An operator takes a moment, in which the nodes pass their newest view on.
	w.declareLost(lost)
	w.await("the catalog to give nodes up", func() bool { return !w.givingUp })
	for _, m := range gone {
		m.held--
		m.replaceDisk()
		m.boot()
	}
	w.sleep(3 * time.Second)
}

// giveUpWholeShard loses every replica of a child before the cutover, or of a parent whose children have its records.
func (c *contest) giveUpWholeShard() {
	r, table := c.resharding, oneOf(c.schedule, users, orders)
	r.holdingCutovers = c.chance(40)
	defer func() { r.holdingCutovers = false }()
	step := c.awaitStage(table, filled, anyShard)
	if step == nil {
		return
	}
	id := oneOf(c.schedule, step.Children...).Shard
	if !r.holdingCutovers || step.Cutover != 0 {
		id = oneOf(c.schedule, step.Parents...).Shard
		c.fetchesHeldUntil = c.now + c.upTo(3*time.Second) // An index may then lack the parent's last changes.
		if !c.wait(10*time.Second, func() bool { return c.view.Shard(id).GetInherited() }) {
			return
		}
	}
	c.stats.Reshards.Disasters++
	c.silenced = id
	c.sleep(leasesOver / 4)
	if s := c.view.Shard(id); s != nil {
		c.giveUpAllBut(s, nil)
		c.await("a lost shard to be removed", func() bool { return c.view.Shard(id) == nil })
	}
	c.silenced = 0
}

// orphanChild sets every machine back: those of one child to before it was filled, and the others to after its parents
// had gone. The child must refuse, and its machines must keep the parents. The later disks then bring all back.
func (c *contest) orphanChild() {
	step := c.awaitStage(oneOf(c.schedule, users, orders), oneOf(c.schedule, logging, filled), anyShard)
	if step == nil {
		return
	}
	hashes := oneOf(c.schedule, step.Children...)
	child := hashes.Shard
	early := c.copyDisks(c.holders(child))
	lastCopies := c.replicasOn(step.Parents, early)
	if !c.wait(10*time.Second, func() bool { return c.view.Shard(step.Parents[0].Shard) == nil }) {
		return
	}
	c.sleep(time.Second)
	mixed, later := c.copyDisks(c.machines), c.copyDisks(c.machines)
	maps.Copy(mixed, early)
	c.stats.Reshards.Disasters++
	c.putBack(mixed)
	c.bootAll(mixed)
	c.sleep(10 * time.Second)
	if orphans := c.orphans(c.reports()); slices.Contains(orphans, child) {
		c.stats.Reshards.Orphans++
		// The child may itself have been split or merged before the later disks were copied. The parents are then
		// no last copies, unless a shard that has taken its place lacks the records too.
		for _, heir := range c.view.Table(c.view.Shard(child).Table).Ranges {
			if slices.Contains(orphans, heir.Shard) && c.hasHashesOf(heir.Shard, step, hashes) {
				c.checkLastCopies(heir.Shard, lastCopies)
			}
		}
	}
	c.putBack(later)
	c.bootAll(later)
	c.sleep(3 * time.Second)
}

// hasHashesOf reports whether a shard among its table's ranges has any hash of one of a step's children.
func (w *world) hasHashesOf(id api.ShardID, step *api.ReshardStep, child *api.Range) bool {
	last := step.Last
	if next := slices.Index(step.Children, child) + 1; next < len(step.Children) {
		last = step.Children[next].Start - 1
	}
	span := schema.SpanOf(w.view.Table(w.view.Shard(id).Table), id)
	return span.First <= last && span.Last >= child.Start
}

type placedReplica struct {
	shard   api.ShardID
	machine *machine
}

// replicasOn returns the settled replicas of some shards that are on certain disks.
func (w *world) replicasOn(shards []*api.Range, disks map[*machine]*disk) (found []placedReplica) {
	for _, r := range shards {
		s := w.view.Shard(r.Shard)
		for _, member := range s.GetMembers() {
			if m := w.homes[member.Node]; disks[m] != nil && !member.Leaving && !slices.Contains(s.Joining, member.Replica) {
				found = append(found, placedReplica{r.Shard, m})
			}
		}
	}
	return found
}

// checkLastCopies demands that no parent is deleted while it has records that an orphan lacks.
func (w *world) checkLastCopies(orphan api.ShardID, copies []placedReplica) {
	for _, c := range copies {
		if p := c.machine.process; p != nil {
			if meta, _, _ := p.stored(c.shard); meta == nil {
				w.fail("%s has deleted shard %d, whose records shard %d lacks", c.machine, c.shard, orphan)
			}
		}
	}
}

// orphans returns the children that wait for parents which have been removed.
func (w *world) orphans(reports []*wire.Report) (shards []api.ShardID) {
	for _, r := range reports {
		s := w.view.Shard(r.Shard)
		if s.GetChild() && r.Base != nil && r.Base.TableVersion == 0 && topology.ChildIn(w.view.Table(s.Table), s.Id) == nil {
			shards = append(shards, s.Id)
		}
	}
	return shards
}

package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The disasters here may lose writes, so one comes only after the history has been judged. Two things are asked
// all the same: that no email gets two owners or hides its one (contest.go), and that every index ends up with just
// the entries that its table calls for.

// grantDelay outlasts a reboot, and is within the time that a write waits for its claim.
const grantDelay = 2500 * time.Millisecond

// maybeDisaster ends some schedules with one.
func (w *world) maybeDisaster(load *workload) {
	var strike func(*contest)
	switch n := w.rand.IntN(100); {
	case len(w.processes()) < len(w.machines):
	case n < 15 && len(w.machines) > 3: // With three machines, the latest backup has every shard.
		strike = func(c *contest) { w.restore(c, w.othersThan(nil)) }
	case n >= 15 && n < 25 && len(w.machines) > 4:
		strike = w.restoreIndexShard
	case n >= 25 && n < 30:
		strike = w.giveUpIndexShard
	}
	if strike == nil {
		return
	}
	load.random = nil // Their clients change the catalog, and could not be told that it has forgotten.
	load.startClients()
	strike(load.startContest())
	load.stopped = true
	if w.await("the clients to finish", func() bool { return load.running == 0 }) {
		w.sleep(healthyLag)
		w.rest()
		w.verifyIndexes()
	}
}

// restore sets some machines back, each to a backup of its own.
func (w *world) restore(c *contest, machines []*machine) {
	version := w.view.Version
	backups := map[*machine]*disk{}
	for i, m := range machines {
		w.sleep(w.upTo(100 * time.Millisecond))
		if i == len(w.machines)-1 {
			w.sleep(w.upTo(3 * time.Second))
		}
		backups[m] = m.copyDisk()
	}
	if len(machines) < len(w.machines) {
		w.holdingGrants = true
		w.sleep(between(w.schedule, time.Second/4, time.Second/2))
		w.holdingGrants = false
	}
	if w.view.Version != version || slices.ContainsFunc(w.machines, func(m *machine) bool { return m.process == nil }) {
		return
	}
	w.note("%v are restored from their backups", machines)
	w.stats.Restores++
	for _, m := range w.machines {
		if backups[m] != nil {
			m.crash(true)
			m.disk = backups[m]
		}
	}
	w.forgetTruths(c)
	// New writes get the time to overtake the lost ones.
	w.fetchesHeldUntil = w.now + w.upTo(8*time.Second)
	for _, m := range w.machines {
		if backups[m] != nil {
			m.boot()
		}
	}
	w.sleep(w.fetchesHeldUntil - w.now + w.upTo(time.Second))
	if len(machines) < len(w.machines) {
		w.sleep(grantDelay)
	}
}

// restoreIndexShard sets back only the machines of one shard of emails. Writes on the others may hold claims that it forgets.
func (w *world) restoreIndexShard(c *contest) {
	if s := c.anyShard(); s != nil {
		w.restore(c, w.holders(s.Id))
	}
}

// giveUpIndexShard lets one replica of a shard of emails fall behind, and gives up the rest.
func (w *world) giveUpIndexShard(c *contest) {
	s := c.anyShard()
	if s == nil {
		return
	}
	last := oneOf(w.schedule, s.Members...)
	behind, version := w.homes[last.Node], w.view.Version
	behind.stranded = s.Id
	defer func() { behind.stranded = 0 }()
	w.sleep(between(w.schedule, time.Second/2, time.Second))
	if w.view.Version != version {
		return
	}
	w.note("shard %d is given up, but for its replica on %s", s.Id, behind)
	w.stats.LastCopies++
	lost := &wire.Lost{}
	for _, m := range s.Members {
		if m != last {
			lost.Replicas = append(lost.Replicas, m.Replica)
		}
	}
	w.forgetTruths(c)
	w.truths[s.Id].forked = true
	w.fetchesHeldUntil = w.now + between(w.schedule, 0, 3*time.Second)
	w.givingUp = true
	w.operator.askCatalog(&wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: lost}}, func(*wire.CatalogReply, *api.Error) { w.givingUp = false })
	w.await("the catalog to give replicas up", func() bool { return !w.givingUp })
	w.sleep(time.Second / 2) // Those that were given up hear of it first, or they would bring the last one up to date.
	behind.stranded = 0
	w.sleep(3 * time.Second)
}

// forgetTruths keeps only what is still so after a loss.
func (w *world) forgetTruths(c *contest) {
	c.losses++
	for _, t := range w.truths {
		old := *t
		*t = *newTruth()
		t.partial = true
		t.altered = old.altered // The verdict on that is applied again.
		t.leaders = old.leaders
		maps.DeleteFunc(t.leaders, func(term api.Term, p *process) bool { return term != old.term || !p.alive() })
		if len(t.leaders) > 0 {
			t.term = old.term
		}
	}
}

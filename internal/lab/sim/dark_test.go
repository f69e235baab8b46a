package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// outsideCatalog returns the machines that hold no replica of the catalog.
func (w *world) outsideCatalog() []*machine {
	members := w.holders(api.CatalogShard)
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(members, m) })
}

func (w *world) waitsFor(shard api.ShardID, m *machine) bool {
	return slices.ContainsFunc(w.reports(), func(r *wire.Report) bool {
		return r.Shard == shard && slices.Contains(r.WaitingFor, m.disk.node)
	})
}

func TestAMachineThatDiesInAPowerCutIsAwaitedUntilOneGiveUp(t *testing.T) {
	t.Parallel()
	w, _ := worldWithTables(t, 1, fleetSize)
	dark := w.outsideCatalog()[0]
	w.cutPower(dark)
	w.sleep(6 * time.Second)
	if !w.waitsFor(api.CatalogShard, dark) {
		w.fail("the catalog does not wait for the dark machine")
	}
	w.giveUp(dark)
	w.serves("after one give-up")
	w.drain(dark, time.Hour)
	w.sleep(20 * time.Second)
	w.rest()
	w.cutPower()
	w.sleep(time.Second)
	w.serves("after the next power cut")
}

func TestARecoveryPollWaitsForEveryNode(t *testing.T) {
	t.Parallel()
	for name, choose := range map[string]func(*world) []*machine{
		"a member":     func(w *world) []*machine { return w.holders(api.CatalogShard)[:1] },
		"another node": func(w *world) []*machine { return w.outsideCatalog()[:1] },
	} {
		w, _ := worldWithOneShard(t, fleetSize)
		dark := choose(w)
		if w.cutPower(dark...); w.leadsAndAnswers(api.CatalogShard, w.machines...) {
			w.fail("the catalog goes on without %s", name)
		}
		if !w.waitsFor(api.CatalogShard, dark[0]) {
			w.fail("the catalog does not say that it waits for %s", name)
		}
	}
}

// The others may run on backups, since which it has returned and taken writes.
func TestARecoveryPollWaitsForANodeThatIsGivenUpAndEmpty(t *testing.T) {
	t.Parallel()
	for size := 3; size <= 6; size++ {
		w, _ := worldWithTables(t, uint64(size), size)
		dead := w.machines[size-1]
		dead.crash(true)
		dead.held++
		w.sleep(2 * time.Second)
		w.giveUp(dead)
		w.sleep(20 * time.Second)
		w.cutPower()
		if w.sleep(6 * time.Second); !w.waitsFor(api.CatalogShard, dead) {
			w.fail("the catalog goes on without the node that was given up")
		}
	}
}

// Every other machine runs on a snapshot from before a table was made, and the one that knows of it boots last.
func TestARecoveryPollHearsAMachineThatIsSlowToBoot(t *testing.T) {
	t.Parallel()
	w := plainWorld(t, 1, func(s *settings) { s.aim = aimAt(fleetSize) })
	w.rest()
	late, last := w.outsideCatalog()[0], w.outsideCatalog()[1]
	snapshots := w.copyDisks(w.othersThan(last))
	w.makeOneShard()
	last.crash(true)
	w.putBack(snapshots)
	delete(snapshots, late)
	w.bootAll(snapshots)
	w.sleep(5 * time.Second)
	late.boot()
	w.sleep(15 * time.Second)
	last.boot()
	if w.sleep(5 * time.Second); w.err == nil && late.process.host.View().TableNamed(orders) == nil {
		w.fail("the catalog has gone on without the table")
	}
}

// cutPower reboots every machine. Some stay dark, and are kept down.
func (w *world) cutPower(dark ...*machine) {
	for _, m := range w.machines {
		m.crash(true)
		if slices.Contains(dark, m) {
			m.held++
		}
	}
	for _, m := range w.machines {
		m.boot()
	}
}

func TestAClusterServesAfterAPowerCutThoughOneMachineStaysDark(t *testing.T) {
	t.Parallel()
	w, _ := worldWithOneShard(t, fleetSize)
	dark := w.outsideCatalog()[0]
	var waits error
	if w.cutPower(dark); !w.leadsAndAnswers(api.CatalogShard, w.machines...) && w.waitsFor(api.CatalogShard, dark) {
		waits = errors.New("the catalog waits for a machine that holds none of its replicas")
	}
	xfail.Known(t, "all shards wait for a machine that does not come back after a power cut", waits)
}

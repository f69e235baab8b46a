package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func filesOf(machines ...*machine) map[*machine]*disk {
	copies := map[*machine]*disk{}
	for _, m := range machines {
		copies[m] = m.copyFiles()
	}
	return copies
}

// staysDown fails if a shard gets a leader within several times as long as it takes to recover from a power cut.
func (w *world) staysDown(id api.ShardID) {
	w.sleep(time.Second) // A former leader notices that it has lost its majority.
	led := func(r *wire.Report) bool { return r.Shard == id && r.Term != 0 }
	if w.wait(10*time.Second, func() bool { return slices.ContainsFunc(w.reports(), led) }) {
		w.fail("shard %d has gone on by the answer of a copy", id)
	}
}

// apartFromTheCatalog returns a world under load, and a shard that has no machine in common with its catalog.
func apartFromTheCatalog(t *testing.T) (*world, api.ShardID) {
	w, load, id := idleAndApartFromTheCatalog(t)
	load.startClients()
	return w, id
}

func idleAndApartFromTheCatalog(t *testing.T) (*world, *workload, api.ShardID) {
	for seed := uint64(0); ; seed++ {
		w, load := worldWithTables(t, seed, 8)
		if id := w.baseShardApartFromTheCatalog(); id != 0 || w.err != nil {
			return w, load, id
		}
	}
}

func TestAMajorityOfCopiesDecidesNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, load := worldWithTables(t, seed, 3)
		load.startClients()
		copies := filesOf(w.othersThan(nil)[:2+seed%2]...)
		w.sleep(time.Second)
		undo := w.runOn(copies)
		w.staysDown(api.CatalogShard)
		undo()
		w.serves("on the own disks")
	}
}

// The live catalog confirms the copies' views, so only their fingerprints hold them back, also after a power cut.
func TestCopiesDecideNothingBesideALiveCatalog(t *testing.T) {
	t.Parallel()
	w, id := apartFromTheCatalog(t)
	pair := w.holders(id)[:2]
	copies := filesOf(pair...)
	w.sleep(time.Second)
	undo := w.runOn(copies)
	w.staysDown(id)
	for _, m := range pair {
		m.reboot()
	}
	w.staysDown(id)
	undo()
	w.serves("on the own disks")
}

// The pair's own disks could have writes that the third lacks.
func TestACopyMakesNoMajorityWithASnapshot(t *testing.T) {
	t.Parallel()
	w, id := apartFromTheCatalog(t)
	holders := w.holders(id)
	disks := map[*machine]*disk{holders[0]: holders[0].copyFiles(), holders[1]: holders[1].copyDisk()}
	w.sleep(time.Second)
	undo := w.runOn(disks)
	w.staysDown(id)
	undo()
	w.serves("on the own disks")
}

// This looks like a power cut while a copy catches up.
func TestACopyAndASnapshotWaitBesideAThirdThatReboots(t *testing.T) {
	t.Parallel()
	w, id := apartFromTheCatalog(t)
	holders := w.holders(id)
	disks := map[*machine]*disk{holders[0]: holders[0].copyFiles(), holders[1]: holders[1].copyDisk()}
	w.sleep(time.Second)
	undo := w.runOn(disks)
	holders[2].reboot()
	w.staysDown(id)
	undo()
	w.serves("on the own disks")
}

// adoptAsAdvised demands that status advises to adopt a copy, and does so.
func (w *world) adoptAsAdvised(m *machine) {
	if said := w.problems(); !strings.Contains(said, "ledgerline adopt") || strings.Contains(said, "ledgerline give-up") {
		w.fail("status does not advise to adopt the copy, and only that:\n%s", said)
	}
	m.crash(false)
	m.disk.origin = fingerprint.Own
	m.boot()
}

// To the nodes this looks the same as a copy beside a snapshot.
func TestACopyBesideARebootWaitsToBeAdopted(t *testing.T) {
	t.Parallel()
	w, _, id := idleAndApartFromTheCatalog(t)
	holders := w.holders(id)
	moved, rebooted := holders[0], holders[1]
	w.runOn(filesOf(moved))
	rebooted.reboot()
	w.staysDown(id)
	w.adoptAsAdvised(moved)
	w.serves("once the copy is adopted")
}

// The power fails before the copy's replicas have heard from anyone. Either of the other disks could be a snapshot.
func TestTwoRebootedDisksWaitUntilACopyIsAdopted(t *testing.T) {
	t.Parallel()
	for copied := range 3 {
		w, id := apartFromTheCatalog(t)
		holders := w.holders(id)
		w.runOn(filesOf(holders[copied]))
		for _, m := range holders {
			m.reboot()
		}
		w.staysDown(id)
		w.adoptAsAdvised(holders[copied])
		w.serves("after the power cut")
	}
}

// The pair's disks are their own, and only the third machine's own disk knows that they were given up.
func TestACopyDoesNotVouchForAPairThatWasGivenUp(t *testing.T) {
	t.Parallel()
	for _, powerLost := range []bool{true, false} {
		w, _ := worldWithTables(t, 1, 3)
		last, pair := w.machines[0], w.machines[1:]
		copies, lost := filesOf(last), &wire.Lost{}
		for _, m := range pair {
			m.crash(powerLost)
			lost.Nodes = append(lost.Nodes, m.disk.node)
		}
		w.sleep(15 * time.Second)
		w.forgetTruths(func(*api.Shard) bool { return true })
		w.declareLost(lost)
		w.sleep(5 * time.Second)
		w.allCommit(settleTimeout, "on the last machine")
		w.runOn(copies)
		for _, m := range pair {
			m.boot()
		}
		w.staysDown(api.CatalogShard)
	}
}

// The power fails at many instants from when the copy has saved the live catalog's view.
func TestAPowerCutNeedsAnOperatorOnlyUntilACopyHasCaughtUp(t *testing.T) {
	t.Parallel()
	for seed := *first; seed < *first+*restores; seed++ {
		w, load := worldWithTables(t, seed, 3+int(seed%3))
		load.startClients()
		m := w.holders(api.CatalogShard)[0]
		copies := filesOf(m)
		w.sleep(time.Second)
		w.runOn(copies)
		w.await("the copy to hear the catalog", func() bool { return m.disk.origin != fingerprint.Copied })
		caughtUp := func() bool { return m.disk.origin == fingerprint.Own }
		if seed%4 == 0 { // Otherwise a copy that always needed an operator would pass.
			w.await("the copy to become the node's own", caughtUp)
		}
		w.sleep(oneOf(w.schedule, 0, w.upTo(500*time.Millisecond), 3*time.Second))
		mayWait := !caughtUp()
		for _, m := range w.machines {
			m.reboot()
		}
		if w.sleep(10 * time.Second); mayWait && !caughtUp() {
			w.adoptAsAdvised(m)
		}
		w.serves("after the power cut")
	}
}

// The cluster changes in all the ways of the random restores, and then every machine that it had gets an old copy.
func TestRandomCopiesLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := *first; seed < *first+*restores/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRestorer(seed)
			r.startClient()
			copies := filesOf(r.machines...)
			r.sleep(r.upTo(time.Second))
			r.play(r.changes, 3)
			replaced := func(m *machine) bool { return copies[m] == nil || copies[m].store != m.disk.store }
			if !slices.ContainsFunc(r.machines, replaced) {
				r.say("copies")
				undo := r.runOn(copies)
				r.play(r.faults, 2)
				r.sleep(5 * time.Second)
				undo()
			}
			if r.recovers(); r.err != nil {
				t.Errorf("%s\nseed %d: %v", r.story, seed, r.err)
			}
		})
	}
}

func TestACopyCatchesUpUnaidedBesideAReboot(t *testing.T) {
	t.Parallel()
	w, _, id := idleAndApartFromTheCatalog(t)
	holders := w.holders(id)
	moved, rebooted := holders[0], holders[1]
	w.runOn(filesOf(moved))
	rebooted.reboot()
	w.sleep(10 * time.Second)
	var waits error
	if !w.leadsAndAnswers(id, holders...) {
		waits = errors.New("the shard is down, though all its nodes run")
	}
	xfail.Known(t, "a reboot while a copied directory is catching up needs an operator", waits)
	w.adoptAsAdvised(moved)
	w.serves("once the copy is adopted")
}

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/marker"
)

// A peer that has heard the copy tells the woken original so, which then starts again (package rollback). Here it meets
// only one that never has, and learns from that of its copy's replicas. If it took them for new, the two would be a
// majority that lacks what the copy has confirmed with the others.
func TestAWokenTwinTakesNoReplicaForNewBesideAPeerThatNeverHeardItsCopy(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := plainWorld(t, seed, func(s *settings) { s.aim, s.giveUpAfter = aimAt(3), time.Minute })
		w.rest()
		unaware := w.othersThan(w.truths[api.CatalogShard].leader().machine)[0]
		m := w.newMachine()
		m.boot()
		w.await("the newcomer to join", func() bool { return m.process != nil })
		original, pair := m.process, []*machine{m, unaware}
		inPair := func(m *machine) bool { return slices.Contains(pair, m) }

		mend := w.cutUntilMended(func(from, to *machine) bool { return inPair(from) && inPair(to) })
		m.twin = &twin{disk: m.image(), marker: &marker.Marker{}}
		m.swapTwins()
		w.sleep(5 * time.Second)
		load := newWorkload(w)
		load.createTables()
		w.await("the tables", func() bool { return w.altering == 0 })
		load.startClients()
		w.sleep(time.Second)

		mendRest := w.cutUntilMended(func(from, to *machine) bool { return inPair(from) != inPair(to) && (from == unaware || to == unaware) })
		w.sleep(2 * time.Second)
		mendTwin := w.cutUntilMended(func(from, to *machine) bool { return inPair(from) != inPair(to) })
		m.swapTwins()
		w.sleep(time.Second) // The copy's last frames are lost meanwhile.
		mend()
		w.await("the original to make replicas", func() bool {
			_, replicas := original.host.Reports()
			return replicas > 0
		})
		w.sleep(100 * time.Millisecond)
		if _, replicas := original.host.Reports(); int(original.host.Rejoining()) < replicas {
			w.fail("the woken twin takes %d replicas of its copy for new", replicas-int(original.host.Rejoining()))
		}
		if w.sleep(5 * time.Second); m.process != original {
			w.fail("the original has started again, so the case was not staged")
		}
		mendRest()
		mendTwin()
		m.twin = nil
		w.recovers(load)
	}
}

// cutUntilMended loses all frames between some machines, also those that would go round.
func (w *world) cutUntilMended(chosen func(from, to *machine) bool) (mend func()) {
	cuts := linksWhere(w, chosen, func(l *link) *int { return &l.cut })
	add := func(by int) {
		for _, cut := range cuts {
			*cut += by
		}
	}
	add(1)
	return func() { add(-1) }
}

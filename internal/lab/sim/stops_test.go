package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/marker"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func (m *machine) stopAndWait() {
	stopped := false
	m.stopInGoodOrder(func() { stopped = true })
	m.await("the stop", func() bool { return stopped })
}

func worldWithOneShard(t *testing.T, machines int) (*world, api.ShardID) {
	w := plainWorld(t, 1, func(s *settings) { s.aim, s.awayAfter = aimAt(machines), 5*time.Minute })
	id := w.makeOneShard()
	w.rest()
	return w, id
}

// The reboot takes long enough for a demotion. Where the shard is the catalog, that has no majority meanwhile.
func TestAPlannedRebootServesThoughAPartnerDiesMeanwhile(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{4, 5} {
		for turn := range 6 {
			w, id := worldWithOneShard(t, machines)
			holders := w.holders([]api.ShardID{id, api.CatalogShard}[turn%2])
			patched, dead := holders[turn%3], holders[(turn+1)%3]
			patched.stopAndWait()
			w.sleep(30 * time.Second)
			switchOff(dead)
			w.sleep(time.Second)
			patched.startAgain(true)
			w.allCommit(3*time.Second, "after the planned reboot")
		}
	}
}

// The third machine has only just died, and so has not been demoted.
func TestAPlannedRebootServesBesideADeadMachineOfThree(t *testing.T) {
	t.Parallel()
	for turn := range 3 {
		w, _ := worldWithOneShard(t, 3)
		switchOff(w.machines[turn])
		w.sleep(time.Second)
		for _, patched := range []*machine{w.machines[(turn+1)%3], w.machines[(turn+2)%3]} {
			patched.stopAndWait()
			patched.startAgain(true)
			w.allCommit(3*time.Second, "after the planned reboot")
			w.sleep(time.Second)
		}
	}
}

// The first to start finds none of its witnesses, and must not drop its marker for that.
func TestAClusterThatStopsAndStartsInTurnKeepsItsMarkers(t *testing.T) {
	t.Parallel()
	w, id := worldWithOneShard(t, 6)
	dead := slices.DeleteFunc(w.holders(id), func(m *machine) bool {
		return slices.Contains(w.holders(api.CatalogShard), m)
	})[0]
	for _, m := range w.machines {
		m.stopAndWait()
	}
	for _, m := range w.machines {
		if m != dead {
			m.startAgain(false)
			w.sleep(4 * time.Second)
		}
	}
	w.allCommit(3*time.Second, "after the restarts")
}

// The catalog is down meanwhile, so the claim would otherwise be kept open for half a minute.
func TestAClaimDoesNotWaitForWitnessesThatAreGivenUp(t *testing.T) {
	t.Parallel()
	w, _ := worldWithOneShard(t, 5)
	patched, lost := w.machines[0], &wire.Lost{}
	patched.stopAndWait()
	for _, m := range w.machines[1:] {
		switchOff(m)
		lost.Nodes = append(lost.Nodes, m.disk.node)
	}
	patched.startAgain(false)
	claimant := patched.process
	if w.sleep(5 * time.Second); patched.process != claimant {
		t.Fatal("the claim has not waited for its witnesses")
	}
	w.forgetTruths(func(*api.Shard) bool { return true })
	if w.declareLost(lost); !w.wait(time.Second, func() bool { return patched.process != claimant }) {
		w.fail("the claim still waits")
	}
}

func TestAClaimDoesNotWaitForWitnessesThatHaveComeBackEmpty(t *testing.T) {
	t.Parallel()
	w, _ := worldWithOneShard(t, 5)
	patched := w.machines[0]
	patched.stopAndWait()
	w.forgetTruths(func(*api.Shard) bool { return true })
	switchOff(w.machines[1:]...)
	for _, m := range w.machines[1:] {
		m.replaceDisk()
		m.join(1)
	}
	patched.startAgain(false)
	if claimant := patched.process; !w.wait(5*time.Second, func() bool { return patched.process != claimant }) {
		w.fail("the claim still waits")
	}
}

func TestAPlannedRebootOfAllMachinesServesUnaided(t *testing.T) {
	t.Parallel()
	w, _ := worldWithOneShard(t, 5)
	for _, m := range w.machines {
		m.stopAndWait()
	}
	for _, m := range w.machines {
		m.startAgain(true)
	}
	w.allCommit(8*time.Second, "after the reboots")
}

// A machine is copied during a planned stop. The first disk takes a write with one partner. The second then meets only
// the partner that has missed it, and every witness that is no partner.
func TestOnlyOneDiskRedeemsAnEscrow(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		firstHasMarker, witnessesMissIt, witnessesGoBack, thirdMissesIt bool
		heardFor                                                        time.Duration
	}{
		"a restart, then a snapshot":          {firstHasMarker: true},
		"a clone, then the original":          {},
		"a restart that reaches no witnesses": {firstHasMarker: true, witnessesMissIt: true},
		"witnesses that are restored":         {witnessesGoBack: true},
		// Whoever has heard the first disk's run shows the second that it is old (package rollback), whatever the witnesses say.
		"restored witnesses, and nobody else has heard": {witnessesGoBack: true, thirdMissesIt: true},
		"witnesses that are heard only for the claim":   {thirdMissesIt: true},
		// A witness's next frame may follow its grant within a millisecond.
		"witnesses that are heard for 1 ms":   {thirdMissesIt: true, heardFor: time.Millisecond},
		"witnesses that are heard for 1.4 ms": {thirdMissesIt: true, heardFor: 1400 * time.Microsecond},
		"witnesses that are heard for 2 ms":   {thirdMissesIt: true, heardFor: 2 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			w, id := worldWithOneShard(t, 7)
			holders := w.holders(id)
			m, partner, behind := holders[0], holders[1], holders[2]
			rest := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(holders, m) })
			m.stopAndWait()
			second, secondMarker, witnesses := m.copyDisk(), &marker.Marker{}, w.copyDisks(rest)
			if !c.firstHasMarker {
				m.marker, secondMarker = secondMarker, m.marker
			}

			behind.parted = id
			mend := func() {}
			if c.witnessesMissIt {
				mend = w.cutOffTogether([]*machine{m, partner})
			} else if c.thirdMissesIt {
				mend = w.cutOffTogether([]*machine{behind})
			}
			m.startAgain(false)
			firstServed := w.leadsAndAnswers(id, m, partner)
			if !firstServed && !c.witnessesMissIt {
				w.fail("the first disk does not serve")
			}
			m.crash(true)
			switchOff(partner)
			if mend(); c.witnessesGoBack {
				w.putBack(witnesses)
				w.bootAll(witnesses)
				w.sleep(time.Second)
			}

			m.disk, m.marker, behind.parted = second, secondMarker, 0
			switch m.boot(); {
			case c.heardFor != 0:
				w.sleep(c.heardFor)
				mend = w.cutOffTogether([]*machine{m, behind})
			case c.thirdMissesIt:
				mend = w.cutOffAfterClaim(m, behind)
			default:
				mend = func() {}
			}
			if w.leadsAndAnswers(id, m, behind) && firstServed {
				w.fail("both disks have served")
			}
			mend()
			partner.startAgain(true)
			w.allCommit(settleTimeout, "once the partner is back")
		})
	}
}

// cutOffAfterClaim lets a machine that has just started have its witnesses' answers, and then hear only one partner.
func (w *world) cutOffAfterClaim(m, partner *machine) (mend func()) {
	w.sleep(10 * time.Millisecond)
	return w.cutOffTogether([]*machine{m, partner})
}

// Two machines are copied during planned stops, and their next starts reach no witness in time. They take a write with the
// third. Then they are rolled back, while that one is down.
func TestSnapshotsDoNotRedeemTheEscrowsOfClaimsThatTimedOut(t *testing.T) {
	t.Parallel()
	w, id := worldWithOneShard(t, 9)
	holders := w.holders(id)
	pair, snapshots := holders[:2], map[*machine]*disk{}
	for _, m := range pair {
		m.stopAndWait()
		snapshots[m] = m.copyDisk()
	}
	mend := w.cutOffTogether(pair)
	for _, m := range pair {
		m.startAgain(true)
	}
	w.sleep(5 * time.Second)
	mend()
	w.serves("after the reboots")
	if _, err := w.putOnce(w.trueTime(), 1, false); err != nil {
		w.fail("the write: %v", err)
	}
	w.sleep(2 * time.Second)

	switchOff(holders[2])
	for _, m := range pair {
		m.crash(true)
		m.disk = snapshots[m]
		m.boot()
	}
	if w.leadsAndAnswers(id, pair...) {
		w.fail("the snapshots serve")
	}
	holders[2].startAgain(true)
	w.allCommit(settleTimeout, "once the third is back")
}

// The witnesses never hear the pair's later runs, which would spend the escrows, and whose ranks would show the snapshots
// that they are old (package rollback). So they have only the catalog's word that the pair has gone on without them.
func TestWitnessesLearnFromTheCatalogThatAnEscrowIsOutlived(t *testing.T) {
	t.Parallel()
	w, id := worldWithOneShard(t, 9)
	holders, catalog := w.holders(id), w.holders(api.CatalogShard)
	inCatalog := func(m *machine) bool { return slices.Contains(catalog, m) }
	pair := slices.DeleteFunc(slices.Clone(holders), inCatalog)[:2]
	witnesses := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool {
		return inCatalog(m) || slices.Contains(holders, m)
	})
	mend, snapshots := w.cutOffTogether(slices.Concat(pair, witnesses)), map[*machine]*disk{}
	for _, m := range pair {
		m.stopAndWait()
		snapshots[m] = m.copyDisk()
	}
	mend()

	mend = w.cutOffTogether(witnesses)
	for _, m := range pair {
		m.startAgain(true)
	}
	w.sleep(10 * time.Second)
	if _, err := w.putOnce(w.trueTime(), 1, false); err != nil {
		w.fail("the write: %v", err)
	}
	w.sleep(2 * time.Second) // The third must have the write too, since both other disks are about to lose it.
	switchOff(holders...)
	mend()
	w.sleep(5 * time.Second)

	// The snapshots need the catalog to end their absence. Its nodes forget the ranks of those that are not their partners.
	for _, m := range catalog {
		m.crash(false)
		m.boot()
	}
	w.sleep(5 * time.Second)
	for _, m := range pair {
		m.disk = snapshots[m]
		m.startAgain(true)
	}
	if w.leadsAndAnswers(id, pair...) {
		w.fail("the snapshots serve")
	}
	slices.DeleteFunc(holders, func(m *machine) bool { return slices.Contains(pair, m) })[0].startAgain(true)
	w.allCommit(settleTimeout, "once the third is back")
}

// The catalog cannot tell the witnesses that the node has gone on without them. Whoever has heard that run would
// show the snapshot later that it is old (package rollback), but is out of reach by then.
func TestASnapshotDoesNotRedeemAnEscrowWhoseClaimTimedOutBesideADeadCatalog(t *testing.T) {
	t.Parallel()
	w, id := worldWithOneShard(t, 10)
	catalog := w.holders(api.CatalogShard)
	m := slices.DeleteFunc(w.holders(id), func(m *machine) bool { return slices.Contains(catalog, m) })[0]
	switchOff(catalog...)
	m.stopAndWait()
	snapshot := m.copyDisk()
	mend := w.cutOffTogether([]*machine{m})
	m.startAgain(true)
	w.sleep(5 * time.Second)
	mend()
	w.sleep(3 * time.Second)

	m.crash(true)
	m.disk = snapshot
	switchOff(slices.DeleteFunc(w.holders(id), func(other *machine) bool { return other == m })...)
	m.boot()
	claimant := m.process
	w.cutOffAfterClaim(m, m)
	if w.sleep(5 * time.Second); m.process == claimant {
		w.fail("the snapshot has redeemed the escrow")
	}
}

// The snapshot is stopped in good order while it still waits for its witnesses, and finds three others that answer.
func TestADiskThatIsUnprovenMakesNoEscrow(t *testing.T) {
	t.Parallel()
	// Whoever has heard the first disk's run shows the snapshot that it is old (package rollback), whatever its escrow says.
	for _, unheard := range []bool{false, true} {
		w, id := worldWithOneShard(t, 9)
		holders := w.holders(id)
		m, partner, behind := holders[0], holders[1], holders[2]
		m.stopAndWait()
		snapshot, mend := m.copyDisk(), func() {}
		if behind.parted = id; unheard {
			mend = w.cutOffTogether([]*machine{behind})
		}
		if m.startAgain(true); !w.leadsAndAnswers(id, m, partner) {
			w.fail("the first disk does not serve")
		}
		m.crash(true)
		switchOff(partner)
		mend()
		near := slices.DeleteFunc(w.othersThan(m), func(m *machine) bool { return slices.Contains(holders, m) })[:3]
		mend = w.cutOffTogether(append(near, m))
		m.disk, behind.parted = snapshot, 0
		m.boot()
		m.stopAndWait()
		mend()
		if m.startAgain(true); unheard {
			w.cutOffAfterClaim(m, behind)
		}
		if w.leadsAndAnswers(id, m, behind) {
			w.fail("both disks have served")
		}
	}
}

// The snapshot meets only three nodes, none of which has heard the first disk's run and could show it that it is old
// (package rollback). They are too few to redeem the old escrow, but enough to witness a new one.
func TestAnUnprovenDiskMakesNoEscrowWithNodesThatMissedItsOriginal(t *testing.T) {
	t.Parallel()
	w, id := worldWithOneShard(t, 9)
	holders, catalog := w.holders(id), w.holders(api.CatalogShard)
	m, partner, behind := holders[0], holders[1], holders[2]
	near := append(slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool {
		return slices.Contains(holders, m) || slices.Contains(catalog, m)
	})[:2], behind)
	m.stopAndWait()
	snapshot, mend := m.copyDisk(), w.cutOffTogether(near)
	if m.startAgain(true); !w.leadsAndAnswers(id, m, partner) {
		w.fail("the first disk does not serve")
	}
	m.crash(true)
	switchOff(partner)
	mend()

	mend = w.cutOffTogether(append(near, m))
	m.disk = snapshot
	m.boot()
	m.stopAndWait()
	if m.startAgain(true); w.leadsAndAnswers(id, m, behind) {
		w.fail("both disks have served")
	}
	mend()
	partner.startAgain(true)
	w.allCommit(settleTimeout, "once the partner is back")
}

// An escrow says that a disk is current, and not that its node is still wanted.
func TestAPairThatWasGivenUpDuringPlannedStopsAnswersNothing(t *testing.T) {
	t.Parallel()
	w, id := worldWithOneShard(t, 9)
	catalog := w.holders(api.CatalogShard)
	inCatalog := func(m *machine) bool { return slices.Contains(catalog, m) }
	pair := slices.DeleteFunc(w.holders(id), inCatalog)[:2]
	// These witnesses hear nothing of the give-up, and are enough for the pair's claims.
	witnesses := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool {
		return inCatalog(m) || slices.Contains(w.holders(id), m)
	})
	w.cutOffTogether(slices.Concat(pair, witnesses))
	for _, m := range pair {
		m.stopAndWait()
	}
	w.giveUpAfterWatch(pair...)
	for _, m := range pair {
		m.startAgain(true)
	}
	first := pair[0].process
	if w.leadsAndAnswers(id, pair...) {
		w.fail("the pair serves")
	}
	if pair[0].process != first || first.host.Rejoining() > 0 {
		w.fail("the escrow was not redeemed, so the test shows nothing")
	}
}

func TestACopiedDirectoryRedeemsNoEscrow(t *testing.T) {
	t.Parallel()
	w, id := worldWithOneShard(t, 6)
	holders := w.holders(id)
	m := holders[0]
	m.stopAndWait()
	switchOff(holders[1])
	m.disk = m.copyFiles()
	if m.startAgain(false); w.leadsAndAnswers(id, m, holders[2]) {
		w.fail("the copy serves")
	}
}

// Only processes that have since ended heard of the stop.
func TestAPlannedStopKeepsItsVotesThoughEveryPartnerRestarts(t *testing.T) {
	t.Parallel()
	w, _ := worldWithOneShard(t, 4)
	holders := w.holders(api.CatalogShard)
	patched, dead := holders[0], holders[1]
	patched.stopAndWait()
	for _, m := range holders[1:] {
		w.sleep(time.Second)
		m.crash(false)
		m.boot()
	}
	w.sleep(30 * time.Second)
	switchOff(dead)
	w.sleep(time.Second)
	patched.startAgain(true)
	w.allCommit(3*time.Second, "after the planned reboot")
}

// In both cases two of the shard's three machines run, and reach each other.
func TestAMajorityServesBesideAPlannedStop(t *testing.T) {
	t.Parallel()
	const bug = "the waits of a planned stop"
	verdict := func(served bool) error {
		if served {
			return nil
		}
		return errors.New("the shard does not serve")
	}
	t.Run("a partner reboots meanwhile", func(t *testing.T) {
		w, id := worldWithOneShard(t, 4)
		holders := w.holders(id)
		holders[0].stopAndWait()
		w.sleep(30 * time.Second)
		switchOff(holders[1])
		holders[1].startAgain(true)
		xfail.Known(t, bug, verdict(w.leadsAndAnswers(id, holders[1:]...)))
		holders[0].startAgain(true)
		w.allCommit(8*time.Second, "after the planned reboot")
	})
	t.Run("most witnesses die meanwhile", func(t *testing.T) {
		w, id := worldWithOneShard(t, 4)
		pair := w.holders(id)[:2]
		pair[0].stopAndWait()
		switchOff(slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(pair, m) })...)
		pair[0].startAgain(false)
		xfail.Known(t, bug, verdict(w.leadsAndAnswers(id, pair...)))
	})
}

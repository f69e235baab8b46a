package sim

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// waysToBeAbsent each take a machine away for a minute, from now.
var waysToBeAbsent = map[string]func(*machine){
	"stopped":   func(m *machine) { m.keepDown(time.Minute, false) },
	"paused":    func(m *machine) { m.process.freeze(time.Minute) },
	"suspended": func(m *machine) { m.suspend(time.Minute) },
}

func forEachWayToBeAbsent(t *testing.T, test func(t *testing.T, leave func(...*machine))) {
	t.Parallel()
	for name, leave := range waysToBeAbsent {
		t.Run(name, func(t *testing.T) {
			test(t, func(machines ...*machine) {
				for _, m := range machines {
					leave(m)
				}
			})
		})
	}
}

// leadsAndAnswers reports whether one of some machines confirms a read of a shard by itself.
func (w *world) leadsAndAnswers(id api.ShardID, machines ...*machine) (answers bool) {
	req := &wire.Request{TimeoutMs: 1000, Op: &wire.Request_Read{Read: &wire.Read{}}}
	if id == api.CatalogShard {
		read := &wire.CatalogRequest_Read{Read: &api.CatalogRequest{}}
		req.Op = &wire.Request_Catalog{Catalog: &wire.CatalogRequest{Op: read}}
	}
	for range 50 {
		for _, m := range machines {
			if p := m.process; p != nil {
				note := func(reply *wire.Reply) { answers = answers || reply.Error == nil }
				p.do(func() { p.host.Submit(id, req.CloneVT(), nil, note) })
			}
		}
		w.sleep(200 * time.Millisecond)
	}
	return answers
}

func switchOff(machines ...*machine) {
	for _, m := range machines {
		m.crash(true)
		m.held++
	}
}

func (w *world) cutOffTogether(side []*machine) (mend func()) {
	return w.breakLinks(func(from, to *machine) bool {
		return slices.Contains(side, from) != slices.Contains(side, to)
	})
}

func TestAWholeClusterThatWasLongAbsentServesUnaided(t *testing.T) {
	forEachWayToBeAbsent(t, func(t *testing.T, leave func(...*machine)) {
		w := plainWorld(t, 1, func(s *settings) { s.aim = aimAt(6) })
		id := w.makeOneShard()
		dead := slices.DeleteFunc(w.holders(id), func(m *machine) bool {
			return slices.Contains(w.holders(api.CatalogShard), m)
		})[0]
		switchOff(dead)
		leave(w.othersThan(dead)...)
		w.sleep(time.Minute)
		if !w.leadsAndAnswers(id, w.machines...) {
			w.fail("the shard does not serve, although all of the catalog is back")
		}
	})
}

// The partner that stayed up was not given up, and has every write. That takes no catalog.
func TestANodeThatWasLongAbsentServesBesideADeadOne(t *testing.T) {
	forEachWayToBeAbsent(t, func(t *testing.T, leave func(...*machine)) {
		for _, machines := range []int{3, 6} {
			for turn := range 3 {
				w := plainWorld(t, 1, func(s *settings) { s.aim = aimAt(machines) })
				id := w.makeOneShard()
				holders := w.holders(id)
				absent, partner := holders[turn], holders[(turn+1)%3]
				switchOff(slices.DeleteFunc(w.othersThan(absent), func(m *machine) bool { return m == partner })...)
				w.sleep(time.Second)
				leave(absent)
				if w.sleep(time.Minute); !w.leadsAndAnswers(id, absent, partner) {
					w.fail("the two do not serve, among %d machines", machines)
				}
			}
		}
	})
}

// The third member may have given the two up, and gone on alone.
func TestACatalogThatWasLongAbsentWaitsForItsLastMemberAndNamesIt(t *testing.T) {
	forEachWayToBeAbsent(t, func(t *testing.T, leave func(...*machine)) {
		w := plainWorld(t, 1, func(s *settings) { s.aim = aimAt(3) })
		id, pair, dead := w.makeOneShard(), w.machines[:2], w.machines[2]
		switchOff(dead)
		w.sleep(time.Second)
		leave(pair...)
		w.sleep(time.Minute - time.Second)
		if w.leadsAndAnswers(api.CatalogShard, pair...) {
			w.fail("the catalog does not wait")
		}
		if !slices.ContainsFunc(w.reports(), func(r *wire.Report) bool {
			return slices.Equal(r.WaitingFor, []api.NodeID{dead.disk.node})
		}) || slices.ContainsFunc(w.reports(), func(r *wire.Report) bool { return r.Term != 0 }) {
			w.fail("the reports do not show the wait: %v", w.reports())
		}
		if w.giveUp(dead); !w.leadsAndAnswers(id, pair...) {
			w.fail("a give-up does not end the wait")
		}
	})
}

// Requests wait for the pair as it returns. It reaches nobody who knows of the give-up.
func TestAPairThatWasGivenUpWhileAbsentAnswersNothing(t *testing.T) {
	forEachWayToBeAbsent(t, func(t *testing.T, leave func(...*machine)) {
		for _, machines := range []int{3, 6} {
			for turn := range 3 {
				w := plainWorld(t, 1, func(s *settings) { s.aim = aimAt(machines) })
				id := w.makeOneShard()
				pair := slices.Delete(w.holders(id), turn, turn+1)
				returnAt := w.now + time.Minute
				leave(pair...)
				w.cutOffTogether(pair)
				w.giveUpAfterWatch(pair...)
				w.sleep(returnAt - w.now - time.Second/2)
				if w.leadsAndAnswers(id, pair...) || w.leadsAndAnswers(api.CatalogShard, pair...) {
					w.fail("the pair serves, among %d machines", machines)
				}
			}
		}
	})
}

func (w *world) giveUpAfterWatch(machines ...*machine) {
	w.sleep(api.GiveUpWatch)
	lost := &wire.Lost{}
	for _, m := range machines {
		lost.Nodes, m.replaying = append(lost.Nodes, m.disk.node), true
	}
	w.acceptLoss(lost)
	w.giveUp(machines...)
	for _, truth := range w.truths {
		truth.forked = true
	}
}

// Two of five are given up, and return to a third that has stayed up behind a cut. Those three may serve, since the
// other two cannot go on without the third.
func TestOnePartnerThatStayedUpKeepsTheWritesOfFiveReplicas(t *testing.T) {
	forEachWayToBeAbsent(t, func(t *testing.T, leave func(...*machine)) {
		w := plainWorld(t, 1, func(s *settings) { s.aim, s.awayAfter = aimAt(8), time.Hour })
		id := w.makeOneShard()
		w.setReplicas(orders, 5)
		w.rest()
		side := slices.DeleteFunc(w.holders(id), func(m *machine) bool {
			return slices.Contains(w.holders(api.CatalogShard)[:2], m)
		})[:3]
		leave(side[:2]...)
		mend := w.cutOffTogether(side)
		w.giveUpAfterWatch(side[:2]...)
		w.sleep(time.Minute)
		rest := slices.DeleteFunc(w.holders(id), func(m *machine) bool { return slices.Contains(side, m) })
		if w.leadsAndAnswers(id, rest...) {
			w.fail("two survivors have gone on without the third")
		}
		if !w.leadsAndAnswers(id, side...) {
			w.fail("the majority does not serve")
		}
		if mend(); !w.leadsAndAnswers(id, append(rest, side[2])...) {
			w.fail("the three survivors do not go on")
		}
	})
}

// It needs no follower for a majority, and its table may have been dropped while it was away.
func TestASoleVoterThatWasLongAbsentWaitsForTheCatalog(t *testing.T) {
	forEachWayToBeAbsent(t, func(t *testing.T, leave func(...*machine)) {
		w := plainWorld(t, 1, func(s *settings) { s.aim = aimAt(6) })
		id := w.makeOneShard()
		holders := w.holders(id)
		last, pair := holders[0], holders[1:]
		last.parted = id // It gets no new partners.
		switchOff(pair...)
		if w.giveUpAfterWatch(pair...); !w.leadsAndAnswers(id, last) {
			w.fail("the last copy does not serve")
		}
		leave(last)
		mend := w.cutOffTogether([]*machine{last})
		if w.sleep(time.Minute - time.Second); w.leadsAndAnswers(id, last) {
			w.fail("the sole voter does not wait")
		}
		if mend(); !w.leadsAndAnswers(id, last) {
			w.fail("the catalog does not end the wait")
		}
	})
}

// Such a pair cannot tell a give-up from the death of the third, so it serves on. This is what holds all the same.
func TestAPairThatWasGivenUpBehindACutGivesWayAndKeepsItsRecords(t *testing.T) {
	t.Parallel()
	w := plainWorld(t, 1, func(s *settings) { s.aim = aimAt(6) })
	id := w.makeOneShard()
	pair := w.holders(id)[1:]
	mend := w.cutOffTogether(pair)
	w.giveUpAfterWatch(pair...)
	w.await("the replacements", func() bool { return len(w.view.Shard(id).WrittenOff) == 2 })
	w.sleep(2 * time.Second)
	if _, err := w.putOnce(w.trueTime(), 1, false); err != nil {
		w.fail("a write after the give-up: %v", err)
	}
	w.sleep(time.Second)
	written := w.copyOn(w.holders(id)[0], id).reach

	mend()
	if w.sleep(3 * time.Second); w.leadsAndAnswers(id, pair...) {
		w.fail("the pair serves after the cut has healed")
	}
	if !pair[0].hasShelved(id) || !pair[1].hasShelved(id) {
		w.fail("the pair has not kept its records")
	}
	for _, m := range w.holders(id) {
		if !w.truths[id].descends(w.copyOn(m, id).reach, written) {
			w.fail("%s lacks a write that was made after the give-up", m)
		}
	}
}

func TestAPairThatWasGivenUpBehindACutStopsServing(t *testing.T) {
	t.Parallel()
	w := plainWorld(t, 1, func(s *settings) { s.aim = aimAt(6) })
	id := w.makeOneShard()
	pair := w.holders(id)[1:]
	w.cutOffTogether(pair)
	w.giveUpAfterWatch(pair...)
	var broken error
	if w.leadsAndAnswers(id, pair...) && w.err != nil && strings.Contains(w.err.Error(), "a deposed leader passed a barrier") {
		broken, w.err = w.err, nil
	}
	xfail.Known(t, "nodes that are given up behind a cut go on serving", broken)
}

// A give-up's probes may be 750 ms apart, and every other node may be stalled meanwhile. A pair that runs only for so
// long goes unnoticed, so it must confirm nothing.
func TestAPairThatRunsOnlyBetweenTwoProbesOfAGiveUpServesNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		w := plainWorld(t, seed, func(s *settings) { s.aim = aimAt(3) })
		id := w.makeOneShard()
		pair := w.othersThan(w.machines[seed%3])
		// A silent partner holds the pair up by itself (package rollback). So in the last rounds only the third's replica is silent.
		if seed < 8 {
			w.cutOffTogether(pair)
		} else {
			w.machines[seed%3].parted = id
		}
		for _, m := range pair {
			m.crash(false)
		}
		w.sleep(time.Second)
		for _, m := range pair {
			m.boot()
		}
		for until := w.now + 750*time.Millisecond; w.now < until && w.err == nil; w.sleep(10 * time.Millisecond) {
			for _, m := range pair {
				note := func(reply *wire.Reply) {
					if reply.Error == nil && w.now < until {
						w.fail("%s serves already", m)
					}
				}
				p, read := m.process, &wire.Request{TimeoutMs: 1000, Op: &wire.Request_Read{Read: &wire.Read{}}}
				p.do(func() { p.host.Submit(id, read, nil, note) })
			}
		}
		if !w.leadsAndAnswers(id, pair...) {
			w.fail("the pair does not serve later either")
		}
	}
}

// A snapshot of a machine's memory has the marker, which then vouches for the old disk. Here the only node that knows better is dead.
func TestAMachineWhoseMemoryWasRolledBackElectsNobody(t *testing.T) {
	t.Parallel()
	lossAfter := func(withMemory bool) (lost error) {
		w, id := worldWithOneShard(t, 3)
		leader := w.truths[id].leader().machine
		others := w.othersThan(leader)
		resumed, behind := others[0], others[1]
		// A marker must not be copied by assignment, but a hypervisor does just that.
		live := reflect.ValueOf(resumed.marker).Elem()
		disk, memory := resumed.copyDisk(), reflect.ValueOf(live.Interface())
		behind.crash(false)
		if _, err := w.putOnce(w.trueTime(), 1, false); err != nil {
			t.Fatal(err)
		}
		leader.crash(false)
		resumed.crash(true)
		if resumed.disk = disk; withMemory {
			live.Set(memory)
		}
		w.sleep(time.Second)
		resumed.boot()
		behind.boot()
		if w.sleep(5 * time.Second); w.err != nil && strings.Contains(w.err.Error(), "differ at entry") {
			lost, w.err = w.err, nil
		}
		return lost
	}
	if lost := lossAfter(false); lost != nil {
		t.Fatalf("an old disk alone: %v", lost)
	}
	xfail.Known(t, "a snapshot of a machine's memory can lose writes", lossAfter(true))
}

package sim

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// The leader shows the resumed machine that it was rolled back, and dies before it can send it the write again.
func TestAMachineWhoseMemoryWasRolledBackRecoversAsAfterAReboot(t *testing.T) {
	t.Parallel()
	for _, witnessRestarts := range []bool{false, true} {
		w, id := worldWithOneShard(t, 3)
		leader := w.truths[id].leader().machine
		others := w.othersThan(leader)
		resumed, behind := others[0], others[1]
		resume := snapshotWithMemory(resumed)
		behind.crash(false)
		if _, err := w.putOnce(w.trueTime(), 1, false); err != nil {
			t.Fatal(err)
		}
		resume()
		if w.sleep(2 * time.Second); witnessRestarts {
			leader.crash(false)
			leader.boot()
		}
		leader.parted = id
		resumed.boot()
		w.sleep(time.Second)
		leader.crash(false)
		behind.boot()
		w.sleep(5 * time.Second)
		if w.leadsAndAnswers(id, resumed, behind) {
			w.fail("the pair serves without the write")
		}
		leader.parted = 0
		leader.boot()
		if w.sleep(10 * time.Second); !w.leadsAndAnswers(id, leader, resumed, behind) {
			w.fail("the shard does not serve again")
		}
	}
}

// The resumed machine meets the partner that is as far behind at once, and the one that knows better only a little later.
func TestAMachineWhoseMemoryWasRolledBackWaitsForAPartnerThatIsSlowToAnswer(t *testing.T) {
	t.Parallel()
	w, id := worldWithOneShard(t, 3)
	leader := w.truths[id].leader().machine
	others := w.othersThan(leader)
	resumed, behind := others[0], others[1]
	resume := snapshotWithMemory(resumed)
	behind.crash(false)
	if _, err := w.putOnce(w.trueTime(), 1, false); err != nil {
		t.Fatal(err)
	}
	resume()
	mend := w.cutOffTogether(others)
	resumed.boot()
	behind.boot()
	w.sleep(1800 * time.Millisecond)
	if p := w.truths[id].leader(); p != nil && p.machine != leader {
		w.fail("the pair serves without the write")
	}
	mend()
	if w.sleep(10 * time.Second); !w.leadsAndAnswers(id, leader, resumed, behind) {
		w.fail("the shard does not serve again")
	}
}

// The partner that is as far behind was demoted, so the reboot never asked it. The witness's frames are slow.
func TestASnapshotFromBeforeARebootIsNoticed(t *testing.T) {
	t.Parallel()
	w, id := worldWithOneShard(t, 3)
	witness := w.truths[id].leader().machine
	others := w.othersThan(witness)
	resumed, behind := others[0], others[1]
	resume := snapshotWithMemory(resumed)
	mend := w.cutOffTogether([]*machine{behind})
	w.sleep(shard.DefaultAbsentAfter + 2*time.Second)
	resumed.reboot()
	w.sleep(3 * time.Second)
	if _, err := w.putOnce(w.trueTime(), 1, false); err != nil {
		t.Fatal(err)
	}
	resume()
	w.sleep(2 * time.Second)
	resumed.boot()
	mend()
	for range 10 {
		const delay = 300 * time.Millisecond
		for _, m := range others {
			witness.links[m.number].busyUntil, m.links[witness.number].busyUntil = w.now+delay, w.now+delay
		}
		if w.sleep(delay); w.truths[id].leader() != nil && w.truths[id].leader().machine == behind {
			w.fail("the pair serves without the write")
		}
	}
	w.serves("once the witness is heard")
}

// One of three is dead, and a second keeps standing still. A challenge that waited for the dead one would last until the next stall.
func TestStallsBesideADeadNodeStopOnlyTheirOwnWrites(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		stall   time.Duration
		planned bool
	}{
		"long ones, once it is demoted":           {2500 * time.Millisecond, false},
		"brief ones, while it still has its vote": {1100 * time.Millisecond, true},
	} {
		for turn := range 2 {
			w, _ := worldWithOneShard(t, 3)
			if c.planned {
				w.machines[2].stopAndWait()
			} else {
				switchOff(w.machines[2])
			}
			w.sleep(shard.DefaultAbsentAfter + 2*time.Second)
			for range 3 {
				w.machines[turn].process.freeze(c.stall)
				w.sleep(c.stall)
				w.allCommit(time.Second, "after stalls: "+name)
			}
		}
	}
}

// The stall is long enough for the third to have returned, and taken a write that a snapshot lacks. Stalls that follow each other closely leave no time to serve.
func TestLongStallsBesideADeadVoterStopOnlyTheirOwnWrites(t *testing.T) {
	t.Parallel()
	w, _ := worldWithOneShard(t, 3)
	w.machines[2].stopAndWait()
	w.sleep(5 * time.Second)
	const stall = 2500 * time.Millisecond
	w.machines[0].process.freeze(stall)
	w.sleep(stall)
	var broken error
	if w.allCommit(1500*time.Millisecond, "after the stall"); w.err != nil && strings.Contains(w.err.Error(), "commits nothing") {
		broken, w.err = w.err, nil
	}
	xfail.Known(t, "a long stall beside a dead voter costs two seconds more", broken)
}

// snapshotWithMemory returns a function that stops a machine, and sets its disk and its marker back to this moment.
func snapshotWithMemory(m *machine) (resume func()) {
	// A marker must not be copied by assignment, but a hypervisor does just that.
	live := reflect.ValueOf(m.marker).Elem()
	disk, memory := m.copyDisk(), reflect.ValueOf(live.Interface())
	return func() {
		m.crash(true)
		m.disk = disk
		live.Set(memory)
	}
}

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// tie is a shard that has demoted one machine, which is off, and has since taken a write. The catalog is elsewhere.
type tie struct {
	*world
	id                        api.ShardID
	demoted, leader, follower *machine
	// backup is the demoted machine's disk from before its last write.
	backup *disk
}

func newTie(t *testing.T) *tie {
	for seed := uint64(1); ; seed++ {
		w := plainWorld(t, seed, func(s *settings) { s.aim = aimAt(6) })
		id := w.makeOneShard()
		holders := w.holders(id)
		if slices.ContainsFunc(w.holders(api.CatalogShard), func(m *machine) bool { return slices.Contains(holders, m) }) {
			if seed == 20 {
				t.Fatal("the shard always shares a machine with the catalog")
			}
			continue
		}
		tied := &tie{world: w, id: id, demoted: holders[0], backup: holders[0].copyDisk()}
		tied.mustWrite("at first")
		tied.demoted.crash(true)
		w.sleep(shard.DefaultAbsentAfter + 2*time.Second)
		tied.mustWrite("during the outage")
		tied.leader, tied.follower = holders[1], holders[2]
		if w.truths[id].leader().machine != tied.leader {
			tied.leader, tied.follower = tied.follower, tied.leader
		}
		return tied
	}
}

func (w *tie) writes() bool {
	_, err := w.putOnce(w.trueTime(), w.rand.Uint64()>>1, false)
	return err == nil
}

func (w *tie) mustWrite(when string) {
	for range 3 { // Each try waits for two seconds.
		if w.writes() {
			return
		}
	}
	w.fail("the shard takes no write %s", when)
}

func (w *tie) waitsFor(m *machine) bool {
	return slices.ContainsFunc(w.reports(), func(r *wire.Report) bool {
		return r.Shard == w.id && slices.Contains(r.WaitingFor, m.disk.node)
	})
}

func TestADeathDuringAnOutageIsNamedAndOneGiveUpEndsTheWait(t *testing.T) {
	t.Parallel()
	for _, leaderDies := range []bool{false, true} {
		for _, restored := range []bool{false, true} {
			t.Run(fmt.Sprintf("the leader dies: %t, and an old disk returns: %t", leaderDies, restored), func(t *testing.T) {
				w := newTie(t)
				dead := w.follower
				if leaderDies {
					dead = w.leader
				}
				dead.crash(true)
				w.sleep(3 * time.Second)
				if w.writes() {
					w.fail("a write is acknowledged with one copy")
				}
				if restored {
					w.demoted.disk = w.backup
				}
				w.demoted.boot()
				if w.sleep(5 * time.Second); w.writes() || !w.waitsFor(dead) {
					w.fail("the shard does not wait for the dead machine")
				}
				w.giveUp(dead)
				w.mustWrite("after the give-up")
			})
		}
	}
}

func TestATiedShardGoesOnOnceTheDeadMachineIsBack(t *testing.T) {
	t.Parallel()
	w := newTie(t)
	w.leader.crash(true)
	w.demoted.boot()
	w.sleep(5 * time.Second)
	w.leader.boot()
	w.serves("once the dead machine is back")
	w.sleep(3 * time.Second)
	w.follower.crash(true)
	if w.mustWrite("without the survivor"); w.leader.hasShelved(w.id) {
		w.fail("the replica that was silent is shelved")
	}
}

func TestARebootNeedsNoAnswerFromADemotedVoter(t *testing.T) {
	t.Parallel()
	w := newTie(t)
	for _, m := range []*machine{w.leader, w.follower} {
		m.reboot()
		w.mustWrite("after a reboot beside the demoted voter")
	}
}

// The survivor's disk may be an old copy, and only the dead machine would have the writes since.
func TestASurvivorThatHasRebootedWaitsForTheDeadMachine(t *testing.T) {
	t.Parallel()
	w := newTie(t)
	w.leader.crash(true)
	w.follower.reboot()
	w.demoted.boot()
	if w.sleep(10 * time.Second); w.writes() || !w.waitsFor(w.leader) || w.view.Shard(w.id).TieBreak != nil {
		w.fail("the shard does not wait for the dead machine")
	}
}

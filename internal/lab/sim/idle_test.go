package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// ticksPerSecond returns how many ticks the replicas of the busiest node get.
func (w *world) ticksPerSecond() (most uint64) {
	const seconds = 10
	before := map[*machine]uint64{}
	for _, m := range w.machines {
		if m.process != nil {
			before[m] = m.process.host.Stats().Ticks
		}
	}
	w.sleep(seconds * time.Second)
	for m, ticks := range before {
		most = max(most, (m.process.host.Stats().Ticks-ticks)/seconds)
	}
	return most
}

// writesWithin demands that the table of orders takes a write in time.
func (w *world) writesWithin(limit time.Duration, when string) {
	for began := w.now; w.err == nil; {
		reply, err := w.putOnce(w.trueTime(), uint64(w.now), false)
		if w.now > began+limit {
			w.fail("no write succeeds for %v %s", w.now-began, when)
		}
		if err == nil && reply.GetError() == nil {
			return
		}
	}
}

func TestIdleShardsSleepAndStillFailOver(t *testing.T) {
	t.Parallel()
	// Awake, they would get twenty ticks a second each.
	const tables, shardsEach, mostTicks = 7, 175, 1500
	w := plainWorld(t, 1, func(s *settings) { s.aim = aimAt(3) })
	id := w.makeOneShard()
	for i := range tables {
		create := &api.CreateTable{Name: fmt.Sprint("idle", i), Key: []string{"id"}, Shards: shardsEach}
		w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: create}}, nil)
	}
	allSleep := func(when string) {
		w.sleep(15 * time.Second)
		if ticks := w.ticksPerSecond(); ticks > mostTicks {
			w.fail("a node's replicas get %d ticks a second %s", ticks, when)
		}
		led := map[api.ShardID]bool{}
		for _, r := range w.reports() {
			if r.Term != 0 {
				led[r.Shard] = true
			}
		}
		if len(led) != tables*shardsEach+2 {
			w.fail("only %d shards have leaders %s", len(led), when)
		}
	}
	allSleep("once they are made")

	for _, m := range w.machines {
		m.reboot()
	}
	w.writesWithin(5*time.Second, "after a power cut")
	allSleep("after a power cut")

	switchOff(w.truths[id].leader().machine)
	w.writesWithin(time.Second, "after the leader's death")
	allSleep("beside a dead node")
}

// The leader's node is alive, so only the silence of the replica itself can show that it is lost.
func TestFollowersThatAreAskedGiveUpASleepingLeader(t *testing.T) {
	t.Parallel()
	w := plainWorld(t, 1, func(s *settings) { s.aim, s.idleInterval = aimAt(3), time.Minute })
	id := w.makeOneShard()
	w.sleep(5 * time.Second)
	leader := w.truths[id].leader().machine
	leader.parted = id
	if !w.leadsAndAnswers(id, w.othersThan(leader)...) {
		w.fail("the followers wait for a leader that they cannot hear")
	}
}

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// atStepOfMove moves one replica of a shard to a new machine, and calls act when the leader applies the nth change of the group.
// The first adds the learner, the second promotes it, and the fourth removes the old replica. The third and fifth are seals.
func (w *world) atStepOfMove(id api.ShardID, from *machine, n int, act func(to *machine)) {
	to, steps := w.newMachine(), 0
	to.boot()
	w.await("the newcomer to join", func() bool { return to.process != nil })
	w.onChange = func(shard api.ShardID, _ *machine, _ *wire.GroupChange) {
		if shard == id {
			if steps++; steps == n {
				w.after(0, func() { act(to) })
			}
		}
	}
	w.drain(from, time.Hour)
	w.await("the step", func() bool { return steps >= n })
	w.sleep(time.Millisecond)
	w.onChange = nil
}

func (w *world) groupOf(id api.ShardID) *wire.Group {
	newest := &wire.Group{}
	for _, p := range w.processes() {
		if _, group, _ := p.stored(id); group.GetIndex() > newest.Index {
			newest = group
		}
	}
	return newest
}

// The new replica and the one that it relieves stand for the two in one zone.
func TestAShardOutlivesAZoneInTheMiddleOfAMove(t *testing.T) {
	for step := 1; step <= 5; step++ {
		for _, leaderMoves := range []bool{false, true} {
			w, load := worldWithTables(t, uint64(step), 3)
			id, from, followers := w.baseShardWith()
			if !leaderMoves {
				from = followers[0]
			}
			load.startClients()
			var zone []*machine
			w.atStepOfMove(id, from, step, func(to *machine) {
				zone = []*machine{from, to}
				from.crash(true)
				to.crash(true)
			})
			w.sleep(2 * time.Second)
			for _, s := range w.view.Shards() {
				if !slices.ContainsFunc(w.reports(), func(r *wire.Report) bool { return r.Shard == s.Id && r.Term != 0 }) {
					t.Fatalf("two seconds after its zone was lost at step %d, shard %d has no leader", step, s.Id)
				}
			}
			for _, m := range zone {
				m.boot()
			}
			w.serves("once the zone is back")
		}
	}
}

// The plan changes while the group is joint, so that it has to end in another way than Raft's own.
func TestAJointGroupEndsWhenItsMoveIsCalledOff(t *testing.T) {
	for seed := range uint64(4) {
		w, load := worldWithTables(t, seed, 3)
		id, from, followers := w.baseShardWith()
		if seed%2 == 0 {
			from = followers[0]
		}
		load.startClients()
		var newcomer *machine
		w.atStepOfMove(id, from, 2, func(to *machine) {
			newcomer = to
			for _, m := range w.machines {
				m.parted = id
			}
		})
		w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_UndrainNode{UndrainNode: from.String()}}, nil)
		w.drain(newcomer, time.Hour)
		w.sleep(5 * time.Second)
		if !w.groupOf(id).Joint() {
			t.Fatalf("the group is not joint: %v", w.groupOf(id))
		}
		for _, m := range w.machines {
			m.parted = 0
		}
		w.await("the shard to be back on its three machines", func() bool {
			group, plan := w.groupOf(id), w.view.Shard(id)
			return len(plan.Members) == 3 && len(group.Voters) == 3 && !group.Joint() && !slices.ContainsFunc(plan.Members, func(m *api.Member) bool {
				return m.Node == newcomer.disk.node || membership.Find(group.Voters, m.Replica) == nil
			})
		})
		w.serves("after the move was called off")
	}
}

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// atStepOfMove moves one replica of a shard to a new machine, and calls act when the leader applies the nth change of the group.
// The first adds the learner, the second promotes it, and the fourth removes the old replica. The third and fifth are seals.
func (w *world) atStepOfMove(id api.ShardID, from *machine, n int, act func(to *machine)) {
	to, steps := w.newMachine(), 0
	w.onChange = func(shard api.ShardID, _ *machine, _ *wire.GroupChange) {
		if shard == id {
			if steps++; steps == n {
				w.after(0, func() { act(to) })
			}
		}
	}
	to.boot() // The catalog may begin a move as soon as the newcomer has joined, so the steps are counted from before that.
	w.await("the newcomer to join", func() bool { return to.process != nil })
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
	t.Parallel()
	for step := 1; step <= 5; step++ {
		for _, leaderMoves := range []bool{false, true} {
			w, load := worldWithTables(t, uint64(step), 3)
			id, from, followers := w.baseShardWith()
			if !leaderMoves {
				from = followers[0]
			}
			load.startClients()
			var zone []*machine
			// The catalog must hear of the newcomer and of the drain between two of its ticks. Otherwise it
			// evens out the load with other machines' replicas, and some shards get two in that zone.
			w.sleep(shard.TickInterval - w.now%shard.TickInterval + 5*time.Millisecond)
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
			w.allCommit(time.Second/2, "without the zone")
			committed := len(w.truths[id].entries)
			w.restartLeader(id)
			if w.sleep(3 * time.Second); len(w.truths[id].entries) == committed {
				t.Fatalf("without the zone that was lost at step %d, the shard commits nothing", step)
			}
			for _, m := range zone {
				m.boot()
			}
			w.serves("once the zone is back")
		}
	}
}

// The leader is the one that leaves, so the group stays joint while it hands over. The newcomer dies just then, and a voter that stays reboots.
// Those two are no majority of a joint group, so a wait would be needless.
// At a rare seed the group is at another step, so the disks say whether the case is staged.
func TestAVoterRebootsBesideADeadMoverOfAJointGroup(t *testing.T) {
	t.Parallel()
	staged := false
	for seed := uint64(1); seed <= 4; seed++ {
		w, _ := worldWithTables(t, seed, 3)
		id, leader, followers := w.baseShardWith()
		further := func(p *process) bool {
			_, _, pending := p.stored(id)
			return slices.ContainsFunc(pending, takesVote)
		}
		isJoint := func() bool {
			group := w.groupOf(id)
			return group.Joint() && !group.Unsealed && !slices.ContainsFunc(w.processes(), further)
		}
		w.atStepOfMove(id, leader, 3, func(to *machine) {
			to.crash(true)
			followers[1].reboot()
		})
		for range 100 {
			w.sleep(50 * time.Millisecond)
			staged = staged || isJoint()
		}
		waits := func(r *wire.Report) bool { return r.Shard == id && len(r.WaitingFor) > 0 }
		if slices.ContainsFunc(w.reports(), waits) && isJoint() {
			t.Errorf("seed %d: the shard waits for the newcomer", seed)
		}
	}
	if !staged {
		t.Fatal("no seed leaves the group joint and sealed")
	}
}

// This is the test above, but it is the leaving leader that dies. Or it reboots beside a dead voter that stays.
// At some seeds the news of the seal is lost with the leader, and the wait is then right.
func TestAVoterRebootsBesideTheDeadOutgoingVoterOfAJointGroup(t *testing.T) {
	t.Parallel()
	for _, leaderDies := range []bool{true, false} {
		spared := false
		for seed := uint64(1); seed <= 8; seed++ {
			w, _ := worldWithTables(t, seed, 3)
			id, dead, followers := w.baseShardWith()
			rebooted := followers[1]
			w.atStepOfMove(id, dead, 3, func(*machine) {
				if !leaderDies {
					dead, rebooted = rebooted, dead
				}
				dead.crash(true)
				rebooted.reboot()
			})
			w.sleep(5 * time.Second)
			namesDead := func(r *wire.Report) bool { return r.Shard == id && slices.Contains(r.WaitingFor, dead.disk.node) }
			waits := slices.ContainsFunc(w.reports(), namesDead)
			if spared = spared || !waits; waits && w.excuse(id) == nil {
				t.Errorf("leader dies: %v, seed %d: the shard waits needlessly", leaderDies, seed)
			}
			dead.boot()
			w.serves("once the machine is back")
		}
		if !spared {
			t.Errorf("leader dies: %v: the shard waits at every seed", leaderDies)
		}
	}
}

// The new replica is lost before its promotion is sealed. Raft knows no way back to the old voters but by the new ones,
// under which the leader must commit nothing.
func TestAJointGroupGoesBackToItsOldVoters(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w, load := worldWithTables(t, seed, 3)
		id, leader, followers := w.baseShardWith()
		load.startClients()
		var newcomer api.NodeID
		w.atStepOfMove(id, followers[0], 2, func(to *machine) {
			// The newcomer's arrival may have begun another replica's move before the drain did. The seal is held up
			// only if the follower that is parted is one that stays.
			leaves := func(m *api.Member) bool { return m.Leaving && m.Node == followers[1].disk.node }
			if slices.ContainsFunc(w.view.Shard(id).Members, leaves) {
				slices.Reverse(followers)
			}
			newcomer, followers[1].parted = to.disk.node, id
			to.crash(true)
		})
		w.await("the catalog to give the new replica up", func() bool {
			return slices.ContainsFunc(w.view.Shard(id).Members, func(m *api.Member) bool { return m.Node == newcomer && m.Leaving })
		})
		if group := w.groupOf(id); !group.Joint() {
			t.Fatalf("the group is not joint: %v", group)
		}
		var term api.Term
		w.onRemoval = func(shard api.ShardID, by *machine, _ api.ReplicaID) {
			if shard == id && term == 0 { // A later removal is of another move.
				leader, term = by, w.termOf(id)
			}
		}
		followers[1].parted = 0
		w.await("the removal to be sealed", func() bool { return term != 0 && !w.groupOf(id).Joint() && !w.groupOf(id).Unsealed })
		w.serves("after the move was called off")
		if group := w.groupOf(id); len(group.Voters) != 3 || slices.ContainsFunc(group.Voters, func(v *api.Member) bool { return v.Node == newcomer }) {
			t.Errorf("the group is %v", group)
		}
		if w.termOf(id) == term {
			t.Errorf("%s has led on through a group that was never logged", leader)
		}
	}
}

func (w *world) termOf(id api.ShardID) (term api.Term) {
	for _, p := range w.processes() {
		for _, l := range p.logs.Logs()[1:] {
			meta := &wire.ReplicaMeta{}
			if wire.MustDecode(meta, l.Meta()); meta.Shard == id {
				stored, _, _ := l.HardState()
				term = max(term, api.Term(stored))
			}
		}
	}
	return term
}

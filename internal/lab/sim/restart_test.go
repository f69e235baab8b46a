package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/replication/replica"
	"github.com/ledgerline/ledgerline/internal/storage/marker"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Raft's library elects a candidate by the others' votes alone, while its own term is still on its way to disk. If it then
// restarted and its marker vouched for it, it could win the same term again, and write other entries under the same numbers.
func TestNobodyLeadsATermThatItsDiskCouldForget(t *testing.T) {
	for seed := range uint64(6) {
		w := plainWorld(t, seed)
		w.settle("at the start")
		s := w.view.Shard(api.CatalogShard)
		candidate := w.homes[s.PreferredLeader]
		candidate.crash(false)
		candidate.boot()
		candidate.process.syncDue = true // Its disk stalls.
		w.sleep(3 * time.Second)

		logOn := func(m *machine) *raftlog.Log {
			logs := w.openLogs(m.image()).Logs()
			return logs[slices.IndexFunc(logs, func(l *raftlog.Log) bool { return l.ID() != 0 })]
		}
		own := logOn(candidate)
		durable, _, _ := own.HardState()
		for _, member := range s.Members {
			log := logOn(w.homes[member.Node])
			term, vote, _ := log.HardState()
			if vote == own.ID() && term > durable && must(log.Term(log.LastIndex())) == term {
				w.fail("%s has led term %d, and its disk is still in term %d", candidate, term, durable)
			}
		}
	}
}

// Plain Raft would serve, and the marker shows that the node has not held those replicas and forgotten them.
func TestAProcessThatMissedATableServesItWithOnePartner(t *testing.T) {
	for seed := range uint64(6) {
		w := plainWorld(t, seed)
		w.rest()
		absent := w.machines[2]
		absent.crash(false)
		w.sleep(5 * time.Second)
		newWorkload(w).createTables()
		w.await("the tables", func() bool { return w.altering == 0 })
		w.machines[0].crash(false)
		absent.boot()
		w.sleep(5 * time.Second)
		for _, r := range w.reports() {
			if len(r.WaitingFor) > 0 {
				w.fail("shard %d waits for nodes %v", r.Shard, r.WaitingFor)
			}
		}
	}
}

// The original holds no replica when it hangs, so nothing fences it. If it took the replicas of its copy for new, both would vote.
func TestOfTwoTwinsOnlyOneKeepsANewReplica(t *testing.T) {
	for seed := range uint64(6) {
		w := plainWorld(t, seed)
		w.rest()
		m := w.newMachine()
		m.boot()
		w.await("the newcomer to join", func() bool { return m.process != nil })
		original := m.process
		m.twin = &twin{disk: m.image(), marker: &marker.Marker{}}
		m.swapTwins()
		w.sleep(5 * time.Second)
		newWorkload(w).createTables()
		w.rest()
		copied := m.process
		if _, replicas := copied.host.Reports(); replicas == 0 {
			continue
		}
		for range 2 {
			m.swapTwins()
			w.sleep(8 * time.Second)
		}
		if m.process == copied && m.twin.process == original {
			w.fail("neither twin of %s has been superseded", m)
		}
	}
}

// A node that has just started has yet to find any peer down. If it promoted the absent voter, the next reboot would wait for that.
func TestALeaderThatHasJustStartedPromotesNoAbsentVoter(t *testing.T) {
	for seed := range uint64(12) {
		w := plainWorld(t, seed)
		newWorkload(w).createTables()
		w.rest()
		first := w.truths[api.CatalogShard].leader().machine
		others := w.othersThan(first)
		others[0].crash(true)
		w.sleep(replica.DefaultAbsentAfter + 2*time.Second)
		w.onPromotion = func(shard api.ShardID, leader *machine) {
			w.fail("%s promotes a voter of shard %d that is down", leader, shard)
		}
		for _, m := range []*machine{first, others[1], first} {
			m.crash(true)
			m.boot()
			w.sleep(3 * time.Second)
		}
	}
}

// The leader dies as soon as its next run would have no guard. That run then hears only the node from the lost branch.
func TestACatalogThatRestartsAsItsTimelineBeginsTakesNoCopyFromTheLostBranch(t *testing.T) {
	for seed := range uint64(4) {
		w := plainWorld(t, seed)
		w.rest()
		later := w.machines[2]
		w.giveUpWhole(later)
		backups := w.copyDisks(w.othersThan(later))
		later.held--
		later.boot()
		w.rest()
		later.crash(false)
		later.fromLostBranch = true
		w.restoreAcross(backups)
		w.await("a leader", func() bool { return w.truths[api.CatalogShard].term != 0 })
		m := w.truths[api.CatalogShard].leader().machine
		guarded := func() bool {
			meta, _, _ := m.process.stored(api.CatalogShard)
			return meta.Guarded
		}
		w.await("the guard to end", func() bool { return !guarded() })
		if saved := new(topology.View).Apply(m.disk.view); saved.History().Timeline() == m.process.firstTimeline {
			w.fail("%s would start without a guard, and with the view from before its timeline", m)
		}
		m.crash(false)
		w.cut("the restored machines are apart", 2*time.Second, func(from, to *machine) bool { return from != later && to != later })
		later.boot()
		m.boot()
		w.sleep(5 * time.Second)
		w.settle("after the restart")
	}
}

// Two voters are given up in the middle of a move, and the third is behind the learner.
func TestALastVoterFetchesWhatOnlyALearnerHas(t *testing.T) {
	for seed := range uint64(4) {
		w := plainWorld(t, seed, func(s *settings) { s.aim = aimAt(api.DefaultReplicas) })
		newWorkload(w).createTables()
		w.await("the tables", func() bool { return w.altering == 0 })
		w.rest()
		id := w.view.TableNamed(orders).Ranges[0].Shard
		leader := w.truths[id].leader().machine
		others := slices.DeleteFunc(w.holders(id), func(m *machine) bool { return m == leader })
		drained, behind, learner := others[0], others[1], w.newMachine()
		behind.stranded = id
		learner.boot()
		w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_DrainNode{DrainNode: drained.String()}}, nil)
		w.await("the learner's copy", func() bool { return learner.applied[id] > 0 })
		leader.parted, drained.parted = id, id

		lost := &wire.Lost{}
		for _, m := range w.view.Shard(id).Members {
			if home := w.homes[m.Node]; home == leader || home == drained {
				lost.Replicas = append(lost.Replicas, m.Replica)
			}
		}
		w.forgetTruths(func(s *api.Shard) bool { return s.Id == id })
		w.truths[id].witnessed, w.truths[id].forked = learner.applied[id], true
		w.operator.askCatalog(&wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: lost}}, func(*wire.CatalogReply, *api.Error) {})
		w.sleep(time.Second)
		behind.stranded, leader.parted, drained.parted = 0, 0, 0
		w.settle("after the give-up")
	}
}

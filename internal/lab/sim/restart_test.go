package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/rollback"
	"github.com/ledgerline/ledgerline/internal/storage/marker"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
)

// Raft's library elects a candidate by the others' votes alone, while its own term is still on its way to disk. If it then
// restarted and its marker vouched for it, it could win the same term again, and write other entries under the same numbers.
func TestNobodyLeadsATermThatItsDiskCouldForget(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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

// The copy takes writes together with one other machine. The original then wakes beside the third, and neither has those.
func TestAHungMachineMakesNoMajorityOnceItsCopyHasRejoined(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, load := worldWithTables(t, seed, 3)
		m, others := w.machines[0], w.machines[1:]
		load.startClients()
		w.sleep(time.Second)
		m.twin = &twin{disk: m.image(), marker: &marker.Marker{}}
		m.swapTwins()
		w.awaitRejoined()
		cutOff := func(m *machine, d time.Duration) {
			w.cut(m.String()+" is cut off", d, func(from, to *machine) bool { return from == m || to == m })
		}
		cutOff(others[0], 3*time.Second)
		w.sleep(3 * time.Second)
		cutOff(others[1], 6*time.Second)
		m.swapTwins()
		w.sleep(6 * time.Second)
		m.swapTwins()
		m.twin = nil
		w.recovers(load)
	}
}

// The original holds no replica when it hangs, so nothing fences it. If it took the replicas of its copy for new, both would vote.
func TestOfTwoTwinsOnlyOneKeepsANewReplica(t *testing.T) {
	t.Parallel()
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

// For all that the leader can tell, they have had another leader meanwhile, and have then been rolled back.
func TestALeaderEndsItsTermOnceBothFollowersHaveRebooted(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w, _ := worldWithTables(t, seed, 3)
		id, _, followers := w.baseShardWith()
		term := w.termOf(id)
		for _, m := range followers {
			m.reboot()
		}
		w.sleep(5 * time.Second)
		if w.serves("after the reboots"); w.termOf(id) == term {
			w.fail("the leader goes on in its term")
		}
	}
}

// The first writes put the group on the fast path.
func TestASteadyGroupAcknowledgesNoWriteThatItsDisksHaveNotSynced(t *testing.T) {
	t.Parallel()
	w, _ := worldWithOneShard(t, 3)
	for n := range uint64(20) {
		if _, err := w.putOnce(w.trueTime(), n, false); err != nil {
			t.Fatal(err)
		}
	}
	w.syncOnlyEvery(time.Minute, w.machines)
	if _, err := w.putOnce(w.trueTime(), 20, false); err == nil {
		w.fail("a write is acknowledged that no disk has")
	}
}

// The two that run wait for the dead one before they heed each other (package rollback). Their campaigns go unanswered
// meanwhile, and a backoff that grew by that would leave shards without a leader for up to two seconds more.
func TestARestartBesideADeadNodeCostsLittleMoreThanItsChallenge(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		w, load := worldWithTables(t, seed, 3)
		load.startClients()
		switchOff(w.machines[seed%3])
		w.sleep(2 * time.Second)
		restarted := w.machines[(seed+1+seed/3)%3]
		restarted.crash(false)
		restarted.boot()
		w.sleep(rollback.Patience)
		w.allCommit(400*time.Millisecond, "soon after the challenge")
	}
}

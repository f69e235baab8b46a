package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// worldWithTables is a plain world at rest.
func worldWithTables(t *testing.T, seed uint64, machines int) (*world, *workload) {
	w := plainWorld(t, seed, func(s *settings) { s.aim = aimAt(machines) })
	load := newWorkload(w)
	load.createTables()
	w.await("the tables", func() bool { return w.altering == 0 })
	w.rest()
	return w, load
}

// A node that has just started has yet to find any peer down. If it promoted the absent voter, the next reboot would wait for that.
func TestALeaderThatHasJustStartedPromotesNoAbsentVoter(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		w, _ := worldWithTables(t, seed, 3)
		first := w.truths[api.CatalogShard].leader().machine
		others := w.othersThan(first)
		others[0].crash(true)
		w.sleep(shard.DefaultAbsentAfter + 2*time.Second)
		w.onPromotion = func(shard api.ShardID, leader *machine) {
			w.fail("%s promotes a voter of shard %d that is down", leader, shard)
		}
		for _, m := range []*machine{first, others[1], first} {
			m.reboot()
			w.sleep(3 * time.Second)
		}
	}
}

// A rolling restart stops the next node as soon as this one is ready.
func TestANodeIsNotReadyWhileItsVotersAreBehind(t *testing.T) {
	t.Parallel()
	w, load := worldWithTables(t, 1, 3)
	m := w.machines[2]
	m.crash(false)
	load.startClients()
	w.sleep(3 * time.Second)
	load.stopped = true
	w.await("the clients to finish", func() bool { return load.running == 0 })
	m.stranded = w.view.TableNamed(orders).Ranges[0].Shard
	m.boot()
	if w.wait(3*time.Second, m.process.host.CaughtUp) {
		w.fail("%s is ready, and lacks the writes of shard %d", m, m.stranded)
	}
	m.stranded = 0
	w.await("the node to be ready", m.process.host.CaughtUp)
}

// serves fails the schedule unless every shard has a leader soon, and no replica waits, with no operator.
func (w *world) serves(when string) {
	w.await("every shard to serve "+when, func() bool {
		reports := w.reports()
		return !slices.ContainsFunc(reports, func(r *wire.Report) bool { return len(r.WaitingFor) > 0 }) && !slices.ContainsFunc(w.view.Shards(), func(s *api.Shard) bool {
			return !slices.ContainsFunc(reports, func(r *wire.Report) bool { return r.Shard == s.Id && r.Term != 0 })
		})
	})
	w.allCommit(settleTimeout, when)
}

// allCommit has every shard log a check of its replicas, since a leader that has lost its majority reports like any other.
func (w *world) allCommit(within time.Duration, when string) {
	c, had := w.newClient("prover"), map[api.ShardID]int{}
	c.timeout = time.Second
	idle := func(s *api.Shard) bool {
		return len(w.truths[s.Id].committed) == had[s.Id] && w.view.Shard(s.Id) != nil
	}
	shards, deadline := w.view.Shards(), w.now+within
	var ask func(s *api.Shard)
	ask = func(s *api.Shard) {
		if idle(s) && w.now < deadline {
			c.call(s.Id, checkRequest(s.Id, nil), func(history.Call, *wire.Reply, error) { w.after(pollInterval, func() { ask(s) }) })
		}
	}
	for _, s := range shards {
		if w.err == nil {
			had[s.Id] = len(w.truths[s.Id].committed)
			ask(s)
		}
	}
	if w.err == nil && !w.wait(within, func() bool { return !slices.ContainsFunc(shards, idle) }) && w.err == nil {
		w.fail("shard %d commits nothing %s", shards[slices.IndexFunc(shards, idle)].Id, when)
	}
}

// The second reboots while the first has its target, and has yet to catch up.
func TestTwoRebootsInTurnBesideADeadNodeNeedNoOperator(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, load := worldWithTables(t, seed, 3)
		first, second := w.machines[0], w.machines[1]
		w.machines[2].crash(true)
		w.sleep(shard.DefaultAbsentAfter + 2*time.Second)
		load.startClients()
		w.sleep(time.Second)
		old := first.image()
		w.sleep(time.Second)
		first.crash(true)
		first.disk, first.stranded = old, w.view.TableNamed(orders).Ranges[0].Shard
		first.boot()
		w.sleep(3 * time.Second)
		second.reboot()
		first.stranded = 0
		w.sleep(time.Second)
		w.serves("after the second reboot")
	}
}

func TestTwoRebootsInQuickTurnBesideADeadNodeNeedNoOperator(t *testing.T) {
	t.Parallel()
	for seed, gap := range []time.Duration{250, 500, 1000, 1500, 2000} {
		w, _ := worldWithTables(t, uint64(seed), 3)
		w.machines[2].crash(true)
		w.sleep(shard.DefaultAbsentAfter + 2*time.Second)
		w.machines[0].reboot()
		w.sleep(gap * time.Millisecond)
		w.machines[1].reboot()
		w.sleep(time.Second)
		w.serves(fmt.Sprintf("after two reboots, %d ms apart", gap))
	}
}

func TestAShardThatWasMadeBesideADeadNodeOutlivesAReboot(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := plainWorld(t, seed, func(s *settings) { s.aim = aimAt(3) })
		w.rest()
		w.machines[2].crash(true)
		w.sleep(shard.DefaultAbsentAfter + 2*time.Second)
		for _, m := range w.machines[:2] { // No process is then as old as the absence.
			m.crash(false)
			m.boot()
			w.sleep(2 * time.Second)
		}
		newWorkload(w).createTables()
		w.await("a new replica", func() bool { return len(w.machines[0].process.replicas) > 1 })
		w.machines[0].reboot()
		w.sleep(time.Second)
		w.serves("after a reboot")
	}
}

func (w *world) giveUp(machines ...*machine) {
	lost := &wire.Lost{}
	for _, m := range machines {
		lost.Nodes = append(lost.Nodes, m.disk.node)
	}
	for _, p := range w.processes() {
		p.do(func() { p.host.GiveUp(lost) })
	}
	w.givingUp = true
	w.operator.askCatalog(&wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: lost}}, func(*wire.CatalogReply, *api.Error) { w.givingUp = false })
	w.await("the give-up", func() bool { return !w.givingUp })
}

// The voter that is left was in every majority, so no index has lost a claim.
func TestAGiveUpBesideADemotedVoterRebuildsNoIndex(t *testing.T) {
	t.Parallel()
	w, load := worldWithTables(t, 1, 3)
	builds := func() api.BuildID { return topology.IndexNamed(w.view.TableNamed(users), load.byEmail.Name).Build }
	before := builds()
	w.machines[2].crash(true)
	w.sleep(shard.DefaultAbsentAfter + 2*time.Second)
	w.machines[1].crash(true)
	w.machines[2].boot()
	w.sleep(3 * time.Second)
	w.giveUp(w.machines[1])
	w.sleep(5 * time.Second)
	if w.serves("after the give-up"); builds() != before {
		w.fail("the index of emails has been rebuilt")
	}
}

// baseShardWith returns a shard of orders, its leader's machine, and those of its followers.
func (w *world) baseShardWith() (api.ShardID, *machine, []*machine) {
	id := w.view.TableNamed(orders).Ranges[0].Shard
	leader := w.truths[id].leader().machine
	return id, leader, slices.DeleteFunc(w.holders(id), func(m *machine) bool { return m == leader })
}

func (w *world) giveUpReplicas(id api.ShardID, lost func(*machine) bool) {
	giveUp := &wire.Lost{}
	for _, m := range w.view.Shard(id).Members {
		if lost(w.homes[m.Node]) {
			giveUp.Replicas = append(giveUp.Replicas, m.Replica)
		}
	}
	w.operator.askCatalog(&wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: giveUp}}, func(*wire.CatalogReply, *api.Error) {})
}

func (w *world) giveUpMachine(m *machine) {
	lost := &wire.Lost{Nodes: []api.NodeID{m.disk.node}}
	for _, p := range w.processes() {
		p.do(func() { p.host.GiveUp(lost) })
	}
	w.operator.askCatalog(&wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: lost}}, func(*wire.CatalogReply, *api.Error) {})
}

func TestALastCopyThatHasMissedAMoveServes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w, _ := worldWithTables(t, seed, 4)
		id, _, followers := w.baseShardWith()
		last := followers[0]
		last.parted = id
		w.drain(followers[1], time.Hour)
		w.await("the move", func() bool { return !slices.Contains(w.holders(id), followers[1]) })
		w.sleep(2 * time.Second)
		w.forgetTruths(func(s *api.Shard) bool { return s.Id == id })
		w.truths[id].forked = true
		w.giveUpReplicas(id, func(m *machine) bool { return m != last })
		w.sleep(2 * time.Second)
		last.parted = 0
		w.serves("after the give-up")
	}
}

// removeBehindOnesBack has a shard's leader and another voter commit that one's removal, and some writes, while the third hears
// nothing. The shard has three voters then, since a fourth is down and demoted. It returns a copy of the leader's disk from before.
func (w *world) removeBehindOnesBack(load *workload) (id api.ShardID, leader, behind *machine, old *disk) {
	id, _, followers := w.baseShardWith()
	followers[0].crash(true)
	w.sleep(shard.DefaultAbsentAfter + 2*time.Second)
	leader, behind = w.truths[id].leader().machine, w.newMachine()
	drained := followers[1]
	load.startClients()
	behind.boot()
	w.onChange = func(shard api.ShardID, _ *machine, change *wire.GroupChange) {
		if shard == id && kindOf(change) == membership.Promote {
			old = leader.copyDisk()
		} else if shard == id && old != nil && kindOf(change) == membership.Seal {
			behind.parted, w.onChange = id, nil
		}
	}
	w.await("the newcomer to join", func() bool { return behind.process != nil })
	w.drain(drained, time.Hour)
	w.await("the removal", func() bool {
		_, group, _ := leader.process.stored(id)
		return group.GetRemoved() != nil && w.homes[group.Removed.Node] == drained
	})
	// The removed voter hears that this is committed, as it does if an entry or a heartbeat is just then on its way.
	_, group, _ := leader.process.stored(id)
	if _, own, _ := drained.process.stored(id); w.err == nil && own.Index < group.Index {
		drained.process.do(func() { drained.process.receive(leader.disk.node, w.heartbeatOf(id, leader, group)) })
	}
	w.sleep(2 * time.Second)
	return id, leader, behind, old
}

func (w *world) heartbeatOf(id api.ShardID, leader *machine, group *wire.Group) []byte {
	from := group.Voters[slices.IndexFunc(group.Voters, func(m *api.Member) bool { return m.Node == leader.disk.node })]
	heartbeat := &wire.RaftMessage{Type: uint32(raftpb.MsgHeartbeat), From: from.Replica, To: group.Removed.Replica, Term: w.truths[id].term, Commit: group.Index}
	return wire.Encode(&wire.Frame{Version: w.view.Version, Envelopes: []*wire.Envelope{{ToShard: id, FromShard: id, Body: &wire.Envelope_Raft{Raft: heartbeat}}}})
}

func TestOneOldDiskAfterARemovalLosesNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, load := worldWithTables(t, seed, 3)
		_, leader, behind, old := w.removeBehindOnesBack(load)
		if w.err == nil {
			leader.crash(true)
			leader.disk, behind.parted = old, 0
			leader.boot()
			w.sleep(time.Second)
			w.serves("after the restore")
		}
	}
}

func TestAGiveUpAfterARemovalLosesNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, load := worldWithTables(t, seed, 3)
		id, leader, behind, _ := w.removeBehindOnesBack(load)
		leader.parted = id
		for _, m := range w.machines { // The demoted voter may have been promoted again, for all that the others know.
			m.boot()
		}
		w.giveUpReplicas(id, func(m *machine) bool { return m == leader })
		w.sleep(2 * time.Second)
		behind.parted = 0
		w.serves("after the give-up")
	}
}

// Two voters are given up in the middle of a move, and the third is behind the learner.
func TestALastVoterFetchesWhatOnlyALearnerHas(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, load := worldWithTables(t, seed, 3)
		id, leader, followers := w.baseShardWith()
		drained, behind, learner := followers[0], followers[1], w.newMachine()
		behind.parted = id
		load.startClients()
		w.sleep(time.Second)
		learner.boot()
		w.await("the newcomer to join", func() bool { return learner.process != nil })
		w.drain(drained, time.Hour)
		w.await("the learner's copy", func() bool {
			return learner.process != nil && learner.process.replicas[id] != nil && learner.process.replicas[id].commands > 0
		})
		leader.parted, drained.parted = id, id
		w.forgetTruths(func(s *api.Shard) bool { return s.Id == id })
		w.truths[id].witnessed, w.truths[id].forked = learner.process.replicas[id].commands, true
		w.giveUpReplicas(id, func(m *machine) bool { return m == leader || m == drained })
		w.sleep(time.Second)
		behind.parted = 0
		w.serves("after the give-up")
	}
}

// Two of the catalog's processes restart just as its era begins, and then hear a node of the lost history before the third.
// That may have taken writes by then, so the two must not go on without it, and make it give way.
func TestARestartDuringARecoveryPollLetsNoLostHistoryIn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		w, _ := worldWithTables(t, seed, 3)
		backups, later := w.copyDisks(w.machines), w.newMachine()
		later.boot()
		w.rest()
		later.crash(false)
		later.astray, w.splitting = true, true
		w.putBack(backups)
		w.bootAll(backups)
		var first *machine
		w.await("the era", func() bool {
			at := slices.IndexFunc(w.processes(), func(p *process) bool { return p.host.View().History().CatalogEra() != 0 })
			if at >= 0 {
				first = w.processes()[at].machine
			}
			return at >= 0
		})
		w.cut("the first in the era is cut off", 3*time.Second, func(from, to *machine) bool { return from == first || to == first })
		for _, m := range w.othersThan(first) {
			m.crash(false)
			m.boot()
		}
		w.sleep(20 * time.Second)
	}
}

// The first stale disk has emptied itself by the time that the second meets it, and must not pass that one's vector on.
func TestAnEmptiedReplicaPassesNoAbandonedHistoryOn(t *testing.T) {
	t.Parallel()
	w, _ := worldWithTables(t, 1, 3)
	live, first, second := w.machines[0], w.machines[1], w.machines[2]
	monday := w.copyDisks(w.machines)
	for range 3 {
		for _, m := range w.machines {
			m.reboot()
		}
		w.awaitRejoined()
	}
	tuesday := w.copyDisks(w.machines)
	for _, m := range w.machines[1:] { // No view is to show the fork.
		tuesday[m].view = monday[m].view
	}
	w.putBack(monday)
	w.bootAll(monday)
	w.sleep(8 * time.Second)
	process := live.process
	for _, m := range w.machines[1:] {
		m.crash(true)
		m.disk, m.replaying = tuesday[m], true
	}
	first.boot()
	w.sleep(time.Second / 3)
	w.cut("the second meets the first alone", time.Second, func(from, to *machine) bool { return from == live || to == live })
	second.boot()
	w.sleep(10 * time.Second)
	if w.serves("beside two abandoned disks"); live.process != process {
		w.fail("%s has been superseded by its own abandoned past", live)
	}
}

// The replica is unlisted by the time that it is found stale. If it stayed, it would keep its successor out, whose answer the others need.
func TestAStaleReplicaThatIsUnlistedMakesWayForItsSuccessor(t *testing.T) {
	t.Parallel()
	w, _ := worldWithTables(t, 1, 4)
	m := w.homes[w.view.Shard(api.CatalogShard).Members[0].Node]
	old := m.copyDisk()
	for _, each := range w.machines {
		each.reboot()
	}
	w.awaitRejoined()
	w.drain(m, 15*time.Second)
	w.await("the drain", func() bool { return !w.holds(m) })
	w.await("the refill", func() bool { return w.holds(m) })
	w.drain(w.machines[3], time.Hour)
	w.rest()
	m.crash(true)
	m.disk = old
	w.machines[2].reboot()
	m.boot()
	w.sleep(time.Second)
	w.settle("beside the old disk")
}

// The two were a majority, and the operator was wrong. One hears of the give-up, and the other only of what came of it.
func TestAMajorityThatWasGivenUpKeepsItsRecords(t *testing.T) {
	t.Parallel()
	w, load := worldWithTables(t, 1, 5)
	id, leader, followers := w.baseShardWith()
	last, late := followers[0], followers[1]
	last.parted = id
	load.startClients()
	w.sleep(2 * time.Second)
	load.stopped = true
	late.crash(false)
	w.forgetTruths(func(s *api.Shard) bool { return s.Id == id })
	w.truths[id].forked = true
	w.giveUpReplicas(id, func(m *machine) bool { return m != last })
	w.sleep(2 * time.Second)
	last.parted = 0
	w.sleep(20 * time.Second)
	late.boot()
	w.rest()
	for _, m := range []*machine{leader, late} {
		if !m.hasShelved(id) {
			w.fail("%s has deleted writes that no other replica had", m)
		}
	}
}

// writtenSinceTwoBackups returns a cluster of three, a shard that has had writes since, and the machine that has no backup.
func writtenSinceTwoBackups(t *testing.T) (*world, api.ShardID, *machine, map[*machine]*disk) {
	w, load := worldWithTables(t, 1, 3)
	id, intact := w.view.TableNamed(orders).Ranges[0].Shard, w.machines[2]
	backups := w.copyDisks(w.machines[:2])
	load.startClients()
	w.sleep(2 * time.Second)
	load.stopped = true
	w.await("the clients to finish", func() bool { return load.running == 0 })
	return w, id, intact, backups
}

// givenUpBesideOldDisks has that cluster go on from the backups, without the third machine.
func givenUpBesideOldDisks(t *testing.T) (*world, api.ShardID, *machine) {
	w, id, intact, backups := writtenSinceTwoBackups(t)
	intact.crash(true)
	w.putBack(backups)
	w.bootAll(backups)
	w.sleep(3 * time.Second)
	w.acceptLoss(&wire.Lost{Nodes: []api.NodeID{intact.disk.node}})
	w.giveUpMachine(intact)
	w.sleep(15 * time.Second)
	return w, id, intact
}

// It was no majority, but the other two were old copies.
func TestAReplicaThatWasGivenUpBesideOldDisksKeepsItsRecords(t *testing.T) {
	t.Parallel()
	w, id, intact := givenUpBesideOldDisks(t)
	w.serves("without the intact machine")
	intact.replaying = true
	intact.boot()
	if w.sleep(15 * time.Second); !intact.hasShelved(id) {
		w.fail("%s has deleted writes that no other replica had", intact)
	}
}

func (m *machine) hasShelved(shard api.ShardID) bool {
	return slices.ContainsFunc(m.process.logs.Logs()[1:], func(l *raftlog.Log) bool {
		meta := &wire.ReplicaMeta{}
		wire.MustDecode(meta, l.Meta())
		return meta.Shard == shard && meta.Shelved
	})
}

// All start once from old snapshots, by mistake, and then get their own disks back, one at a time.
func TestAStaleReplicaKeepsWhatItGivesUp(t *testing.T) {
	t.Parallel()
	w, load := worldWithTables(t, 1, 3)
	id, snapshots := w.view.TableNamed(orders).Ranges[0].Shard, w.copyDisks(w.machines)
	load.startClients()
	w.sleep(2 * time.Second)
	load.stopped = true
	w.await("the clients to finish", func() bool { return load.running == 0 })
	own := w.copyDisks(w.machines)
	w.putBack(snapshots)
	w.bootAll(snapshots)
	w.sleep(8 * time.Second)
	for _, m := range w.machines {
		m.crash(true)
		m.disk, m.replaying = own[m], true
		m.boot()
		w.sleep(5 * time.Second)
		m.replaying = false
		m.reboot()
		if w.rest(); !m.hasShelved(id) {
			w.fail("%s has deleted writes that the shard has gone on without", m)
		}
	}
}

// The last copy is the one that was leaving, and has logged its own removal. It commits that alone, and is then no voter.
// In half of the runs its process dies just then.
func TestALastCopyThatHasLoggedItsOwnRemovalServes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		w, _ := worldWithTables(t, seed, 3)
		id, leader, followers := w.baseShardWith()
		last := followers[0]
		w.atStepOfMove(id, last, 3, func(to *machine) { followers[1].parted, to.parted = id, id })
		w.await("the removal to be logged", func() bool {
			_, _, pending := last.process.stored(id)
			return slices.ContainsFunc(pending, takesVote)
		})
		leader.parted = id
		w.forgetTruths(func(s *api.Shard) bool { return s.Id == id })
		w.truths[id].forked = true
		crashes := seed >= 3
		if crashes { // The commit of its removal is then synced with the next entry.
			w.syncOnlyEvery(300*time.Millisecond, []*machine{last})
		}
		w.onChange = func(shard api.ShardID, _ *machine, change *wire.GroupChange) {
			if crashes && shard == id && kindOf(change) == membership.Promote {
				crashes = false
				w.after(0, func() {
					last.crash(false)
					last.boot()
				})
			}
		}
		w.giveUpReplicas(id, func(m *machine) bool { return m != last })
		w.sleep(2 * time.Second)
		for _, m := range w.machines {
			m.parted = 0
		}
		w.settle("after the give-up")
	}
}

// The catalog's new leader has never heard from the old one, which is cut off for only three seconds.
func TestAShardThatWasMadeDuringAShortCutOutlivesALostDisk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := plainWorld(t, seed, func(s *settings) { s.aim = aimAt(3) })
		w.rest()
		former := w.homes[w.status().Shards[0].Leader]
		mend := w.cutOffTogether([]*machine{former})
		w.sleep(time.Second)
		w.changeCatalog(creationOfSpare(1))
		switchOff(w.othersThan(former)[seed%2])
		mend()
		if !w.leadsAndAnswers(w.view.TableNamed("spare").Ranges[0].Shard, w.machines...) {
			w.fail("the new shard waits for the lost disk")
		}
	}
}

// The second machine reboots at the very moment at which some shard commits again.
func TestAPartnerMayRebootAsSoonAsAShardServesBesideADeadNode(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		w, load := worldWithTables(t, seed, 3)
		id, _, _ := w.baseShardWith()
		w.machines[2].crash(true)
		w.sleep(shard.DefaultAbsentAfter + 2*time.Second)
		load.startClients()
		w.machines[0].reboot()
		w.sleep(5 * time.Millisecond) // What was on its way has arrived by then.
		before := len(w.truths[id].entries)
		w.await("a commit", func() bool { return len(w.truths[id].entries) > before })
		w.machines[1].reboot()
		load.stopped = true
		w.sleep(time.Second)
		w.serves("after the second reboot")
	}
}

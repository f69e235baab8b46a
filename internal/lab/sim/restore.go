package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The disasters here may lose writes, so one comes only after the history has been judged. Three things are asked
// all the same: that no email gets two owners or hides its one (contest.go), that a page agrees with the orders that
// are left (listing.go), and that every index ends up with just the entries that its table calls for.

// grantDelay outlasts a reboot, and is within the time that a write waits for its claim.
const grantDelay = 2500 * time.Millisecond

// maybeDisaster ends some schedules with one.
func (w *world) maybeDisaster(load *workload) {
	strike := load.drawReshardDisaster()
	switch n := w.rand.IntN(100); {
	case strike != nil, len(w.processes()) < len(w.machines):
	case w.forgetting != nil:
		strike = func(*contest) { w.forgetting(w) }
	case n < 15 && len(w.machines) > 3: // With three machines, the latest backup has every shard.
		strike = func(*contest) { w.restore(w.othersThan(nil)) }
	case n >= 15 && n < 25 && len(w.machines) > 4:
		strike = w.restoreIndexShard
	case n >= 25 && n < 30:
		strike = w.giveUpIndexShard
	case n >= 75 && w.view.MostReplicas() == api.MaxReplicas:
		strike = w.restoreTwoOfFive
	case n >= 75 && 0 < w.absentAfter && w.absentAfter < time.Second:
		strike = w.forgetPromotion
	case n >= 30 && n < 45:
		strike = w.forgetSpread
	case n >= 45 && len(w.machines) > 4:
		strike = oneOf(w.schedule, w.forgetMarks, w.forgetChanges, w.bringEmailBack, w.forgetEmailChange)
	}
	if strike == nil {
		return
	}
	load.building = false // A builder could not be told that the catalog has forgotten its index.
	load.startClients()
	w.resumeFeeds()
	strike(load.startContest())
	load.stopped = true
	if w.settle("after a disaster") && w.await("the clients to finish", func() bool { return load.running == 0 }) {
		w.sleep(healthyLag)
		w.rest()
		w.verifyIndexes()
		w.checkFeedsAfterDisaster()
	}
}

// restore sets some machines back, each to a backup of its own.
func (w *world) restore(machines []*machine) {
	backups, changeAt := map[*machine]*disk{}, w.rand.IntN(len(machines))
	for i, m := range machines {
		if i == changeAt && i > 0 {
			oneOf(w.schedule, w.addMachine, w.addIndex, w.drainOne)()
			w.sleep(w.upTo(3 * time.Second))
		}
		w.sleep(w.upTo(100 * time.Millisecond))
		if i == len(w.machines)-1 {
			w.sleep(w.upTo(3 * time.Second))
		}
		backups[m] = m.copyDisk()
	}
	// New writes get the time to overtake the lost ones.
	w.setAllBack(backups, w.upTo(8*time.Second))
}

func (w *world) addIndex() {
	create := &api.CreateIndex{Name: &api.IndexName{Table: orders, Index: "by_amount"}, Definition: &api.IndexDefinition{Partition: []string{"amount"}, Shards: 2}}
	w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: create}}, nil)
}

// keepsDropped reports whether a process has a replica that its view no longer lists, and that goes once a member answers it.
func (p *process) keepsDropped() bool {
	return slices.ContainsFunc(p.logs.Logs()[1:], func(l *raftlog.Log) bool { // The first is the node's own.
		meta := &wire.ReplicaMeta{}
		wire.MustDecode(meta, l.Meta())
		return !meta.Shelved && membership.Find(p.host.View().Shard(meta.Shard).GetMembers(), api.ReplicaID(l.ID())) == nil
	})
}

// setAllBack restores some backups together, whatever the catalog has done since.
// Fetches are then held for a while, and some other machines may be down meanwhile.
func (w *world) setAllBack(backups map[*machine]*disk, fetchesHeld time.Duration, absent ...*machine) {
	machines := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return backups[m] == nil })
	if len(machines) < len(w.machines) {
		w.holdingGrants = true
		w.sleep(between(w.schedule, time.Second/4, time.Second/2))
		w.holdingGrants = false
	}
	if !w.await("every machine to run", func() bool { return len(w.processes()) == len(w.machines) }) {
		return
	}
	if slices.ContainsFunc(w.processes(), func(p *process) bool { return backups[p.machine] == nil && p.keepsDropped() }) {
		w.switchOff(backups)
	}
	w.putBack(backups)
	for _, m := range absent {
		m.crash(w.chance(50))
		defer m.boot()
	}
	w.fetchesHeldUntil = w.now + fetchesHeld
	for _, m := range w.machines {
		if m.parted = 0; backups[m] != nil {
			m.boot()
		}
	}
	w.sleep(fetchesHeld + w.upTo(time.Second))
	if len(machines) < len(w.machines) {
		w.sleep(grantDelay)
	}
}

// forgetSpread cuts the leader of a shard of open orders off from its fellows. They elect one of themselves and
// spread a value. They are then rolled back, so that the shard forgets both, and the old leader may go on in its term.
func (w *world) forgetSpread(c *contest) {
	l := c.newListing(merchants)
	if l == nil || w.truths[l.shard].leader() == nil {
		return
	}
	t := w.truths[l.shard]
	behind := t.leader().machine
	l.step()
	w.restoreAllBut(behind, l.shard, 0, func() {
		w.wait(5*time.Second, func() bool { return t.leader().machine != behind })
		l.spread()
	})
}

// forgetMarks has a shard of open orders take marks in a term that it then forgets, and uses again. A restored replica forces a new
// term on its shard, which ends the writes under way. So this needs a source that has no replica on the machines that are rolled back.
func (w *world) forgetMarks(c *contest) {
	for merchant := merchants; merchant < merchants+8; merchant++ {
		l := c.newListing(merchant)
		if l == nil {
			return
		}
		for _, r := range w.view.TableNamed(orders).Ranges {
			if behind := w.sparing(l.shard, r.Shard); behind != nil {
				l.step()
				w.restoreAllBut(behind, l.shard, 0, func() { w.restartLeader(l.shard) })
				return
			}
		}
	}
}

// forgetChanges sets back a source of open orders, while an index leader that has its lost changes goes on under its lease.
func (w *world) forgetChanges(c *contest) {
	for merchant := merchants; merchant < merchants+8; merchant++ {
		l := c.newListing(merchant)
		if l == nil {
			return
		}
		for _, r := range w.view.TableNamed(orders).Ranges {
			if behind := w.sparing(r.Shard, l.shard); behind != nil {
				l.step()
				w.sleep(time.Second)
				w.restoreAllBut(behind, r.Shard, wire.SourceLeaseTime, func() { w.restartLeader(r.Shard) })
				return
			}
		}
	}
}

// sparing returns a machine of one shard whose fellows there hold nothing of another, or nil.
func (w *world) sparing(shard, other api.ShardID) *machine {
	holders, others := w.holders(shard), w.holders(other)
	for _, m := range holders {
		if !slices.ContainsFunc(holders, func(fellow *machine) bool { return fellow != m && slices.Contains(others, fellow) }) {
			return m
		}
	}
	return nil
}

func (w *world) restartLeader(shard api.ShardID) {
	if leader := w.truths[shard].leader(); leader != nil {
		leader.machine.crash(false)
		leader.machine.boot()
	}
}

// restoreAllBut keeps one replica of a shard from hearing of something, and then sets the others' machines back to before it.
func (w *world) restoreAllBut(behind *machine, shard api.ShardID, fetchesHeld time.Duration, happen func()) {
	backups := map[*machine]*disk{}
	for _, m := range w.holders(shard) {
		if m != behind {
			backups[m] = m.copyDisk()
		}
	}
	behind.parted = shard
	defer func() { behind.parted, w.losingPushes = 0, false }()
	happen()
	w.sleep(1500 * time.Millisecond)
	w.losingPushes = true
	w.setAllBack(backups, fetchesHeld)
}

// restoreIndexShard sets back only the machines of one shard of emails. Writes on the others may hold claims that it forgets.
func (w *world) restoreIndexShard(c *contest) {
	if s := c.anyShard(); s != nil {
		w.restore(w.holders(s.Id))
	}
}

// giveUpIndexShard lets one replica of a shard of emails fall behind, and gives up the rest.
func (w *world) giveUpIndexShard(c *contest) {
	s := c.anyShard()
	if s == nil {
		return
	}
	last := oneOf(w.schedule, s.Members...)
	behind, version := w.homes[last.Node], w.view.Version
	behind.stranded = s.Id
	defer func() { behind.stranded = 0 }()
	w.sleep(between(w.schedule, time.Second/2, time.Second))
	if w.view.Version != version {
		return
	}
	w.giveUpAllBut(s, last)
	behind.stranded = 0
	w.sleep(3 * time.Second)
}

func (w *world) giveUpAllBut(s *api.Shard, last *api.Member) {
	w.note("shard %d is given up, but for its replica on %v", s.Id, w.homes[last.GetNode()])
	w.stats.LastCopies++
	lost := &wire.Lost{}
	for _, m := range s.Members {
		if m.Replica != last.GetReplica() {
			lost.Replicas = append(lost.Replicas, m.Replica)
		}
	}
	w.forgetTruths(func(other *api.Shard) bool { return other.GetId() == s.Id })
	w.truths[s.Id].forked = true
	w.fetchesHeldUntil = w.now + between(w.schedule, 0, 3*time.Second)
	w.givingUp = true
	w.operator.askCatalog(&wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: lost}}, func(*wire.CatalogReply, *api.Error) { w.givingUp = false })
	w.await("the catalog to give replicas up", func() bool { return !w.givingUp })
	w.sleep(time.Second / 2)                                                     // Those that were given up hear of it first, or they would bring the last one up to date.
	w.forgetTruths(func(other *api.Shard) bool { return other.GetId() == s.Id }) // The shard has one log again, and is held to it.
	w.writeOff(lost.Replicas...)
}

// restoreTwoOfFive has three of a shard's five replicas go on alone. Two of those are then rolled back while the third is down.
// That one has all that they forget, so this shard must lose nothing.
func (w *world) restoreTwoOfFive(*contest) {
	s := oneOf(w.schedule, w.view.Shards()...)
	t := w.truths[s.Id]
	if len(s.Members) != api.MaxReplicas || s.Kind == api.Shard_CATALOG || t.leader() == nil {
		return
	}
	leader := t.leader().machine
	others := slices.DeleteFunc(w.holders(s.Id), func(m *machine) bool { return m == leader })
	behind, three := others[:2], []*machine{leader, others[2], others[3]}
	w.rand.Shuffle(len(three), func(i, j int) { three[i], three[j] = three[j], three[i] })
	absent, backups := three[0], map[*machine]*disk{three[1]: three[1].copyDisk(), three[2]: three[2].copyDisk()}
	for _, m := range behind {
		m.parted = s.Id
	}
	defer func() { behind[0].parted, behind[1].parted, w.spared = 0, 0, 0 }()
	w.sleep(time.Second / 2)
	w.spared = s.Id
	w.note("shard %d must lose nothing", s.Id)
	w.setAllBack(backups, 0, absent)
}

// forgetPromotion copies the disks of two of a shard's three replicas while the third is demoted. That returns, and is needed for every write
// from then on. The two are then rolled back while it is down. It has all that they forget, so this shard must lose nothing.
func (w *world) forgetPromotion(c *contest) {
	s := oneOf(w.schedule, w.view.Shards()...)
	t := w.truths[s.Id]
	if len(s.Members) != api.DefaultReplicas || s.Kind == api.Shard_CATALOG || t.leader() == nil {
		return
	}
	leader := t.leader().machine
	others := slices.DeleteFunc(w.holders(s.Id), func(m *machine) bool { return m == leader })
	returner, third := others[0], others[1]
	returner.crash(false)
	w.sleep(time.Second)
	backups := map[*machine]*disk{leader: leader.copyDisk(), third: third.copyDisk()}
	returner.boot()
	w.sleep(time.Second)
	w.claiming = &c.running // Sign-ups on a slow network overlap without end, so no instant is without a claim.
	w.rest()
	w.claiming = nil
	third.parted = s.Id
	defer func() { third.parted, w.spared = 0, 0 }()
	w.sleep(2 * time.Second)
	w.spared = s.Id
	w.note("shard %d must lose nothing", s.Id)
	w.setAllBack(backups, 0, returner)
}

// withoutParted takes from a frame what passes between a parted replica and its fellows.
func (m *machine) withoutParted(from *machine, data []byte) []byte {
	if m.parted == 0 && from.parted == 0 {
		return data
	}
	return m.without(data, func(e *wire.Envelope) bool {
		return e.ToShard != 0 && e.ToShard == e.FromShard && (e.ToShard == m.parted || e.ToShard == from.parted) && e.GetRequest() == nil && e.GetReply() == nil
	})
}

// mayLoseWrites reports whether some write to a shard can have had all its copies on certain machines.
func (w *world) mayLoseWrites(s *api.Shard, machines []*machine) bool {
	among := slices.DeleteFunc(slices.Clone(s.GetMembers()), func(m *api.Member) bool { return !slices.Contains(machines, w.homes[m.Node]) })
	inFlux := len(s.GetJoining()) > 0 || slices.ContainsFunc(s.GetMembers(), (*api.Member).GetLeaving)
	return s == nil || inFlux || 2*len(among) > len(s.Members)
}

// forgetTruths keeps only what is still so after some shards may have lost writes. The others are held to all that they did.
func (w *world) forgetTruths(lost func(*api.Shard) bool) {
	w.forgetShards(func(id api.ShardID) bool { return lost(w.view.Shard(id)) })
}

func (w *world) forgetShards(lost func(api.ShardID) bool) {
	w.losses++
	for id, t := range w.truths {
		if !lost(id) {
			continue
		}
		old := *t
		*t = *newTruth()
		t.partial, t.lastLoss, t.ancestry = true, w.losses, old.ancestry
		t.altered, t.replaced = old.altered, old.replaced // The verdict on that is applied again.
		t.leaders = old.leaders
		maps.DeleteFunc(t.leaders, func(term api.Term, p *process) bool { return term != old.term || !p.alive() })
		if len(t.leaders) > 0 {
			t.term = old.term
		}
	}
}

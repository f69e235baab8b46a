package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Some rules matter only in a coincidence that faults at random bring about once in thousands of schedules.
// So a few seeds in 25 have their losses chosen for them. All their other faults are drawn as usual.

// An aim is the size of a cluster, and what befalls its suspect in each act.
type aim struct {
	machines int
	losses   []func(*workload)
	// absentAfter, unless 0, takes the place of the one that was drawn.
	absentAfter time.Duration
	load        *workload // once the acts have begun
}

func aimAt(machines int, losses ...func(*workload)) *aim {
	return &aim{machines: machines, losses: losses}
}

// aimOf returns nil if a seed's losses are to be drawn.
func aimOf(seed uint64) *aim {
	if seed%50 == 24 {
		return tieAim()
	}
	if seed%50 == 49 {
		return aimAt(fleetSize, (*workload).dieInPowerCut)
	}
	switch seed % 25 {
	case 13: // Any two of three machines share every shard.
		return aimAt(3, (*workload).damageTwoLogs, (*workload).damageDisk, (*workload).damageTwoLogs)
	case 16: // These are the seeds of brokenLinks, which chooses its own losses.
		return aimAt(3 + int(seed/25%4))
	case 22:
		return &aim{machines: 3 + int(seed/25%2), losses: []func(*workload){(*workload).forgetMidMove}, absentAfter: time.Second / 2}
	case 19:
		rare := []*aim{
			aimAt(3, (*workload).damageLog, (*workload).loseBesideRestarts),
			aimAt(3, (*workload).cutTwoLogs, (*workload).cutTwoLogs),
			{machines: 3, losses: []func(*workload){(*workload).forgetAfterReturn, (*workload).forgetAfterReturn}, absentAfter: time.Second / 2},
			aimAt(3, (*workload).tearSnapshots, (*workload).tearSnapshots),
			aimAt(3, (*workload).loseLeaderAtRemoval),
			aimAt(3, (*workload).cloneNewcomer, (*workload).cloneNewcomer),
			aimAt(3, (*workload).loseLongestLog, (*workload).loseLongestLog, (*workload).loseTarget),
			aimAt(5, (*workload).deposeBaseLeaders),
		}
		return rare[seed/25%uint64(len(rare))]
	}
	return nil
}

// loseBesideRestarts loses the suspect, and restarts the others' processes. Their markers must spare them an operator.
func (w *world) loseBesideRestarts() {
	w.loseSuspect()
	for _, m := range w.othersThan(w.suspect) {
		m.keepDown(w.upTo(time.Second), false)
	}
}

// tearSnapshots has the suspect copy every shard anew, and then sets its engine back, often into the middle of a copy.
func (w *world) tearSnapshots() {
	m := w.suspect
	if p := m.process; p != nil {
		for _, s := range w.view.Shards() {
			p.do(func() { p.host.Rebuild(s.Id, "a fault") })
		}
	}
	w.strikeLater(time.Second+w.upTo(2*time.Second), func(d *disk) {
		w.note("the engine of %s goes back", m)
		d.engine.GoBack(w.rand)
	})
}

// loseLeaderAtRemoval keeps the members that stay from hearing that a removal is committed, and soon loses the leader that knows.
func (w *world) loseLeaderAtRemoval() {
	const moveWithin = 6 * time.Second
	drained := w.victim()
	w.addMachine()
	w.inject(time.Second, func() { w.drain(drained, moveWithin) })
	w.faultsUntil = max(w.faultsUntil, w.now+moveWithin)
	w.during(moveWithin, func() { w.onRemoval = nil })

	w.onRemoval = func(shard api.ShardID, leader *machine, removed api.ReplicaID) {
		if shard == api.CatalogShard {
			return // It must go on, to tell the removed replica's node.
		}
		w.onRemoval = nil
		d := between(w.schedule, time.Second/2, 2*time.Second)
		w.note("for %v: the members that stay in shard %d hear nothing of its log", d, shard)
		for _, member := range w.view.Shard(shard).GetMembers() {
			if m := w.homes[member.Node]; m != nil && m != leader && member.Replica != removed {
				m.stranded = shard
				w.during(d+time.Second/2, func() { m.stranded = 0 })
			}
		}
		w.faultsUntil = max(w.faultsUntil, w.now+d+time.Second)
		w.inject(d, func() {
			w.suspect = leader
			w.loseSuspect()
		})
	}
}

// loseLongestLog loses the suspect soon after it has told the others where its logs end.
func (w *world) loseLongestLog() {
	w.cutPowerWhileAhead(func(dark time.Duration) { w.inject(dark+w.upTo(time.Second/2), w.loseSuspect) })
}

// loseTarget loses it only once another is catching up, which after a power cut has to wait for the catalog's recovery poll.
func (w *world) loseTarget() {
	const within = 5 * time.Second
	deadline := w.now + within
	w.faultsUntil = max(w.faultsUntil, deadline)
	catchesUp := func(p *process) bool {
		return p.machine != w.suspect && slices.ContainsFunc(p.logs.Logs()[1:], func(l *raftlog.Log) bool {
			var meta wire.ReplicaMeta
			wire.MustDecode(&meta, l.Meta())
			return meta.Rejoining && meta.Target.GetIndex() > l.LastIndex()
		})
	}
	var watch func(time.Duration)
	watch = func(after time.Duration) {
		w.inject(after, func() {
			if slices.ContainsFunc(w.processes(), catchesUp) {
				w.loseSuspect()
			} else if w.now < deadline {
				watch(pollInterval / 2)
			}
		})
	}
	w.cutPowerWhileAhead(watch)
}

// cutPowerWhileAhead lets the suspect's logs get ahead, and cuts all power. Then it calls next, with how long that lasts.
func (w *world) cutPowerWhileAhead(next func(dark time.Duration)) {
	m, ahead := w.suspect, between(w.schedule, time.Second/10, time.Second/2)
	w.cut("nothing leaves "+m.String(), ahead, func(from, _ *machine) bool { return from == m })
	w.faultsUntil = max(w.faultsUntil, w.now+2*time.Second)
	w.inject(ahead, func() {
		const dark = time.Second / 4
		for _, each := range w.machines {
			each.keepDown(dark, true)
		}
		next(dark)
	})
}

// deposeBaseLeaders loses nothing. Leaders are replaced without their hearing of it, while index shards on other machines can still ask them.
func (l *workload) deposeBaseLeaders() {
	const times, gap = 6, 1500 * time.Millisecond
	l.faultsUntil = max(l.faultsUntil, l.now+times*gap)
	for n := range time.Duration(times) {
		l.inject(n*gap, func() {
			shard := oneOf(l.schedule, l.view.TableNamed(orders).Ranges...).Shard
			t := l.truths[shard]
			if t == nil || t.term == 0 || !t.leader().alive() {
				return
			}
			followers := slices.DeleteFunc(l.holders(shard), func(m *machine) bool { return m == t.leader().machine })
			if len(followers) == 0 {
				return
			}
			l.estrange(t.leader(), followers, gap/2)
			for range 12 {
				l.inject(between(l.schedule, electionTime, gap/2), func() { l.writeAndReadFull(oneOf(l.schedule, followers...)) })
			}
		})
	}
}

// writeAndReadFull writes an order by way of a machine, and then has an index read whole records from the base shards.
func (l *workload) writeAndReadFull(first *machine) {
	c := l.newClient("stray")
	c.first = first.disk.node
	l.running++
	c.write(l.newWrite(api.WriteRequest_PUT, orders, l.key(orders), l.anyOrder()), func(*api.WriteReply) {
		match := fields{"merchant": l.anyValue(l.open)}
		c.query(&api.QueryRequest{Table: orders, Index: l.open.Name, Match: match.Encode(), Full: true}, func(*api.QueryReply) { l.running-- })
	})
}

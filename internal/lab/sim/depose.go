package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
)

// A deposed leader can do harm only if its successor is elected behind its back, while it is still being asked.
// Faults at random seldom bring all that together.

// electionTime is about how long it takes to replace a leader.
const electionTime = 125 * time.Millisecond

// The checker's search doubles with each lookup of one unique value that overlaps the others.
const maxOpenLookups = 4

// deposeOften has no other faults, and a quick network and disks, for an election must end before the old leader steps down.
func (l *workload) deposeOften() {
	const times, gap = 12, 1500 * time.Millisecond
	l.networkDelay, l.diskDelay = time.Millisecond, time.Millisecond
	l.pause *= 5
	l.startClients()
	for range times {
		l.inject(0, l.deposeUnderLease)
		l.sleep(gap)
	}
	l.recovers(l)
}

// deposeUnderLease replaces the leader of an index shard as fast as the followers allow, without its hearing of it.
// Readers keep asking it for one value, which a writer keeps changing.
func (l *workload) deposeUnderLease() {
	x := oneOf(l.schedule, l.byEmail, l.open)
	table := l.view.TableNamed(x.Table)
	index := topology.IndexNamed(table, x.Name)
	if !slices.Contains(l.indexes, x) || len(index.GetRanges()) == 0 {
		return
	}
	value := must(schema.NewIndex(table, index.Definition).Value(x.value(0).Encode()))
	id := schema.BucketShard(index.Ranges, value, 0)
	if t := l.truths[id]; t == nil || t.term == 0 || !t.leader().alive() {
		return
	}
	leader := l.truths[id].leader()
	spared, followers := l.splitFollowers(leader, l.view.Shard(id))

	before, after := between(l.schedule, 2*electionTime, 4*electionTime), between(l.schedule, 2*electionTime, 6*electionTime)
	end := l.now + before + after
	l.faultsUntil = max(l.faultsUntil, end)
	l.pester(x, leader.node, end)
	l.running++
	l.churn(l.newClient("churner"), x, leader.node, end)

	if l.chance(70) {
		// These are free, and begin to campaign, at about the time that the others lose the leader.
		earlier := between(l.schedule, electionTime/2, 2*electionTime)
		l.inject(before-earlier, func() { l.estrange(leader, spared, earlier+after) })
	}
	l.inject(before, func() {
		l.note("the leader of shard %d is to be deposed under its lease", id)
		delay := l.distract(leader, followers, after)
		l.inject(delay, func() { l.estrange(leader, l.othersThan(leader.machine), after) })
	})
}

// splitFollowers returns the followers that a leader can do without, and the rest.
func (w *world) splitFollowers(leader *process, s *api.Shard) (spared, needed []*machine) {
	for _, member := range s.GetMembers() {
		if m := w.homes[member.Node]; m != nil && m != leader.machine {
			needed = append(needed, m)
		}
	}
	w.rand.Shuffle(len(needed), func(i, j int) { needed[i], needed[j] = needed[j], needed[i] })
	return needed[:len(needed)/2], needed[len(needed)/2:]
}

// estrange cuts a leader off from some machines. They learn of it at once, and it does not.
func (w *world) estrange(leader *process, others []*machine, d time.Duration) {
	for _, m := range others {
		w.raise(leader.machine.String()+" and "+m.String()+" are cut apart", d, &m.links[leader.machine.number].cut, &leader.machine.links[m.number].cut)
		if p := m.process; p != nil {
			// What is already on its way would make the leader seem alive again.
			drained := max(leader.machine.links[m.number].busyUntil-w.now, 0)
			p.later(drained, func() { p.host.Disconnected(leader.node) })
		}
	}
}

// distract tries one of the lease's rules, and returns how much later the leader is to be cut off.
func (w *world) distract(leader *process, followers []*machine, within time.Duration) (delay time.Duration) {
	m := leader.machine
	switch w.rand.IntN(8) {
	case 0, 1:
		for _, f := range followers {
			f.keepDown(w.upTo(10*time.Millisecond), w.chance(20))
		}
	case 2:
		if w.suspending {
			m.suspend(within * 3 / 4)
		} else {
			m.jumpClock()
		}
	case 3:
		m.freeze(within * 3 / 4)
	case 4:
		w.cut("nothing reaches "+m.String(), within, func(_, to *machine) bool { return to == m })
		m.stopGently(within)
		return electionTime
	case 5:
		w.note("the answers to the next rounds of %s come late", m)
		arrival := w.now + between(w.schedule, electionTime, 3*electionTime)
		w.stalledUntil = max(w.stalledUntil, arrival)
		for _, f := range followers {
			f.links[m.number].busyUntil = max(f.links[m.number].busyUntil, arrival)
		}
		return shard.TickInterval
	}
	return 0
}

// pester asks one node for an index's first value, without waiting for answers.
func (l *workload) pester(x *shopIndex, node api.NodeID, until time.Duration) {
	if l.now < until && !l.stopped {
		l.askNode(x, node)
		l.after(between(l.schedule, 0, 30*time.Millisecond), func() { l.pester(x, node, until) })
	}
}

func (l *workload) askNode(x *shopIndex, node api.NodeID) {
	if x.Unique && l.pestering >= maxOpenLookups {
		return
	}
	c := l.newClient("pesterer")
	c.first, c.timeout = node, time.Second
	l.pestering++
	c.query(&api.QueryRequest{Table: x.Table, Index: x.Name, Match: x.value(0).Encode(), Limit: 50}, func(*api.QueryReply) { l.pestering-- })
}

// churn gives that value to a record, changes the record, and takes the value away again.
// Another client asks the node the moment that each write is acknowledged.
func (l *workload) churn(c *client, x *shopIndex, node api.NodeID, until time.Duration) {
	if l.now >= until || l.stopped {
		l.running--
		return
	}
	record := fields{"email": l.anyValue(l.byEmail), "handle": l.anyValue(l.byHandle)}
	if x.Table == orders {
		record = l.anyOrder()
	} else if l.chance(5) {
		record["portrait"] = strings.Repeat("x", schema.MaxCarriedBytes) // Its entry no longer carries it.
	}
	if field := x.Partition[0]; l.chance(60) {
		record[field] = x.value(0)[field]
	}
	next := func(*api.WriteReply) {
		l.askNode(x, node)
		l.after(l.upTo(100*time.Millisecond), func() { l.churn(c, x, node, until) })
	}
	key := fields{"id": l.rand.Int64N(2)}
	put := l.newWrite(api.WriteRequest_PUT, x.Table, key, record)
	c.write(put, func(reply *api.WriteReply) {
		if reply == nil || l.chance(80) {
			next(reply)
			return
		}
		// The same record once more changes nothing but its version.
		again := l.newWrite(put.Op, put.Table, key, fields{})
		again.Fields = put.Fields
		c.write(again, next)
	})
}

// Barrier holds every barrier of a leader to the latest term, whether or not the answer would have differed.
func (t watchedTerm) Barrier(req *shard.Request, done func()) {
	latest, began, atOnce := t.truth.term, t.process.now, true
	t.Term.Barrier(req, func() {
		switch p := t.process; {
		case req.Leadership != nil: // The caller has yet to check.
		case latest > t.Number():
			p.fail("a deposed leader passed a barrier: %s at shard %d in term %d, after term %d began", p.machine, t.id, t.Number(), latest)
		case atOnce:
			p.fail("a barrier passed without a round, at shard %d: %T", t.id, req.Op)
		}
		t.barrierAt, t.ledAt = t.process.now, max(t.ledAt, began)
		done()
	})
	atOnce = false
}

func (p *process) isRelay(id api.ShardID, q *api.QueryRequest) bool {
	table := p.view.Table(p.view.Shard(id).Table)
	index := topology.Build(table, p.view.Shard(id).Build)
	value, _ := schema.NewIndex(table, index.Definition).Value(q.Match)
	return schema.BucketShard(index.Ranges, value, 0) != id
}

// checkPage is called as a page is sent. One with tokens may have waited for changes. It shows a hidden
// one wrongly only if its leader was replaced just then, which is too rare to find. So its barrier must be the last thing before it.
// With check_on_read the barrier overlaps the reading, and guards only against a spread that a later leader took, which is as rare.
func (p *process) checkPage(id api.ShardID, q *api.QueryRequest, arrived time.Duration) {
	switch def, w := p.definitionOf(id), p.replicas[id]; {
	case def == nil || w == nil || len(q.Tokens) == 0 || def.Unique:
	case p.isRelay(id, q):
	case def.CheckOnRead && w.barrierAt < arrived:
		p.fail("shard %d sent a page before any barrier had passed", id)
	case !def.CheckOnRead && w.barrierAt != p.now:
		p.fail("shard %d sent a page that it had read after its barrier", id)
	}
}

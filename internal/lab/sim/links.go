package sim

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Any set of links may break. Two machines are connected if some path of links that work both ways joins them.

// breakLinks loses the frames on some links, but not those that go round them. It returns what mends them.
func (w *world) breakLinks(chosen func(from, to *machine) bool) (mend func()) {
	var names []string
	links := linksWhere(w, func(from, to *machine) bool {
		if chosen(from, to) {
			names = append(names, fmt.Sprint(from, ">", to))
		}
		return chosen(from, to)
	}, func(l *link) *link { return l })
	w.note("these links break: %s", strings.Join(names, " "))
	if w.chance(25) {
		w.reset(chosen)
	}
	for _, l := range links {
		l.broken++
	}
	return sync.OnceFunc(func() {
		w.note("these links are mended: %s", strings.Join(names, " "))
		for _, l := range links {
			l.broken--
		}
	})
}

// drawLinks chooses any set of links. Mostly it spares a random tree, so that the machines that run stay connected, however thinly.
func (w *world) drawLinks() func(from, to *machine) bool {
	var chosen [fleetSize][fleetSize]bool
	share, oneWay := oneOf(w.schedule, 20, 50, 80, 100), oneOf(w.schedule, 0, 0, 50)
	for a := range w.machines {
		for b := range a {
			if w.chance(share) {
				both, up := !w.chance(oneWay), w.chance(50)
				chosen[a][b], chosen[b][a] = both || up, both || !up
			}
		}
	}
	if running := w.processes(); len(running) > 1 && w.chance(80) {
		w.rand.Shuffle(len(running), func(i, j int) { running[i], running[j] = running[j], running[i] })
		tree := running[:len(running)-oneOf(w.schedule, 0, 0, 0, 1)]
		for i := 1; i < len(tree); i++ {
			a, b := tree[i].machine.number, tree[w.rand.IntN(i)].machine.number
			chosen[a][b], chosen[b][a] = false, false
		}
	}
	return func(from, to *machine) bool { return chosen[from.number][to.number] }
}

func (w *world) breakAnyLinks() {
	d := between(w.schedule, time.Second, longest)
	w.during(d, w.breakLinks(w.drawLinks()))
	w.faultsUntil = max(w.faultsUntil, w.now+d)
}

// connected returns the largest set of running machines that are all connected.
func (w *world) connected() (largest []*machine) {
	for _, p := range w.processes() {
		side := []*machine{p.machine}
		for i := 0; i < len(side); i++ {
			for _, q := range w.processes() {
				a, b := side[i], q.machine
				if !slices.Contains(side, b) && !a.links[b.number].down() && !b.links[a.number].down() {
					side = append(side, b)
				}
			}
		}
		if len(side) > len(largest) {
			largest = side
		}
	}
	return largest
}

// hasMajorities reports whether some machines have a majority of every shard of the shop and the catalog, wherever those are placed.
func (w *world) hasMajorities(side []*machine) bool {
	return !slices.ContainsFunc(w.view.Shards(), func(s *api.Shard) bool {
		return w.view.Table(s.Table).GetName() != trials && 2*(len(w.machines)-len(side)) >= s.WantedReplicas()
	})
}

// countsOnDemoted reports whether some machines have a shard's majority only with a voter that is demoted: it was absent
// for long, and another left before it could be promoted. They must then wait, for the reason in journal/recovery/absent-voters.md.
func (w *world) countsOnDemoted(side []*machine) bool {
	within := func(m *api.Member) bool { return m != nil && slices.Contains(side, w.homes[m.Node]) && w.runs(m) }
	for _, s := range w.view.Shards() {
		newest := &wire.Group{}
		for _, m := range side {
			if _, group, _ := m.process.stored(s.Id); group.GetIndex() > newest.Index {
				newest = group
			}
		}
		voting := slices.DeleteFunc(slices.Clone(newest.Voting()), func(m *api.Member) bool { return !within(m) })
		if within(membership.Find(newest.Voters, newest.Demoted)) && len(voting) <= len(newest.Voting())/2 {
			w.note("shard %d has a connected majority only with its demoted voter", s.Id)
			w.stats.DemotedMajorities++
			return true
		}
	}
	return false
}

// brokenLinks breaks one set of links after another, under load, and has something else happen during each. Whenever
// a majority is connected it must answer every call, build and drop an index, and keep its leaders, with no link mended.
func (l *workload) brokenLinks() {
	l.pause *= 3
	l.start(5 * time.Second)
	if l.chance(50) {
		l.reuseNames()
	}
	l.sleep(l.upTo(2 * time.Second))
	mend := func() {}
	defer func() { mend() }()
	for range between(l.schedule, 1, 3) {
		mend()
		// An operator would not lose a second machine before the cluster has got over the first.
		if len(l.processes()) == len(l.machines) && l.chance(25) && l.await("the shards to be whole", l.whole) {
			l.suspect = l.victim()
			l.loseSuspect()
		}
		l.stats.Faults++
		mend = l.breakLinks(l.drawLinks())
		side := l.connected()
		l.sleep(l.upTo(2 * time.Second))
		build := l.builds()
		l.cross(side)
		l.sleep(leasesOver)
		if l.err != nil || !l.hasMajorities(side) || l.countsOnDemoted(side) {
			continue
		}
		while := fmt.Sprint(side, " were connected")
		l.mustServe(l.now+3*time.Second, while)
		l.mustBuildAndDrop(while)
		l.mustKeepLeaders(while)
		if l.builds() != build {
			l.stats.Rebuilds++
		}
	}
}

func (l *workload) builds() (all [2]api.BuildID) {
	for i, x := range []*shopIndex{l.open, l.byEmail} {
		all[i] = topology.IndexNamed(l.view.TableNamed(x.Table), x.Name).GetBuild()
	}
	return all
}

// whole reports whether every shard has all its replicas.
func (w *world) whole() bool {
	reports := w.reports()
	return !slices.ContainsFunc(w.view.Shards(), func(s *api.Shard) bool {
		return !slices.ContainsFunc(reports, func(r *wire.Report) bool {
			return r.Shard == s.Id && int(r.HealthyReplicas) == len(s.Members)
		})
	})
}

// cross begins something that needs machines to talk which may have no link. It costs no shard its majority.
func (l *workload) cross(side []*machine) {
	m, allConnected := oneOf(l.schedule, side...), len(side) == len(l.machines)
	switch n := l.rand.IntN(5); {
	case l.suspect.held > 0 && l.chance(70):
		l.note("node %d is given up", l.lostNode)
		lost := &wire.Lost{Nodes: []api.NodeID{l.lostNode}}
		m.process.do(func() { m.process.host.GiveUp(lost) })
		l.operator.askCatalog(&wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: lost}}, func(_ *wire.CatalogReply, err *api.Error) {
			if err == nil {
				l.gaveUpAt = l.now
			}
		})
	case l.maxLogBytes != 0 && l.chance(50):
		l.pushOffChangeLog(oneOf(l.schedule, l.open, l.byEmail))
	case !allConnected || !l.await("the shards to be whole while all were connected", l.whole):
	case n <= 1:
		m.keepDown(0, l.chance(70))
	case n == 2:
		l.note("%s copies every shard anew", m)
		for _, s := range l.view.Shards() {
			m.process.do(func() { m.process.host.Rebuild(s.Id, "a fault") })
		}
	case n == 3:
		l.drain(m, longest)
	default:
		m.stopGently(time.Second)
		l.sleep(time.Second)
	}
}

// pushOffChangeLog has an index rebuilt, by writing more than a short change log holds while one of its shards is down.
func (l *workload) pushOffChangeLog(x *shopIndex) {
	l.silenced = oneOf(l.schedule, topology.IndexNamed(l.view.TableNamed(x.Table), x.Name).Ranges...).Shard
	l.note("shard %d is down for long enough to fall off the change log", l.silenced)
	c, end := l.newClient("pusher"), l.now+2*longest
	var write func(*api.WriteReply)
	write = func(*api.WriteReply) {
		req := l.newWrite(api.WriteRequest_PUT, orders, l.key(orders), l.anyOrder())
		if x == l.byEmail { // An update needs no claim, and the entry carries the record.
			req = l.newWrite(api.WriteRequest_UPDATE, users, l.key(users), fields{"portrait": strings.Repeat("x", 500)})
		}
		if l.now < end {
			l.after(10*time.Millisecond, func() { c.write(req, write) })
		} else {
			l.running--
		}
	}
	l.running++
	write(nil)
	l.sleep(end - l.now)
	l.silenced = 0
}

func (l *workload) mustBuildAndDrop(while string) {
	name := &api.IndexName{Table: orders, Index: "by_amount"}
	create := &api.CreateIndex{Name: name, Definition: &api.IndexDefinition{Partition: []string{"amount"}, Shards: 2}}
	l.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: create}}, nil)
	ready := func(table, index string) bool {
		return topology.IndexNamed(l.view.TableNamed(table), index).GetState() == api.Index_READY
	}
	if !l.await("the indexes to be ready while "+while, func() bool {
		return ready(orders, name.Index) && ready(orders, l.open.Name) && ready(users, l.byEmail.Name)
	}) {
		return
	}
	dropped := false
	l.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_DropIndex{DropIndex: name}}, func() { dropped = true })
	l.await("an index to be dropped while "+while, func() bool { return dropped })
}

// mustKeepLeaders allows each shard a move and a hand-over, in a time in which one that cannot settle would have many.
func (l *workload) mustKeepLeaders(while string) {
	const allowed, within = 3, 6 * time.Second
	before := map[api.ShardID]int{}
	for id, t := range l.truths {
		before[id] = len(t.leaders)
	}
	l.mustServe(l.now+within, while)
	for _, s := range l.view.Shards() {
		if t := l.truths[s.Id]; t != nil && len(t.leaders)-before[s.Id] > allowed {
			l.fail("shard %d had %d elections in %v while %s", s.Id, len(t.leaders)-before[s.Id], within, while)
		}
	}
}

package detour

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A node that is missed is first probed directly. If that brings no answer, a search goes to a few other nodes. Each
// tries the missed node, and passes the search on while its budget lasts. The answer comes back the way that the
// search went, so a path is used only if it works both ways. The nodes in the middle keep nothing.
//
// A node that has stood still answers the search and the direct probe at one time, and in any order. So a first answer
// by way of others shows only that it runs. The link is taken for broken if it then stays silent, and the path answers again.
//
// A dead node looks the same as one that is out of reach, and is far more common. So the first
// searches are small, later ones are rare, and all that a node has under way share one budget.
// An overloaded node looks the same too, and every other may miss it at once. Their searches must not keep it so.
// Hence a node that misses it too passes none on to it, and in a large cluster all searches stay small.

const (
	// The pause between searches doubles from the first to the longest.
	firstPause, longestPause = 50 * time.Millisecond, time.Second
	// A direct probe has the first of these times before a search, and again after its first answer. Among noise it has the second.
	quietWait, noisyWait = firstPause / 2, 400 * time.Millisecond
	// A node passes a search to so many others at most. One search may visit enough nodes to try nearly every path
	// among six, unless the node has so many under way that they must share.
	fanOut, searchBudget, nodeBudget = 3, 64, 256
	// clusterBudget is shared by the searches that all nodes might make for one.
	clusterBudget = 1024
	// A node searches by way of so many besides its peers, and draws others after a while.
	maxHelpers, redrawAfter = 16, 5 * time.Second

	// A detour and the link that it stands for are both probed this often. It is given up after three probes are lost.
	probeInterval = 200 * time.Millisecond
	lostAfter     = 3 * probeInterval
	// A node that returns may be heard by a detour a moment before it is heard directly. That is no broken link.
	lastingAfter = 2 * time.Second
	// A node is forgotten once it has been neither missed nor sent anything for this long.
	forgetAfter = 10 * time.Second
)

// Monitor knows of the nodes that this one exchanges heartbeats with.
type Monitor interface {
	Peers(yield func(node api.NodeID, up bool) bool)
	// Noisy reports whether they all stall often.
	Noisy() bool
}

// Finder keeps the routes of a node's Links.
type Finder struct {
	links   *Links
	monitor Monitor
	rand    *rand.Rand
	changed func(node api.NodeID, path []api.NodeID)
	sought  map[api.NodeID]*sought
	alarms  falseAlarms
	// helpers are the nodes, besides its peers, by way of which this one searches. They were drawn at drawnAt.
	helpers []api.NodeID
	drawnAt time.Duration
}

// sought is a node that was missed, and has not answered directly since.
type sought struct {
	wantedAt, dueAt time.Duration
	// Its route was found at foundAt, and last brought an answer at answeredAt.
	foundAt, answeredAt time.Duration
	// searches counts those since it last had a route.
	searches int
	// broken says that a direct probe has gone unanswered.
	broken bool
	// candidate is the shortest path that has answered, while the link has its last chance.
	candidate []api.NodeID
	// Until bypassUntil the link has missed that, and any path that answers is taken.
	bypassUntil time.Duration
}

// NewFinder takes a function to be told of each new detour, or of a nil path when a node no longer has one.
func NewFinder(links *Links, monitor Monitor, rng *rand.Rand, changed func(node api.NodeID, path []api.NodeID)) *Finder {
	return &Finder{links: links, monitor: monitor, rand: rng, changed: changed, sought: map[api.NodeID]*sought{}}
}

// Tick must be called about once in each firstPause.
func (f *Finder) Tick(now time.Duration) {
	if now-f.drawnAt >= redrawAfter {
		f.helpers, f.drawnAt = nil, now
	}
	for node, up := range f.monitor.Peers {
		if !up {
			f.seek(node, nil, now)
		}
	}
	missed := f.links.takeMissed()
	if len(missed)+len(f.sought) == 0 {
		return
	}
	allowed := f.alarms.allowed(now)
	nodes := slices.Sorted(maps.Keys(missed))
	if len(nodes) > allowed {
		f.rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	}
	for _, node := range nodes {
		if f.sought[node] == nil && missed[node] == nil {
			if allowed--; allowed < 0 {
				continue // If it is really out of reach, it will be missed again.
			}
		}
		f.seek(node, missed[node], now)
	}
	for _, node := range slices.Sorted(maps.Keys(f.sought)) {
		f.tend(node, f.sought[node], now)
	}
}

// seek takes a node that was missed here, or else one that has come by a detour, with the way back. The other end
// does the searching then. If both did, each one's search could start the other's for ever.
func (f *Finder) seek(node api.NodeID, wayBack []api.NodeID, now time.Duration) {
	s := f.sought[node]
	if s == nil {
		s = &sought{dueAt: now + longestPause}
		f.sought[node] = s
		f.Probe(node)
	}
	s.wantedAt = now
	switch {
	case f.links.Detoured(node), s.candidate != nil:
	case wayBack != nil:
		f.probe(wayBack)
	case s.searches == 0:
		s.dueAt = min(s.dueAt, now+f.wait())
	}
}

func (f *Finder) wait() time.Duration {
	if f.monitor.Noisy() {
		return noisyWait
	}
	return quietWait
}

func (f *Finder) tend(node api.NodeID, s *sought, now time.Duration) {
	r := f.links.route(node)
	if r != nil && r.used.Swap(false) {
		s.wantedAt = now
	}
	if now-s.wantedAt > forgetAfter {
		f.forget(node)
		return
	}
	if r != nil && now-s.answeredAt > lostAfter {
		f.setRoute(node, nil)
		r, s.searches, s.dueAt, s.bypassUntil = nil, 0, now, now+lostAfter
	}
	if now < s.dueAt {
		return
	}
	s.broken = true
	direct := []api.NodeID{f.links.self.GetId(), node}
	f.probe(direct)
	if r != nil {
		f.probe(r.path)
		r.lasting.Store(now-s.foundAt >= lastingAfter)
		s.dueAt = now + probeInterval
		return
	}
	if s.candidate != nil {
		f.probe(s.candidate)
		s.candidate, s.bypassUntil, s.dueAt = nil, now+lostAfter+f.wait(), now+probeInterval
		return
	}
	doublings := min(s.searches, 5)
	budget := max(min(fanOut<<(2*doublings), nodeBudget/len(f.sought), clusterBudget/max(f.links.view().Size(), 1), searchBudget), fanOut)
	f.spread(&wire.Detour{Kind: wire.Detour_SEARCH, Path: direct, Budget: uint32(budget), FromStore: f.links.self.GetStore()})
	s.searches++
	s.dueAt = now + min(firstPause<<doublings, longestPause)
}

// Receive takes what Links.Receive has said that it should.
func (f *Finder) Receive(d *wire.Detour, now time.Duration) {
	from, to := d.Path[0], d.Path[len(d.Path)-1]
	switch {
	case to != f.links.self.GetId():
		if !f.misses(to) {
			f.links.pass(to, d)
		}
		f.spread(d)
	case d.Kind == wire.Detour_ANSWER:
		f.answered(from, &route{path: reversed(d.Path), store: d.FromStore}, now)
	default:
		if d.Kind == wire.Detour_SEARCH {
			f.seek(from, reversed(d.Path), now)
		}
		f.links.begin(&wire.Detour{Kind: wire.Detour_ANSWER, Path: reversed(d.Path), ToStore: d.FromStore})
	}
}

func (f *Finder) answered(node api.NodeID, by *route, now time.Duration) {
	switch s, present := f.sought[node], f.links.route(node); {
	case s == nil:
	case len(by.path) == 2:
		f.alarms.note(now)
		f.forget(node)
	case present == nil && now >= s.bypassUntil:
		if s.candidate == nil {
			s.dueAt = now + f.wait()
			f.Probe(node)
		}
		if s.candidate == nil || len(by.path) < len(s.candidate) {
			s.candidate = by.path
		}
	case present == nil || len(by.path) < len(present.path):
		s.foundAt, s.answeredAt, s.dueAt = now, now, min(s.dueAt, now+probeInterval)
		f.setRoute(node, by)
	case slices.Equal(by.path, present.path) && by.store == present.store:
		s.answeredAt = now
	}
}

// spread shares out the budget of a search that has got as far as this node. If this node has a detour to the
// same place, the search follows that instead, at no cost. So long paths grow out of shorter ones.
func (f *Finder) spread(d *wire.Detour) {
	budget := min(int(d.Budget), searchBudget)
	if r := f.links.route(d.Path[len(d.Path)-1]); r != nil && !slices.Contains(d.Path, r.path[1]) {
		f.passSearch(d, r.path[1], 0)
		return
	}
	next := f.choose(min(budget, fanOut), d.Path)
	for _, node := range next {
		f.passSearch(d, node, budget/len(next)-1)
	}
}

func (f *Finder) passSearch(d *wire.Detour, to api.NodeID, budget int) {
	path := slices.Insert(slices.Clone(d.Path), len(d.Path)-1, to)
	f.links.pass(to, &wire.Detour{Kind: d.Kind, FromStore: d.FromStore, Path: path, Budget: uint32(budget)})
}

// choose returns at most n nodes that are not on a path, and that this one may well reach.
// All but one are peers if there are enough, since those are known to be up, and need no new connection.
func (f *Finder) choose(n int, path []api.NodeID) (chosen []api.NodeID) {
	if n == 0 {
		return nil
	}
	draw := func(upTo int, nodes []api.NodeID) {
		for _, i := range f.rand.Perm(len(nodes)) {
			if len(chosen) < upTo && !f.misses(nodes[i]) && !slices.Contains(path, nodes[i]) && !slices.Contains(chosen, nodes[i]) {
				chosen = append(chosen, nodes[i])
			}
		}
	}
	var peers []api.NodeID
	for node := range f.monitor.Peers {
		peers = append(peers, node)
	}
	draw(n-1, peers)
	draw(n, f.drawnHelpers())
	return chosen
}

// drawnHelpers returns all the nodes of a small cluster. In a large one it keeps to the same few for a while, since
// every other node would need a new connection.
func (f *Finder) drawnHelpers() []api.NodeID {
	if view := f.links.view(); f.helpers == nil || view.Size() <= maxHelpers {
		nodes := view.Nodes()
		f.helpers = nil
		for _, i := range f.rand.Perm(len(nodes))[:min(len(nodes), maxHelpers)] {
			f.helpers = append(f.helpers, nodes[i].Id)
		}
	}
	return f.helpers
}

// misses reports whether a direct probe of a node is overdue.
func (f *Finder) misses(node api.NodeID) bool {
	s := f.sought[node]
	return s != nil && s.broken
}

// Probe asks a node for an answer, by the direct link.
func (f *Finder) Probe(node api.NodeID) { f.probe([]api.NodeID{f.links.self.GetId(), node}) }

func (f *Finder) probe(path []api.NodeID) {
	f.links.begin(&wire.Detour{Kind: wire.Detour_PROBE, Path: path})
}

func (f *Finder) forget(node api.NodeID) {
	delete(f.sought, node)
	if f.links.Detoured(node) {
		f.setRoute(node, nil)
	}
}

func (f *Finder) setRoute(node api.NodeID, r *route) {
	f.links.setRoute(node, r)
	var path []api.NodeID
	if r != nil {
		path = r.path
	}
	f.changed(node, path)
}

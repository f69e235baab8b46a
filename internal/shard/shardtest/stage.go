// Package shardtest runs real shards on a stage where a test decides what
// happens next. It stands in for the host: there is no Raft, no network and no
// clock but the stage's.
//
// All that passes between a shard and the world is a Step. Steps are taken in
// the order in which they arose, unless the test holds them. It may then let
// them go later, lose them, or take them twice.
package shardtest

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Kind says what a step does.
type Kind int

const (
	// Send brings a request to a shard, from a call or told.
	Send Kind = iota
	// Answer brings a call's reply back.
	Answer
	// Commit logs and applies a proposal. It holds up its leader's later ones.
	Commit
	// Barrier completes a ReadIndex round.
	Barrier
	// Aside brings back to the lane what has been read beside it.
	Aside
)

// Step is one thing that is about to happen.
type Step struct {
	Kind Kind
	// From is the shard that began it. To is the shard asked, also in an Answer.
	From, To api.ShardID
	// Request is set for Send and Answer, Reply for Answer, and Command for Commit.
	Request *wire.Request
	Reply   *wire.Reply
	Command []byte

	leader *term // for Commit, Barrier and Aside
	take   func()
}

// Take makes the step happen now, even if it already has.
func (s *Step) Take() { s.take() }

// Stage holds some shards, and all that is under way between them.
type Stage struct {
	// Catalog answers the shards' calls to the catalog. Only those of a table with ExtendsLeases make any,
	// and those that are shown an unknown shard's token.
	Catalog func(from api.ShardID, req *wire.CatalogRequest) *wire.CatalogReply
	// ClockError is how far the cluster's time is ahead of a clock that is right.
	ClockError time.Duration
	// Disputed is the part of that which too few clocks agree on.
	Disputed time.Duration
	// Unsure says that the leaders have only their own clocks, as just after a start.
	Unsure bool

	t      testing.TB
	open   shard.Opener
	rand   *rand.Rand
	view   *topology.View
	shards map[api.ShardID]*Shard

	now     time.Duration
	timers  []timer // by time
	pending []*Step
	holds   []*Hold
}

type timer struct {
	at time.Duration
	f  func()
}

// New makes an empty stage.
func New(t testing.TB, open shard.Opener) *Stage {
	return &Stage{t: t, open: open, rand: rand.New(rand.NewPCG(1, 2)), view: &topology.View{}, shards: map[api.ShardID]*Shard{}, now: time.Second}
}

// Reseed has the stage draw the random numbers of a seed from now on.
func (s *Stage) Reseed(seed uint64) { s.rand = rand.New(rand.NewPCG(seed, 2)) }

// Publish makes a table the catalog's newest version of it, and starts its new shards.
func (s *Stage) Publish(table *api.Table) {
	table = table.CloneVT()
	table.Version = s.view.Version + 1
	delta := &api.Delta{Cluster: 1, Since: s.view.Version, Version: table.Version, Tables: []*api.Table{table}}
	if dropped := s.view.TableNamed(table.Name); dropped.GetDropping() && dropped.Id != table.Id {
		delta.RemovedTables = []api.TableID{dropped.Id}
	}
	list := func(kind api.Shard_Kind, build api.BuildID, ranges []*api.Range) {
		for _, r := range ranges {
			delta.Shards = append(delta.Shards, &api.Shard{Id: r.Shard, Kind: kind, Table: table.Id, Build: build, Members: []*api.Member{{}}})
		}
	}
	list(api.Shard_BASE, 0, table.Ranges)
	for _, step := range table.Steps {
		list(api.Shard_BASE, 0, step.Children)
	}
	for _, listed := range delta.Shards {
		listed.Child = topology.ChildIn(table, listed.Id) != nil || s.view.Shard(listed.Id).GetChild()
	}
	for _, step := range s.view.Table(table.Id).GetSteps() {
		for _, r := range slices.Concat(step.Parents, step.Children) {
			if !topology.Has(table.Ranges, r.Shard) && topology.ParentIn(table, r.Shard) == nil && topology.ChildIn(table, r.Shard) == nil {
				delta.RemovedShards = append(delta.RemovedShards, r.Shard)
			}
		}
	}
	for _, x := range table.Indexes {
		list(api.Shard_INDEX, x.Build, x.Ranges)
	}
	s.apply(delta)
	for _, listed := range delta.Shards {
		if s.shards[listed.Id] == nil {
			s.shards[listed.Id] = &Shard{ID: listed.Id, stage: s, kind: listed.Kind}
			s.shards[listed.Id].Elect()
		}
	}
}

// BeginCatalogEra publishes a catalog that may have been restored.
func (s *Stage) BeginCatalogEra() {
	era := &api.Era{Id: s.rand.Uint64() | 1, After: s.view.Version, First: s.view.Version + 1}
	catalog := &api.Shard{Id: api.CatalogShard, Kind: api.Shard_CATALOG, Eras: []*api.Era{era}}
	s.apply(&api.Delta{Cluster: 1, Since: era.After, Version: era.First, Shards: []*api.Shard{catalog}})
}

// Change makes a new version of the catalog, with one shard changed.
func (s *Stage) Change(id api.ShardID, change func(*api.Shard)) {
	listed := s.view.Shard(id).CloneVT()
	change(listed)
	s.apply(&api.Delta{Cluster: 1, Since: s.view.Version, Version: s.view.Version + 1, Shards: []*api.Shard{listed}})
}

// SetFormat makes a new version of the catalog, with a data format. Until then the stage has the newest.
func (s *Stage) SetFormat(format uint32) {
	s.apply(&api.Delta{Cluster: 1, Since: s.view.Version, Version: s.view.Version + 1, Format: format})
}

func (s *Stage) apply(delta *api.Delta) {
	delta.Format = cmp.Or(delta.Format, s.view.Format)
	s.view = s.view.Apply(delta)
}

// View returns the catalog as last published.
func (s *Stage) View() *topology.View { return s.view }

// Shard returns a shard that has been published.
func (s *Stage) Shard(id api.ShardID) *Shard { return s.shards[id] }

// Now returns the stage's time.
func (s *Stage) Now() time.Duration { return s.now }

// Run lets some time pass.
func (s *Stage) Run(d time.Duration) {
	over := false
	s.after(d, func() { over = true })
	for !over {
		s.next()
	}
}

// RunUntil stops right after the step that makes a condition true.
func (s *Stage) RunUntil(done func() bool) {
	s.t.Helper()
	for limit := s.now + time.Minute; !done(); s.next() {
		if s.now > limit || len(s.timers)+len(s.pending) == 0 {
			s.t.Fatal("what the scenario waits for never happens")
		}
	}
}

// next fires a timer that is due, or takes a step, or else skips to the next
// timer. A step takes a microsecond, so that no loop of steps can stop the clock.
func (s *Stage) next() {
	if len(s.timers) == 0 || s.timers[0].at > s.now {
		if step := s.popStep(); step != nil {
			s.now += time.Microsecond
			step.take()
			return
		}
	}
	if len(s.timers) > 0 {
		first := s.timers[0]
		s.timers[0] = timer{} // for Shard.Kept
		s.timers, s.now = s.timers[1:], max(s.now, first.at)
		first.f()
	}
}

func (s *Stage) popStep() *Step {
	var stalled []*term
	for i, step := range s.pending {
		free := !slices.ContainsFunc(s.holds, func(h *Hold) bool { return h.match(step) })
		if free && (step.Kind != Commit || !slices.Contains(stalled, step.leader)) {
			s.pending = slices.Delete(s.pending, i, i+1)
			return step
		}
		if step.Kind == Commit {
			stalled = append(stalled, step.leader)
		}
	}
	return nil
}

func (s *Stage) after(d time.Duration, f func()) {
	at := s.now + max(d, 0)
	s.timers = slices.Insert(s.timers, sort.Search(len(s.timers), func(i int) bool { return s.timers[i].at > at }), timer{at, f})
}

func (s *Stage) queue(step *Step) { s.pending = append(s.pending, step) }

// Hold keeps some steps from being taken.
type Hold struct {
	stage *Stage
	match func(*Step) bool
}

// Hold holds the steps that match, from now on.
func (s *Stage) Hold(match func(*Step) bool) *Hold {
	h := &Hold{s, match}
	s.holds = append(s.holds, h)
	return h
}

// Await runs the stage until a step is held, and returns it.
func (h *Hold) Await() *Step {
	h.stage.t.Helper()
	h.stage.RunUntil(func() bool { return h.Count() > 0 })
	return h.stage.pending[slices.IndexFunc(h.stage.pending, h.match)]
}

// Count returns how many steps are held.
func (h *Hold) Count() (n int) {
	for _, step := range h.stage.pending {
		if h.match(step) {
			n++
		}
	}
	return n
}

// Release ends the hold. Its steps go on in their order.
func (h *Hold) Release() {
	h.stage.holds = slices.DeleteFunc(h.stage.holds, func(other *Hold) bool { return other == h })
}

// Steal ends the hold and returns its steps. They are lost, unless the test takes them.
func (h *Hold) Steal() (stolen []*Step) {
	h.Release()
	h.stage.pending = slices.DeleteFunc(h.stage.pending, func(step *Step) bool {
		held := h.match(step)
		if held {
			stolen = append(stolen, step)
		}
		return held
	})
	return stolen
}

// Wall is the time by a clock that is right.
func (s *Stage) Wall() time.Time { return time.Unix(0, 0).Add(s.now) }

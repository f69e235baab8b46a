package rejoin

import (
	"log/slog"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/liveness"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const rigShard, rigIncarnation = 2, 7

// rig is the Machine of replica 1 of a base shard. Each replica is on the node of its number.
type rig struct {
	*Machine
	fake *fake
	// meta is what the machine stores. A test changes it to stage what an earlier run has left.
	meta *wire.ReplicaMeta
}

// fake is the node, the log and the replica. No time passes, and nothing is synced.
type fake struct {
	Actions
	view, saved *topology.View
	standing    shard.Standing
	watched     bool
	down        api.NodeID
	draws       uint64
	now         time.Duration

	applied *wire.Applied
	commit  uint64
	// terms holds that of each entry, by index.
	terms   []api.Term
	changes []LoggedChange

	sent             []*wire.Envelope
	sentTo           []api.NodeID
	emptied, founded bool
	left             bool
	// awaitingSync is run only by a test that stands in for the disk.
	awaitingSync []func()
}

// newRig makes a replica that is normal. It has no group unless the plan has founders.
func newRig(plan *api.Shard) *rig {
	plan.Id, plan.Kind, plan.Version = rigShard, api.Shard_BASE, 1
	view := new(topology.View).Apply(&api.Delta{Version: 1, Shards: []*api.Shard{plan}})
	f := &fake{view: view, saved: view, applied: &wire.Applied{Group: &wire.Group{}}, terms: []api.Term{0}}
	if len(plan.Founders) > 0 {
		f.applied = &wire.Applied{Index: 1, Term: 1, Group: &wire.Group{Voters: plan.Founders, Index: 1}}
		f.commit, f.terms = 1, []api.Term{0, 1}
	}
	meta := &wire.ReplicaMeta{Shard: rigShard, Kind: api.Shard_BASE, NormalIn: rigIncarnation}
	m := New(Config{
		Self: 1, NodeID: 1, Incarnation: rigIncarnation,
		Record: OpenRecord(f, meta), Node: f, Log: f, Do: f, Logger: slog.New(slog.DiscardHandler),
	})
	m.Start()
	return &rig{m, f, meta}
}

func ofThree() *rig { return newRig(&api.Shard{Members: members("abc"), Founders: members("abc")}) }

// logs adds an entry that is not known to be committed. It is empty unless it holds a change.
func (r *rig) logs(term api.Term, change *wire.GroupChange) {
	r.fake.terms = append(r.fake.terms, term)
	if change != nil {
		r.fake.changes = append(r.fake.changes, LoggedChange{GroupChange: change, Index: r.fake.Last().Index})
	}
}

// heedsSecond has the replica meet replica 2.
func (r *rig) heedsSecond(theirs *wire.Lineage) bool {
	return r.meet(peer{node: 2, replica: 2, lineage: theirs}).heeds()
}

func (f *fake) View() *topology.View      { return f.view }
func (f *fake) SavedView() *topology.View { return f.saved }
func (f *fake) Standing() *shard.Standing { return &f.standing }
func (f *fake) Copied() bool              { return false }
func (f *fake) WasAbsent() bool           { return true }
func (f *fake) Now() time.Duration        { return f.now }
func (f *fake) Wall() time.Time           { return time.Time{} }
func (f *fake) Random() uint64            { f.draws += 100; return f.draws }

func (f *fake) Peer(node api.NodeID) liveness.Peer {
	return liveness.Peer{Down: node == f.down, Watched: f.watched}
}

func (f *fake) Applied() *wire.Applied             { return f.applied }
func (f *fake) Commit() uint64                     { return f.commit }
func (f *fake) StoredCommit() uint64               { return f.commit }
func (f *fake) Last() Position                     { return Position{f.Term(), uint64(len(f.terms) - 1)} }
func (f *fake) TermAt(index uint64) api.Term       { return f.terms[index] }
func (f *fake) Term() api.Term                     { return f.terms[len(f.terms)-1] }
func (f *fake) Led() bool                          { return false }
func (f *fake) ChangesAfter(uint64) []LoggedChange { return f.changes }

func (f *fake) Send(to api.NodeID, e *wire.Envelope) {
	f.sent, f.sentTo = append(f.sent, e.CloneVT()), append(f.sentTo, to)
}

func (f *fake) AfterSync(then func()) { f.awaitingSync = append(f.awaitingSync, then) }
func (f *fake) Soon(then func())      { then() }
func (f *fake) Empty()                { f.emptied = true }
func (f *fake) FoundAnew()            { f.founded = true }

func (*fake) SetMeta([]byte)                            {}
func (*fake) RetireRaft()                               {}
func (*fake) StartRaft()                                {}
func (*fake) EnterRaft(api.Term)                        {}
func (*fake) ShowVector()                               {}
func (*fake) Discount([]api.ReplicaID)                  {}
func (*fake) BreakOffSnapshot(func(api.ReplicaID) bool) {}
func (*fake) DismissRequests()                          {}
func (*fake) ShelveFormerState()                        {}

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

// Node is what a Machine may ask about the node that it runs on.
type Node interface {
	// View returns the node's copy of the catalog, and Standing how far that can be trusted.
	View() *topology.View
	Standing() *shard.Standing
	// SavedView returns the newest view that a restart would find, or nil if the node has only just started.
	SavedView() *topology.View
	Peer(node api.NodeID) liveness.Peer
	// Copied reports whether the node's directory is a copy that has neither been adopted nor caught up.
	Copied() bool
	// WasAbsent reports whether the node may have been given up while it did not run (package absence).
	WasAbsent() bool
	Now() time.Duration
	Wall() time.Time
	Random() uint64
}

// Log is what a Machine may ask about its replica's Raft log. None of these calls changes anything.
type Log interface {
	// Applied returns the last entry that is applied, and the group as of that.
	Applied() *wire.Applied
	// Commit returns the commit index as Raft has it. StoredCommit returns it as the log has it, and needs no Raft.
	Commit() uint64
	StoredCommit() uint64
	Last() Position
	// TermAt returns the term of an entry from the applied one on.
	TermAt(index uint64) api.Term
	// Term returns the term that Raft is in, and Led whether it knows a leader.
	Term() api.Term
	Led() bool
	// ChangesAfter returns the changes of the group that are logged after an index.
	ChangesAfter(index uint64) []LoggedChange
}

// LoggedChange is a change of the group, with the index of its entry.
type LoggedChange struct {
	*wire.GroupChange
	Index uint64
	// Promotes says that it gives its member a vote, and Removes that it takes that away.
	Promotes, Removes bool
}

// Actions are all that a Machine can have its replica do. Each is done when the call returns, unless it says otherwise.
type Actions interface {
	Send(to api.NodeID, e *wire.Envelope)
	// AfterSync calls f once all that has been written to the log is durable.
	AfterSync(f func())
	// Soon calls f in a later turn, unless the replica has been closed by then. Whatever closes it must wait so long.
	Soon(f func())

	// Flush has the log take all that Raft holds.
	Flush()
	// RetireRaft flushes Raft for the last time, and ends the replica's term if it leads. StartRaft or EnterRaft
	// follows.
	RetireRaft()
	// StartRaft starts Raft afresh from the log. EnterRaft first raises the term to at least this, and spends its vote.
	StartRaft()
	EnterRaft(term api.Term)
	// ShowVector makes the present phase and vector count for the answers that other goroutines give for the replica.
	ShowVector()
	// Discount makes Raft forget what the earlier incarnations of some replicas have said.
	Discount(fenced []api.ReplicaID)
	// BreakOffSnapshot stops receiving a snapshot, if it comes from a replica of which this is true.
	BreakOffSnapshot(from func(api.ReplicaID) bool)
	// DismissRequests refuses the requests that wait at the replica.
	DismissRequests()
	// Superseded tells the node that the process at an address has recovered from a copy of its disk.
	Superseded(address string)

	// AskForEntries adds to a question that this replica wants the entries which it lacks. LendEntries answers that.
	AskForEntries(q *wire.RejoinQuery)
	LendEntries(to api.NodeID, q *wire.RejoinQuery)
	// AskForTail asks a damaged replica for the entries that its log has beyond this one's.
	AskForTail(node api.NodeID, end *wire.LogEnd)

	// KeepDamagedFiles keeps the files that a repair has set aside, and ShelveFormerState the state that a rebuild has.
	KeepDamagedFiles()
	ShelveFormerState()
	// Reopen closes the replica, stores its record, and opens another with a new Machine. Empty also takes its log and
	// state away, and shelves them if they hold records. FoundAnew instead makes it the only voter of an empty shard.
	Reopen()
	Empty()
	FoundAnew()
	// Leave deletes or shelves a replica that the catalog has dropped.
	Leave()
}

// Config says which replica a Machine is for.
type Config struct {
	Self api.ReplicaID
	// NodeID and Address are its node's. Incarnation stays the same for as long as that node's log has not gone back.
	NodeID      api.NodeID
	Address     string
	Incarnation uint64
	// LastSavedView is the version of the newest view that an earlier run has saved. Damage may have taken that view.
	LastSavedView uint64

	Record *Record
	Node   Node
	Log    Log
	Do     Actions
	Logger *slog.Logger
}

// Machine is one replica's part in the restart rule. Its events are Start, Tick, the three kinds of Receive, and the
// news of give-ups and of the replica's listing. It lives until the replica is closed.
type Machine struct {
	*State
	nodeID        api.NodeID
	address       string
	incarnation   uint64
	lastSavedView uint64
	record        *Record
	node          Node
	log           Log
	do            Actions
	logger        *slog.Logger

	// These pace the questions, and the vectors that are sent to replicas that have another.
	askAt, tellAt time.Duration
	// beganAt is when the last recovery began.
	beganAt time.Duration
	// unsynced counts the incarnations that are on their way to the disk. Nobody hears of one until it is there,
	// since a crash would otherwise make this disk forget that it has lived through it.
	unsynced int
	// otherHistory holds the nodes whose replicas are stale to this one, while this one is stale to them.
	otherHistory []api.NodeID
	// Until staleUntil the replica reports that it has been found stale, and waits for a view by which to give way.
	staleSince, staleUntil time.Duration
	// accuser, unless nil, is a current disk that has found it stale. The replica is then silent, however long the view
	// takes. Otherwise an empty replica could pass its new incarnation on, and the next restart would name that as part
	// of the live history.
	accuser *peer
	// unlisted says that the saved view has dropped this replica, and no member has yet shown that the shard has too.
	unlisted  bool
	stranding stranding
}

// New returns the machine of a replica whose record is complete, which includes any damage that its start has found.
func New(c Config) *Machine {
	return &Machine{
		State: resume(c.Self, c.Record.stored.Vector), nodeID: c.NodeID, address: c.Address, incarnation: c.Incarnation,
		lastSavedView: c.LastSavedView, record: c.Record, node: c.Node, log: c.Log, do: c.Do, logger: c.Logger,
	}
}

// Start has the replica recover, unless it was normal earlier in this incarnation of its node. Raft starts after it.
func (m *Machine) Start() {
	if m.record.stored.RecoveryPolled && !m.node.Standing().Confirmed {
		// It went on because the nodes had bound themselves to its view, and that outlasts a restart only for a while.
		m.record.markMaybeOld()
	}
	if disk := m.disk(); !disk.Current || disk.Damaged || m.record.stored.Rejoining {
		m.beginRecovery()
	}
}

// Idle reports whether Tick has nothing to do. Only another event can change that.
func (m *Machine) Idle() bool {
	return m.phase == Normal && m.accuser == nil && !m.unlisted && !m.record.stored.RecoveryPolled
}

// Tick must be called every shard.TickInterval, unless the machine is idle.
func (m *Machine) Tick(now time.Duration) {
	if m.record.stored.RecoveryPolled && m.node.Standing().Confirmed && m.hasSavedEra() {
		m.record.setRecoveryPolled(false)
		m.record.Store()
	}
	if accuser := m.accuser; accuser != nil {
		m.accuser = nil
		if !m.node.Peer(accuser.node).Down { // If that disk is lost, this one may be the last copy.
			m.meet(*accuser)
		}
		return
	}
	if m.unlisted {
		m.tickUnlisted(now)
	}
	if m.phase != Normal {
		m.askVoters(now)
		m.Advance()
	}
}

// Logging must be called before entries are logged. It notes under which vector that happens, which tells what history
// they are of even after damage has taken a restart among them.
func (m *Machine) Logging() { m.record.logsUnder(m.vector) }

// Mended notes that the replica has got back every entry that it had lost.
func (m *Machine) Mended() {
	m.keepLastCopies()
	m.record.markWhole()
	m.record.Store()
}

// MayMend reports whether the replica may heed another's question or answer about lost entries.
func (m *Machine) MayMend(mend *wire.Mend) bool {
	return mayMend(m.self, m.disk(), m.record.stored.Nonces, mend)
}

// keepLastCopies is called when a replica is about to count as whole. The node then deletes its damaged files.
// But after a give-up the others may have lacked some of what it lost, and those files may be the only copy.
func (m *Machine) keepLastCopies() {
	if m.record.Damaged() && m.CountGivenUp() > 0 {
		m.do.KeepDamagedFiles()
	}
}

// store logs the vector, the phase and the target. They are then durable before any later entry or vote is.
func (m *Machine) store() {
	if m.phase == Normal {
		m.keepLastCopies()
	}
	m.record.reached(m.State, m.incarnation, m.mayForgetVector())
	m.record.Store()
}

func (m *Machine) disk() Disk { return m.record.disk(m.incarnation) }

func (m *Machine) ofCatalog() bool { return m.record.Shard == api.CatalogShard }

// Empty reports whether the replica holds nothing of its shard.
func (m *Machine) Empty() bool { return m.log.Last().Index <= 1 && m.log.Applied().Index <= 1 }

// listing returns the shard as the node's own view has it, or nil.
func (m *Machine) listing() *api.Shard { return m.node.View().Shard(m.record.Shard) }

// plan returns the shard as the newest copy of the catalog has it that this replica has heard of.
func (m *Machine) plan() *api.Shard {
	plan := m.listing()
	if stored := m.record.stored.PlanAtGiveUp; stored.GetVersion() > plan.GetVersion() {
		plan = stored
	}
	return m.newestPlan(plan)
}

// planMayBeOld is true too of a plan that is later than the view, since that may be of a branch which the catalog has
// lost. The replica reports its version, and the catalog then soon passes it.
func (m *Machine) planMayBeOld() bool {
	if m.ofCatalog() {
		return !m.node.Standing().RecoveryPolled
	}
	return !m.node.Standing().Confirmed || m.plan().GetVersion() > m.node.View().Version
}

// hasSavedView reports whether a restart would find the node's present view.
func (m *Machine) hasSavedView() bool {
	saved := m.node.SavedView()
	return saved != nil && saved.Version >= m.node.View().Version
}

// hasSavedEra reports whether a restart would find a view of the catalog's present era.
func (m *Machine) hasSavedEra() bool {
	saved := m.node.SavedView()
	return saved != nil && saved.History().CatalogEra() == m.node.View().History().CatalogEra()
}

// isLost reports whether the catalog has forgotten a node, or given it up.
func (m *Machine) isLost(node api.NodeID) bool {
	n := m.node.View().Node(node)
	return n == nil || n.GivenUp
}

// seemsDown is true too of a node that shares no shard with this one. Nothing watches it, and so would find it down.
func (m *Machine) seemsDown(node api.NodeID) bool {
	peer := m.node.Peer(node)
	return peer.Down || !peer.Watched
}

func (m *Machine) facts() Facts {
	plan, view := m.plan(), m.node.View()
	return Facts{
		Node: m.nodeID, Group: m.log.Applied().Group, Last: m.log.Last(), Led: m.log.Led(), Copied: m.node.Copied(),
		Plan: plan, PlanIsHearsay: plan.GetVersion() > view.Version, PlanMayBeOld: m.planMayBeOld(),
		// An index is rebuilt from its table, and the catalog goes on from the nodes' copies.
		Derived:        m.record.Kind != api.Shard_BASE || topology.Discarded(view.Table(plan.GetTable())),
		KnowsTieBreaks: m.viewHasOwnTieBreaks(),
		Lost:           m.isLost, Down: m.seemsDown,
	}
}

// changesAfter returns whom the entries after an index give a vote, and whose they take away.
func (m *Machine) changesAfter(index uint64) (changes Changes) {
	for _, c := range m.log.ChangesAfter(index) {
		switch {
		case c.Promotes:
			changes.Promoted = append(changes.Promoted, c.GroupChange)
		case c.Removes:
			changes.Removed = append(changes.Removed, c.Member.Replica)
		}
	}
	return changes
}

// Unapplied returns the changes of voters that the log holds, and that the replica has yet to apply.
func (m *Machine) Unapplied() Changes { return m.changesAfter(m.log.Applied().Index) }

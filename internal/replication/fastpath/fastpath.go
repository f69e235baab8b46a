// Package fastpath wraps the Raft library's RawNode, and replicates small entries without it while a group is steady.
//
// A busy node has hundreds of groups, and each entry carries only a command or two. The library takes about ten steps
// and four Readys for an entry on three replicas, and allocates every message and every number in it. But nearly all
// entries are of one simple case: the leader adds one to the end of its log, followers in the same term add it to the
// end of theirs, and it is committed once a majority has synced it.
//
// The fast path handles that case alone. It never changes a term, a vote or a member, and never replaces an entry.
// Before the library is given anything else, the Node leaves the fast path: it replays to the library, in one batch,
// all that has happened meanwhile, and drops the work that is already done. So the library always decides on the true
// state, and it checks each commit of the fast path after the event. The messages are Raft's own, so a leader and its
// followers each enter and leave the fast path without the others knowing.
//
// Like the library, the package does no I/O. Its caller logs each entry that it is given at once, says when that is
// synced, and keeps it in its raft.Storage until the Node has left. journal/speed/fast-path.md has the alternatives.
package fastpath

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/sys/warm"
)

const (
	// A larger entry is worth the library's cost, and needs its flow control.
	maxEntryBytes = 16 << 10
	// A replay is due after so many entries or bytes. A follower applies them all at once, which must be brief.
	replayEntries, replayBytes = 32, 24 << 10
	// A replay is best made when nothing is in flight, since the fast path can then be entered again at once. If no
	// such moment comes, the fast path takes no more entries once it has so many times the usual amount.
	overdue = 8
)

type role uint8

const (
	off role = iota
	leading
	following
)

// Node is a raft.RawNode with a fast path.
//
// Invariant, on the fast path: known <= synced <= last, and commit <= last. On a leader also commit <= synced.
type Node struct {
	role role
	// The log ends at last, with an entry of this term, and is durable through synced.
	term                 api.Term
	last, synced, commit uint64
	// The library knows the log through known. The entries after that hold so many bytes.
	known uint64
	bytes int
	// entryTerm is what the entries' terms point to.
	entryTerm *uint64

	leader api.ReplicaID
	// A leader needs acknowledgements from so many of its followers.
	needed    int
	followers []Follower
	inline    [2]Follower

	id      api.ReplicaID
	library *raft.RawNode
	storage raft.Storage
	left    func(held []Follower)
	// joint says that the group has two sets of voters, whose majorities only the library counts.
	joint bool
	// replaying hides the entries after known from the library.
	replaying bool
	// pending is the work that a replay has left for the next Ready.
	pending []*raftpb.Message
}

// New makes a Node that is off the fast path. The configuration must have AsyncStorageWrites.
//
// Left is called each time that the Node has left the fast path, and a Ready may be due. It gets the followers that
// have acknowledged more than their leader has synced. The library has not been told of that excess.
func New(cfg *raft.Config, left func(held []Follower)) (*Node, error) {
	n := &Node{id: api.ReplicaID(cfg.ID), storage: cfg.Storage, left: left}
	own := *cfg
	own.Storage = knownLog{cfg.Storage, n}
	_, group, err := cfg.Storage.InitialState()
	if err != nil {
		return nil, err
	}
	n.noteGroup(group)
	n.library, err = raft.NewRawNode(&own)
	return n, err
}

// knownLog is the log as far as the library has been told of it.
type knownLog struct {
	raft.Storage
	node *Node
}

func (k knownLog) LastIndex() (uint64, error) {
	if k.node.replaying {
		return k.node.known, nil
	}
	return k.Storage.LastIndex()
}

// Fast reports whether the Node is on the fast path.
func (n *Node) Fast() bool { return n.role != off }

// Commit returns the commit index.
func (n *Node) Commit() uint64 {
	if n.Fast() {
		return n.commit
	}
	return n.library.BasicStatus().GetCommit()
}

// Replaying reports whether the library is being told what the fast path has done.
func (n *Node) Replaying() bool { return n.replaying }

// Replayed returns the last index that the next replay will not read.
func (n *Node) Replayed() uint64 {
	if n.Fast() {
		return n.known
	}
	return math.MaxUint64
}

// enter takes the fast path, if the library has no work left and the log ends in the present term.
func (n *Node) enter(as role, status raft.BasicStatus) bool {
	if n.HasReady() {
		return false
	}
	last, _ := n.storage.LastIndex() // It never fails.
	if term, err := n.storage.Term(last); err != nil || term != status.GetTerm() {
		return false
	}
	n.role, n.leader, n.term, n.entryTerm = as, api.ReplicaID(status.Lead), api.Term(status.GetTerm()), status.Term
	n.known, n.synced, n.last, n.commit, n.bytes = last, last, last, status.GetCommit(), 0
	return true
}

func (n *Node) holds(replays int) bool {
	return int(n.last-n.known) >= replays*replayEntries || n.bytes >= replays*replayBytes
}

// ReplayDue reports whether this is a good moment to Leave: enough has gathered, and nothing is in flight.
func (n *Node) ReplayDue() bool {
	return n.holds(1) && (n.role == leading && n.commit == n.last || n.role == following && n.synced == n.last)
}

// next makes the entry that follows the last one.
func (n *Node) next(data []byte) *raftpb.Entry {
	n.last, n.bytes = n.last+1, n.bytes+len(data)
	e := &struct {
		raftpb.Entry
		index uint64
	}{index: n.last}
	e.Term, e.Index, e.Data = n.entryTerm, &e.index, data
	return &e.Entry
}

// Synced says that an entry which the fast path made is durable, and all before it. Off the fast path, Ready sees to that instead.
func (n *Node) Synced(index uint64) {
	if !n.Fast() {
		return
	}
	invariant.Check(index > n.synced && index <= n.last, "the fast path's entries are synced in order")
	if n.synced = index; n.role == leading {
		n.advanceCommit()
	}
}

// Leave takes the Node off the fast path, if it is on it.
func (n *Node) Leave() {
	if !n.Fast() {
		return
	}
	was := n.role
	n.role, n.replaying = off, true
	var held []Follower
	if was == leading {
		held = n.replayAsLeader()
	} else {
		n.replayAsFollower()
	}
	n.replaying = false
	invariant.Check(n.Commit() == n.commit, "the library commits just what the fast path has")
	n.left(held)
}

// entries returns those after one index, through another.
func (n *Node) entries(after, through uint64) []*raftpb.Entry {
	if after == through {
		return nil
	}
	entries, err := n.storage.Entries(after+1, through+1, math.MaxUint64)
	invariant.Check(err == nil, "the log keeps the fast path's entries until they are replayed")
	for _, e := range entries {
		warm.Object(e)
	}
	return entries
}

func (n *Node) replay(m *raftpb.Message) {
	invariant.Check(n.library.Step(m) == nil, "the library accepts all that the fast path has")
}

// absorbReady takes the library's output during a replay, and keeps for the caller only what is yet to be done.
//
// The entries are in the log already, so only what waits for their sync is left, and not even that if they are durable.
// Messages to other replicas are dropped. They repeat what the fast path has sent or will send.
func (n *Node) absorbReady(durable bool) {
	for _, m := range n.library.Ready().Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			var waiting []*raftpb.Message
			for _, response := range m.Responses {
				switch {
				case response.GetTo() != uint64(n.id):
				case durable:
					n.known = n.synced // The library now looks for these entries in the log.
					n.replay(response)
				default:
					waiting = append(waiting, response)
				}
			}
			if len(waiting) > 0 {
				n.pending = append(n.pending, &raftpb.Message{Type: m.Type, Responses: waiting})
			}
		case raftpb.MsgStorageApply:
			if n.leader == n.id {
				n.replay(m.Responses[0]) // A leader applies each entry as the fast path commits it.
			} else {
				n.pending = append(n.pending, m)
			}
		}
	}
}

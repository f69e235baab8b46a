package replica

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/replication/snapshot"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
)

// store writes to the log, and holds back the messages that depend on it.
func (r *replica) store(m *raftpb.Message, mustSync bool) {
	if m.Snapshot != nil {
		r.incoming.install(m.Snapshot)
	}
	if m.Term != nil {
		before, _, _ := r.log.HardState()
		invariant.Check(m.GetTerm() >= before, "a replica's term never goes back")
		r.log.SetHardState(m.GetTerm(), m.GetVote(), m.GetCommit())
		if m.GetTerm() != before {
			r.publishTerm()
			r.termRose()
		}
	}
	if len(m.Entries) > 0 {
		invariant.Check(m.Entries[0].GetIndex() > r.applied.Index, "an applied entry is never overwritten")
		r.rejoin.Logging()
		if r.log.Append(m.Entries); slices.ContainsFunc(m.Entries, isGroupChange) {
			r.publishNeeded()
		}
	}
	if r.rejoin.Phase() == rejoin.CatchingUp {
		r.rejoin.Advance()
	}
	if mustSync || m.Snapshot != nil {
		r.awaitSync()
	}
	r.deliverOnceSynced(m.Responses)
}

func (r *replica) deliverOnceSynced(messages []*raftpb.Message) {
	if last := len(r.syncing) - 1; last >= 0 {
		r.syncing[last] = append(r.syncing[last], messages...)
	} else {
		r.deliver(messages)
	}
}

func (r *replica) awaitSync() {
	r.syncing = append(r.syncing, nil)
	r.set.AfterSync(func() {
		messages := r.syncing[0]
		r.syncing = slices.Delete(r.syncing, 0, 1)
		if !r.closed {
			r.deliver(messages)
		}
	})
}

func (r *replica) deliver(messages []*raftpb.Message) {
	for _, m := range messages {
		if api.ReplicaID(m.GetTo()) == r.id {
			r.step(m)
			if r.term != nil && m.GetType() == raftpb.MsgAppResp && api.Term(m.GetTerm()) == r.term.number {
				r.term.syncedThrough(m.GetIndex())
			}
		} else {
			r.sendRaft(m)
		}
	}
}

// storage shows a replica's log, with its catch-up logs, and its state to Raft.
type storage struct{ *replica }

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	// The stored commit index is only a hint: it is not synced by itself.
	term, vote, commit := s.log.HardState()
	commit = max(min(commit, s.log.LastIndex()), s.applied.Index)
	return &raftpb.HardState{Term: &term, Vote: &vote, Commit: &commit}, s.confState(s.applied.Group), nil
}

func (s storage) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if kept := s.catchUpLog(); kept != nil && lo > kept.Base() && lo < s.log.FirstIndex() {
		return kept.Entries(lo, min(hi, s.log.FirstIndex()), maxSize), nil
	}
	if !s.mayRead(lo) {
		return nil, nil
	}
	entries, err := s.log.Entries(lo, hi, maxSize)
	s.set.readable = max(s.set.readable-len(entries), 0)
	if errors.Is(err, raftlog.ErrCorrupt) && lo <= s.applied.Index && s.term != nil {
		// Only a follower wants an entry that is applied, and a snapshot will do for it.
		s.noteDamage("an entry cannot be read back; its follower gets a snapshot", "error", err)
		return nil, raft.ErrCompacted
	}
	if err != nil && !errors.Is(err, raft.ErrCompacted) && !errors.Is(err, raft.ErrUnavailable) {
		s.set.Fatal(err)
	}
	return entries, err
}

func (s storage) Term(i uint64) (uint64, error) {
	if kept := s.catchUpLog(); kept != nil && i >= kept.Base() && i+1 < s.log.FirstIndex() {
		return kept.Term(i), nil
	}
	return s.log.Term(i)
}

func (s storage) FirstIndex() (uint64, error) {
	if kept := s.catchUpLog(); kept != nil {
		return kept.Base() + 1, nil
	}
	return s.log.FirstIndex(), nil
}

func (s storage) LastIndex() (uint64, error) { return s.log.LastIndex(), nil }

// Snapshot only tells Raft that one can be had. sendSnapshot makes it.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	if s.set.snapshots.Busy() {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return s.describe(s.applied), nil
}

// catchUpLog returns the one that reaches back before the node's log, if any does.
func (s storage) catchUpLog() *snapshot.CatchUpLog {
	if s.term == nil {
		return nil
	}
	return s.term.snapshots.LongestLog()
}

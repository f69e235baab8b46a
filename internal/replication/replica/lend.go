package replica

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/replication/snapshot"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A recovering voter may have to fetch the state of a replica that has no vote (package mend).
// That is a snapshot without a leader, so Raft has no part in it. This file sends and installs it.

// lending is the snapshot.Leader of a replica that does not lead. It keeps no entries for the receiver, and tells Raft
// nothing.
type lending struct{ r *replica }

func (l lending) begin(to api.ReplicaID) {
	r := l.r
	if r.lender == nil {
		r.lender = snapshot.NewSender(&r.set.snapshots, l, false)
	}
	if !r.lender.Sending(to) && !r.set.snapshots.BusyFor(r.nodeOf(to)) {
		r.commitToEngine()
		r.lender.Begin(to, r.nodeOf(to), r.space.Snapshot(), r.applied.Index, r.applied.Term)
	}
}

func (l lending) SendChunk(chunk *wire.SnapshotChunk) {
	chunk.From = l.r.id
	l.r.send(l.r.nodeOf(chunk.To), &wire.Envelope{Body: &wire.Envelope_SnapshotChunk{SnapshotChunk: chunk}})
}

func (l lending) Alive(id api.ReplicaID) bool { return !l.r.set.Peer(l.r.nodeOf(id)).Down }

func (lending) SnapshotEnded(api.ReplicaID, bool) {}
func (lending) SnapshotTooSlow(api.ReplicaID)     {}
func (lending) Match(api.ReplicaID) uint64        { return 0 }
func (lending) CaughtUp(api.ReplicaID) bool       { return true }
func (lending) FirstIndex() uint64                { return 1 }

// fromLender takes a chunk that names no term.
func (in incoming) fromLender(from api.NodeID, chunk *wire.SnapshotChunk) {
	r := in.r
	wanted := func() bool {
		return r.rejoin.Phase() == rejoin.Recovering && r.rejoin.Lender() == chunk.From
	}
	if chunk.To != r.id || !wanted() {
		return
	}
	in.takeChunk(from, chunk, func(applied *wire.Applied) {
		if r.flush(); !wanted() || !r.mender.LacksState(applied) {
			return
		}
		in.install(r.describe(applied))
		term, vote, _ := r.log.HardState()
		if term < uint64(applied.Term) {
			term, vote = uint64(applied.Term), 0
		}
		r.log.SetHardState(term, vote, applied.Index)
		r.mender.Finish()
	})
}

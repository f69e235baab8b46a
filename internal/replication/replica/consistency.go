package replica

import (
	"fmt"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/liveness"
	"github.com/ledgerline/ledgerline/internal/replication/consistency"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Package consistency compares the replicas' states. This file carries its commands through the log, and its checksums between nodes.

// checkCommand begins the commands that are not the machine's. No protobuf message begins with it.
const checkCommand = 0

// A term is its Checker's consistency.Leader.

func (t *term) Applied() *wire.Applied { return t.r.applied }
func (t *term) Voters() []*api.Member  { return t.r.voters() }

func (t *term) CanHash(id api.ReplicaID) bool {
	return t.alive(id) && !t.snapshots.Sending(id) && (!t.r.disputed() || !t.needsSnapshot(id))
}

func (t *term) Peer(node api.NodeID) liveness.Peer { return t.r.set.Peer(node) }

func (t *term) OffLog(id api.ReplicaID) bool { return id != t.r.id && t.needsSnapshot(id) }

func (t *term) AskChecksum(node api.NodeID, index uint64) {
	t.r.checksums.send(node, &wire.Checksum{Index: index})
}

func (t *term) ProposeCheck(command *wire.CheckCommand, applied func()) {
	t.Propose(wire.Append([]byte{checkCommand}, command), func(any) { applied() })
}

func (t *term) LeadFrom(voter *api.Member) bool {
	if voter.Replica != t.r.id {
		t.handOver(t.Now(), voter, cause.HandOverCheck)
		return false
	}
	t.handOverAt = t.Now() + handOverPause
	return true
}

// disputed reports whether the replicas differ and nobody knows which is right. The catalog goes on
// even so: it holds no record, and without it nobody would learn of the dispute, or could give a node up.
func (r *replica) disputed() bool {
	return r.applied.GetConsistency().GetNoMajority() && r.shard != api.CatalogShard
}

// checksums is a replica's part in a check: it hashes its state, and answers its leader.
type checksums struct {
	r      *replica
	hasher *consistency.Hasher
}

// apply returns the span that the command names, if any. It must be hashed once the
// whole entry is applied, because state is never saved in the middle of one.
func (c checksums) apply(data []byte) *wire.CheckSpan {
	r := c.r
	command := &wire.CheckCommand{}
	wire.MustDecode(command, data)
	if command.Span == nil && command.Verdict == nil {
		r.set.Fatal(fmt.Errorf("entry %d of shard %d has a command that this version of Ledgerline does not know", r.applied.Index, r.shard))
	}
	if verdict := command.Verdict; verdict != nil {
		c.hasher.End()
		consistency.Record(r.applied, verdict, r.set.Self)
		if slices.Contains(verdict.Rebuild, r.id) {
			r.after(0, func() { r.set.Rebuild(r.shard, "its checksum differs from that of the majority") })
		}
	}
	return command.Span
}

func (c checksums) begin(span *wire.CheckSpan) {
	r := c.r
	if failpoint.SkipAt("intact-state", uint32(r.shard)) {
		r.space.Set([]byte("\xffstray"), []byte{1})
	}
	r.commitToEngine()
	c.hasher.Begin(span, r.applied.Index, r.space.Snapshot(), r.machine, func(sum *wire.Checksum) {
		sum.From, sum.CopiedFrom = r.id, r.applied.CopiedFrom
		c.send(r.nodeOf(r.leader), sum)
	})
}

// receive takes a replica's answer, or else a leader's question, which names no sender.
func (c checksums) receive(from api.NodeID, m *wire.Checksum) {
	r := c.r
	if m.From != 0 {
		if r.term != nil {
			r.term.checker.Take(m)
		}
		return
	}
	sum, known := c.hasher.Result(m.Index)
	if sum != nil {
		c.send(from, sum)
	} else if !known && r.applied.Index >= m.Index {
		c.send(from, &wire.Checksum{Index: m.Index, From: r.id, Missed: true})
	}
}

func (c checksums) send(node api.NodeID, m *wire.Checksum) {
	if node != 0 {
		c.r.send(node, &wire.Envelope{Body: &wire.Envelope_Checksum{Checksum: m}})
	}
}

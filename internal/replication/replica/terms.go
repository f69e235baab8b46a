package replica

import (
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/spin"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Terms publishes the terms of a node's replicas to any goroutine, so that a follower's part in a round waits for no lane.
// A term is published before any vote or acknowledgement in it is sent, and a crash vector before any answer that has it.
// A replica that takes no part in Raft publishes nothing.
type Terms struct {
	mu        spin.Mutex
	byReplica map[api.ReplicaID]*published
	// leaders has the node that each shard's replica takes for its leader. It is only a hint.
	leaders map[api.ShardID]api.NodeID
	// ofCatalog is the node's last replica of the catalog that has published anything.
	ofCatalog api.ReplicaID
	// tookPart is set before any replica first takes part in Raft.
	tookPart atomic.Bool
	// needed has the shards in which every majority has this node's replica: see needed.go.
	needed map[api.ShardID]struct{}
}

// published belongs to one replica, and is guarded by the lock of its Terms.
type published struct {
	term, vectorHash uint64
	shard            api.ShardID
}

// Answer turns a round's question into the answer of some run of a node, and reports whether it has one.
// It gives no promise, so an older program's leader has no lease by it, and makes a round for each read.
func (ts *Terms) Answer(m *wire.ReadIndex, run uint64, now time.Duration) bool {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if p := ts.byReplica[m.To]; p != nil {
		m.Current, m.VectorHash = api.Term(p.term), p.vectorHash
	} else if m.To != 0 || !m.WantsClock {
		return false
	}
	m.From, m.To, m.Ack, m.Promise = m.To, m.From, true, nil
	if m.WantsClock {
		m.Clock, m.Run = int64(now), run
	}
	return true
}

// Attest returns what a replica tells a client, but for the clock, or nil.
func (ts *Terms) Attest(id api.ReplicaID) *api.Attestation {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	p := ts.byReplica[id]
	if p == nil {
		return nil
	}
	return &api.Attestation{Replica: id, Term: api.Term(p.term), VectorHash: p.vectorHash}
}

// AnswerInPlace answers the catalog's inquiry (absence.go) for a replica that the node cannot make while it holds an
// earlier one. If the node knows of a give-up at all, that is in the earlier one's vector. It answers no other round.
func (ts *Terms) AnswerInPlace(e *wire.Envelope) bool {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	m, held := e.GetReadIndex(), ts.byReplica[ts.ofCatalog]
	if e.ToShard != api.CatalogShard || e.Call != 0 || m.Term != 0 || held == nil || ts.ofCatalog >= m.To {
		return false
	}
	m.From, m.To, m.Ack, m.Promise, m.VectorHash = m.To, m.From, true, nil, held.vectorHash
	return true
}

// Leader returns the node that leads a shard as far as this one knows, or 0.
func (ts *Terms) Leader(id api.ShardID) api.NodeID {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return ts.leaders[id]
}

// setLeader takes 0 if none is known.
func (r *replica) setLeader(id api.ReplicaID) {
	ts := r.set.Terms
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if r.leader = id; id == 0 {
		delete(ts.leaders, r.shard)
		return
	}
	if ts.leaders == nil {
		ts.leaders = map[api.ShardID]api.NodeID{}
	}
	ts.leaders[r.shard] = r.nodeOf(id)
}

// NoneTookPart reports whether no replica of this run has taken part in Raft yet.
func (ts *Terms) NoneTookPart() bool { return !ts.tookPart.Load() }

// ShardOf returns the shard of a replica that takes part in Raft, or else 0.
func (ts *Terms) ShardOf(id api.ReplicaID) api.ShardID {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if p := ts.byReplica[id]; p != nil {
		return p.shard
	}
	return 0
}

func (r *replica) publishTerm() {
	r.publishNeeded()
	ts := r.set.Terms
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if r.closed || !r.rejoin.InRaft() {
		delete(ts.byReplica, r.id)
		return
	}
	if ts.tookPart.Store(true); ts.byReplica == nil {
		ts.byReplica = map[api.ReplicaID]*published{}
	}
	r.published.term, _, _ = r.log.HardState()
	r.published.vectorHash, r.published.shard = r.rejoin.Hash(), r.shard
	if ts.byReplica[r.id] = &r.published; r.shard == api.CatalogShard {
		ts.ofCatalog = r.id
	}
}

package rejoin

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Layout is the part of a Record that says which replica this is, and where its state lies.
// Package replica owns these fields. wire.ReplicaMeta describes each of them.
type Layout struct {
	Shard                            api.ShardID
	Kind                             api.Shard_Kind
	BornVersion                      uint64
	Founders                         *wire.Group
	Space, FormerSpace, PartialSpace uint64
	Shelved                          bool
}

// MetaLog is where a Record is stored. What is set there becomes durable no later than any entry or vote after it.
type MetaLog interface{ SetMeta(meta []byte) }

// Record is what a replica stores about itself in its Raft log, as a wire.ReplicaMeta.
//
// Apart from the Layout, its fields change only in this file, by one method for each thing that can happen.
// Those methods store nothing unless they say so, because several changes must often become durable together.
type Record struct {
	Layout
	stored *wire.ReplicaMeta
	log    MetaLog
}

// OpenRecord takes over what a log has stored, or what a new one is to store. The caller must not use meta again.
func OpenRecord(log MetaLog, meta *wire.ReplicaMeta) *Record {
	return &Record{stored: meta, log: log, Layout: Layout{
		Shard: meta.Shard, Kind: meta.Kind, BornVersion: meta.BornVersion, Founders: meta.Founders,
		Space: meta.Space, FormerSpace: meta.FormerSpace, PartialSpace: meta.PartialSpace, Shelved: meta.Shelved,
	}}
}

// Store writes the record to the log.
func (r *Record) Store() {
	m := r.stored
	m.Shard, m.Kind, m.BornVersion, m.Founders = r.Shard, r.Kind, r.BornVersion, r.Founders
	m.Space, m.FormerSpace, m.PartialSpace, m.Shelved = r.Space, r.FormerSpace, r.PartialSpace, r.Shelved
	invariant.Check(m.Damaged || m.FormerEnd == nil, "only a damaged replica remembers where its log ended")
	invariant.Check(m.TargetIn == 0 || m.Target != nil, "no incarnation of the node is named for a missing target")
	invariant.Check(m.Rejoining || m.Target == nil, "a normal replica has no recovery target")
	invariant.Check(m.Rejoining || m.Informant == nil, "a normal replica may not forget its crash vector")
	r.log.SetMeta(wire.Encode(m))
}

// disk returns what the record shows about its disk, during one incarnation of the node.
func (r *Record) disk(nodeIncarnation uint64) Disk {
	m := r.stored
	disk := Disk{Current: m.NormalIn == nodeIncarnation, Damaged: m.Damaged, FormerEnd: m.FormerEnd}
	if m.TargetIn == nodeIncarnation {
		disk.Target = m.Target
	}
	return disk
}

// MarkNew is for a replica that cannot have lived before, and so has nothing to recover.
func (r *Record) MarkNew(nodeIncarnation uint64) { r.stored.NormalIn = nodeIncarnation }

// beganRecovery notes that this disk lives through a new incarnation of the replica.
func (r *Record) beganRecovery(nonce uint64) { r.stored.Nonces = withNonce(r.stored.Nonces, nonce) }

// reached notes the state's vector, phase and target. A replica that is normal has made good every loss.
func (r *Record) reached(s *State, nodeIncarnation uint64, mayForgetVector bool) {
	m := r.stored
	if invariant.On {
		goesBack := func(i *wire.Incarnation) bool { return compare(s.vector.of(i.Replica), i) < 0 }
		invariant.Check(!slices.ContainsFunc(m.Vector, goesBack), "a fenced incarnation stays fenced")
	}
	m.Vector, m.Rejoining = s.vector, s.phase != Normal
	if !mayForgetVector {
		m.Informant = nil
	}
	if s.phase == Normal {
		m.NormalIn, m.Target, m.TargetIn = nodeIncarnation, nil, 0
		r.markWhole()
	} else if target := s.targetEnd(); target != nil {
		m.Target, m.TargetIn, m.TargetHolds = target, nodeIncarnation, true
	}
}

// markMaybeOld makes the disk count as one that may be an old copy, although its machine has not rebooted.
func (r *Record) markMaybeOld() { r.stored.NormalIn, r.stored.TargetIn = 0, 0 }

// distrustTarget keeps the next recovery from going on to the stored target without new answers.
func (r *Record) distrustTarget() { r.stored.TargetHolds = false }

// setRecoveryPolled notes that a replica of the catalog has gone on by a recovery poll, or that its view has since been confirmed.
func (r *Record) setRecoveryPolled(recoveryPolled bool) { r.stored.RecoveryPolled = recoveryPolled }

// setRevived notes whether the replica recovers under a view that has written it off.
func (r *Record) setRevived(revived bool) { r.stored.Revived = revived }

// setPlanAtGiveUp keeps the plan that came with a give-up. Other replicas need it, and the node may not have saved it.
func (r *Record) setPlanAtGiveUp(plan *api.Shard) { r.stored.PlanAtGiveUp = plan }

// setInformant notes from which disk an empty replica has its vector.
func (r *Record) setInformant(from *wire.Informant) { r.stored.Informant = from }

// adoptHistory gives an empty replica, which has no restarts of its own, some by which to judge other disks.
func (r *Record) adoptHistory(restarts []*wire.Restart) { r.stored.Restarts = restarts }

// DropAdoptedHistory undoes that, as when a snapshot has given the replica a history of its own.
func (r *Record) DropAdoptedHistory() { r.stored.Restarts = nil }

// forgetVector is for an empty replica that has its vector from a stale disk. It adopts the history that shows this.
func (r *Record) forgetVector(adopted []*wire.Restart) {
	m := r.stored
	m.Vector, m.PlanAtGiveUp, m.Informant, m.Restarts = nil, nil, nil, adopted
}

// forgetHistory is for a stale replica that is about to be emptied. Nothing that it knew is of the shard's history.
// A damaged one stays damaged, and remembers whose entries it lost, since it may seem stale only for lack of them.
func (r *Record) forgetHistory(adopted []*wire.Restart) {
	m := r.stored
	m.Vector, m.PlanAtGiveUp, m.Target, m.TargetIn, m.Restarts = nil, nil, nil, 0, adopted
	if !m.Damaged {
		m.LoggedUnder = nil
	}
}

// beginAnew is for the replica that founds a shard again. That is like a restore of the shard's first state,
// so it then recovers as any old copy does.
func (r *Record) beginAnew() {
	r.markWhole()
	r.stored.Restarts, r.stored.NormalIn = nil, 0
}

// Damaged reports whether the replica knows that it has lost entries, votes or state, and has not caught up since.
func (r *Record) Damaged() bool { return r.stored.Damaged }

// FormerEnd returns where a damaged replica's log ended, or nil if it is not sure of that and of its vote.
func (r *Record) FormerEnd() *wire.LogEnd { return r.stored.FormerEnd }

// MarkDamaged adds a loss to those that are not yet made good. The log ended at end, which is nil if that is unknown.
func (r *Record) MarkDamaged(end *wire.LogEnd) {
	m := r.stored
	if earlier := m.FormerEnd; m.Damaged && end != nil && (earlier == nil || PositionOf(end).Before(PositionOf(earlier))) {
		end = earlier
	}
	m.Damaged, m.FormerEnd, m.TargetHolds = true, end, false
}

func (r *Record) markWhole() { r.stored.Damaged, r.stored.FormerEnd = false, nil }

// AcceptLoss lets a shard's only replica go on without what it has lost. The lost part counts as one more replica
// that was given up, so that terms and versions jump, and no number from a lost entry is used again.
func (r *Record) AcceptLoss() {
	r.markWhole()
	r.stored.Vector, r.stored.NormalIn = vector(r.stored.Vector).withLostPart(), 0
}

// LoggedUnder returns the crash vector under which the replica last logged entries.
func (r *Record) LoggedUnder() []*wire.Incarnation { return r.stored.LoggedUnder }

// logsUnder stores that vector if it has changed.
func (r *Record) logsUnder(v vector) {
	if !slices.Equal(v, r.stored.LoggedUnder) {
		r.stored.LoggedUnder = v
		r.Store()
	}
}

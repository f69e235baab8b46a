package base

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/locks"
	"github.com/ledgerline/ledgerline/internal/shard/base/trail"
	"github.com/ledgerline/ledgerline/internal/shard/base/txn"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Package txn has the protocol of transactions. This file applies their commands, and has the rest of the shard wait
// for them where it must. branch.go works out what a transaction does to this shard's records.

const (
	// A fetch waits so long for the branches that are prepared, and is then answered without a proof or a lease.
	fetchPatience = 500 * time.Millisecond
	// A refresh holds up those of its whole span, so it waits less. The index shard then asks directly.
	refreshPatience = 50 * time.Millisecond
)

// applyTxn returns the *txn.Prepared of a prepare, or the *wire.TxnBranch that has taken an LSN, or else nil.
func (m *machine) applyTxn(c *wire.TxnCommand) any {
	for _, id := range c.Forget {
		m.ledger.Forget(id)
	}
	switch {
	case c.Prepare != nil && m.accept(c.Prepare.Change):
		m.fixLeastTime(c.Prepare)
		return m.ledger.Prepare(c.Prepare)
	case c.Commit != nil && m.accept(c.Commit.Change):
		m.fixLeastTime(c.Commit)
		if c.Decision != nil {
			c.Decision.TimeUs = c.Commit.TimeUs
			m.ledger.Decide(c.Decision)
		}
		return m.applyBranch(c.Commit, c.Decision.GetId(), c.Timeline)
	case c.Resolve != nil:
		b := m.ledger.Take(c.Resolve.Id)
		invariant.Check(b.Change.TableVersion == m.table.Version, "no definition is logged while a branch is prepared")
		if !c.Resolve.Commit {
			b = &wire.TxnBranch{Change: &wire.Commit{Attempt: b.Change.Attempt, Mutations: releasesOf(b.Change.Mutations)}}
		}
		b.TimeUs = c.Resolve.TimeUs
		return m.applyBranch(b, c.Resolve.Id, c.Timeline)
	}
	return nil
}

// OpenTransactions returns how many prepared branches and decisions the shard has.
func (m *machine) OpenTransactions() int { return m.ledger.Open() }

// fixLeastTime puts a branch after all that the shard has captured so far.
func (m *machine) fixLeastTime(b *wire.TxnBranch) {
	if m.capturing() {
		b.TimeUs = max(b.TimeUs, m.state.Captured.TimeUs+1)
	}
}

// applyBranch gives all of a branch's records one LSN, and the transaction's commit time.
func (m *machine) applyBranch(b *wire.TxnBranch, id *wire.TxnID, timeline uint64) *wire.TxnBranch {
	m.takeLSN(timeline)
	if b.Trail != nil { // Children follow the trail by itself, so the dirty log must not have it.
		m.state.TrailEnd = trail.Rows(trailPrefix).Append(m.space, m.state.TrailEnd, b.Trail)
	}
	if m.state.Dirty != nil {
		defer m.logDirtyRows()()
	}
	if m.capturing() {
		m.reachTime(b.TimeUs, timeline, b.Change.Mutations)
	}
	for _, part := range b.Parts {
		if m.store(part); part.Capture != nil {
			m.keepChange(part, b.TimeUs)
		}
	}
	m.noteFollowedBranch(b, id)
	m.appendChange(b.Change)
	return b
}

// transactions is a leader's side of package txn, and the txn.Store of that.
type transactions struct {
	*txn.Participant
	home   *txn.Home
	leader *leader
}

// inheritTransactions must be called at the election, once the hidden changes have their latches again.
func (l *leader) inheritTransactions() {
	t := &l.txns
	t.leader = l
	t.Participant = txn.NewParticipant(l.term, t, l.ledger, &l.locks)
	t.home = txn.NewHome(l.term, l.id, l.timeline, t.Participant)
}

func (t *transactions) Begin(req *shard.Request, step *wire.TxnStep, guards []locks.Guard) txn.Work {
	return &branch{leader: t.leader, req: req, step: step, guards: guards}
}

func (t *transactions) Inherit(prepared *wire.TxnBranch) txn.Work {
	b := &branch{leader: t.leader, whole: newWrite(nil, nil)}
	b.whole.commit, b.whole.release = prepared.Change, func() {}
	return b
}

func (t *transactions) Serves() bool {
	l := t.leader
	return !l.closed() && !l.term.View().Table(l.table.Id).GetDropping()
}

func (t *transactions) Forget(ids []*wire.TxnID) {
	t.leader.proposeTxn(&wire.TxnCommand{Forget: ids}, func(any) { t.leader.definer.followCatalog() })
}

// proposeTxn leaves it to its caller to tell the forecast whether the command takes an LSN.
func (l *leader) proposeTxn(c *wire.TxnCommand, done func(any)) {
	c.Timeline = l.timeline
	l.encodeAndPropose(&wire.BaseCommand{Txn: c}, done)
	if len(c.Forget) == 0 {
		l.term.Hurry()
	}
}

// endsTransaction serves the requests that bring a transaction to its end, and reports whether this is one.
// Nothing may hold those back or refuse them, since a seal and a drop wait for that end.
func (l *leader) endsTransaction(req *shard.Request) bool {
	switch op := req.Op.(type) {
	case *wire.Request_TxnResolution:
		l.txns.Resolve(req, op.TxnResolution)
	case *wire.Request_TxnInquiry:
		l.txns.home.Inquire(req, op.TxnInquiry)
	default:
		return false
	}
	return true
}

// keysOfTransaction passes on the keys that a step, a transaction or a transactional get names at this shard.
func (l *leader) keysOfTransaction(req *shard.Request, found func(key []byte, _ error)) {
	ifOwned := func(key []byte, err error) {
		if err == nil && schema.RecordShard(l.table, key) == l.id {
			found(key, nil)
		}
	}
	for _, part := range req.GetTxnStep().GetParts() {
		found(part.Key, nil)
	}
	for _, w := range req.GetTransact().GetWrites() {
		if w.Table == l.table.Name && w.Op == api.WriteRequest_PUT {
			ifOwned(schema.WriteKey(l.table, w))
		} else if w.Table == l.table.Name {
			ifOwned(schema.ExactKey(l.table, w.Key))
		}
	}
	for _, get := range req.GetTransactGet().GetGets() {
		if get.Table == l.table.Name {
			ifOwned(schema.ExactKey(l.table, get.Key))
		}
	}
}

func (l *leader) delaysFetch(req *shard.Request, fetch *wire.Fetch) bool {
	again := func() { l.feeder.answerFetch(req, fetch, true) }
	return l.txns.DelaysFetch(req, []api.ShardID{req.From.Shard}, fetchPatience, again)
}

func (l *leader) delaysRefreshes(req *shard.Request, all *wire.Refreshes) bool {
	return l.txns.DelaysFetch(req, all.Shards, refreshPatience, func() { l.feeder.answerRefreshes(req, all) })
}

func showsAll([]byte) bool { return true }

// afterPrepared calls then once the branches that are prepared now have ended, and not with the result of a command.
func (l *leader) afterPrepared(req *shard.Request, then func()) {
	again := func() { l.afterPrepared(req, func() { l.term.After(0, then) }) }
	if !l.txns.DelaysRead(req, showsAll, again) {
		then()
	}
}

// readTrail answers with every transaction that any shard had shown before the request came.
func (l *leader) readTrail(req *shard.Request, from uint64) {
	l.afterPrepared(req, func() {
		page := trail.Rows(trailPrefix).Read(l.space, from)
		page.LeftBehindMs = l.state.TrailLeftBehindMs
		req.Reply(&wire.Reply{Result: &wire.Reply_Trail{Trail: page}})
	})
}

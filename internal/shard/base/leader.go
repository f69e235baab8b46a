package base

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/aggregate"
	"github.com/ledgerline/ledgerline/internal/shard/base/bulkwrite"
	"github.com/ledgerline/ledgerline/internal/shard/base/expiry"
	"github.com/ledgerline/ledgerline/internal/shard/base/locks"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// leader is one term's memory. It takes writes, and gives every other job to a part that has that job's state.
type leader struct {
	*machine
	cachedRecords
	resultFinder
	term      shard.Term
	electedAt time.Duration
	timeline  uint64 // the id of this leader's timeline, which is never 0

	locks    locks.Table
	forecast forecast
	// The attempts that are still placing intents, oldest first.
	undecided    []*write
	lastSequence uint64
	standing     standingMarks
	txns         transactions
	// No change after definedAt was made under an earlier definition.
	definedAt api.LSN

	feeder      feeder
	pusher      pusher
	lessor      lessor
	summarizer  summarizer
	invalidator invalidator
	spreader    spreader
	wakes       wakes

	reads       reads
	throttle    throttle
	fullDisks   fullDisks
	definer     definer
	parent      parent
	watchers    watchers
	retainer    retainer
	trimmer     trimmer
	purger      purger
	loader      loader
	expirer     expiry.Expirer
	aggregator  aggregate.Aggregator
	backfills   *backfills
	reconciling *reconciliation // nil unless an index may have changes that this shard has lost

	// sealing says that other shards have the records, by the log or by the view.
	sealing bool
	// filled lists the replicas that have all that this leader began with. For a child that is every row of its parents.
	filled func() []api.ReplicaID
	// These say that a command is on its way through the log: a new crash vector, the aging of results, or the start of the record of moves.
	resuming, aging, beginningMoves bool
	// beginningEra says that this crash vector begins an era.
	beginningEra bool
	// Requests that came before the table's definition, or that the reconciliation holds. Open requests bound it.
	early []*shard.Request

	// command is scratch for encoding a proposal.
	command []byte
}

func (m *machine) Lead(term shard.Term) shard.Leader {
	// After a restart the view may be older than the replica, and then cannot tell whether this is a child.
	if listed := term.View().Shard(m.id); m.table == nil && (listed == nil || listed.Child) {
		return newChild(m, term)
	}
	return newLeader(m, term)
}

func newLeader(m *machine, term shard.Term) *leader {
	l := &leader{
		machine: m, term: term, electedAt: term.Now(),
		cachedRecords: newCachedRecords(m, m.options.CacheBytes), resultFinder: newResultFinder(m, term),
		timeline: term.Rand().Uint64() | 1, sealing: m.sealed,
		filled: term.WatchCopies(), definedAt: m.state.Lsn,
	}
	l.reads = reads{cachedRecords: &l.cachedRecords, term: term, locks: &l.locks, send: l.replyOnceRevealed}
	l.standing = standingMarks{leader: l}
	l.feeder = feeder{leader: l, feeds: map[api.ShardID]*feed{}}
	l.pusher = pusher{leader: l}
	l.lessor = lessor{leader: l}
	l.summarizer = summarizer{leader: l}
	l.invalidator = invalidator{leader: l}
	l.spreader = spreader{leader: l, widths: map[api.BuildID]map[string]uint32{}}
	l.throttle = throttle{leader: l}
	l.fullDisks = fullDisks{leader: l, own: term.FullDisk()}
	l.wakes = wakes{leader: l, logEnd: m.state.LogEnd}
	l.definer = definer{leader: l}
	l.parent = parent{leader: l, paces: map[api.ShardID]pace{}}
	l.watchers = watchers{leader: l}
	l.retainer = retainer{leader: l}
	l.trimmer = trimmer{leader: l}
	l.purger = purger{leader: l}
	l.loader = loader{leader: l}
	l.backfills = newBackfills(l)
	l.expirer = expiry.New(term, l, m.options.Timers, m.options.CacheBytes)
	l.lessor.followExtensions()
	if m.state.Unreconciled {
		l.beginReconciling()
	}
	l.resumeIfRebooted()
	l.lessor.inheritLapses()
	l.invalidator.hideInherited()
	l.inheritTransactions()
	l.trimmer.schedule()
	l.definer.followCatalog()
	return l
}

func (l *leader) Serve(req *shard.Request) {
	switch {
	case req.GetInvalidated() != nil:
		l.invalidator.acknowledged(req.GetInvalidated())
		req.Reply(nil)
		return
	case l.table == nil:
		l.early = append(l.early, req)
		return
	case l.endsTransaction(req):
		return
	case l.table.Dropping && !l.outlastsDrop(req), l.sealing && !outlastsSeal(req):
		req.Fail(l.gone())
		return
	case l.table.Restoring && isClients(req) && !topology.ScansOffline(l.table, req.GetScan()):
		req.Fail(topology.BeingRestored(l.table))
		return
	case l.awaitsCheck(req):
		req.Fail(l.notChecked())
		return
	case l.askerMissesDemotion(req):
		req.Fail(api.Errorf(api.Error_UNAVAILABLE, "the cluster has been demoted, and the node of an index shard has yet to hear of that"))
		return
	case l.reconciling.holds(req):
		l.early = append(l.early, req)
		return
	}
	switch op := req.Op.(type) {
	case *wire.Request_Pull:
		l.parent.pull(req, op.Pull)
	case *wire.Request_Write:
		l.write(req, op.Write)
	case *wire.Request_Transact, *wire.Request_TransactGet:
		l.txns.home.Serve(req)
	case *wire.Request_TxnStep:
		l.txns.Step(req, op.TxnStep)
	case *wire.Request_Get, *wire.Request_Read, *wire.Request_Scan, *wire.Request_Query:
		l.serveRead(req)
	case *wire.Request_Fetch:
		l.feeder.fetch(req, op.Fetch)
	case *wire.Request_AwaitIntents, *wire.Request_AwaitOrListIntents:
		l.term.Barrier(req, func() { l.awaitIntents(req) })
	case *wire.Request_Permit:
		l.term.Barrier(req, func() { l.endPermits(req) })
	case *wire.Request_ListPending:
		l.listAttempts(req)
	case *wire.Request_Aggregate:
		l.aggregator.Add(l.term, req, op.Aggregate)
	case *wire.Request_Refreshes:
		l.term.Barrier(req, func() { l.feeder.answerRefreshes(req, op.Refreshes) })
	case *wire.Request_Expect:
		l.term.Barrier(req, func() { l.reads.expect(req, op.Expect) })
	case *wire.Request_Trail:
		l.term.Barrier(req, func() { l.readTrail(req, op.Trail.GetFrom()) })
	case *wire.Request_Repair:
		l.repair(req, op.Repair)
	case *wire.Request_Sample:
		l.sample(req, op.Sample)
	case *wire.Request_Changes:
		l.term.Barrier(req, func() { l.watchers.watch(req, op.Changes) })
	case *wire.Request_BulkWrite:
		bulkwrite.Serve(l.term, req, op.BulkWrite, l.Serve)
	case *wire.Request_Load:
		l.loader.serve(req, op.Load)
	default:
		req.Fail(api.Errorf(api.Error_INVALID, "shard %d is a base shard, and does not take this request", l.id))
	}
}

func (l *leader) Tick() {
	now := l.term.Now()
	l.fullDisks.own = l.term.FullDisk()
	l.pusher.sendAllGathered()
	l.lessor.followExtensions()
	l.resumeIfRebooted()
	if l.reconciling != nil {
		l.reconciling.tick()
	}
	l.definer.followCatalog()
	l.backfills.tick(now)
	l.trimmer.tick(now)
	l.throttle.forgetAbsent(now)
	l.throttle.giveTurns()
	l.sweep()
	l.invalidator.logRevealed(now)
	l.standing.endAbandonedMarks()
	l.invalidator.callForOverdue(now)
	l.lessor.logLapses(now)
	l.wakes.tick(now)
	l.expireIdempotencyRecords(now)
	l.purger.tick(now)
	l.expirer.Tick()
	l.watchers.tick(now)
	l.retainer.tick(now)
	if l.followed != nil && !l.followed.Tidy(now) {
		l.followed = nil
	}
}

func (l *leader) Report(r *wire.Report) {
	r.Base = &wire.BaseReport{TableVersion: l.table.GetVersion(), Rows: l.state.Rows, LogBytes: l.logBytes(), IdempotencyRecords: l.idempotencyRecords()}
	r.Base.Sealed = l.sealed
	if topology.ChildIn(l.term.View().Table(l.table.GetId()), l.id) != nil {
		r.Base.Filled = l.filled()
	}
	r.Base.CapturedBytes = l.state.Captured.GetBytes()
	r.Base.DirtyLogFull = l.state.Dirty == nil && topology.ParentIn(l.table, l.id) != nil
	if l.table.GetDropping() {
		taken := l.takenIDs()
		r.Base.TakenIds, r.Base.EarlyIds, r.Base.TakenCalls = taken.Spans, taken.EarlyIds, taken.TakenCalls
	}
	for _, s := range l.state.Scans {
		unindexable := wire.Listed(s.Unindexable, len(l.table.GetRanges()))
		report := &wire.ScanReport{Build: s.Build, Rows: s.Rows, Done: s.Done, Unindexable: unindexable}
		if m := s.Mistyped; m != nil && topology.Build(l.table, s.Build).GetState() == api.Index_BUILDING {
			report.Mistyped = &api.Mistyped{Count: m.Count, First: wire.Listed(m.First, len(l.table.Ranges))}
		}
		r.Base.Scans = append(r.Base.Scans, report)
	}
}

// propose logs any command but a write's commit. Done may be nil.
func (l *leader) propose(c *wire.BaseCommand, done func(any)) {
	l.forecast.others.proposed++
	defines := c.Define != nil
	l.encodeAndPropose(c, func(result any) {
		if l.forecast.others.applied++; defines {
			l.forecast.doubtAll()
		}
		if done != nil {
			done(result)
		}
	})
}

func (l *leader) encodeAndPropose(c *wire.BaseCommand, done func(any)) {
	if c.Commit != nil && l.timelineOf(l.state.Lsn) != l.timeline {
		c.Commit.Timeline = l.timeline
	}
	if capture := c.Commit.GetCapture(); capture != nil {
		capture.Timeline = l.newTimeline()
	}
	l.command = wire.Append(l.command[:0], c)
	l.term.Propose(l.command, done)
	l.command = wire.Emptied(l.command)
}

// serveEarly offers the waiting requests again. Those that must still wait come back.
func (l *leader) serveEarly() {
	early := l.early
	l.early = nil
	for _, req := range early {
		if !req.Answered() {
			l.Serve(req)
		}
	}
}

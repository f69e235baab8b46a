// Package query answers an index's queries: pages of an ordinary
// index, and lookups by a unique value. It changes nothing, and sees the entries through [Entries].
//
// It promises that a page reflects its tokens (P3), holds no row that has stopped matching (P4) and says
// how far behind it may be (P5), that a lookup is linearizable (P2), and that a build answers nothing before
// it is complete (P6). A row that the Entries do not trust is checked at its record's base shard.
//
//	query.go     the way of a query
//	plan.go      checking a query and its tokens
//	lookup.go    lookups by a unique value
//	scan.go      one bucket's rows, and checking them on read
//	reading.go   taking a page's entries at one moment
//	total.go     counting a range of any length
//	turns.go     making only a few long totals at a time
//	kept.go      the totals that an index keeps
//	entrants.go  counting a record in only one bucket of a spread value
//	whole.go     this shard's part in a scan of the whole index
//	departures.go  the rows that have just left for other values
//	walk.go      noticing the rows that move across a walk's cursor
//	large.go     reading pages of large records one at a time, with rests
//	costly.go    pages that wait for room to read at other shards
//	inner.go     pages with bounds or cursors, which give way to first pages
//	scatter.go   scatter-gather over the buckets of a spread value
//	coalesce.go  one answer for identical queries, and relays
//	standstill.go  queries at a leader that cannot commit
//	page.go      a page, and its forms on the wire
package query

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/freshness"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// catalogPause is how often a query looks whether its node has heard that the index is ready.
const catalogPause = 20 * time.Millisecond

// relocatePause is how long a read waits when its base shard has been split or merged, since its node may not have heard of that.
const relocatePause = 2 * time.Millisecond

// Entries is an index shard's content, as its leader can offer it to queries.
// Its owner must also tell [Server.NoteVisible] of every mutation.
type Entries interface {
	// Await calls read once Scan reflects some positions of the sources' logs, and Confirm sends a page once
	// that is safe. Between them they see to a barrier. If they cannot, they let the request fail.
	Await(req *shard.Request, positions []token.Position, read func())
	Confirm(req *shard.Request, reply *wire.Reply)
	// PositionsFor returns what the shard at some place among the build's must await, so that its entries reflect positions that were awaited here.
	PositionsFor(place int, awaited []token.Position) []token.Position
	// AwaitPresent calls done once Scan reflects all that the table has committed by now.
	AwaitPresent(req *shard.Request, done func())
	// NoteBasis must be called with whatever is read before its barrier. After that, WasLeased reports whether it was rightly trusted.
	NoteBasis(*shard.Basis)
	WasLeased(shard.Basis) bool
	// Scan visits the entries in [lo, hi), in the plan's direction. A trusted entry is known to match its record now.
	Scan(p *schema.Plan, lo, hi []byte, visit func(e state.Entry, trusted bool) bool)
	// Totals returns the kept tally of what Scan has of a value. After Settle, Scan has no entry that had stopped matching before.
	Totals(value []byte) schema.Tally
	Settle(req *shard.Request, done func())
	// Hidden returns the entries in [lo, hi) whose coming or going no page may show without a check of their records.
	Hidden(lo, hi []byte) []state.Entry
	// UnloggedMoves returns the moves within a value that Scan reflects and the state lacks. Flush calls done once it has them.
	UnloggedMoves(value []byte) []*wire.Move
	Flush(req *shard.Request, done func())
	// Trusts reports whether an entry that was just read is known to match its record now.
	Trusts(state.Entry) bool
	// Successor returns a later form of an entry that is not trusted, if that is known to match its record now.
	Successor(state.Entry) (_ state.Entry, known bool)
	// Width returns over how many buckets a value is spread. It is no further behind than Scan.
	Width(value []byte) int
	// Widest returns the greatest Width among some values.
	Widest(among func(value []byte) bool) int
	// Lag returns how far behind Scan may be.
	Lag() freshness.Lag
	// LacksLeases reports whether some rows are untrusted only until a source's lease is renewed.
	LacksLeases() bool
	// AwaitNewLease calls done if a record's source gets a lease that is asked for after this call.
	AwaitNewLease(req *shard.Request, record []byte, done func())
	// Expensive reports whether pages cost so much at present that identical queries should be coalesced.
	Expensive() bool
}

// Hotspots decides which values are read often enough to need relays.
type Hotspots interface {
	NoteReads(value []byte, queries int)
	Relays(value []byte) uint32
}

// Options must all be set.
type Options struct {
	// HotReads is how many queries a second get a value relays.
	HotReads int
	// MaxBucketRows bounds the rows that a spread value's other buckets are first asked for.
	MaxBucketRows int
	// MaxChecked is how many rows a page checks before it stops early.
	MaxChecked int
}

// Server answers the queries at one replica. It must not outlive the timers of its Env.
type Server struct {
	state *state.State
	env   shard.Replica
	// MayLack, unless nil, says of which unique values an unconfirmed shard may lack a holder. Otherwise that is all.
	MayLack func(value []byte) bool
	// DelaysDenial, unless nil, reports whether an earlier leader's grants may be missing, and then calls again once they are not.
	DelaysDenial func(req *shard.Request, again func()) bool
	// These are nil on a follower.
	term     shard.Term
	entries  Entries
	hotspots Hotspots
	options  Options

	windows windows
	// relays is how many the value has whose page was last relayed here.
	relays uint32
	large  map[uint64]*largeScans // by account
	// checks counts the reads that are under way for rows that are marked or have no lease. It leaves out those
	// from before the last tick, which only wait for a source that is down.
	checks, ticks int
	// queuedScans counts those that wait for the lane to have time.
	queuedScans int
	// innerLine is nil until a page has had to join it.
	innerLine *sched.Gate
	// totals holds the scans that are counting. See NoteVisible.
	totals []*scan
	// roundsInTurn counts the rounds that totals have made in their turns.
	roundsInTurn int
	watches      watches
	departures   departures
	spareRows    []state.Entry // see recycle
	// undecided has the unique values whose holders are not known, at a standstill.
	undecided map[string]bool
	// lacksGrants says that it may lack a holder of any value then, since a claim may have been granted early.
	lacksGrants bool
}

// NewLeader makes the Server of a leader's term. It is called with Serve.
func NewLeader(s *state.State, term shard.Term, entries Entries, hotspots Hotspots, options Options) *Server {
	return &Server{
		state: s, env: term, term: term, entries: entries, hotspots: hotspots, options: options,
		large: map[uint64]*largeScans{}, departures: departures{since: term.Now()},
		watches: watches{byID: map[uint64]*watch{}},
	}
}

// NewFollower makes the Server of a replica for the times when it does not lead. It is called with Read.
func NewFollower(s *state.State, env shard.Replica, options Options) *Server {
	return &Server{state: s, env: env, options: options}
}

// Serve answers a query from a client, from a relay, or from the first bucket of a spread value.
func (s *Server) Serve(req *shard.Request, q *api.QueryRequest) {
	catalog := s.env.View()
	if err := s.state.Refusal(catalog); err != nil {
		s.refuse(req, q, err)
		return
	}
	p, err := newPlan(s.state, catalog, q)
	if q.Total || q.LookBackMs > 0 {
		req.Attester = 0 // These go by more than one reading of the entries, so they keep their barriers.
	}
	switch {
	case err != nil:
		req.Fail(err)
	case p.laterTable:
		s.refuseLaterTable(req)
	case req.GetQuery() != nil && s.relayable(p):
		s.relay(req, q, p)
	case (p.Exact() || req.GetBucket().GetExact()) && !s.state.RecordsMoves():
		if !req.Answered() {
			s.env.After(catalogPause, func() { s.Serve(req, q) }) // The leader logs that as soon as it has heard of data format 6.
		}
	case req.GetBucket() != nil:
		s.serveBucket(req, p)
	case s.state.Index.Definition.Normalized && req.From.Shard == 0 && !s.state.IsFirstBucket(p.Value):
		s.redirect(req, q, p)
	case !s.state.IsFirstBucket(p.Value):
		req.Fail(api.Errorf(api.Error_INVALID, "the value does not belong to shard %d", s.state.ID))
	default:
		s.serveValue(req, q, p)
	}
}

// refuseLaterTable passes a barrier, which shows that this is not a leader which has merely missed its table's drop.
func (s *Server) refuseLaterTable(req *shard.Request) {
	s.term.Barrier(req, func() { req.Fail(cmp.Or(s.state.Refusal(s.env.View()), token.LostTable(s.state.Table.Name))) })
}

// redirect has a value's own shard answer a client's query. A Go client of data format 3 does not normalize text,
// so it sends a value that has a combining accent to the shard of another key.
func (s *Server) redirect(req *shard.Request, q *api.QueryRequest, p plan) {
	owner := schema.BucketShard(s.state.Index.Ranges, p.Value, 0)
	call := &wire.Request{Account: req.Account, Op: &wire.Request_Query{Query: q}}
	s.env.CallFor(req, owner, call, req.Deadline-s.env.Now(), func(reply *wire.Reply) {
		req.Reply(&wire.Reply{Error: reply.Error, Result: reply.Result})
	})
}

// Tick forgets the queued scans of requests that have ended, whose memory nobody is charged for any more.
func (s *Server) Tick() {
	s.checks, s.ticks = 0, s.ticks+1
	s.giveTurns()
	if s.innerLine != nil {
		s.innerLine.Tick()
	}
	s.dropLateWatches()
	if len(s.departures.all) > 0 {
		s.departures.trim(s.env.Now())
	}
}

// refuse answers a query to a shard that does not serve. If a wait here runs out the query is unavailable, since the index may be ready.
func (s *Server) refuse(req *shard.Request, q *api.QueryRequest, err *api.Error) {
	switch catalog := s.env.View(); {
	case req.GetQuery() != nil && !req.Answered() && s.state.HoldsUpBuild(catalog):
		// A refusal that is final spares the client a read of the catalog.
		s.term.Barrier(req, func() {
			if !s.state.HoldsUpBuild(s.env.View()) {
				s.Serve(req, q)
				return
			}
			err.Logged = true
			req.Fail(err)
		})
	case err.Code == api.Error_INDEX_NOT_READY && catalog.Version < req.CatalogVersion && !req.Answered():
		// The caller may have heard that the index is ready, and this node soon will.
		s.env.After(catalogPause, func() { s.Serve(req, q) })
	default:
		req.Fail(err)
	}
}

// Read answers a client's query on a follower, or returns false to leave it to the leader, as it does every refusal.
// It relays, and answers a lookup that finds its record. The rest needs a barrier.
func (s *Server) Read(req *shard.Request) bool {
	q := req.GetQuery()
	catalog := s.env.View()
	if q == nil || !s.state.Defined() || s.state.Refusal(catalog) != nil {
		return false
	}
	p, err := newPlan(s.state, catalog, q)
	switch {
	case err != nil, p.laterTable, p.LookBack > 0:
		return false
	case s.relayable(p):
		s.relay(req, q, p)
	case s.state.Unique():
		return s.state.Reflects(p.positions) && s.lookUpHit(req, p)
	default:
		return false
	}
	return true
}

// serveValue answers a query at its value's first bucket.
func (s *Server) serveValue(req *shard.Request, q *api.QueryRequest, p plan) {
	if p.LookBack > 0 {
		s.servePage(req, q, p)
		return
	}
	if s.state.Unique() {
		s.lookUp(req, p)
		return
	}
	s.hotspots.NoteReads(p.Value, max(int(req.GetRelay().GetQueries()), 1))
	width := s.entries.Width(p.Value)
	strained := s.entries.Expensive() || len(s.windows.atGate) > 0 || s.checks >= manyChecks || s.queuedScans >= manyQueuedScans
	// A total needs all of its own time, which a shared page may not have.
	// Queries with tokens share one only if they must, since each then waits for the others' writes.
	if p.Total || !strained && (width == 1 || len(p.positions) > 0 && s.hotspots.Relays(p.Value) == 0) {
		s.servePage(req, q, p)
		return
	}
	window := time.Duration(width) * windowPerBucket
	if req.GetRelay() != nil && len(p.positions) == 0 {
		window /= relayedDivisor
	}
	window = max(window, time.Duration(s.checks)*windowPerCheck, time.Duration(s.queuedScans-manyQueuedScans)*windowPerQueuedScan)
	if len(s.windows.atGate) > 0 {
		window = maxWindow
	}
	s.noteTokens(req, p, s.entries.Lag)
	how := atOwnShard
	if width > 1 {
		how = overBuckets
	}
	join := func() {
		s.windows.coalesce(s.env, asker{req, p}, q, window, how, func(req *shard.Request, p plan, _ int) {
			s.servePage(req, s.queryFor(req, p), p)
		})
	}
	if len(p.positions) == 0 {
		join()
	} else {
		s.entries.Await(req, p.positions, join)
	}
}

// await is Entries.Await for all that a query must reflect.
func (s *Server) await(req *shard.Request, p plan, read func()) {
	if !p.Consistent {
		s.entries.Await(req, p.positions, read)
		return
	}
	s.entries.AwaitPresent(req, func() { s.entries.Await(req, p.positions, read) })
}

func (s *Server) servePage(req *shard.Request, q *api.QueryRequest, p plan) {
	s.await(req, p, func() {
		if s.mustLineUp(p) {
			s.lineUp(req, p, func(p plan) { s.makePage(req, q, p) })
		} else {
			s.makePage(req, q, p)
		}
	})
}

func (s *Server) makePage(req *shard.Request, q *api.QueryRequest, p plan) {
	width := s.entries.Width(p.Value)
	s.scatterGather(req, q, p, width, func(whole page) {
		if s.entries.Width(p.Value) > width { // The page's lag may be from after that was learned.
			s.servePage(req, q, p)
			return
		}
		s.answerPage(req, p, whole)
	})
}

func (s *Server) answerPage(req *shard.Request, p plan, whole page) {
	var refusal *api.Error
	if whole.stamp, refusal = s.stampOf(whole, p); refusal != nil {
		// A leader that has been replaced lacks its successor's moves, and would take that one's cursors for crossed.
		s.term.Barrier(req, func() { req.Fail(refusal) })
		return
	}
	answer, err := s.answerOf(whole, p.Plan)
	if err != nil {
		req.Fail(shard.AsError(err))
		return
	}
	answer.Relays = s.hotspots.Relays(p.Value)
	s.recycle(whole)
	reply := &answer.reply
	if answer.Cursor == "" && answer.PreviousCursor == "" {
		s.entries.Confirm(req, reply)
	} else {
		s.confirmCursor(req, p, reply)
	}
}

// serveBucket answers with this shard's part of a spread value's page.
func (s *Server) serveBucket(req *shard.Request, p plan) {
	p.pageBytes = min(max(int(req.GetBucket().Bytes), 1), p.pageBytes)
	p.roundBytes, p.salt = max(p.pageBytes, sharedRoundBytes), req.GetBucket().Salt
	p.movesPassed = req.GetBucket().MovesPassed
	s.await(req, p, func() {
		s.readBucket(req, p, req.GetBucket(), func(part page) {
			reply := &wire.Reply{Result: &wire.Reply_Bucket{Bucket: part.asBucket(p)}}
			s.recycle(part)
			s.confirmCursor(req, p, reply)
		})
	})
}

// readBucket makes this shard's part of a page or a total. The part is nil unless the value is spread.
func (s *Server) readBucket(req *shard.Request, p plan, part *wire.Bucket, done func(page)) {
	switch {
	case !p.Total || p.salt != 0:
		s.scanBucket(req, p, done)
	case part.GetOpens():
		s.openWatch(req, p, done)
	case part.GetWatch() != 0:
		s.countWatched(req, p, part.Watch, done)
	default:
		s.countBucket(req, p, done)
	}
}

// readRecords reads the first of some records, and those after it that are at the same base shard, as many as that sends.
// If it cannot, the query fails: a row is never left out for being hard to check.
func (s *Server) readRecords(req *shard.Request, p plan, read *wire.Read, done func(*wire.ReadReply)) {
	s.readRecordsBy(s.state.Table, req, p, read, done)
}

// readRecordsBy goes by some version of the table's ranges. A shard that has been split or merged refuses, and then the catalog's are tried.
func (s *Server) readRecordsBy(table *api.Table, req *shard.Request, p plan, read *wire.Read, done func(*wire.ReadReply)) {
	to := schema.RecordShard(table, read.Keys[0])
	here := &wire.Read{Keys: read.Keys, Build: read.Build, RecordBytes: read.RecordBytes}
	here.Yields = version.Has(s.env.View().Format, version.HeldReads)
	if n := slices.IndexFunc(read.Keys, func(key []byte) bool { return schema.RecordShard(table, key) != to }); n > 0 {
		here.Keys = read.Keys[:n]
	}
	s.nameWrites(here, p, to)
	relocate := func() {
		switch listed := s.env.View().Table(table.Id); {
		case req.Answered():
		case listed == nil || listed.Dropping: // SHARD_GONE would be taken to be said of this shard.
			req.Fail(api.Errorf(api.Error_UNAVAILABLE, "table %q has been dropped", table.Name))
		case s.env.Now() >= req.Deadline:
			req.Fail(api.Errorf(api.Error_UNAVAILABLE, "shard %d has been split or merged, and its children have yet to answer; try again", to))
		default:
			s.readRecordsBy(listed, req, p, read, done)
		}
	}
	s.readAt(req, p, to, here, func() { s.env.After(relocatePause, relocate) }, done)
}

// readAt sends a read to one base shard. It calls gone if that has been split, merged or dropped.
func (s *Server) readAt(req *shard.Request, p plan, to api.ShardID, read *wire.Read, gone func(), done func(*wire.ReadReply)) {
	if s.env.View().Shard(to) == nil {
		gone()
		return
	}
	call := &wire.Request{Account: req.Account, Op: &wire.Request_Read{Read: read}}
	check := 0
	if !p.Whole && !p.Filtered() && !s.state.Index.Definition.CheckOnRead {
		check = 1
	}
	s.checks += check
	tick := s.ticks
	s.env.CallFor(req, to, call, req.Deadline-s.env.Now(), func(reply *wire.Reply) {
		if tick == s.ticks {
			s.checks -= check
		}
		switch {
		case reply.Error.GetCode() == api.Error_SHARD_GONE:
			gone()
		case reply.Error != nil && p.hedges:
		case reply.Error != nil:
			req.Fail(reply.Error)
		case reply.GetRead().GetHeld():
			if !req.Answered() {
				again := read.CloneVT()
				again.Yields, again.Waits = false, true
				s.readAt(req, p, to, again, gone, done)
			}
		case req.Reserve(s.env.Rand(), reply.SizeVT()):
			// To look into a record of many fields takes far longer than to fetch it.
			s.env.Share(req, func() {
				if !req.Answered() {
					done(reply.GetRead())
				}
			})
		}
	})
}

// entryOf returns what has become of an entry, given its record as just read. Version 0 says that the record is absent.
func (s *Server) entryOf(doc []byte, version api.LSN, was state.Entry) (schema.Entry, bool) {
	if version == 0 {
		return schema.Entry{}, false
	}
	return s.state.Schema.Current(doc, was.Key, was.RecordAt)
}

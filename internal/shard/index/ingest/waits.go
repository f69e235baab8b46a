package ingest

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/freshness"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/sys/fifo"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A wait whose request has been answered is dropped at the next tick, so open requests bound all the lists here.

// wait is one caller's wait for any number of sources.
type wait struct {
	req *shard.Request // nil if the caller waits for as long as it takes
	// admitted says that a catch-up ends once the changes are admitted, which in a unique index is before they are visible.
	admitted bool
	sources  int // how many it still waits for
	done     func()
}

func (w *wait) abandoned() bool { return w.req != nil && w.req.Answered() }

func (w *wait) arrive() {
	w.sources--
	if w.sources == 0 && !w.abandoned() {
		w.done()
	}
}

// waiter waits for one source's LSN.
type waiter struct {
	lsn api.LSN
	// fetchesSent is the Ingester's, as of when the waiter came.
	fetchesSent uint64
	*wait
}

func compareLSN(w waiter, lsn api.LSN) int {
	if w.lsn < lsn {
		return -1
	}
	return 1
}

// catchUp waits for all that one source had committed at some time.
type catchUp struct {
	since time.Duration
	*wait
}

// flush waits until the count of batches that have left the queue reaches its own.
type flush struct {
	batches uint64
	*wait
}

// Await calls done once the visible entries reflect some tokens' positions, which are in the order of their shards.
// The request may be answered first, and is refused if a position is of no write that its source has.
func (in *Ingester) Await(req *shard.Request, positions []token.Position, done func()) {
	if len(positions) == 0 {
		if !req.Answered() {
			done()
		}
		return
	}
	req.Timeline.Await(shard.AwaitsIndex, in.term)
	in.patient, in.impatientUntil = false, in.queue.tickedAt+impatientFor
	if i := slices.IndexFunc(positions, in.unaccounted); i >= 0 {
		in.account(req, positions[i], in.term.Now(), func() { in.Await(req, positions, done) })
		return
	}
	w := &wait{req: req, sources: 1, done: func() { in.checkEras(req, positions, done) }}
	var highest api.LSN
	for i, at := range positions {
		if highest = max(highest, at.LSN); i+1 == len(positions) || positions[i+1].Shard != at.Shard {
			if s := in.sourceAt(at.Shard); s != nil {
				in.awaitLSN(s, highest, w)
			}
			highest = 0
		}
	}
	in.start(w)
}

// AwaitLSN calls done once the visible entries reflect a source up to an LSN, whatever its era.
func (in *Ingester) AwaitLSN(req *shard.Request, source api.ShardID, lsn api.LSN, done func()) {
	if source != 0 && in.sourceAt(source) == nil && in.state.Ancestor(source) == nil {
		req.Late = in.notCurrent
		in.AfterCutover(req, func() { in.AwaitLSN(req, source, lsn, done) })
		return
	}
	w := &wait{req: req, sources: 1, done: done}
	if s := in.sourceAt(source); s != nil {
		in.awaitLSN(s, lsn, w)
	}
	in.start(w)
}

// sourceAt returns nil if the shard is not a source.
func (in *Ingester) sourceAt(id api.ShardID) *source {
	position, isSource := in.state.Source(id)
	if !isSource {
		return nil
	}
	return in.sources[position]
}

// start lets a request's wait end, once all its sources have been added.
func (in *Ingester) start(w *wait) {
	if w.sources > 1 {
		w.req.Late = in.notCurrent
	}
	w.arrive()
}

// checkEras calls done if each of some visible positions is in the era that it names. If one is not, then either its write is
// lost or this shard's changes are. Only the source knows which, and in the second case it never lets the shard catch up.
func (in *Ingester) checkEras(req *shard.Request, positions []token.Position, done func()) {
	for _, at := range positions {
		if in.unaccounted(at) { // Its shard has been split or merged during the wait.
			in.Await(req, positions, done)
			return
		}
		if s := in.sourceAt(at.Shard); s != nil && wire.ShardEraOf(s.eras, at.LSN) != at.Era {
			w := &wait{req: req, sources: 2, done: func() { req.Fail(token.NoSuchWrite(s.shard)) }}
			in.awaitPresent(s, w)
			in.start(w)
			return
		}
	}
	done()
}

func (in *Ingester) notCurrent() *api.Error {
	return freshness.NotCurrent(in.state.Index.Name, in.Lag(), in.term.Rand())
}

// awaitLSN adds a source's LSN to a wait, unless it is visible already.
func (in *Ingester) awaitLSN(s *source, lsn api.LSN, w *wait) {
	if lsn <= s.visibleThrough() {
		return
	}
	s.stir()
	w.sources++
	at, _ := slices.BinarySearchFunc(s.waiters, lsn, compareLSN)
	s.waiters = slices.Insert(s.waiters, at, waiter{lsn, in.fetchesSent, w})
	in.fetchIfNeeded(s)
}

// CatchUp calls done once the visible entries reflect all that some holders' shards have committed by now.
// If there is a request, the wait ends when that is answered.
func (in *Ingester) CatchUp(req *shard.Request, holders []state.Holder, done func()) {
	in.catchUp(holders, &wait{req: req, sources: len(holders), done: done})
}

// CatchUpUnlogged is CatchUp for a caller that goes by HasEntry, and so need not wait for this shard's log.
func (in *Ingester) CatchUpUnlogged(req *shard.Request, holders []state.Holder, done func()) {
	in.catchUp(holders, &wait{req: req, sources: len(holders), admitted: true, done: done})
}

func (in *Ingester) catchUp(holders []state.Holder, w *wait) {
	for _, h := range holders {
		in.awaitPresent(in.sources[in.state.SourceOf(h.RecordKey())], w)
	}
}

// CatchUpWithAll calls done once the visible entries reflect all that every source has committed by now.
func (in *Ingester) CatchUpWithAll(done func()) {
	w := &wait{sources: len(in.sources), done: done}
	for _, s := range in.sources {
		in.awaitPresent(s, w)
	}
}

// CatchUpWith does the same for one source. Done is never called if the shard is no longer a source.
func (in *Ingester) CatchUpWith(source api.ShardID, done func()) {
	if s := in.sourceAt(source); s != nil {
		in.awaitPresent(s, &wait{sources: 1, done: done})
	}
}

// CatchUpTo is like CatchUpWith, but awaits only the changes up to an LSN.
func (in *Ingester) CatchUpTo(source api.ShardID, lsn api.LSN, done func()) {
	if s := in.sourceAt(source); s != nil {
		w := &wait{sources: 1, done: done}
		in.awaitLSN(s, lsn, w)
		w.arrive()
	}
}

func (in *Ingester) awaitPresent(s *source, w *wait) {
	s.stir()
	s.catchUps = append(s.catchUps, catchUp{in.term.Now(), w})
	// Only a fetch that is sent at a later reading of the clock is known to have been sent after this call.
	in.term.After(time.Microsecond, func() { in.fetchIfNeeded(s) })
}

// Flush calls done once all that is visible now has been applied, and so is in the log for every replica.
func (in *Ingester) Flush(req *shard.Request, done func()) {
	in.flushes = append(in.flushes, flush{in.queue.left + uint64(in.queue.admitted), &wait{req: req, sources: 1, done: done}})
	in.proposeAdmitted()
	in.endFlushes()
}

func (in *Ingester) endFlushes() {
	for len(in.flushes) > 0 && in.flushes[0].batches <= in.queue.left {
		f := fifo.Pop(&in.flushes)
		f.arrive()
	}
}

func (in *Ingester) dropAbandonedFlushes() {
	in.flushes = slices.DeleteFunc(in.flushes, flush.abandoned)
}

func (s *source) dropAbandonedWaits() {
	if len(s.waiters)+len(s.catchUps) > 0 {
		s.waiters = slices.DeleteFunc(s.waiters, waiter.abandoned)
		s.catchUps = slices.DeleteFunc(s.catchUps, catchUp.abandoned)
	}
}

// advance notes that a source's changes are visible up to an LSN, and wakes whoever waited for that.
func (in *Ingester) advance(s *source, lsn api.LSN, fetched *fetchTime) {
	s.visible = max(s.visible, lsn)
	if fetched != nil {
		in.prove(s, fetched)
	}
	for len(s.waiters) > 0 && s.waiters[0].lsn <= s.visible {
		w := fifo.Pop(&s.waiters)
		w.arrive()
	}
	for len(s.catchUps) > 0 && s.catchUps[0].since < s.proven.current.Monotonic {
		c := fifo.Pop(&s.catchUps)
		c.arrive()
	}
	if len(s.catchUps) > 0 {
		in.term.After(time.Microsecond, func() { in.fetchIfNeeded(s) })
	}
}

// endUnloggedCatchUps is told that the answer to a fetch has been admitted.
func (in *Ingester) endUnloggedCatchUps(s *source, fetched *fetchTime) {
	var ended []*wait
	s.catchUps = slices.DeleteFunc(s.catchUps, func(c catchUp) bool {
		ends := c.admitted && c.since < fetched.sent.Monotonic
		if ends {
			ended = append(ended, c.wait)
		}
		return ends
	})
	for _, w := range ended {
		w.arrive()
	}
}

// mayFetchForCatchUps leaves a source alone while changes of it are queued, since those may bring the answer.
// But a wait that they would have ended on admission needs another fetch, unless that would add to a backlog.
func (in *Ingester) mayFetchForCatchUps(s *source) bool {
	now, q := in.term.Now(), &in.queue
	mayOvertake := s.inStep && q.admitted == len(q.batches) && q.hasRoom()
	return slices.ContainsFunc(s.catchUps, func(c catchUp) bool { return c.since < now && (s.queued == 0 || c.admitted && mayOvertake) })
}

// refuteWaits fails the waits for LSNs beyond the source's last, which its leader gave after a barrier, in answer
// to the fetch of that number. A real token's write had committed before its query came, so any leader that has passed
// a barrier since then has it. About a waiter that came after the fetch was sent, the answer proves nothing.
func (s *source) refuteWaits(last api.LSN, fetch uint64) {
	s.waiters = slices.DeleteFunc(s.waiters, func(w waiter) bool {
		refuted := w.lsn > last && w.fetchesSent < fetch
		if refuted && w.req != nil {
			w.req.Fail(token.NoSuchWrite(s.shard))
		}
		return refuted
	})
}

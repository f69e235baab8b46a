package index

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// The intake drops feeds beyond so many bytes, and they are fetched again later.
	maxIntakeBytes = 32 << 20
	// A source that is behind is fetched from only while the intake is nearly
	// empty, so that catching up never looks like overload.
	roomBytes = 256 << 10
	// A shard further behind than this is recovering from an outage. Holding
	// writes back would not make it current, so it asks for no such thing.
	healthyLag = 2 * time.Second
	// A shard whose log has not moved for this long is out of service, not overloaded.
	stalledAfter = 3 * shard.TickInterval
	// Pieces are logged at the next tick, or when so many have gathered.
	logPieces = 64
	// Queries see at most about so many effects that are not yet applied.
	maxTakenEffects = 2048
	// So few changes are no backlog, however slow the machine has just been.
	fewMutations = 32
)

// intake is the queue of feeds between the network and the log, in order of
// arrival. How long they stay in it is the backlog that sources are told of.
type intake struct {
	// The first `taken` pieces are past the shard's limits, and the first
	// `proposed` of those are on their way into the log.
	pending         []*piece
	proposed, taken int
	takenEffects    int
	bytes           int
	mutations       int
	allowed         float64 // under Options.MaxChangesPerSecond
	drained         int     // mutations applied since the last tick
	rate            float64 // mutations a second, while there was a queue
	tickedAt        time.Duration
	movedAt         time.Duration // the last tick that saw the log move, or nothing wait for it
	backlog         time.Duration
}

type piece struct {
	source  *source
	feed    *wire.Feed
	proof   *stamp
	logged  bool // false if it has nothing to log, and only keeps its place in line
	size    int
	arrived time.Duration
}

func (in *intake) full() bool { return in.bytes > maxIntakeBytes }
func (in *intake) hasRoom() bool {
	return in.bytes < roomBytes && in.backlog < urgentInterval || len(in.pending) == 0
}

func (x *indexer) enqueue(s *source, feed *wire.Feed, proof *stamp, logged bool) {
	if !logged && s.queued == 0 {
		x.endMarks(s, feed)
		x.reach(s, feed.Through, proof)
		return
	}
	if logged {
		s.proposed = feed.Through
	}
	p := &piece{source: s, feed: feed, proof: proof, logged: logged, size: feed.SizeVT(), arrived: x.term.Now()}
	x.pending, x.bytes, x.mutations = append(x.pending, p), x.bytes+p.size, x.mutations+len(feed.Mutations)
	s.queued++
	x.takeIn()
}

// takeIn takes as many pieces as the shard may.
func (x *indexer) takeIn() {
	for x.taken < len(x.pending) && x.takenEffects < maxTakenEffects && (x.options.MaxChangesPerSecond == 0 || x.allowed > 0) {
		p := x.pending[x.taken]
		x.taken++
		x.takenEffects += len(p.feed.Mutations)
		x.allowed -= float64(len(p.feed.Mutations))
		if !x.unique() {
			x.show(p)
		}
	}
	if x.unique() || x.taken-x.proposed >= logPieces || x.taken < len(x.pending) {
		x.logTaken()
	}
}

func (x *indexer) logTaken() {
	for ; x.proposed < x.taken; x.proposed++ {
		if p := x.pending[x.proposed]; p.logged {
			x.propose(&wire.IndexCommand{Source: uint32(p.source.position), Feed: p.feed}, x.applied)
		}
	}
	x.popUnlogged()
}

func (x *indexer) applied(followedOn any) {
	if !followedOn.(bool) {
		panic("a feed that this leader put in order left a gap")
	}
	x.pop()
	x.popUnlogged()
	if x.taken < len(x.pending) {
		x.takeIn()
	}
}

func (x *indexer) popUnlogged() {
	for x.proposed > 0 && !x.pending[0].logged {
		x.pop()
	}
}

func (x *indexer) pop() {
	p, mutations := x.pending[0], len(x.pending[0].feed.Mutations)
	x.pending[0], x.pending = nil, x.pending[1:]
	x.proposed--
	x.taken--
	x.movedAt = x.tickedAt
	x.bytes, x.mutations, x.takenEffects, x.drained = x.bytes-p.size, x.mutations-mutations, x.takenEffects-mutations, x.drained+mutations
	if x.unique() {
		x.show(p)
	} else if !p.source.inStep {
		x.chase(p.source)
	}
}

// noteMore keeps track of a backlog that waits at the source instead of here.
func (x *indexer) noteMore(s *source, more bool) {
	now := x.term.Now()
	if !more {
		s.behindSince = 0
		return
	}
	s.inStep = false
	if s.behindSince == 0 && s.current.at != never && now-s.current.at < healthyLag {
		s.behindSince = now
	}
}

// tickIntake estimates how long a change that arrives now would wait.
func (x *indexer) tickIntake(now time.Duration) {
	elapsed := min(now-x.tickedAt, 4*shard.TickInterval).Seconds()
	limit := float64(x.options.MaxChangesPerSecond)
	x.allowed = min(x.allowed+limit*elapsed, 2*limit*shard.TickInterval.Seconds())
	if x.proposed == 0 {
		x.movedAt = now
	}
	x.takeIn()
	x.logTaken()

	x.backlog = 0
	if now-x.movedAt > stalledAfter {
		x.skipStall(now)
		return
	}
	if x.mutations > fewMutations {
		x.backlog = max(now-x.pending[0].arrived-shard.TickInterval, 0) // The first tick is spent on purpose.
	}
	if x.backlog < shard.TickInterval || elapsed == 0 {
		x.rate = 0
	} else if rate := float64(x.drained) / elapsed; x.rate == 0 {
		x.rate = rate
	} else {
		x.rate += (rate - x.rate) / 4
	}
	if x.backlog > urgentInterval && x.rate > 0 {
		x.backlog = time.Duration(float64(x.mutations) / x.rate * float64(time.Second))
	}
	for _, s := range x.feeds {
		if s.behindSince != 0 && now-s.behindSince < 2*healthyLag && s.queued > 0 {
			x.backlog = max(x.backlog, now-s.behindSince)
		}
	}
	x.tickedAt, x.drained = now, 0
}

// skipStall keeps the time since the last tick out of the backlog. A leader that
// has lost its majority must not hold writes back, neither then nor afterwards.
func (x *indexer) skipStall(now time.Duration) {
	stalled := now - x.tickedAt
	for _, p := range x.pending {
		p.arrived = min(p.arrived+stalled, now)
	}
	for _, s := range x.feeds {
		s.behindSince = 0
	}
	x.tickedAt, x.rate = now, 0
}

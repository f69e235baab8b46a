// Package usage measures for whom a lane works: for which callers, record keys and indexed values.
//
// It counts the time that shards work on a request, and not the time that the request waits. So those who queue behind
// a costly caller do not seem costly themselves. Its memory is bounded, and once it is warm it allocates nothing.
// docs/finding-load.md says what a ranking covers.
//
//	meter.go    timing the work, and choosing the pieces that are recorded
//	subject.go  what a request is about
//	sketch.go   keeping the heaviest of many
//	report.go   the last seconds as rows, and the sum of several lanes or nodes
//	waits.go    apart from all that: how long each table's requests take, and the slowest
package usage

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// A report covers the present period and those before it, which is 4 to 6 s.
	periodLength = 2 * time.Second
	periods      = 3

	// A piece of work that takes this long is always recorded, which adds under 1% to it.
	longPiece = 250 * time.Microsecond
	// Of the shorter ones, one in n is recorded and counts n times. Each period begins with n = 1, and n grows by one
	// for so many samples. So a quiet lane is measured exactly, and the samples grow only as the root of the load.
	samplesPerStep = 8

	// DefaultSlowAfter is four times what a write should take at worst.
	DefaultSlowAfter = 100 * time.Millisecond
)

// Clock must be safe for concurrent use.
type Clock interface{ Now() time.Duration }

// Meter belongs to one lane. Only Report, SumWaits and TakeSlow may be called from elsewhere.
type Meter struct {
	// SlowAfter is how long a slow call takes. It may be changed until the lane runs.
	SlowAfter time.Duration

	clock Clock
	view  func() *topology.View

	// running is the request that is being worked on, or nil. Work for others has taken nested of its time so far.
	running *shard.Request
	nested  time.Duration
	// answer is set if that request has been answered meanwhile.
	answer answer
	// chance is not the lane's, so that measuring changes nothing in a simulation.
	chance  rand.PCG
	samples uint64
	// samplesUntil is when the period of those samples ends.
	samplesUntil time.Duration
	subjects     subjects

	recorded struct {
		sync.Mutex
		periods [periods]*period
	}
	tables struct {
		sync.Mutex
		byID map[api.TableID]*Watchers
	}
}

type period struct {
	began time.Duration
	// by has a sketch for each api.TopRequest_By.
	by     [3]sketch
	tables map[api.TableID]tally
}

// NewMeter returns a meter that takes next to no memory until it has work to record.
func NewMeter(clock Clock, view func() *topology.View) *Meter {
	m := &Meter{SlowAfter: DefaultSlowAfter, clock: clock, view: view}
	m.tables.byID = map[api.TableID]*Watchers{}
	return m
}

// Serve runs the first piece of a shard's work on a request, and counts the call.
func (m *Meter) Serve(id api.ShardID, req *shard.Request, work func()) { m.run(id, req, true, work) }

// Resume runs a later piece.
func (m *Meter) Resume(id api.ShardID, req *shard.Request, work func()) { m.run(id, req, false, work) }

// Add counts a piece that has run off the lane.
func (m *Meter) Add(id api.ShardID, req *wire.Request, took time.Duration) {
	if req.Operation() != "" {
		m.sample(piece{shard: id, req: req, took: took}, m.clock.Now())
	}
}

// Running returns the request that the lane is working on, or nil.
func (m *Meter) Running() *wire.Request {
	if m.running == nil {
		return nil
	}
	return m.running.Request
}

// piece is a stretch of work on one request.
type piece struct {
	shard api.ShardID
	req   *wire.Request
	took  time.Duration
	first bool
}

func (m *Meter) run(id api.ShardID, req *shard.Request, first bool, work func()) {
	if req == m.running || req.Operation() == "" {
		work()
		return
	}
	outer, outerNested, outerAnswer := m.running, m.nested, m.answer
	m.running, m.nested, m.answer = req, 0, answer{}
	body, began := req.Request, m.clock.Now()
	req.Timeline.BeginWork(began)
	work()
	now := m.clock.Now()
	req.Timeline.EndWork(now)
	if m.answer.watcher != nil {
		m.answer.count(req)
	}
	m.sample(piece{id, body, now - began - m.nested, first}, now)
	m.running, m.nested, m.answer = outer, outerNested+now-began, outerAnswer
}

func (m *Meter) sample(p piece, now time.Duration) {
	// A count or a scan may begin with a short piece. They are too few to be counted well by samples.
	if p.took >= longPiece || p.first && (p.req.GetQuery().GetCount() || p.req.GetScan() != nil) {
		m.record(p, 1, now)
		return
	}
	if now >= m.samplesUntil {
		m.samples, m.samplesUntil = 0, now.Truncate(periodLength)+periodLength
	}
	n := 1 + m.samples/samplesPerStep
	if draw := m.chance.Uint64() >> 32; draw*n < 1<<32 {
		m.samples++
		m.record(p, int(n), now)
	}
}

// record counts a piece so many times.
func (m *Meter) record(p piece, times int, now time.Duration) {
	view := m.view()
	at, known := placeOf(view, p.shard, p.req)
	if !known {
		return
	}
	m.recorded.Lock()
	defer m.recorded.Unlock()
	present := m.periodAt(now)

	cost := tally{time: p.took * time.Duration(times), longest: p.took}
	if p.first {
		cost.calls = times * p.req.Calls()
	}
	present.tables[at.table.Id] = present.tables[at.table.Id].plus(cost)
	caller := subject{table: at.table.Id, index: at.index.GetName(), operation: p.req.Operation(), account: p.req.Account}
	present.by[api.TopRequest_CALLER].add(caller, p.req.Account, cost)

	if q := p.req.AnyQuery(); q != nil {
		if value, ok := m.subjects.value(view, at, q); ok {
			present.by[api.TopRequest_VALUE].add(value, p.req.Account, cost)
		}
		return
	}
	// Nothing tells which of a request's records took the time, so each gets an equal part.
	parts := countParts(p)
	for i := range parts {
		if key, ok := m.subjects.key(view, at.table, p.req, i); ok {
			present.by[api.TopRequest_KEY].add(key, p.req.Account, cost.part(parts))
		}
	}
}

func (m *Meter) periodAt(now time.Duration) *period {
	place, began := &m.recorded.periods[now/periodLength%periods], now.Truncate(periodLength)
	if *place == nil {
		*place = &period{began: began, tables: map[api.TableID]tally{}}
	}
	p := *place
	if p.began != began {
		p.began = began
		clear(p.tables)
		for i := range p.by {
			p.by[i].reset()
		}
	}
	return p
}

// tally is what something has cost.
type tally struct {
	time time.Duration
	// longest is the longest single piece in that time.
	longest time.Duration
	calls   int
}

func (t tally) plus(more tally) tally {
	return tally{t.time + more.time, max(t.longest, more.longest), t.calls + more.calls}
}

func (t tally) part(of int) tally {
	return tally{t.time / time.Duration(of), t.longest / time.Duration(of), t.calls / of}
}

// steadyTime lets no single piece count for more than all the others. The clock runs on while a thread is off its
// CPU, so one get that was held up for 20 ms would otherwise outrank a key that is read 1,000 times a second.
func (t tally) steadyTime() time.Duration {
	others := t.time - t.longest
	return others + min(t.longest, max(others, longPiece))
}

package usage

import (
	"github.com/ledgerline/ledgerline/internal/sys/ftrace"
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Operations are those whose waits are counted. The others are bulk work, or wait on purpose.
var Operations = [...]string{"query", "write", "get", "scan", "transact", "transact_get"}

// Bounds are the upper ends of the buckets of Waits. They are few, since each table has them all.
var Bounds = [...]time.Duration{
	time.Millisecond, 3 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond, 100 * time.Millisecond, time.Second,
}

// Waits is how long one kind of request has taken so far.
type Waits struct {
	// Buckets has one more for those beyond the last bound.
	Buckets [len(Bounds) + 1]uint64
	Stages  [shard.Stages]time.Duration
}

// SlowCall is the slowest of some requests of one kind.
type SlowCall struct {
	Table     api.TableID
	Operation string
	Account   uint64
	Code      api.Error_Code
	Timeline  shard.Timeline
	// Count is how many were slow.
	Count int
}

// Watchers count the waits of one table on one lane. Its shards share them, so that they stay in the processor's caches.
type Watchers struct {
	// known is a version of the catalog that has the table.
	known uint64
	// Only the lane takes this lock often.
	mu   sync.Mutex
	byOp [len(Operations)]watcher
}

// watcher is the shard.Watcher of one kind of request.
type watcher struct {
	meter *Meter
	table *Watchers
	waits Waits
	slow  SlowCall
}

// WatchersOf returns those of a shard's table, or nil if it has none.
func (m *Meter) WatchersOf(id api.ShardID) *Watchers {
	view := m.view()
	table := view.Shard(id).GetTable()
	if table == 0 {
		return nil
	}
	m.tables.Lock()
	defer m.tables.Unlock()
	if m.tables.byID[table] == nil {
		all := &Watchers{known: view.Version}
		for op := range all.byOp {
			all.byOp[op] = watcher{meter: m, table: all}
		}
		m.tables.byID[table] = all
	}
	return m.tables.byID[table]
}

// Watch has a client's request counted once it is answered.
func (t *Watchers) Watch(id api.ShardID, req *shard.Request) {
	if op := slices.Index(Operations[:], req.Operation()); t != nil && op >= 0 && !req.GetScan().GetBulk() {
		req.Watcher, req.Timeline.Shard = &t.byOp[op], id
	}
}

// Answered leaves a request that is being worked on to the end of that work, which reads the clock anyway.
func (w *watcher) Answered(req *shard.Request, reply *wire.Reply) {
	switch code := reply.GetError().GetCode(); {
	case code == api.Error_NOT_LEADER, code == api.Error_SHARD_GONE: // It is counted where it is served.
	case req == w.meter.running:
		w.meter.answer = answer{w, code}
	default:
		req.Timeline.Enter(shard.AwaitsOther, w.meter.clock.Now())
		answer{w, code}.count(req)
	}
}

type answer struct {
	*watcher
	code api.Error_Code
}

func (a answer) count(req *shard.Request) {
	took, bucket := req.Timeline.Total(), 0
	for bucket < len(Bounds) && took > Bounds[bucket] {
		bucket++
	}
	if ftrace.On && took > 4*time.Millisecond && req.GetQuery() != nil {
		var st [shard.Stages]int64
		for s := range shard.Stages {
			st[s] = req.Timeline.Spent(s).Microseconds()
		}
		ftrace.P("srv %d %d %v", req.Timeline.Shard, took.Microseconds(), st)
	}
	a.table.mu.Lock()
	defer a.table.mu.Unlock()
	a.waits.Buckets[bucket]++
	for stage := range shard.Stages {
		a.waits.Stages[stage] += req.Timeline.Spent(stage)
	}
	if took >= a.meter.SlowAfter {
		a.slow.add(SlowCall{Account: req.Account, Code: a.code, Timeline: req.Timeline, Count: 1})
	}
}

func (s *SlowCall) add(other SlowCall) {
	count := s.Count + other.Count
	if other.Timeline.Total() > s.Timeline.Total() {
		*s = other
	}
	s.Count = count
}

// eachTable visits the tables of some meters, each under its lock. It forgets those that have been dropped.
func eachTable(meters []*Meter, view *topology.View, visit func(*api.Table, *Watchers)) {
	for _, m := range meters {
		m.tables.Lock()
		maps.DeleteFunc(m.tables.byID, func(id api.TableID, t *Watchers) bool { return view.Table(id) == nil && view.Version >= t.known })
		tables := maps.Clone(m.tables.byID)
		m.tables.Unlock()
		for id, t := range tables {
			if table := view.Table(id); table != nil && !topology.Dropped(table) {
				t.mu.Lock()
				visit(table, t)
				t.mu.Unlock()
			}
		}
	}
}

// Kind is the requests of one operation on one table and its indexes.
type Kind struct{ Table, Operation string }

// SumWaits returns the waits of each kind of request that some lanes have answered.
func SumWaits(meters []*Meter, view *topology.View) map[Kind]Waits {
	sums := map[Kind]Waits{}
	eachTable(meters, view, func(table *api.Table, t *Watchers) {
		for op, w := range t.byOp {
			if kind := (Kind{table.Name, Operations[op]}); w.waits != (Waits{}) {
				sums[kind] = sums[kind].plus(w.waits)
			}
		}
	})
	return sums
}

func (w Waits) plus(more Waits) Waits {
	for i, n := range more.Buckets {
		w.Buckets[i] += n
	}
	for stage, spent := range more.Stages {
		w.Stages[stage] += spent
	}
	return w
}

// TakeSlow returns the slowest call of each kind since it was last called, the slowest first.
func TakeSlow(meters []*Meter, view *topology.View) []SlowCall {
	slowest := map[Kind]SlowCall{}
	eachTable(meters, view, func(table *api.Table, t *Watchers) {
		for op, name := range Operations {
			if kind, call := (Kind{table.Name, name}), t.byOp[op].slow; call.Count > 0 {
				call.Table, call.Operation = table.Id, name
				call.add(slowest[kind])
				slowest[kind], t.byOp[op].slow = call, SlowCall{}
			}
		}
	})
	return slices.SortedFunc(maps.Values(slowest), func(a, b SlowCall) int { return cmp.Compare(b.Timeline.Total(), a.Timeline.Total()) })
}

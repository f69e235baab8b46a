package index

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/peerclock"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/pebblekv"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// These benchmarks time what the three replicas of one index shard do on their lanes, without Raft and the network.
// Each request is decoded and each reply encoded, as the host would. Use -benchtime 50000x.

const (
	benchSources, benchReplicas, benchMerchants = 270, 3, 150

	benchID, firstSource api.ShardID = 2, 3
)

func BenchmarkChange(b *testing.B) {
	s := newBenchShard(b, false)
	for merchant := range benchMerchants {
		s.serve(s.query(merchant))
	}
	s.time(s.push)
}

func BenchmarkPage(b *testing.B) {
	s := newBenchShard(b, false)
	s.load(200 * benchMerchants)
	s.time(func(int) []byte { return s.query(s.rng.IntN(benchMerchants)) })
}

func BenchmarkFirstLogin(b *testing.B) {
	s := newBenchShard(b, true)
	s.load(b.N)
	order := s.rng.Perm(b.N)
	s.time(func(i int) []byte { return s.query(order[i]) })
}

func BenchmarkUnknownLogin(b *testing.B) {
	s := newBenchShard(b, true)
	s.load(b.N)
	s.time(func(i int) []byte { return s.query(b.N + i) })
}

// BenchmarkRefresh times half a second of a shard that is read now and then, with a stand-in for its sources' work.
func BenchmarkRefresh(b *testing.B) {
	s := newBenchShard(b, false)
	for b.Loop() {
		s.serve(s.query(0))
		for range 10 {
			s.now += shard.TickInterval
			s.leader.Tick()
			s.yield()
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*benchSources), "ns/source")
}

// benchShard is the term of a leader whose commands commit, and whose calls are answered, as soon as it yields.
type benchShard struct {
	shard.Term
	b        *testing.B
	rng      *rand.Rand
	now      time.Duration
	table    *api.Table
	schema   *schema.Index
	view     *topology.View
	engine   kv.Engine
	leader   shard.Leader
	machines []shard.Machine
	spaces   []kv.Space
	lsns     [benchSources]api.LSN
	log      []byte
	proposed []benchProposal
	later    []func()
}

type benchProposal struct {
	end  int
	done func(any)
}

func newBenchShard(b *testing.B, unique bool) *benchShard {
	engine, err := pebblekv.Open(pebblekv.Config{Dir: b.TempDir(), MemoryBytes: 512 << 20})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = engine.Close() })
	def := &api.IndexDefinition{Partition: []string{"value"}, Unique: unique}
	if !unique {
		def.Sort, def.Include = []string{"at"}, []string{"total"}
	}
	x := &api.Index{Build: 1, State: api.Index_READY, Definition: def, Ranges: []*api.Range{{Shard: benchID}}}
	table := &api.Table{Id: 1, Name: "t", Key: []string{"id"}, Version: 1, Indexes: []*api.Index{x}}
	shards := []*api.Shard{{Id: benchID, Table: 1, Build: 1, Kind: api.Shard_INDEX, Members: []*api.Member{{}}}}
	for i := range uint64(benchSources) {
		id := firstSource + api.ShardID(i)
		table.Ranges = append(table.Ranges, &api.Range{Shard: id, Start: math.MaxUint64 / benchSources * i})
		shards = append(shards, &api.Shard{Id: id, Table: 1, Kind: api.Shard_BASE, Members: []*api.Member{{}}})
	}
	s := &benchShard{b: b, rng: rand.New(rand.NewPCG(1, 2)), table: table, engine: engine}
	s.schema = schema.NewIndex(table, def)
	s.view = new(topology.View).Apply(&api.Delta{Cluster: 1, Version: 1, Tables: []*api.Table{table}, Shards: shards})
	options := Options{CacheBytes: func() int { return 32 << 20 }}
	for i := range uint64(benchReplicas) {
		s.spaces = append(s.spaces, engine.Space(i))
		s.machines = append(s.machines, Open(benchID, s.spaces[i], nil, options))
	}
	s.leader = s.machines[0].Lead(s)
	s.yield()
	for _, r := range table.Ranges {
		s.serve(envelope(r.Shard, &wire.Request{Op: &wire.Request_Chunk{Chunk: &wire.Chunk{Done: true}}}))
	}
	s.leader.Tick()
	s.yield()
	return s
}

func envelope(from api.ShardID, req *wire.Request) []byte {
	return wire.Encode(&wire.Envelope{FromShard: from, Body: &wire.Envelope_Request{Request: req}})
}

func (s *benchShard) value(n int) record.Doc {
	if s.table.Indexes[0].Definition.Unique {
		return record.Doc(nil).With("value", record.Text(fmt.Sprintf("%x@example.com", uint32(n)*0x9E3779B1)))
	}
	return record.Doc(nil).With("value", record.Int(int64(n%benchMerchants)))
}

func (s *benchShard) query(n int) []byte {
	q := &api.QueryRequest{Match: s.value(n), Descending: true, Limit: 50}
	return envelope(0, &wire.Request{Op: &wire.Request_Query{Query: q}})
}

// push returns the change that creates the nth record.
func (s *benchShard) push(n int) []byte {
	number := record.Int(int64(n))
	key, _ := schema.Key(s.table, record.Doc(nil).With("id", number))
	doc := s.value(n).With("id", number).With("at", number).With("total", number)
	e, _, _ := s.schema.Entry(doc.With("filler", record.Bytes(make([]byte, 200))), key)
	from := schema.RecordShard(s.table, key)
	s.lsns[from-firstSource]++
	lsn := s.lsns[from-firstSource]
	attempt := &wire.Attempt{Term: 1, Sequence: uint64(lsn)}
	feed := &wire.Feed{After: lsn - 1, Through: lsn, Resolved: attempt, Mutations: []*wire.Mutation{{
		Shard: benchID, Key: e.Key, SortAt: uint32(e.SortAt), RecordAt: uint32(e.RecordAt), Fields: e.Fields,
		Version: lsn, Attempt: attempt,
	}}}
	return envelope(from, &wire.Request{Op: &wire.Request_Feed{Feed: feed}})
}

func (s *benchShard) load(records int) {
	for n := range records {
		var e wire.Envelope
		push := s.push(n)
		if wire.MustReread(&e, push); s.table.Indexes[0].Definition.Unique {
			put := e.GetRequest().GetFeed().Mutations[0]
			claim := &wire.Intent{Key: put.Key, RecordAt: put.RecordAt, Attempt: put.Attempt}
			s.serve(envelope(e.FromShard, &wire.Request{Op: &wire.Request_Intent{Intent: claim}}))
		}
		s.serve(push)
	}
	s.engine.Flush()
}

func (s *benchShard) time(request func(i int) []byte) {
	requests := make([][]byte, s.b.N)
	for i := range requests {
		requests[i] = request(i)
	}
	s.b.ReportAllocs()
	s.b.ResetTimer()
	for _, encoded := range requests {
		s.serve(encoded)
	}
	s.b.StopTimer()
}

var benchReply []byte

// serve plays a shard that takes 2,000 requests a second.
func (s *benchShard) serve(encoded []byte) {
	var e wire.Envelope
	wire.MustReread(&e, encoded)
	from := shard.Address{Shard: e.FromShard}
	s.leader.Serve(shard.NewRequest(e.GetRequest(), from, s.now+time.Hour, func(reply *wire.Reply) {
		if reply.GetError() != nil {
			panic(reply.Error)
		}
		benchReply = wire.Append(benchReply[:0], reply)
	}))
	if s.now += 500 * time.Microsecond; s.now%shard.TickInterval == 0 {
		s.leader.Tick()
	}
	s.yield()
}

func (s *benchShard) yield() {
	for len(s.later)+len(s.proposed) > 0 {
		later, proposed, log, start := s.later, s.proposed, bytes.Clone(s.log), 0
		s.later, s.proposed, s.log = nil, nil, s.log[:0]
		for _, f := range later {
			f()
		}
		for _, p := range proposed {
			for i, m := range s.machines {
				if result := m.Apply(log[start:p.end]); i == 0 && p.done != nil {
					p.done(result)
				}
			}
			start = p.end
		}
		for i, space := range s.spaces {
			if space.Pending() >= 24<<10 {
				space.Set([]byte{0}, s.machines[i].State())
				space.Commit()
			}
		}
	}
}

func (s *benchShard) Propose(command []byte, done func(any)) {
	s.log = append(s.log, command...)
	s.proposed = append(s.proposed, benchProposal{len(s.log), done})
}

// Call answers as sources do that have nothing new.
func (s *benchShard) Call(_ api.ShardID, req *wire.Request, _ time.Duration, done func(*wire.Reply)) {
	answer := func(f *wire.Fetch) *wire.Feed {
		resolved := &wire.Attempt{Term: 1}
		return &wire.Feed{After: f.Received, Through: f.Received, Resolved: resolved, Current: true, Lease: f.WantsLease}
	}
	reply := &wire.Reply{}
	if fetch := req.GetFetch(); fetch != nil {
		reply.Result = &wire.Reply_Feed{Feed: answer(fetch)}
	} else {
		var feeds wire.Pieces
		for _, encoded := range req.GetAggregate().GetFetches() {
			var fetch wire.Fetch
			wire.MustReread(&fetch, encoded)
			feeds.Add(answer(&fetch))
		}
		reply.Result = &wire.Reply_Refreshes{Refreshes: &wire.RefreshesReply{Feeds: feeds.All}}
	}
	s.later = append(s.later, func() { done(reply) })
}

func (s *benchShard) ReadAside(read func(kv.Reader), done func()) {
	read(s.spaces[0])
	s.later = append(s.later, done)
}

func (s *benchShard) Now() time.Duration                                              { return s.now }
func (s *benchShard) Wall() time.Time                                                 { return time.Unix(1e9, 0).Add(s.now) }
func (s *benchShard) Rand() *rand.Rand                                                { return s.rng }
func (s *benchShard) View() *topology.View                                            { return s.view }
func (*benchShard) FullDisk() *wire.FullDisk                                          { return nil }
func (*benchShard) MajorityGivenUp() bool                                             { return false }
func (*benchShard) CrashVector() []*wire.Incarnation                                  { return nil }
func (*benchShard) MayHaveForgotten([]*wire.Incarnation) bool                         { return false }
func (*benchShard) Barrier(_ *shard.Request, done func())                             { done() }
func (*benchShard) Share(_ *shard.Request, work func())                               { work() }
func (*benchShard) Schedule(_ cause.Class, _ *shard.Request, job func(finish func())) { job(func() {}) }
func (*benchShard) Hurry()                                                            {}
func (*benchShard) LaneLoad() float64                                                 { return 0 }
func (*benchShard) Allowance(cause.Class, uint64) float64                             { return 1 }

func (*benchShard) Causes() *cause.Counter { return nil }

func (*benchShard) AwaitClocks(done func())                                  { done() }
func (*benchShard) ReadClocks() *peerclock.Readings                          { return nil }
func (*benchShard) Elapsed(*peerclock.Readings, time.Duration) time.Duration { return 0 }

func (*benchShard) AwaitThirdClock(*shard.Request, func()) func(func()) {
	return func(done func()) { done() }
}

//go:build unix

package base

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/pebblekv"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// A mix is one kind of write to a table of some shape.
type mix struct {
	name                    string
	records, bytes, indexes int
	// field is what an update sets: "i0" is in one index, and "n" in none. Without one, each write creates a record.
	field string
	// Ids are drawn up to this long before they arrive.
	delay time.Duration
}

var mixes = []mix{
	{"create", 0, 300, 1, "", 2 * time.Millisecond},
	{"create, ids in order", 0, 300, 1, "", 0},
	{"create, ids in any order", 0, 300, 1, "", time.Minute},
	{"create, no index", 0, 300, 0, "", 2 * time.Millisecond},
	{"create, 16 indexes", 0, 300, 16, "", 2 * time.Millisecond},
	{"create 2 KB", 0, 2000, 1, "", 2 * time.Millisecond},
	{"update", 400_000, 300, 1, "n", 2 * time.Millisecond},
	{"update hot", 1000, 300, 1, "n", 2 * time.Millisecond},
	{"update 2 KB", 100_000, 2000, 1, "n", 2 * time.Millisecond},
	{"update hot 10 KB", 1000, 10_000, 1, "n", 2 * time.Millisecond},
	{"create with a feed", 0, 300, 1, "", 2 * time.Millisecond},
	{"update with a feed", 400_000, 300, 1, "n", 2 * time.Millisecond},
	{"no index of 1", 10_000, 300, 1, "n", 2 * time.Millisecond},
	{"no index of 4", 10_000, 300, 4, "n", 2 * time.Millisecond},
	{"no index of 16", 10_000, 300, 16, "n", 2 * time.Millisecond},
	{"one index of 1", 10_000, 300, 1, "i0", 2 * time.Millisecond},
	{"one index of 4", 10_000, 300, 4, "i0", 2 * time.Millisecond},
	{"one index of 16", 10_000, 300, 16, "i0", 2 * time.Millisecond},
}

// BenchmarkWrite reports what the three replicas of a base shard spend on a write, compactions included,
// but without Raft and the network. Use -benchtime 300000x.
func BenchmarkWrite(b *testing.B) {
	for _, m := range mixes {
		b.Run(m.name, func(b *testing.B) {
			if b.N == 1 {
				return // the trial run, which is not worth loading for
			}
			engine, err := pebblekv.Open(pebblekv.Config{Dir: b.TempDir(), MemoryBytes: 512 << 20})
			if err != nil {
				b.Fatal(err)
			}
			s := newBenchShard(b, engine, m)
			for id := range m.records {
				s.write(s.put(id))
			}
			engine.Flush()
			s.logged, s.stored = 0, 0
			cpu, before := cpuTime(), engine.Stats()
			b.ReportAllocs()
			b.ResetTimer()
			for i := range b.N {
				if m.field == "" {
					s.write(s.put(i))
				} else {
					s.write(s.update(s.rng.IntN(m.records), i))
				}
			}
			engine.Flush()
			b.StopTimer()
			perWrite := func(total float64, unit string) { b.ReportMetric(total/float64(b.N), unit) }
			perWrite(float64(cpuTime()-cpu), "cpu-ns/op")
			perWrite(float64(s.logged), "raft-B/op")
			perWrite(float64(s.stored)/benchReplicas, "engine-B/op")
			perWrite(float64(engine.Stats().WrittenBytes-before.WrittenBytes)/benchReplicas, "disk-B/op")
			b.ReportMetric(float64(s.liveBytes())/1e6, "live-MB")
			s.reportReads(cmp.Or(m.records, b.N))
			_ = engine.Close()
		})
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

const benchReplicas = 3

// benchShard is the term of a leader whose commands commit as soon as it yields.
type benchShard struct {
	shard.Term
	mix
	b        *testing.B
	rng      *rand.Rand
	now      time.Duration
	view     *topology.View
	leader   shard.Leader
	machines []shard.Machine
	spaces   []kv.Space
	filler   []byte
	doc      record.Doc
	command  []byte
	done     func(any)

	logged, stored int
}

func newBenchShard(b *testing.B, engine kv.Engine, m mix) *benchShard {
	s := &benchShard{mix: m, b: b, rng: rand.New(rand.NewPCG(1, 2)), filler: make([]byte, 1<<24)}
	for i := range s.filler {
		s.filler[i] = 'a' + byte(s.rng.IntN(16))
	}
	table := &api.Table{Id: 1, Name: "t", Key: []string{"id"}, Version: 1, Ranges: []*api.Range{{Shard: 2}}}
	if strings.HasSuffix(m.name, "with a feed") {
		table.Changes = &api.ChangeRetention{KeepS: 3600}
	}
	for i := range m.indexes {
		table.Indexes = append(table.Indexes, &api.Index{
			Build: api.BuildID(1 + i), State: api.Index_READY, Ranges: []*api.Range{{Shard: api.ShardID(3 + i)}},
			Definition: &api.IndexDefinition{Partition: []string{indexedFields[i]}, Sort: []string{"id"}, CheckOnRead: true},
		})
	}
	s.view = new(topology.View).Apply(&api.Delta{Cluster: 1, Version: 1, Tables: []*api.Table{table}, Shards: []*api.Shard{{Id: 2, Table: 1, Kind: api.Shard_BASE}}})
	for i := range uint64(benchReplicas) {
		s.spaces = append(s.spaces, engine.Space(i))
		s.machines = append(s.machines, Open(2, s.spaces[i], nil, Options{}))
		s.machines[i].Begin(1)
	}
	s.leader = s.machines[0].Lead(s)
	s.commit()
	return s
}

var indexedFields = func() (names []string) {
	for i := range 16 {
		names = append(names, fmt.Sprint("i", i))
	}
	return names
}()

func (s *benchShard) Now() time.Duration          { return s.now }
func (s *benchShard) ClockDispute() time.Duration { return 0 }
func (s *benchShard) ClusterTime() time.Time      { return time.Unix(1e9, 0).Add(s.now) }
func (s *benchShard) Rand() *rand.Rand            { return s.rng }
func (s *benchShard) View() *topology.View        { return s.view }
func (s *benchShard) Number() api.Term            { return 1 }
func (s *benchShard) AgreedTime() time.Time       { return s.ClusterTime() }
func (s *benchShard) SureTime() (time.Time, bool) { return s.ClusterTime(), true }

func (s *benchShard) CrashVector() []*wire.Incarnation    { return nil }
func (s *benchShard) Share(_ *shard.Request, work func()) { work() }

func (s *benchShard) WatchCopies() func() []api.ReplicaID { return nil }

func (s *benchShard) FullDisk() *wire.FullDisk    { return nil }
func (s *benchShard) After(time.Duration, func()) {}

func (s *benchShard) Propose(command []byte, done func(any)) {
	s.command, s.done = bytes.Clone(command), done
	s.logged += len(command)
}

// commit applies the command, and saves as a replica does.
func (s *benchShard) commit() {
	for i, m := range s.machines {
		if result := m.Apply(s.command); i == 0 {
			s.done(result)
		}
		if space := s.spaces[i]; space.Pending() >= 24<<10 {
			space.Set([]byte{0}, m.State())
			s.stored += space.Pending()
			space.Commit()
		}
	}
}

// write plays a shard that takes 2,000 writes a second.
func (s *benchShard) write(w *api.WriteRequest) {
	s.now += 500 * time.Microsecond
	w.RequestId = schema.NewRequestID(s.ClusterTime().Add(-time.Duration(s.rng.Int64N(int64(s.delay)+1))), s.rng.Uint64()).Bytes()
	s.leader.Serve(shard.NewRequest(&wire.Request{Op: &wire.Request_Write{Write: w}}, shard.Address{}, time.Hour, func(reply *wire.Reply) {
		if reply.Error != nil {
			s.b.Fatal(reply.Error)
		}
	}))
	s.commit()
}

func (s *benchShard) put(id int) *api.WriteRequest {
	s.doc = s.doc[:0].With("id", record.Int(int64(id))).With("n", record.Int(0))
	for _, name := range indexedFields {
		s.doc = s.doc.With(name, record.Int(int64(id%100)))
	}
	s.doc = s.doc.With("filler", record.Bytes(s.filler[s.rng.IntN(len(s.filler)-s.bytes):][:s.bytes-len(s.doc)]))
	return &api.WriteRequest{Fields: s.doc}
}

func (s *benchShard) update(id, n int) *api.WriteRequest {
	return &api.WriteRequest{
		Op: api.WriteRequest_UPDATE, ReturnRecord: true,
		Key: record.Doc(nil).With("id", record.Int(int64(id))), Fields: record.Doc(nil).With(s.field, record.Int(int64(n))),
	}
}

// liveBytes counts all that one replica keeps but its change log, which nothing trims here.
func (s *benchShard) liveBytes() (n int) {
	s.spaces[0].Scan([]byte{changePrefix + 1}, nil, false, func(key, value []byte) bool {
		n += len(key) + len(value)
		return true
	})
	return n
}

// reportReads says what the writes have left for a scan, and for a read that misses the leader's cache.
func (s *benchShard) reportReads(records int) {
	const reads = 20_000
	m, start := s.machines[0].(*machine), cpuTime()
	m.scanRecords(nil, func([]byte, *wire.Stored) bool { return true })
	s.b.ReportMetric(float64(cpuTime()-start)/float64(records), "scan-ns/record")
	start = cpuTime()
	for range reads {
		key, _ := schema.Key(m.table, record.Doc(nil).With("id", record.Int(s.rng.Int64N(int64(records)))))
		m.readUncached(key)
	}
	s.b.ReportMetric(float64(cpuTime()-start)/reads, "read-ns")
}

func (*benchShard) Causes() *cause.Counter { return nil }

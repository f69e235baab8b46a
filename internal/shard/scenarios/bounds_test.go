package scenarios

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/sys/memory"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

func TestABaseShardLogsNothingOfABuildThatItDoesNotKeep(t *testing.T) {
	s := begin(t)
	failed := s.define(unique("email"))
	failed.Duplicates = []*api.Duplicate{{Match: make([]byte, 4000)}}
	held := s.Hold(commits(s.home("ann")))
	failed.becomes(api.Index_FAILED)
	logged := len(held.Await().Command)
	s.expect(logged < 1000, "it logs %d bytes", logged)
}

// declare spreads some values of a size at one shard, all at once, and returns how many it took.
func (x build) declare(values, valueBytes int) (taken int) {
	var calls []*call
	for i := 0; len(calls) < values; i++ {
		if match := doc(`"merchant":"%0*d"`, valueBytes, i); x.bucket(match, 0) == x.shard() {
			calls = append(calls, x.submit(x.shard(), &wire.Request{Op: &wire.Request_Spread{Spread: &api.Spread{Value: x.value(match), Width: 2}}}))
		}
	}
	for _, c := range calls {
		if c.code() == ok {
			taken++
		} else {
			c.gets(api.Error_INVALID)
		}
	}
	return taken
}

func TestAShardsSpreadsAreBoundedEvenIfDeclaredAtOnce(t *testing.T) {
	s := begin(t)
	for valueBytes, want := range map[int]int{8: 64, 1500: 2, 4000: 1} {
		taken := s.ready(fourShards()).declare(100, valueBytes)
		s.expect(taken == want, "it took %d values of %d bytes", taken, valueBytes)
	}
}

func TestFetchesCarrySpreadsOnlyToALeaderThatLacksThem(t *testing.T) {
	s := begin(t)
	orders := s.ready(fourShards())
	carried := 0
	s.Hold(func(step *shardtest.Step) bool {
		if sent(fetch)(step) {
			carried += len(step.Request.GetFetch().Spreads)
		}
		return false
	})
	orders.spread(4).succeeds()
	s.Run(time.Second)
	carried = 0
	s.Run(3 * time.Second)
	s.expect(carried == 0, "%d fetches carried what their sources knew", carried)

	s.home("ann").FailOver()
	s.Run(2 * time.Second)
	for i, id := range s.neighbours("ann", 30) {
		s.open(id, i).succeeds()
	}
	s.Run(time.Second)
	s.expect(slices.Min(orders.entries()) > 0, "after a failover the buckets got %v", orders.entries())
}

func TestASharedPageGivesItsMemoryBackWhenItsTermEnds(t *testing.T) {
	s := begin(t)
	orders := s.ready(fourShards())
	orders.spread(2).succeeds()
	s.openMany(26)
	first := orders.bucket(doc(`"merchant":1`), 0)
	first.Memory = quota.NewPool(64 << 20)
	s.Hold(sent(func(r *wire.Request) bool { return r.GetBucket() != nil }))
	orders.query(&api.QueryRequest{Full: true, Limit: 100}).waits(moment)
	s.expect(first.Memory.Used() > 0, "the page holds no memory")
	first.Crash()
	s.expect(first.Memory.Used() == 0, "%d bytes are still held", first.Memory.Used())
}

// including makes some indexes that each include a record's body, and returns the last.
func (s *scenario) including(indexes int) (last build) {
	for range indexes {
		last = s.ready(&api.IndexDefinition{Partition: []string{"merchant"}, Sort: []string{"at"}, Include: []string{"body"}})
	}
	return last
}

func large(id string, at int) *api.WriteRequest { return withBody(id, at, 409_000) }

func withBody(id string, at, bytes int) *api.WriteRequest {
	w := putOf(id, `"merchant":1,"at":%d`, at)
	w.Fields = record.Doc(w.Fields).With("body", record.Text(strings.Repeat("x", bytes)))
	return w
}

func TestTheEntriesOfOneWriteAreBounded(t *testing.T) {
	s := begin(t)
	s.including(10)
	s.write("ann", large("ann", 1)).succeeds()
	s.including(1).list().shows("ann")
	s.write("ann", large("ann", 2)).gets(api.Error_INVALID)
	s.put("bob", `"merchant":1,"at":1,"body":"short"`).succeeds()
	s.delete("ann").succeeds()
}

func TestAWriteIsChargedForItsCommitThoughItsCallerLeaves(t *testing.T) {
	s := begin(t)
	s.including(10)
	home, ids := s.home("ann"), s.neighbours("ann", 4)
	home.Memory = quota.NewPool(memory.Requests(memory.MinMemory))
	held := s.Hold(commits(home))
	home.Submit(&wire.Request{Op: &wire.Request_Write{Write: large(ids[0], 1)}}, moment, func(*wire.Reply) {})
	s.Run(2 * moment) // Its caller has gone.
	s.write(ids[1], large(ids[1], 1)).gets(api.Error_OVERLOADED)
	held.Release()
	s.Run(moment)
	s.write(ids[2], large(ids[2], 1)).succeeds()
	s.Run(moment)
	s.expect(home.Memory.Used() == 0, "%d bytes are still held", home.Memory.Used())

	s.Hold(commits(home))
	s.write(ids[3], large(ids[3], 1)).waits(moment)
	home.Crash()
	s.expect(home.Memory.Used() == 0, "%d bytes outlive the term", home.Memory.Used())
}

func TestASmallUpdateIsChargedForTheRecordThatItReturns(t *testing.T) {
	s := begin(t)
	s.write("ann", large("ann", 1)).succeeds()
	home := s.home("ann")
	home.Memory = quota.NewPool(64 << 20)
	s.Hold(commits(home))
	s.write("ann", &api.WriteRequest{Op: api.WriteRequest_UPDATE, Key: keyOf("ann"), Fields: doc(`"at":2`), ReturnRecord: true}).waits(moment)
	s.expect(home.Memory.Used() >= 409_000, "it is charged %d bytes", home.Memory.Used())
}

// This test does not run beside others, since it weighs the heap.
func TestShardsKeepNoCopyOfTheirLastLargeCommand(t *testing.T) {
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	commit := &wire.Commit{Attempt: &wire.Attempt{Term: 1, Sequence: 1}, Op: wire.Commit_CREATE, Key: []byte("k"), Record: make([]byte, 400_000), TableVersion: 1}
	for range 10 {
		commit.Mutations = append(commit.Mutations, &wire.Mutation{Fields: commit.Record})
	}
	var machines []shard.Machine
	before := heap()
	for range 20 {
		m := base.Open(1, forgetful{memkv.New().Space(1)}, nil, base.Options{})
		m.Begin(1)
		m.Apply(wire.Encode(&wire.BaseCommand{Define: &api.Table{Version: 1}}))
		if m.Apply(wire.Encode(&wire.BaseCommand{Commit: commit})) == nil {
			t.Fatal("the commit took no effect")
		}
		m.State()
		machines = append(machines, m)
	}
	if kept := (heap() - before) / len(machines); kept > 100_000 {
		t.Errorf("each keeps %d bytes", kept)
	}
	runtime.KeepAlive(machines)
}

type forgetful struct{ kv.Space }

func (forgetful) Set(_, _ []byte) {}

func TestABuildThatWaitsForADeadShardLeavesTheLaneToOthers(t *testing.T) {
	s := begin(t)
	for i, id := range s.neighbours("ann", 300) {
		s.open(id, i).succeeds()
	}
	orders := s.startBuild(openOrders())
	orders.shard().Crash()
	s.Run(30 * time.Second)
	held := s.home("ann").InBackground
	s.expect(held < 500*time.Millisecond, "its chunks held the lane for %v", held)
	orders.shard().Elect()
	orders.finish()
	s.expect(orders.shard().Stored('e') == 300, "it has %d entries", orders.shard().Stored('e'))
}

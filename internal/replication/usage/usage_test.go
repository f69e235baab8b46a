package usage

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

const orders, byMerchant, stock api.ShardID = 10, 11, 12

var shop = new(topology.View).Apply(&api.Delta{
	Version: 1,
	Tables: []*api.Table{
		{Id: 1, Name: "orders", Key: []string{"id"}, Indexes: []*api.Index{
			{Build: 1, Name: "by_merchant", Definition: &api.IndexDefinition{Partition: []string{"merchant_id"}}},
		}},
		{Id: 2, Name: "stock", Key: []string{"sku"}},
	},
	Shards: []*api.Shard{
		{Id: orders, Kind: api.Shard_BASE, Table: 1}, {Id: byMerchant, Kind: api.Shard_INDEX, Table: 1, Build: 1},
		{Id: stock, Kind: api.Shard_BASE, Table: 2},
	},
})

// lane is a meter whose clock moves only when it is told to.
type lane struct {
	*Meter
	now time.Duration
}

func newLane() *lane {
	l := &lane{}
	l.Meter = NewMeter(l, func() *topology.View { return shop })
	return l
}

func (l *lane) Now() time.Duration { return l.now }

func (l *lane) serve(id api.ShardID, req *wire.Request, took time.Duration) {
	l.Serve(id, &shard.Request{Request: req}, func() { l.now += took })
}

// top ends the first five seconds.
func (l *lane) top(by api.TopRequest_By) []*wire.UsageRow {
	l.now = max(l.now, 5*time.Second)
	var sum Sum
	sum.Add(l.Report(by))
	return sum.Largest(1000).Rows
}

func field(name string, n int64) record.Doc { return record.Doc(nil).With(name, record.Int(n)) }

func get(account uint64, key record.Doc) *wire.Request {
	return &wire.Request{Account: account, Op: &wire.Request_Get{Get: &api.GetRequest{Key: key}}}
}

func query(account uint64, merchant int64) *wire.Request {
	return &wire.Request{Account: account, Op: &wire.Request_Query{Query: &api.QueryRequest{Match: field("merchant_id", merchant)}}}
}

func near(t *testing.T, what string, got, want, within float64) {
	t.Helper()
	if math.Abs(got-want) > within*want+1e-12 {
		t.Errorf("%s is %g, and not within %g%% of %g", what, got, 100*within, want)
	}
}

func TestAFewCostlyCallsOutrankManyCheapOnes(t *testing.T) {
	l := newLane()
	for i := range 100_000 {
		l.serve(byMerchant, query(1, 1), 2*time.Microsecond)
		if i%10_000 == 0 {
			count := query(2, 7)
			count.GetQuery().Count = true
			l.serve(byMerchant, count, time.Microsecond)
			for range 40 {
				l.Resume(byMerchant, &shard.Request{Request: count}, func() { l.now += time.Millisecond })
			}
		}
	}
	values, callers := l.top(api.TopRequest_VALUE), l.top(api.TopRequest_CALLER)
	if values[0].Name != "merchant_id=7" || values[0].Index != "by_merchant" || values[0].Account != 2 || callers[0].Account != 2 {
		t.Fatalf("values %v, callers %v", values, callers)
	}
	near(t, "the counts' time", values[0].Time, 0.08, 0.01)
	near(t, "the counts' rate", values[0].CallsPerSecond, 2, 0)
	near(t, "the others' time", values[1].Time, 0.04, 0.1)
	near(t, "the others' rate", values[1].CallsPerSecond, 20_000, 0.1)
}

func TestAKeyWithOnePercentIsFoundAmongAMillion(t *testing.T) {
	l, rng := newLane(), rand.New(rand.NewPCG(1, 2))
	for range 1_000_000 {
		id := rng.Int64()
		if rng.IntN(100) == 0 {
			id = 42
		}
		l.serve(orders, get(rng.Uint64N(500), field("id", id)), 5*time.Microsecond)
	}
	rows := l.top(api.TopRequest_KEY)
	if rows[0].Name != "id=42" || rows[0].Lead > rows[0].Time/2 || len(rows) > periods*sets*ways {
		t.Fatalf("%d rows, the first %v", len(rows), rows[0])
	}
	near(t, "its rate", rows[0].CallsPerSecond, 2000, 0.25)
}

func TestOneCallThatWasHeldUpDoesNotRank(t *testing.T) {
	l := newLane()
	for range 5000 {
		l.serve(orders, get(1, field("id", 1)), 2*time.Microsecond)
	}
	l.serve(orders, get(2, field("id", 2)), 200*time.Millisecond)
	if rows := l.top(api.TopRequest_KEY); rows[0].Name != "id=1" {
		t.Fatal(rows)
	}
}

func TestWorkForAnotherRequestIsNotChargedToTheOneThatSetsItOff(t *testing.T) {
	l := newLane()
	for range 10 {
		outer := &shard.Request{Request: get(1, field("id", 1))}
		l.Serve(orders, outer, func() {
			l.Resume(orders, outer, func() { l.now += time.Millisecond })
			l.Resume(orders, &shard.Request{Request: get(2, field("id", 2))}, func() { l.now += 4 * time.Millisecond })
		})
	}
	rows := l.top(api.TopRequest_CALLER)
	near(t, "the inner time", rows[0].Time, 0.008, 0)
	near(t, "the outer time", rows[1].Time, 0.002, 0)
}

func TestOldLoadIsForgotten(t *testing.T) {
	l := newLane()
	l.serve(orders, get(1, field("id", 1)), time.Millisecond)
	l.now = periods * periodLength
	if rows := l.top(api.TopRequest_KEY); len(rows) > 0 {
		t.Fatal(rows)
	}
	l.serve(orders, get(1, field("id", 2)), time.Millisecond)
	if rows := l.top(api.TopRequest_KEY); len(rows) != 1 || rows[0].Name != "id=2" {
		t.Fatal(rows)
	}
}

func TestTheStepsOfACallAddUpAcrossLanes(t *testing.T) {
	home, other := newLane(), newLane()
	sku, _ := keys.Append(nil, record.Int(9))
	writes := []*api.WriteRequest{{Table: "orders", Fields: field("id", 1)}, {Table: "stock", Op: api.WriteRequest_UPDATE, Key: field("sku", 9)}}
	for range 5 {
		home.serve(orders, &wire.Request{Op: &wire.Request_Transact{Transact: &api.TransactRequest{Writes: writes}}}, 2*time.Millisecond)
		other.serve(stock, &wire.Request{Op: &wire.Request_TxnStep{TxnStep: &wire.TxnStep{Parts: []*wire.TxnPart{{Key: sku}}}}}, time.Millisecond)
		home.serve(byMerchant, query(1, 7), time.Millisecond)
		other.serve(byMerchant, &wire.Request{Op: &wire.Request_Bucket{Bucket: &wire.Bucket{Query: query(1, 7).GetQuery()}}}, time.Millisecond)
	}
	for by, name := range map[api.TopRequest_By]string{api.TopRequest_KEY: "sku=9", api.TopRequest_VALUE: "merchant_id=7"} {
		var sum Sum
		sum.Add(&wire.Usage{Rows: home.top(by)})
		sum.Add(&wire.Usage{Rows: other.top(by)})
		first := sum.Largest(10).Rows[0]
		if first.Name != name {
			t.Fatal(first)
		}
		near(t, name+"'s time", first.Time, 0.002, 0)
		near(t, name+"'s rate", first.CallsPerSecond, 1, 0)
	}
}

func TestABusyTableDoesNotHideAQuietOne(t *testing.T) {
	var sum Sum
	for i := range uint64(50) {
		sum.Add(&wire.Usage{Rows: []*wire.UsageRow{{Digest: i, Table: 1, Time: 1}}})
	}
	sum.Add(&wire.Usage{Rows: []*wire.UsageRow{{Digest: 99, Table: 2, Time: 0.1}}})
	if rows := sum.Largest(8).Rows; len(rows) != 9 || rows[8].Table != 2 {
		t.Fatal(rows)
	}
}

func TestNamesTellValuesApartAndStayShort(t *testing.T) {
	for want, v := range map[string]record.Value{
		`id=7`: record.Number("7.0"), `id="7"`: record.Text("7"), `id=ada@example.com`: record.Text("ada@example.com"),
		`id="a b=c"`: record.Text("a b=c"), `id=""`: record.Text(""), `id="\u001b[2J\n"`: record.Text("\x1b[2J\n"),
		"id=" + strings.Repeat("é", 126) + "…": record.Text(strings.Repeat("é", 1000)),
	} {
		l := newLane()
		l.serve(orders, get(1, record.Doc(nil).With("id", v)), time.Microsecond)
		if got := l.top(api.TopRequest_KEY)[0].Name; got != want {
			t.Errorf("got %s, not %s", got, want)
		}
	}
}

func TestMalformedRequestsAreChargedToTheirCaller(t *testing.T) {
	l, rng := newLane(), rand.New(rand.NewPCG(3, 4))
	values := []record.Value{record.Text("héllo"), record.Number("1.5e30"), record.List(record.Int(1)), record.Bytes(make([]byte, 5000))}
	for range 5000 {
		v := values[rng.IntN(len(values))]
		key, match := record.Doc(nil).With("id", v), record.Doc(nil).With("merchant_id", v)
		key[rng.IntN(len(key))], match[rng.IntN(len(match))] = byte(rng.Uint32()), byte(rng.Uint32())
		l.serve(orders, get(1, key), longPiece)
		l.serve(byMerchant, &wire.Request{Account: 1, Op: &wire.Request_Query{Query: &api.QueryRequest{Match: match}}}, longPiece)
		writes := []*api.WriteRequest{nil, {Table: "none"}, {Table: "orders", Fields: key}}
		l.serve(orders, &wire.Request{Account: 1, Op: &wire.Request_Transact{Transact: &api.TransactRequest{Writes: writes}}}, longPiece)
	}
	for _, row := range append(l.top(api.TopRequest_KEY), l.top(api.TopRequest_VALUE)...) {
		if !utf8.ValidString(row.Name) || row.Name == "" {
			t.Errorf("a row is named %q", row.Name)
		}
	}
	near(t, "the time of one kind of call", l.top(api.TopRequest_CALLER)[0].Time, 1000*longPiece.Seconds(), 0)
}

// mix has gets, puts and queries of many keys and callers.
func mix() (shards []api.ShardID, requests []*wire.Request) {
	for i := range int64(1024) {
		order := field("merchant_id", i).With("note", record.Text(strings.Repeat("x", 200))).With("id", record.Text(fmt.Sprint("order-", i)))
		put := &wire.Request{Account: uint64(i % 64), Op: &wire.Request_Write{Write: &api.WriteRequest{Fields: order}}}
		shards, requests = append(shards, orders, orders, byMerchant), append(requests, get(1, field("id", i)), put, query(2, i))
	}
	return shards, requests
}

// serveMix returns a function that takes the next of those through all that a meter does.
func serveMix(m *Meter, work func()) func() {
	shards, requests := mix()
	req, watchers, reply, i := &shard.Request{}, m.WatchersOf(orders), &wire.Reply{}, 0
	m.SlowAfter = math.MaxInt64
	return func() {
		i = (i + 1) % len(requests)
		req.Request, req.Timeline = requests[i], shard.Timeline{}
		req.Timeline.Arrive(1)
		watchers.Watch(shards[i], req)
		m.Serve(shards[i], req, func() {
			work()
			req.Watcher.Answered(req, reply)
		})
	}
}

func TestAWarmMeterAllocatesNothing(t *testing.T) {
	l := newLane()
	serve := serveMix(l.Meter, func() { l.now += time.Millisecond }) // Every one is recorded.
	round := func() {
		for range 3000 {
			serve()
		}
	}
	for range 20 {
		round()
	}
	if allocations := testing.AllocsPerRun(10, round); allocations > 0 {
		t.Errorf("%v allocations in a round", allocations)
	}
}

// pacedClock reads the real clock, for its cost, but tells the time of a lane at some rate.
type pacedClock struct {
	epoch     time.Time
	now, step time.Duration
}

func (c *pacedClock) Now() time.Duration {
	c.now += min(c.step, time.Hour+time.Since(c.epoch))
	return c.now
}

func BenchmarkRequest(b *testing.B) {
	for _, rate := range []time.Duration{10_000, 100_000} {
		b.Run(fmt.Sprint(int(rate), " a second"), func(b *testing.B) {
			m := NewMeter(&pacedClock{epoch: time.Now(), step: time.Second / rate / 2}, func() *topology.View { return shop })
			serve := serveMix(m, func() {})
			b.ReportAllocs()
			for b.Loop() {
				serve()
			}
		})
	}
}

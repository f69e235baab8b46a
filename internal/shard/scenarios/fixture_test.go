package scenarios

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base"
	"github.com/ledgerline/ledgerline/internal/shard/index"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

const (
	moment  = 10 * time.Millisecond       // enough for all that is not held, too short for any timeout
	tick    = shard.TickInterval + moment // enough for an index shard to log what it has been sent
	timeout = 5 * time.Second
	ok      = api.Error_UNSPECIFIED
)

// scenario has one table with three base shards. Ann, Bob and Cat each live on one of their own.
type scenario struct {
	*shardtest.Stage
	t         *testing.T
	table     *api.Table
	lastShard api.ShardID
	scanned   int // bytes that index shards have scanned
	// moreStarts gives the table further shards, at the end of the hashes.
	moreStarts []uint64
	// format, unless 0, is the data format at the start.
	format uint32
	// Shards that start from now on get these.
	baseOptions  base.Options
	indexOptions index.Options
}

// markFirst says whether a write's mark comes before its commit even if it changes only one index shard.
var markFirst bool

// TestMain runs every scenario either way.
func TestMain(m *testing.M) {
	for _, markFirst = range []bool{true, false} {
		if code := m.Run(); code != 0 {
			fmt.Println("that was with markFirst =", markFirst)
			os.Exit(code)
		}
	}
}

func begin(t *testing.T, options ...func(*scenario)) *scenario {
	t.Parallel()
	s := &scenario{t: t, table: &api.Table{Id: 1, Name: "t", Key: []string{"id"}}, lastShard: 10}
	for _, option := range options {
		option(s)
	}
	s.baseOptions.MarkFirst = markFirst
	s.Stage = shardtest.New(t, func(id api.ShardID, kind api.Shard_Kind, space kv.Space, state []byte) shard.Machine {
		if kind == api.Shard_BASE {
			return base.Open(id, space, state, s.baseOptions)
		}
		return index.Open(id, counted{space, &s.scanned}, state, s.indexOptions)
	})
	if s.format != 0 {
		s.SetFormat(s.format)
	}
	starts := []uint64{s.hash("ann"), s.hash("bob"), s.hash("cat")}
	slices.Sort(starts)
	s.table.Ranges = s.ranges(append([]uint64{0, starts[1], starts[2]}, s.moreStarts...)...)
	s.Publish(s.table)
	s.Run(moment)
	return s
}

type counted struct {
	kv.Space
	bytes *int
}

func (c counted) Scan(lo, hi []byte, reverse bool, visit func(key, value []byte) bool) {
	c.Space.Scan(lo, hi, reverse, func(key, value []byte) bool {
		*c.bytes += len(value)
		return visit(key, value)
	})
}

func (s *scenario) ranges(starts ...uint64) (ranges []*api.Range) {
	for _, start := range starts {
		s.lastShard++
		ranges = append(ranges, &api.Range{Shard: s.lastShard, Start: start})
	}
	return ranges
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// doc makes a document of JSON fields, given without their braces.
func doc(fields string, args ...any) record.Doc {
	return must(record.FromJSON([]byte("{" + fmt.Sprintf(fields, args...) + "}")))
}

func keyOf(id string) record.Doc { return doc(`"id":%q`, id) }

func (s *scenario) hash(id string) uint64 {
	return schema.RecordHash(s.table, must(schema.Partition(s.table, keyOf(id))))
}

// home returns the base shard that holds a record.
func (s *scenario) home(id string) *shardtest.Shard {
	return s.Shard(s.table.Ranges[topology.Locate(s.table.Ranges, s.hash(id))].Shard)
}

// neighbours returns ids that live on the same shard as another.
func (s *scenario) neighbours(of string, n int) (ids []string) {
	for i := 0; len(ids) < n; i++ {
		if id := fmt.Sprintf("%s-%d", of, i); s.home(id) == s.home(of) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (s *scenario) expect(holds bool, format string, args ...any) {
	s.t.Helper()
	if !holds {
		s.t.Fatalf(format, args...)
	}
}

// call is a client's request, which may still be under way.
type call struct {
	*scenario
	reply *wire.Reply
}

func (s *scenario) submit(to *shardtest.Shard, req *wire.Request) *call {
	c := &call{scenario: s}
	to.Submit(req, timeout, func(reply *wire.Reply) { c.reply = reply })
	return c
}

func (c *call) code() api.Error_Code {
	c.t.Helper()
	c.RunUntil(func() bool { return c.reply != nil })
	return c.reply.Error.GetCode()
}

func (c *call) gets(want api.Error_Code) *call {
	c.t.Helper()
	c.expect(c.code() == want, "got %v, want %v", c.reply, want)
	return c
}

func (c *call) succeeds() *call {
	c.t.Helper()
	return c.gets(ok)
}

// succeedsAtOnce allows for no timeout and no refresh.
func (c *call) succeedsAtOnce() *call {
	c.t.Helper()
	c.Run(moment)
	c.expect(c.reply != nil, "no answer yet")
	return c.succeeds()
}

// succeedsWithoutItsPush allows only for the ticks after which an invalidation is sent again, by a call.
func (c *call) succeedsWithoutItsPush() *call {
	c.t.Helper()
	if !markFirst {
		c.Run(3 * shard.TickInterval / 2)
	}
	return c.succeedsAtOnce()
}

func (c *call) waits(d time.Duration) *call {
	c.t.Helper()
	c.Run(d)
	c.expect(c.reply == nil, "answered too soon: %v", c.reply)
	return c
}

func (c *call) token() string    { return c.succeeds().reply.GetWrite().Token }
func (c *call) version() api.LSN { return c.succeeds().reply.GetWrite().Version }

func (c *call) ids() (ids []string) {
	c.t.Helper()
	for _, row := range c.succeeds().reply.GetQuery().Records {
		v, _ := record.Doc(row).Get("id")
		id, _ := v.Text()
		ids = append(ids, id)
	}
	return ids
}

// shows checks a page's records, in order.
func (c *call) shows(want ...string) *call {
	c.t.Helper()
	c.expect(slices.Equal(c.ids(), want), "the page has %q, want %q", c.ids(), want)
	return c
}

func (c *call) lag() time.Duration {
	return time.Duration(c.succeeds().reply.GetQuery().GetLagMs()) * time.Millisecond
}

func (s *scenario) write(id string, w *api.WriteRequest) *call {
	return s.submit(s.home(id), &wire.Request{Op: &wire.Request_Write{Write: w}})
}

func putOf(id, fields string, args ...any) *api.WriteRequest {
	return &api.WriteRequest{Fields: doc(fields, args...).With("id", record.Text(id))}
}

// try gives a write a request id. A retry says that it is one.
func try(w *api.WriteRequest, retry bool) *api.WriteRequest {
	w.RequestId, w.Retry = schema.NewRequestID(time.UnixMilli(1), 0).Bytes(), retry
	return w
}

func (s *scenario) put(id, fields string, args ...any) *call {
	return s.write(id, putOf(id, fields, args...))
}

func (s *scenario) delete(id string) *call {
	return s.write(id, &api.WriteRequest{Op: api.WriteRequest_DELETE, Key: keyOf(id)})
}

func (s *scenario) get(id string) *call {
	return s.submit(s.home(id), &wire.Request{Op: &wire.Request_Get{Get: &api.GetRequest{Key: keyOf(id)}}})
}

func (s *scenario) signUp(id, email string) *call { return s.put(id, `"email":%q`, email) }

// open makes an open order of merchant 1, and closeOrder takes it out of that list.
func (s *scenario) open(id string, at int) *call {
	return s.put(id, `"merchant":1,"open":true,"at":%d`, at)
}

func (s *scenario) closeOrder(id string) *call { return s.put(id, `"merchant":1,"open":false,"at":0`) }

// build is an index. The scenario plays the catalog's part in its life.
type build struct {
	*scenario
	*api.Index
}

func unique(field string) *api.IndexDefinition {
	return &api.IndexDefinition{Partition: []string{field}, Unique: true}
}

// uniqueHints is a unique index whose entries carry no records, so that its leader reads them as every follower does.
func uniqueHints(field string) *api.IndexDefinition {
	return &api.IndexDefinition{Partition: []string{field}, Unique: true, CheckOnRead: true}
}

func openOrders() *api.IndexDefinition {
	return &api.IndexDefinition{Partition: []string{"merchant"}, Sort: []string{"at"}, Where: doc(`"open":true`), Include: []string{"note"}}
}

// define lists a new build. The shards hear of it with the next change of state.
func (s *scenario) define(def *api.IndexDefinition) build {
	starts := make([]uint64, max(def.Shards, 1))
	for i := range starts {
		starts[i] = math.MaxUint64 / uint64(len(starts)) * uint64(i)
	}
	x := &api.Index{Build: api.BuildID(len(s.table.Indexes) + 1), Name: def.Partition[0], Definition: def, Ranges: s.ranges(starts...)}
	s.table.Indexes = append(s.table.Indexes, x)
	return build{s, x}
}

func (s *scenario) startBuild(def *api.IndexDefinition) build {
	return s.define(def).becomes(api.Index_BUILDING)
}

func (s *scenario) ready(def *api.IndexDefinition) build { return s.startBuild(def).finish() }

func (x build) becomes(state api.Index_State) build {
	x.State = state
	x.Publish(x.table)
	return x
}

func (x build) covered() bool {
	return !slices.ContainsFunc(x.Ranges, func(r *api.Range) bool { return !x.Shard(r.Shard).Report().GetIndex().GetCovered() })
}

// finish returns just after a refresh, when the index is ready and has its leases.
func (x build) finish() build {
	x.t.Helper()
	x.RunUntil(x.covered)
	x.becomes(api.Index_READY)
	x.Run(2*time.Second - x.Now()%time.Second + moment)
	return x
}

// rebuild replaces the build, as the catalog does when it is lost.
func (x build) rebuild() build {
	next := x.define(x.Definition)
	next.Rebuild, x.State = true, api.Index_DROPPING
	return next.becomes(api.Index_BUILDING)
}

func (x build) value(match record.Doc) []byte {
	return must(schema.NewIndex(x.table, x.Definition).Value(match))
}

// shard returns the index's only shard.
func (x build) shard() *shardtest.Shard { return x.Shard(x.Ranges[0].Shard) }

func (x build) bucket(match record.Doc, n int) *shardtest.Shard {
	return x.Shard(schema.BucketShard(x.Ranges, x.value(match), n))
}

func (x build) intents() uint64 { return x.shard().Report().Index.Intents }

// query asks for merchant 1 unless it names another value.
func (x build) query(q *api.QueryRequest) *call { return x.queryAt(nil, q) }

// queryAt goes to the leader of the value's first bucket, unless it is given another.
func (x build) queryAt(to *shardtest.Shard, q *api.QueryRequest) *call {
	if q.Match == nil {
		q.Match = doc(`"merchant":1`)
	}
	return x.submit(cmp.Or(to, x.bucket(q.Match, 0)), &wire.Request{Op: &wire.Request_Query{Query: q}})
}

func (x build) list(tokens ...string) *call { return x.query(&api.QueryRequest{Tokens: tokens}) }

func (x build) lookUp(value string) *call {
	return x.query(&api.QueryRequest{Match: doc(`%q:%q`, x.Name, value)})
}

// The kinds of step that the scenarios hold.

type steps = func(*shardtest.Step) bool

func sent(op func(*wire.Request) bool) steps {
	return func(s *shardtest.Step) bool { return s.Kind == shardtest.Send && op(s.Request) }
}

func answered(op func(*wire.Request) bool) steps {
	return func(s *shardtest.Step) bool { return s.Kind == shardtest.Answer && op(s.Request) }
}

func intent(r *wire.Request) bool   { return r.GetIntent() != nil }
func push(r *wire.Request) bool     { return r.GetFeed() != nil }
func fetch(r *wire.Request) bool    { return r.GetFetch() != nil }
func check(r *wire.Request) bool    { return r.GetRead() != nil }
func chunk(r *wire.Request) bool    { return r.GetChunk() != nil && !r.GetChunk().Done }
func scanDone(r *wire.Request) bool { return r.GetChunk().GetDone() }

func acknowledgement(r *wire.Request) bool { return r.GetInvalidated() != nil }

// marksAnswered are both ways in which an index shard says that it has a mark.
func marksAnswered(s *shardtest.Step) bool { return answered(intent)(s) || sent(acknowledgement)(s) }

// changes are all the ways in which a change reaches an index shard.
func changes(s *shardtest.Step) bool { return sent(push)(s) || sent(fetch)(s) }

func commits(sh *shardtest.Shard) steps {
	return func(s *shardtest.Step) bool { return s.Kind == shardtest.Commit && s.From == sh.ID }
}

func barriers(sh *shardtest.Shard) steps {
	return func(s *shardtest.Step) bool { return s.Kind == shardtest.Barrier && s.From == sh.ID }
}

// of narrows some steps to those that involve a shard.
func of(sh *shardtest.Shard, match steps) steps {
	return func(s *shardtest.Step) bool { return (s.From == sh.ID || s.To == sh.ID) && match(s) }
}

func takeAll(stolen []*shardtest.Step) {
	for _, step := range stolen {
		step.Take()
	}
}

func words(text string) []string { return strings.Fields(text) }

package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/router"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// maxWriteTries is enough calls to outlast the faults, so that few writes stay unknown.
const maxWriteTries = 60

var errNoReply = errors.New("no reply")

// client calls shards as the real client does, with the same router (call.go). No
// partition between machines keeps it from a node, so it also finds leaders that are cut off.
type client struct {
	*world
	name  string
	audit bool
	// With a timeout of its own, a client is neither hasty nor slowed on its way.
	timeout time.Duration
	// Such a client takes the first refusal for an answer, unless it is persistent, as the real one is.
	persistent bool
	// onRefusal, unless nil, hears of each direct try that is refused in time, other than by a redirection.
	onRefusal func(*api.Error)
	// pause is about how long it waits between two pages.
	pause time.Duration
	// It can reach these nodes only by way of others, until the faults end. Its connections to them are refused, or else go silent.
	unreachable []api.NodeID
	refused     bool
	// first, unless 0, is the replica that its next call asks first.
	first api.NodeID
	// These have a follower attest to the leader of every query, or of none.
	alwaysInquires, neverInquires bool
	// homeKey is that of its next call.
	homeKey *api.GetRequest
	// lastTry is the try that was last answered, or else the failure of the last call.
	lastTry *history.Op
	// lastShard is where that try went. A call that began at a parent may end at its child.
	lastShard api.ShardID
	// firstRetry holds when each write was first sent as a retry or with a stamp, whatever became of that try.
	firstRetry map[writeID]time.Duration

	router *router.Router
	tickAt time.Duration
	called map[api.ShardID]bool // by shard
}

func (w *world) newClient(name string) *client {
	return &client{world: w, name: name, firstRetry: map[writeID]time.Duration{}, called: map[api.ShardID]bool{}}
}

func asRefusal(err error) (refusal *api.Error) {
	errors.As(err, &refusal)
	return refusal
}

func (c *client) record(op *history.Op) *history.Op {
	c.history.Ops = append(c.history.Ops, op)
	c.note("%s: %s %s %s %v %v -> %s v%d %v", c.name, op.Kind, op.Table, op.Index, op.Key, op.Fields, op.Failure, op.Version, op.Rows)
	return op
}

// write tries until it has a final answer, and passes on the reply, or nil.
func (c *client) write(req *api.WriteRequest, done func(*api.WriteReply)) {
	key := must(schema.WriteKey(c.view.TableNamed(req.Table), req))
	shard := func() api.ShardID { return schema.RecordShard(c.view.TableNamed(req.Table), key) }
	hopeless := false
	record := c.writeRecorder(&hopeless)
	var try func(left int)
	try = func(left int) {
		c.recordedCall(shard(), &wire.Request{Op: &wire.Request_Write{Write: c.restamp(req)}}, record, func(_ history.Call, reply *wire.Reply, err error) {
			// Now and then a client loses a good answer, and asks again.
			again := asRefusal(err).GetCode() == api.Error_OUTCOME_UNKNOWN || err == nil && c.chance(3)
			if !again || hopeless || left == 0 || len(req.RequestId) == 0 {
				if c.resharding != nil && err == nil && len(req.RequestId) > 0 {
					c.resharding.keep(c.schedule, souvenir{req, reply.GetWrite(), shard()})
				}
				done(reply.GetWrite())
				return
			}
			req.Retry = true
			c.after(between(c.schedule, 0, 200*time.Millisecond), func() { try(left - 1) })
		})
	}
	try(maxWriteTries)
}

// writeRecorder returns the recorder of a write, which notes when further tries are hopeless.
func (c *client) writeRecorder(hopeless *bool) recorder {
	return func(call history.Call, req *wire.Request, reply *wire.Reply, err error) []*history.Op {
		op, final := c.recordTry(call, req.GetWrite(), reply.GetWrite(), err)
		*hopeless = *hopeless || final
		return []*history.Op{op}
	}
}

// recordRead is the recorder of gets and queries.
func (c *client) recordRead(call history.Call, req *wire.Request, reply *wire.Reply, err error) []*history.Op {
	if get := req.GetGet(); get != nil {
		return []*history.Op{c.record(history.Get(call, get, reply.GetGet(), err))}
	}
	return []*history.Op{c.record(history.Query(call, req.GetQuery(), reply.GetQuery(), err))}
}

func (c *client) get(req *api.GetRequest, done func(*api.GetReply)) {
	table := c.view.TableNamed(req.Table)
	shard := schema.RecordShard(table, must(schema.ExactKey(table, req.Key)))
	c.recordedCall(shard, &wire.Request{Op: &wire.Request_Get{Get: req}}, c.recordRead, func(_ history.Call, reply *wire.Reply, _ error) {
		done(reply.GetGet())
	})
}

// query does not wait for the catalog to call an index ready: its shards must know better.
func (c *client) query(req *api.QueryRequest, done func(*api.QueryReply)) {
	table := c.view.TableNamed(req.Table)
	if req.Index == "" || topology.LocalIndexNamed(table, req.Index) != nil {
		c.askQuery(partitionShard(table, req.Match), req, done)
		return
	}
	index := c.buildToAsk(table, req.Index)
	if len(index.GetRanges()) == 0 {
		done(nil)
		return
	}
	bucket := 0
	if !index.Definition.Unique && !req.Total && c.chance(c.relayed) {
		bucket = c.rand.IntN(len(index.Ranges))
	}
	value, _ := schema.NewIndex(table, index.Definition).Value(req.Match) // Any shard can refuse a bad match.
	c.askQuery(schema.BucketShard(index.Ranges, value, bucket), req, done)
}

func partitionShard(table *api.Table, match []byte) api.ShardID {
	value, _ := schema.Partition(table, match) // Any shard can refuse a bad match.
	return table.Ranges[topology.Locate(table.Ranges, schema.Hash(value))].Shard
}

func (c *client) askQuery(shard api.ShardID, req *api.QueryRequest, done func(*api.QueryReply)) {
	c.recordedCall(shard, &wire.Request{Op: &wire.Request_Query{Query: req}}, c.recordRead, func(_ history.Call, reply *wire.Reply, _ error) {
		done(reply.GetQuery())
	})
}

// walk reads at most so many pages of a query.
func (c *client) walk(req *api.QueryRequest, pages int, done func()) {
	c.query(req, func(reply *api.QueryReply) {
		next := req.CloneVT()
		next.Cursor = reply.GetCursor()
		// A walk that reaches the last page with some of its own to spare turns back.
		if schema.GoesBack(req.Cursor) || next.Cursor == "" && pages > 1 {
			next.Cursor = reply.GetPreviousCursor()
		}
		if next.Cursor == "" || pages == 1 {
			done()
			return
		}
		c.betweenPages(func() { c.walk(next, pages-1, done) })
	})
}

func (c *client) scan(name string, done func()) {
	c.scanTable(&api.ScanRequest{Table: name}, func(call history.Call, pages []*api.ScanReply, err error) {
		c.record(history.Scan(call, name, pages, err))
		done()
	})
}

// scanTable reads a whole table, span by span. A span that has come to lie on several shards goes on at each, from the same key.
func (c *client) scanTable(req *api.ScanRequest, done func(history.Call, []*api.ScanReply, error)) {
	req.Limit, req.Span = 7, schema.Segment(0, 1)
	name, left, sent := req.Table, []*api.ScanRequest{req}, c.now
	if c.pause > 0 {
		left[0].Limit = 2
	}
	var pages []*api.ScanReply
	var next func()
	next = func() {
		table := c.view.TableNamed(name)
		for _, span := range slices.Backward(schema.SplitSpan(table, left[0].Span)[1:]) {
			rest := left[0].CloneVT()
			rest.Span, left[0].Span.Last = span, span.First-1
			left = slices.Insert(left, 1, rest)
		}
		shard, _ := schema.SpanShard(table, left[0].Span)
		c.call(shard, &wire.Request{Op: &wire.Request_Scan{Scan: left[0]}}, func(call history.Call, reply *wire.Reply, err error) {
			if page := reply.GetScan(); err == nil {
				pages = append(pages, page)
				if left[0].Cursor = page.Cursor; len(page.Cursor) == 0 {
					left = left[1:]
				}
			}
			if len(left) > 0 && (err == nil || !topology.Has(c.view.TableNamed(name).Ranges, shard)) {
				c.betweenPages(next)
				return
			}
			call.Sent = sent
			done(call, pages, err)
		})
	}
	next()
}

func (c *client) betweenPages(next func()) {
	if c.pause > 0 && !c.healed {
		c.after(c.upTo(2*c.pause), next)
	} else {
		next()
	}
}

// askCatalog repeats a request until the catalog grants or refuses it.
func (c *client) askCatalog(req *wire.CatalogRequest, done func(*wire.CatalogReply, *api.Error)) {
	c.call(api.CatalogShard, &wire.Request{Op: &wire.Request_Catalog{Catalog: req}}, func(_ history.Call, reply *wire.Reply, err error) {
		refusal := asRefusal(err)
		switch refusal.GetCode() {
		case api.Error_UNAVAILABLE, api.Error_OUTCOME_UNKNOWN, api.Error_OVERLOADED:
			c.after(between(c.schedule, 0, 100*time.Millisecond), func() { c.askCatalog(req, done) })
		default:
			done(reply.GetCatalog(), refusal)
		}
	})
}

// alter changes the catalog, sooner or later. Whoever waits for that watches world.altering.
func (c *client) alter(req *api.AlterRequest, done func()) {
	req.RequestId = c.rand.Uint64() | 1
	c.altering++
	c.askCatalog(&wire.CatalogRequest{Op: &wire.CatalogRequest_Alter{Alter: req}}, func(reply *wire.CatalogReply, refusal *api.Error) {
		c.altered = max(c.altered, reply.GetAlter().GetVersion())
		c.note("%T: %s", req.Change, refusal.GetMessage())
		if c.altering--; done != nil {
			done()
		}
	})
}

// must is for what fails only if the simulation itself is wrong.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

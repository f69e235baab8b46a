package sim

import (
	"errors"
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
	// It can reach these nodes only by way of others, until the faults end. Its connections to them are refused, or else go silent.
	unreachable []api.NodeID
	refused     bool
	// first, unless 0, is the replica that its next call asks first.
	first api.NodeID
	// lastTry is the try that was last answered, or else the failure of the last call.
	lastTry *history.Op
	// firstRetry holds when each write was first sent as a retry, whatever became of that try.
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
	table := c.view.TableNamed(req.Table)
	shard := schema.RecordShard(table, must(schema.WriteKey(table, req)))
	hopeless := false
	record := c.writeRecorder(&hopeless)
	var try func(left int)
	try = func(left int) {
		c.recordedCall(shard, &wire.Request{Op: &wire.Request_Write{Write: req}}, record, func(_ history.Call, reply *wire.Reply, err error) {
			// Now and then a client loses a good answer, and asks again.
			again := asRefusal(err).GetCode() == api.Error_OUTCOME_UNKNOWN || err == nil && c.chance(3)
			if !again || hopeless || left == 0 {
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
	return func(call history.Call, req *wire.Request, reply *wire.Reply, err error) *history.Op {
		op, final := c.recordTry(call, req.GetWrite(), reply.GetWrite(), err)
		*hopeless = *hopeless || final
		return op
	}
}

// recordRead is the recorder of gets and queries.
func (c *client) recordRead(call history.Call, req *wire.Request, reply *wire.Reply, err error) *history.Op {
	if get := req.GetGet(); get != nil {
		return c.record(history.Get(call, get, reply.GetGet(), err))
	}
	return c.record(history.Query(call, req.GetQuery(), reply.GetQuery(), err))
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
	index := topology.IndexNamed(table, req.Index)
	if len(index.GetRanges()) == 0 {
		done(nil)
		return
	}
	bucket := 0
	if !index.Definition.Unique && len(req.Tokens) == 0 && c.chance(c.relayed) {
		bucket = c.rand.IntN(len(index.Ranges))
	}
	value, _ := schema.NewIndex(table, index.Definition).Value(req.Match) // Any shard can refuse a bad match.
	shard := schema.BucketShard(index.Ranges, value, bucket)
	c.recordedCall(shard, &wire.Request{Op: &wire.Request_Query{Query: req}}, c.recordRead, func(_ history.Call, reply *wire.Reply, _ error) {
		done(reply.GetQuery())
	})
}

// walk reads at most so many pages of a query.
func (c *client) walk(req *api.QueryRequest, pages int, done func()) {
	c.query(req, func(reply *api.QueryReply) {
		if reply.GetCursor() == "" || pages == 1 {
			done()
			return
		}
		next := req.CloneVT()
		next.Cursor = reply.Cursor
		c.walk(next, pages-1, done)
	})
}

// scan reads a whole table, shard by shard.
func (c *client) scan(name string, done func()) {
	ranges, sent := c.view.TableNamed(name).Ranges, c.now
	var pages []*api.ScanReply
	var next func(cursor []byte)
	next = func(cursor []byte) {
		req := &wire.Request{Op: &wire.Request_Scan{Scan: &api.ScanRequest{Table: name, Limit: 7, Cursor: cursor}}}
		c.call(ranges[0].Shard, req, func(call history.Call, reply *wire.Reply, err error) {
			page := reply.GetScan()
			if pages = append(pages, page); len(page.GetCursor()) == 0 {
				ranges = ranges[1:]
			}
			if err == nil && len(ranges) > 0 {
				next(page.Cursor)
				return
			}
			call.Sent = sent
			c.record(history.Scan(call, name, pages, err))
			done()
		})
	}
	next(nil)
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

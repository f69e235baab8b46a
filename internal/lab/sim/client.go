package sim

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// maxHops bounds the replicas that one call visits in search of the leader.
	maxHops = 4
	// maxWriteTries is enough to outlast the faults, so that few writes stay unknown.
	maxWriteTries = 60
)

var errNoReply = errors.New("no reply")

// client calls shards directly, as the real client does. It records every try
// on its own, so that a shard's wrong answer cannot hide behind a later right one.
// No partition keeps it from a node, so it also finds leaders that are cut off,
// and it has its requests forwarded for no reason.
type client struct {
	*world
	name  string
	audit bool
	// With a timeout of its own, a client is neither hasty nor slowed on its way.
	timeout time.Duration
	// leaders holds the node that last answered for each shard.
	leaders map[uint32]uint32
}

func (w *world) newClient(name string) *client {
	return &client{world: w, name: name, leaders: map[uint32]uint32{}}
}

// send makes one try at one node. The request may arrive after done has given up on it.
func (c *client) send(node, shard uint32, req *wire.Request, done func(*wire.Reply, error)) {
	timeout := oneOf(c.schedule, 30*time.Millisecond, 300*time.Millisecond, time.Second, time.Second)
	if c.audit || req.GetCatalog() != nil {
		timeout = 2 * time.Second
	}
	latency := c.clientLatency
	if c.timeout > 0 {
		timeout, latency = c.timeout, c.latency
	}
	req = req.CloneVT()
	req.AnyReplica = c.timeout == 0 && c.chance(30)
	req.CatalogVersion, req.TimeoutMs = c.view.Version, uint32(timeout.Milliseconds())
	finish := func(reply *wire.Reply, err error) {
		if first := done; first != nil {
			done = nil
			first(reply, err)
		}
	}
	p := c.processOf(node)
	if p == nil {
		c.after(c.latency(), func() { finish(nil, api.Errorf(api.Error_NOT_LEADER, "connection refused")) })
		return
	}
	c.after(timeout+100*time.Millisecond, func() { finish(nil, errNoReply) })
	c.after(latency(), func() {
		p.do(func() {
			p.host.Submit(shard, req, nil, func(reply *wire.Reply) {
				reply = reply.CloneVT()
				c.after(latency(), func() {
					if reply.Error != nil {
						finish(nil, reply.Error)
					} else {
						finish(reply, nil)
					}
				})
			})
		})
	})
}

// call follows hints to a shard's leader. Only the last try can have had any effect.
func (c *client) call(shard uint32, req *wire.Request, done func(history.Call, *wire.Reply, error)) {
	var try func(node uint32, hops int)
	try = func(node uint32, hops int) {
		call := history.Call{Client: c.name, Sent: c.now, Audit: c.audit}
		if req.Forward = req.GetCatalog() == nil && c.timeout == 0 && !c.audit && c.chance(c.forwarded); req.Forward {
			node = oneOf(c.schedule, c.view.Nodes()...).Id
		}
		c.send(node, shard, req, func(reply *wire.Reply, err error) {
			call.Done = c.now
			delete(c.leaders, shard)
			switch refusal := asRefusal(err); refusal.GetCode() {
			case api.Error_NOT_LEADER, api.Error_SHARD_GONE:
				if hops < maxHops {
					try(cmp.Or(refusal.Leader, c.memberAfter(shard, node)), hops+1)
					return
				}
				err = api.Errorf(api.Error_UNAVAILABLE, "found no leader of shard %d", shard)
			default:
				if !errors.Is(err, errNoReply) && c.chance(90) {
					c.leaders[shard] = node
				}
			}
			done(call, reply, err)
		})
	}
	try(cmp.Or(c.leaders[shard], c.memberAfter(shard, 0)), 0)
}

// memberAfter goes round a shard's nodes, starting anywhere.
func (c *client) memberAfter(shard, node uint32) uint32 {
	members := c.view.Shard(shard).GetMembers()
	if len(members) == 0 {
		return node
	}
	at := slices.IndexFunc(members, func(m *api.Member) bool { return m.Node == node })
	if at < 0 {
		at = c.rand.IntN(len(members))
	}
	return members[(at+1)%len(members)].Node
}

func asRefusal(err error) (refusal *api.Error) {
	errors.As(err, &refusal)
	return refusal
}

func (c *client) record(op *history.Op) {
	c.history.Ops = append(c.history.Ops, op)
	c.note("%s: %s %s %s %v %v -> %s v%d %v", c.name, op.Kind, op.Table, op.Index, op.Key, op.Fields, op.Failure, op.Version, op.Rows)
}

// write tries until it has a final answer, and passes on the reply, or nil.
func (c *client) write(req *api.WriteRequest, done func(*api.WriteReply)) {
	table := c.view.TableNamed(req.Table)
	shard := schema.RecordShard(table, must(schema.WriteKey(table, req)))
	var try func(left int)
	try = func(left int) {
		c.call(shard, &wire.Request{Op: &wire.Request_Write{Write: req}}, func(call history.Call, reply *wire.Reply, err error) {
			op, hopeless := c.recordTry(call, req, reply.GetWrite(), err)
			// Now and then a client loses a good answer, and asks again.
			if again := op.Failure == history.Unknown || err == nil && c.chance(3); !again || hopeless || left == 0 {
				done(reply.GetWrite())
				return
			}
			req.Retry = true
			c.after(between(c.schedule, 0, 200*time.Millisecond), func() { try(left - 1) })
		})
	}
	try(maxWriteTries)
}

func (c *client) get(req *api.GetRequest, done func(*api.GetReply)) {
	table := c.view.TableNamed(req.Table)
	shard := schema.RecordShard(table, must(schema.ExactKey(table, req.Key)))
	c.call(shard, &wire.Request{Op: &wire.Request_Get{Get: req}}, func(call history.Call, reply *wire.Reply, err error) {
		c.record(history.Get(call, req, reply.GetGet(), err))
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
	c.call(shard, &wire.Request{Op: &wire.Request_Query{Query: req}}, func(call history.Call, reply *wire.Reply, err error) {
		c.record(history.Query(call, req, reply.GetQuery(), err))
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
		switch code := refusal.GetCode(); {
		case errors.Is(err, errNoReply), code == api.Error_UNAVAILABLE, code == api.Error_OUTCOME_UNKNOWN, code == api.Error_OVERLOADED:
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

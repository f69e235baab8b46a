package sim

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// listing checks pages where writes may be lost, so that the checker cannot. It opens orders for a merchant of its own,
// and closes some for good, at once or after the loss. So until the next loss, an order that has been read as closed is in no
// page, and one that is to stay open and has been read is in every page whose lag does not excuse it.
// Whatever is lost, a page with the token of an order that is to stay open has it or fails, and no version is given to two writes.
type listing struct {
	*contest
	by     *client
	match  fields
	value  []byte
	shard  api.ShardID // the merchant's first bucket
	orders int
	late   int            // the orders that were opened after the loss
	tokens map[int]string // of the orders that stay open
	given  map[placedVersion]bool
}

// placedVersion is a version of a shard, or of an order, which may have had several shards.
type placedVersion struct {
	shard   api.ShardID
	order   int
	version api.LSN
}

// lateOrders is the number of the first order that is opened after the loss. It and every third after it stay open.
const lateOrders = 9000

// listedAfter is how long after reading an open order a page is asked for it.
const listedAfter = time.Second

// newListing returns nil if the index of open orders is not ready.
func (c *contest) newListing(merchant int) *listing {
	table := c.view.TableNamed(orders)
	x := topology.IndexNamed(table, c.open.Name)
	if x.GetState() != api.Index_READY {
		return nil
	}
	l := &listing{contest: c, by: c.newClient("lister"), match: c.open.value(merchant), tokens: map[int]string{}, given: map[placedVersion]bool{}}
	l.by.timeout = 4 * time.Second
	l.value = must(schema.NewIndex(table, x.Definition).Value(l.match.Encode()))
	l.shard = schema.BucketShard(x.Ranges, l.value, 0)
	return l
}

// spread goes straight to the first bucket, since the catalog's leader may be the machine that is cut off.
func (l *listing) spread() {
	l.by.call(l.shard, &wire.Request{Op: &wire.Request_Spread{Spread: &api.Spread{Value: l.value, Width: 3}}}, func(history.Call, *wire.Reply, error) {})
}

func listed(order int) fields { return fields{"id": int64(contestIDs + order)} }

func staysOpen(order int) bool { return order%3 == 0 }

func closesAtOnce(order int) bool { return order%3 == 1 }

func (l *listing) step() {
	if l.stopped {
		return
	}
	if l.losses == 0 {
		l.add(l.orders)
		l.orders++
	} else {
		l.add(lateOrders + 3*l.late)
		l.late++
		order := l.rand.IntN(l.orders)
		l.askWithToken(order)
		if l.check(order); !staysOpen(order) {
			l.close(order)
		}
	}
	l.after(between(l.schedule, 0, 150*time.Millisecond), l.step)
}

// add gives some orders a customer, so that their closes may change two indexes, and then mark first.
func (l *listing) add(order int) {
	record := fields{"merchant": l.match["merchant"], "created": int64(order), "status": "open"}
	if closesAtOnce(order) {
		record["customer"] = l.match["merchant"]
	}
	l.write(api.WriteRequest_PUT, order, record, func(reply *api.WriteReply) {
		if staysOpen(order) {
			l.tokens[order] = reply.Token
			l.askWithToken(order)
		}
		if closesAtOnce(order) {
			l.close(order)
		}
	})
}

func (l *listing) close(order int) {
	l.write(api.WriteRequest_UPDATE, order, fields{"status": "closed"}, func(*api.WriteReply) { l.check(order) })
}

func (l *listing) write(op api.WriteRequest_Op, order int, set fields, then func(*api.WriteReply)) {
	l.running++
	req := l.newWrite(op, orders, listed(order), set)
	l.by.write(req, func(reply *api.WriteReply) {
		if l.running--; reply == nil {
			return
		}
		shard := must(token.Parse(reply.Token)).Positions[0].Shard
		for _, at := range []placedVersion{{shard: shard, version: reply.Version}, {order: order, version: reply.Version}} {
			if l.given[at] {
				l.fail("after a loss, shard %d gives out version %d again", shard, at.version)
			}
			l.given[at] = true
		}
		then(reply)
	})
}

// pageOf asks for the page that has room only for one order.
func (l *listing) pageOf(order int) *api.QueryRequest {
	at := &api.Bound{Fields: fields{"created": int64(order)}.Encode()}
	return &api.QueryRequest{Table: orders, Index: l.open.Name, Match: l.match.Encode(), Lower: at, Upper: at}
}

func (l *listing) askWithToken(order int) {
	query, losses := l.pageOf(order), l.losses
	if query.Tokens = []string{l.tokens[order]}; query.Tokens[0] == "" {
		return
	}
	l.by.query(query, func(reply *api.QueryReply) {
		if reply != nil && l.losses == losses && len(reply.Records) == 0 {
			l.fail("after a loss, a page with its token lacks order %v", listed(order))
		}
	})
}

// check reads an order, and then the page that has room only for it.
func (l *listing) check(order int) {
	losses := l.losses
	page := func(judge func(*api.QueryReply)) {
		l.by.query(l.pageOf(order), func(reply *api.QueryReply) {
			if reply != nil && l.losses == losses {
				judge(reply)
			}
		})
	}
	l.by.get(&api.GetRequest{Table: orders, Key: listed(order).Encode()}, func(reply *api.GetReply) {
		switch {
		case reply.GetVersion() == 0:
		case history.Decode(reply.Record)["status"] == "closed":
			page(func(reply *api.QueryReply) {
				if len(reply.Records) > 0 {
					l.fail("after a loss, a page has closed order %v", listed(order))
				}
			})
		case staysOpen(order):
			l.after(listedAfter, func() {
				page(func(reply *api.QueryReply) {
					if len(reply.Records) == 0 && reply.LagMs != nil && int64(*reply.LagMs) < listedAfter.Milliseconds() {
						l.fail("after a loss, a page lacks open order %v", listed(order))
					}
				})
			})
		}
	})
}

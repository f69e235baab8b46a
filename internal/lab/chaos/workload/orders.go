package workload

import (
	"math/rand/v2"
	"strings"
	"sync"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

const (
	hotOrders = 32
	merchants = 60
	buyers    = 100
	// maxTotal is small, so that filters on the total both pass and fail.
	maxTotal     = 10
	recentOrders = 2048
	maxTokens    = 4
	// ordersPerTick orders in a row tie on created_at.
	ordersPerTick = 8
)

var tags = []string{"", "a", "a\x00", "ab", "é"}

// newOrder draws an open order. Low merchants and buyers are much the busiest.
func newOrder(rng *rand.Rand, id, createdAt int64) record {
	skewed := func(n float64) int64 { u := rng.Float64(); return int64(n * u * u * u) }
	return record{
		"id": id, "merchant_id": skewed(merchants), "buyer_id": skewed(buyers), "status": "open",
		"created_at": createdAt, "total": rng.Int64N(maxTotal), "tag": tags[rng.IntN(len(tags))],
	}
}

// recent holds the last orders created, as they were then.
type recent struct {
	mu     sync.Mutex
	orders [recentOrders]record
	count  int
}

func (r *recent) add(order record) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.orders[r.count%recentOrders] = order
	r.count++
}

// pick takes one of the very newest half of the time, which may not be indexed yet.
func (r *recent) pick(rng *rand.Rand) record {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.count == 0 {
		return newOrder(rng, 0, 0)
	}
	reach := [...]int{32, recentOrders}[rng.IntN(2)]
	return r.orders[(r.count-1-rng.IntN(min(r.count, reach)))%recentOrders]
}

// createdAt is near the newest orders', which rises from below zero.
func (k *worker) createdAt() int64 {
	return k.serial.Load()/ordersPerTick - 100 - k.rng.Int64N(3)*k.rng.Int64N(20)
}

func (k *worker) createOrder() {
	order := newOrder(k.rng, k.id(), k.createdAt())
	k.recent.add(order)
	k.writeOrder(k.put(k.Orders, order), order)
}

// closeOrder closes a recent order, or the oldest of its merchant.
func (k *worker) closeOrder() {
	order := k.recent.pick(k.rng)
	if k.chance(25) {
		oldest := k.Query(&api.QueryRequest{Table: k.Orders, Index: OpenByMerchant, Match: order.Pick("merchant_id").Encode(), Limit: 1})
		if len(oldest.Rows) > 0 {
			order = with(order, oldest.Rows[0].Record)
		}
	}
	if k.chance(15) {
		k.writeOrder(k.delete(k.Orders, order["id"]), order)
	} else {
		k.writeOrder(k.update(k.Orders, order["id"], record{"status": "closed"}), order)
	}
}

func (k *worker) updateOrder() {
	order, set := k.recent.pick(k.rng), record{}
	if k.chance(60) {
		set["total"] = k.rng.Int64N(maxTotal)
	}
	k.writeOrder(k.update(k.Orders, order["id"], set), order)
}

// moveOrder changes one of the fields that place an order in an index.
func (k *worker) moveOrder() {
	order := k.recent.pick(k.rng)
	field := [...]string{"created_at", "created_at", "merchant_id", "buyer_id", "status", "tag"}[k.rng.IntN(6)]
	req := k.update(k.Orders, order["id"], newOrder(k.rng, 0, k.createdAt()).Pick(field))
	if field != "tag" && k.chance(10) {
		req.Remove = []string{"tag"}
	}
	k.writeOrder(req, order)
}

// fightOverOrder keeps a few orders moving about the pages that are read most.
func (k *worker) fightOverOrder() { k.writeHotOrder(k.rng.Int64N(hotOrders)) }

func (k *worker) writeHotOrder(id int64) {
	order := with(newOrder(k.rng, id, k.createdAt()), record{"merchant_id": id % 2, "buyer_id": id % 2})
	var req *api.WriteRequest
	switch k.rng.IntN(8) {
	case 0, 1:
		req = k.put(k.Orders, order)
	case 2:
		req = k.delete(k.Orders, id)
	case 3:
		req = k.update(k.Orders, id, record{"status": "closed"})
	case 4:
		req = k.update(k.Orders, id, order.Pick("status"))
	case 5:
		req = k.update(k.Orders, id, order.Pick("total"))
	default:
		req = k.update(k.Orders, id, order.Pick("created_at"))
	}
	k.writeOrder(k.conditional(req, id), order)
}

// writeOrder often goes straight on to the page where the order is or was.
func (k *worker) writeOrder(req *api.WriteRequest, order record) {
	op := k.write(req)
	if op.Failure != "" {
		return
	}
	k.tokens = append(k.tokens[max(0, len(k.tokens)+1-maxTokens):], op.Token)
	if !k.chance(35) {
		return
	}
	if len(op.Rows) > 0 && k.chance(80) {
		order = with(order, op.Rows[0].Record)
	}
	query := k.queryNear(order)
	if k.chance(70) {
		query.Tokens = k.tokens[k.rng.IntN(len(k.tokens)):]
	}
	k.page(query)
}

func (k *worker) list() {
	order := k.recent.pick(k.rng)
	if k.chance(15) {
		order = with(order, record{"status": "closed"})
	}
	k.page(k.queryNear(order))
}

// page reads a few pages of a query.
func (k *worker) page(query *api.QueryRequest) {
	if !k.Upgrading && k.chance(10) {
		k.total(query)
	}
	if !k.Upgrading && k.chance(5) {
		consistent := query.CloneVT()
		consistent.Consistent, consistent.Tokens = true, nil
		k.Query(consistent)
	}
	for op := k.Query(query); op.Cursor != "" && k.chance(40); op = k.Query(query) {
		query.Cursor = op.Cursor
	}
}

// total counts the rows of a query, or most often those of its whole value.
func (k *worker) total(query *api.QueryRequest) {
	query = query.CloneVT()
	if query.Count, query.Limit = true, 0; k.chance(75) {
		query.Lower, query.Upper, query.Filter, query.Full = nil, nil, nil, false
	}
	if k.chance(70) && !strings.Contains(query.Index, "status") { // Those would have to read most of the table.
		query.Sum = []string{"total"}
	}
	query.Consistent = k.chance(20)
	k.Query(query)
}

// queryNear draws a query whose first pages are likely to pass an order's place.
func (k *worker) queryNear(order record) *api.QueryRequest {
	x := k.pageable[[...]int{0, 0, 0, 1, 2}[k.rng.IntN(5)]]
	if built := k.building.Load(); built != nil && !built.Unique && k.chance(30) {
		x = built
		if k.chance(50) {
			// A gap in a build would be among the rows that are older than it.
			order = with(order, record{"created_at": k.rng.Int64N(k.serial.Load()/ordersPerTick+1) - 100})
		}
	}
	query := &api.QueryRequest{
		Table: x.Table, Index: x.Name, Match: order.Pick(x.Partition...).Encode(),
		Descending: k.chance(60), Limit: [...]uint32{1, 3, 5, 10, 20, 50}[k.rng.IntN(6)], Full: k.chance(15),
	}
	if k.chance(2) {
		query.Limit = 200
	}
	if k.chance(60) {
		start := &api.Bound{Fields: order.Pick(x.Sort[:1+k.rng.IntN(len(x.Sort))]...).Encode(), Exclusive: k.chance(10)}
		var end *api.Bound
		if k.chance(10) {
			end = &api.Bound{Fields: start.Fields}
		}
		if query.Lower, query.Upper = start, end; query.Descending {
			query.Lower, query.Upper = end, start
		}
	}
	if k.chance(15) {
		op := api.Condition_Op(k.rng.IntN(int(api.Condition_GE) + 1))
		query.Filter = history.Compare("total", op, 1+k.rng.Int64N(maxTotal-2)).Conjuncts()
	}
	return query
}

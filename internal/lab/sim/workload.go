package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// The workload is a shop in miniature, with so few keys and values that most
// calls meet another on the way.
const (
	users  = "users"  // id, email, handle
	orders = "orders" // id, merchant, customer, created, status, amount

	merchants = 2
	customers = 3
	instants  = 20 // at which an order may have been created
)

type fields = history.Record

var cheapOrders = history.Compare("amount", api.Condition_LT, int64(60)).Conjuncts()

// shopIndex is one of the workload's indexes.
type shopIndex struct {
	history.Index
	definition *api.IndexDefinition
	// values is how many the partition field has. See value.
	values int
}

type workload struct {
	*world
	userCount, orderCount int
	byEmail, byHandle     *shopIndex
	open, byCustomer      *shopIndex
	indexes               []*shopIndex // those that have been asked for
	random                []*randomTable
	pause                 time.Duration
	stamps                int64
	// tokens holds those of the latest writes to orders, by any client.
	tokens  []string
	running int
	// pestering counts the open queries of deposeUnderLease.
	pestering int
	stopped   bool
	// building says that the random tables get new indexes.
	building bool
	// accountCount is 0 unless some clients send transactions.
	accountCount int
	// counting says that further clients ask for totals.
	counting bool
}

func newWorkload(w *world) *workload {
	s := w.schedule
	l := &workload{world: w, building: true, userCount: between(s, 2, 8), orderCount: oneOf(s, 3, 8, 24), pause: oneOf[time.Duration](s, 30, 100, 200) * time.Millisecond}
	define := func(table, name string, values int, def *api.IndexDefinition) *shopIndex {
		def.Shards = uint32(between(s, 1, 3))
		def.CheckOnRead = s.chance(25)
		return &shopIndex{history.Definition(table, name, def), def, values}
	}
	l.byEmail = define(users, "by_email", between(s, 2, 6), &api.IndexDefinition{Partition: []string{"email"}, Unique: true, CaseInsensitive: true})
	// With few handles the build is likely to fail, and with many to succeed.
	l.byHandle = define(users, "by_handle", oneOf(s, 6, 24), &api.IndexDefinition{Partition: []string{"handle"}, Unique: true})
	l.open = define(orders, "open", merchants, &api.IndexDefinition{
		Partition: []string{"merchant"}, Sort: []string{"created"}, Where: fields{"status": "open"}.Encode(), Include: []string{"amount"},
	})
	l.byCustomer = define(orders, "by_customer", customers, &api.IndexDefinition{
		Partition: []string{"customer"}, Sort: []string{"created"}, Include: []string{"status"},
	})
	l.byHandle.Online, l.byCustomer.Online = true, true
	return l
}

func (x *shopIndex) twin() *shopIndex {
	twin := *x
	twin.Name += "_too"
	return &twin
}

// value returns the nth value of the index's partition field.
func (x *shopIndex) value(n int) fields {
	return fields{x.Partition[0]: fmt.Sprint(x.Partition[0][:1], n)}
}

func (l *workload) anyValue(x *shopIndex) string {
	v := x.value(l.rand.IntN(x.values))[x.Partition[0]].(string)
	if x.CaseInsensitive && l.chance(30) {
		return strings.ToUpper(v)
	}
	return v
}

// createTables also asks for the indexes that are ready before the first write.
func (l *workload) createTables() {
	if replicas := l.drawReplicas(); !l.catalogByDefault {
		l.setReplicas("", replicas)
	}
	for _, x := range []*shopIndex{l.byEmail, l.open} {
		l.history.Tables = append(l.history.Tables, history.Table{Name: x.Table, Key: []string{"id"}})
		table := &api.CreateTable{Name: x.Table, Key: []string{"id"}, Shards: uint32(between(l.schedule, 1, 3)), Replicas: l.drawReplicas(), Changes: l.retentionOfShop()}
		l.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: table}}, func() { l.createIndex(x) })
	}
}

func (l *workload) createIndex(x *shopIndex) {
	l.indexes, l.history.Indexes = append(l.indexes, x), append(l.history.Indexes, x.Index)
	create := &api.CreateIndex{Name: x.name(), Definition: x.definition}
	l.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: create}}, nil)
}

func (x *shopIndex) name() *api.IndexName { return &api.IndexName{Table: x.Table, Index: x.Name} }

func (l *workload) startClients() {
	l.stopped = false
	for i := range between(l.schedule, 3, 8) {
		l.running++
		c := l.newClient(fmt.Sprint("c", i))
		if l.chance(l.forwarded) {
			c.cutFromSome()
		}
		l.loop(c)
	}
	for _, t := range l.random {
		t.startClients()
	}
	if l.accountCount > 0 {
		l.startTransacting()
	}
	if l.counting {
		l.startCounting()
	}
	if l.scanning && !l.calm {
		l.running++
		l.scanIndexes(l.newClient("scanner"))
	}
	if l.sharing && !l.calm {
		l.running++
		l.askTogether(l.newClient("sharer"))
	}
	if l.chance(50) {
		l.probe()
	}
}

// start sets the clients going, and plans what the operator does within the given time.
func (l *workload) start(within time.Duration) {
	l.startClients()
	maybe := func(percent int, do func()) {
		if l.chance(percent) {
			l.after(between(l.schedule, 0, within-1), func() {
				if do(); l.chance(50) {
					l.harass()
				}
			})
		}
	}
	maybe(70, func() {
		if l.createIndex(l.byCustomer); l.twinBuilds {
			l.after(l.upTo(4*(l.networkDelay+l.diskDelay)), func() { l.createIndex(l.byCustomer.twin()) })
		}
	})
	maybe(50, func() { l.createIndex(l.byHandle) })
	maybe(30, l.jostle)
	maybe(50, func() { l.spread(l.open) })
	maybe(30, func() { l.spread(l.open) })
	maybe(30, func() { l.spread(l.byCustomer) })
	maybe(10, func() { l.dropIndex(oneOf(l.schedule, l.byCustomer, l.byHandle)) })
	l.maybeReuseNames()
	if l.accountCount > 0 {
		maybe(50, l.replaceDrafts)
	}
	l.planIndexReshards(within)
	l.planReshards(within)
	for range oneOf(l.schedule, 0, 0, 1, 2) {
		l.inject(between(l.schedule, 0, within), l.deposeUnderLease)
	}
}

func (l *workload) spread(x *shopIndex) {
	spread := &api.DeclareSpread{Name: x.name(), Match: x.value(0).Encode(), Width: uint32(between(l.schedule, 2, 3))}
	l.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_Spread{Spread: spread}}, nil)
}

func (l *workload) dropIndex(x *shopIndex) {
	if slices.Contains(l.indexes, x) {
		l.forsake(x)
		l.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_DropIndex{DropIndex: x.name()}}, nil)
	}
}

// forsake ends an index's promises.
func (l *workload) forsake(x *shopIndex) {
	l.indexes = slices.DeleteFunc(l.indexes, func(y *shopIndex) bool { return y == x })
	l.operator.record(history.Drop(history.Call{Client: l.operator.name, Sent: l.now, Done: l.now}, x.Table, x.Name, errNoReply))
}

func (l *workload) loop(c *client) {
	if l.stopped {
		l.running--
		return
	}
	next := func() { l.after(l.upTo(4*l.pause), func() { l.loop(c) }) }
	switch n := l.rand.IntN(100); {
	case n < 4:
		l.misbehave(c, next)
	case n < 20:
		c.write(l.userWrite(), func(*api.WriteReply) { next() })
	case n < 50:
		l.writeOrder(c, next)
	case n < 65:
		l.readThenWrite(c, next)
	case n < 66:
		c.scan(oneOf(l.schedule, users, orders), next)
	default:
		x := oneOf(l.schedule, l.indexes...)
		c.walk(l.search(x, fields{x.Partition[0]: l.anyValue(x)}), between(l.schedule, 1, 4), next)
	}
}

// probe reads without waiting for answers, so reads go on arriving while every client is held up.
func (l *workload) probe() {
	if l.stopped {
		return
	}
	if c, x := l.newClient("probe"), oneOf(l.schedule, l.indexes...); l.chance(50) {
		c.get(&api.GetRequest{Table: x.Table, Key: l.key(x.Table).Encode()}, func(*api.GetReply) {})
	} else {
		c.query(l.search(x, fields{x.Partition[0]: l.anyValue(x)}), func(*api.QueryReply) {})
	}
	l.after(between(l.schedule, 0, 50*time.Millisecond), l.probe)
}

func (l *workload) key(table string) fields {
	if table == users {
		return fields{"id": int64(l.rand.IntN(l.userCount))}
	}
	return fields{"id": int64(l.rand.IntN(l.orderCount))}
}

// newWrite stamps the fields, so that the checker can tell which write made a version.
func (l *workload) newWrite(op api.WriteRequest_Op, table string, key, set fields) *api.WriteRequest {
	l.stamps++
	req := &api.WriteRequest{Table: table, Op: op, RequestId: l.requestID(), ReturnRecord: op != api.WriteRequest_DELETE}
	l.maybeStamp(req)
	switch op {
	case api.WriteRequest_PUT:
		set["id"], set["stamp"] = key["id"], l.stamps
		req.Fields, req.IfAbsent = set.Encode(), l.chance(20)
	case api.WriteRequest_UPDATE:
		set["stamp"] = l.stamps
		req.Key, req.Fields = key.Encode(), set.Encode()
	case api.WriteRequest_DELETE:
		req.Key = key.Encode()
	}
	return req
}

// anyWrite puts a whole record, updates some of its fields, or deletes it.
func (l *workload) anyWrite(table string, whole fields, someOf ...string) *api.WriteRequest {
	switch n := l.rand.IntN(100); {
	case n < 40:
		return l.newWrite(api.WriteRequest_PUT, table, l.key(table), whole)
	case n < 85:
		return l.newWrite(api.WriteRequest_UPDATE, table, l.key(table), whole.Pick(oneOf(l.schedule, someOf...), oneOf(l.schedule, someOf...)))
	}
	return l.newWrite(api.WriteRequest_DELETE, table, l.key(table), nil)
}

func (l *workload) userWrite() *api.WriteRequest {
	return l.anyWrite(users, fields{"email": l.anyValue(l.byEmail), "handle": l.anyValue(l.byHandle)}, "email", "handle", "nothing")
}

func (l *workload) anyOrder() fields {
	return fields{
		"merchant": l.anyValue(l.open), "customer": l.anyValue(l.byCustomer), "created": l.rand.Int64N(instants),
		"status": oneOf(l.schedule, "open", "open", "closed"), "amount": l.rand.Int64N(100),
	}
}

// writeOrder often looks for its own write at once, with its token.
func (l *workload) writeOrder(c *client, done func()) {
	order := l.anyOrder()
	c.write(l.anyWrite(orders, order, "status", "status", "status", "amount", "amount", "created", "merchant", "customer"), func(reply *api.WriteReply) {
		if reply == nil {
			done()
			return
		}
		if len(reply.Record) > 0 {
			order = history.Decode(reply.Record)
		}
		l.tokens = append(l.tokens[max(0, len(l.tokens)-2):], reply.Token)
		x := oneOf(l.schedule, l.open, l.open, l.byCustomer)
		if !slices.Contains(l.indexes, x) || l.chance(40) {
			done()
			return
		}
		req := l.search(x, order.Pick(x.Partition...))
		if l.chance(50) {
			req.Tokens = append(req.Tokens, reply.Token)
		}
		c.walk(req, 1, done)
	})
}

// jostle has some clients move the same few orders about without a pause, each
// looking for its own in a page that takes several rounds to fill.
func (l *workload) jostle() {
	var move func(c *client, left int)
	move = func(c *client, left int) {
		if left == 0 {
			l.running--
			return
		}
		order, match := l.anyOrder(), l.open.value(0)
		order["merchant"], order["status"] = match["merchant"], "open"
		c.write(l.newWrite(api.WriteRequest_PUT, orders, fields{"id": l.rand.Int64N(3)}, order), func(reply *api.WriteReply) {
			req := l.search(l.open, match)
			if req.Limit, req.Filter = 2, cheapOrders; reply != nil {
				req.Tokens = append(req.Tokens, reply.Token)
			}
			c.walk(req, 1, func() { move(c, left-1) })
		})
	}
	for i := range 4 {
		l.running++
		move(l.newClient(fmt.Sprint("j", i)), 8)
	}
}

// readThenWrite reads a record, and sometimes writes it on the condition that it is unchanged.
func (l *workload) readThenWrite(c *client, done func()) {
	table := oneOf(l.schedule, users, orders)
	key := l.key(table)
	c.get(&api.GetRequest{Table: table, Key: key.Encode()}, func(reply *api.GetReply) {
		if reply == nil || l.chance(70) {
			done()
			return
		}
		req := l.newWrite(oneOf(l.schedule, api.WriteRequest_UPDATE, api.WriteRequest_DELETE), table, key, fields{})
		req.IfVersion = &reply.Version
		c.write(req, func(*api.WriteReply) { done() })
	})
}

func (l *workload) search(x *shopIndex, match fields) *api.QueryRequest {
	req := &api.QueryRequest{Table: x.Table, Index: x.Name, Match: match.Encode()}
	if x.Unique {
		return req
	}
	req.Limit, req.Descending, req.Full = oneOf[uint32](l.schedule, 1, 2, 3, 50, 50), l.chance(50), l.chance(15)
	bound := func() *api.Bound {
		if l.chance(85) {
			return nil
		}
		return &api.Bound{Fields: fields{"created": l.rand.Int64N(instants)}.Encode(), Exclusive: l.chance(50)}
	}
	req.Lower, req.Upper = bound(), bound()
	if l.chance(10) {
		req.Filter = cheapOrders
	}
	for _, t := range l.tokens {
		if l.chance(15) {
			req.Tokens = append(req.Tokens, t)
		}
	}
	return req
}

// plainTables returns those of the history that are neither random nor dropped.
func (l *workload) plainTables() []string {
	if l.accountCount > 0 {
		return []string{users, orders, accounts}
	}
	return []string{users, orders}
}

// audit reads every table and every value of every index.
func (l *workload) audit() {
	c := l.newClient("audit")
	c.audit = true
	finish := func() { l.running-- }
	if l.counting && slices.Contains(l.indexes, l.open) {
		l.auditTotals(c)
	}
	for _, table := range l.plainTables() {
		l.running++
		c.scan(table, finish)
	}
	l.auditClocks(c)
	if l.transacting {
		l.auditCards(c)
	}
	for _, t := range l.random {
		t.audit(c)
	}
	for _, x := range slices.Clone(l.indexes) {
		if topology.IndexNamed(l.view.TableNamed(x.Table), x.Name).GetState() == api.Index_FAILED && x == l.byHandle {
			l.stats.FailedBuilds++
			l.forsake(x)
			continue
		}
		if x.Online {
			l.stats.Builds++
		}
		read := func(n int) {
			l.running++
			c.walk(&api.QueryRequest{Table: x.Table, Index: x.Name, Match: x.value(n).Encode(), Limit: 5}, 0, finish)
		}
		for n := range x.values {
			read(n)
		}
		if l.resharding != nil && x.definition == l.open.definition {
			read(wanderersMerchant)
		}
	}
}

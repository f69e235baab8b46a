package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/lab/randgen"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Some schedules have further clients that send transactions. They move money between accounts, swap emails, and write
// the shop's records together, while the other clients write the same records alone. Some also write to a table
// that is dropped and created again.

const (
	accounts = "accounts" // id, balance, entries, cards
	// The history leaves out the parts that write to this table.
	drafts = "drafts"
)

// TransactionStats counts the transactions that had an answer. Swaps are those that passed emails on,
// and deals those that dealt cards.
type TransactionStats struct{ Committed, Refused, Snapshots, Swaps, Deals int }

func (s TransactionStats) plus(t TransactionStats) TransactionStats {
	return TransactionStats{
		s.Committed + t.Committed, s.Refused + t.Refused, s.Snapshots + t.Snapshots, s.Swaps + t.Swaps, s.Deals + t.Deals,
	}
}

func (l *workload) createAccounts() {
	l.accountCount = between(l.schedule, 2, 6)
	table := history.Table{Name: accounts, Key: []string{"id"}, Conserved: randgen.Balance}
	l.history.Tables = append(l.history.Tables, table)
	l.history.Indexes = append(l.history.Indexes, history.Definition(accounts, cards, byCard().Definition))
	l.createPlainTable(accounts, l.retentionOfShop(), byCard())
	l.createPlainTable(drafts, nil)
}

func (l *workload) createPlainTable(name string, changes *api.ChangeRetention, indexes ...*api.CreateIndex) {
	table := &api.CreateTable{Name: name, Key: []string{"id"}, Shards: uint32(between(l.schedule, 1, 3)), Changes: changes}
	table.Indexes = indexes
	l.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: table}}, nil)
}

func (l *workload) replaceDrafts() {
	l.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_DropTable{DropTable: drafts}}, func() {
		l.createPlainTable(drafts, nil)
	})
}

func (l *workload) startTransacting() {
	for i := range between(l.schedule, 2, 5) {
		l.running++
		l.transactOften(l.newClient(fmt.Sprint("t", i)))
	}
}

func (l *workload) transactOften(c *client) {
	if l.stopped {
		l.running--
		return
	}
	next := func() { l.after(l.upTo(4*l.pause), func() { l.transactOften(c) }) }
	ended := func(*api.TransactReply) { next() }
	switch n := l.rand.IntN(112); {
	case n < 25:
		l.transact(c, l.transfer(), ended)
	case n < 50:
		l.writeTogether(c, next)
	case n < 65:
		l.swapEmails(c, next)
	case n < 75:
		l.checkThenWrite(c, next)
	case n < 85:
		l.snapshot(c, accounts, l.rand.Perm(l.accountCount), func([]*api.GetResult) { next() })
	case n < 90:
		c.write(l.newWrite(api.WriteRequest_UPDATE, accounts, numbered(l.rand.IntN(l.accountCount)), fields{}),
			func(*api.WriteReply) { next() })
	case n < 100:
		l.getInTurn(c, l.rand.Perm(l.accountCount), next)
	default:
		l.dealCards(c, next)
	}
}

func numbered(id int) fields { return fields{"id": int64(id)} }

// transfer pays one or two accounts from another.
func (l *workload) transfer() (parts []*api.WriteRequest) {
	ids := l.rand.Perm(l.accountCount)[:min(l.accountCount, between(l.schedule, 2, 3))]
	for _, id := range ids {
		parts = append(parts, l.newWrite(api.WriteRequest_UPDATE, accounts, numbered(id), fields{}))
	}
	randgen.Transfer(l.rand, parts, l.stamps)
	return parts
}

// writeTogether makes some of the shop's usual writes, and then looks for an order with their tokens.
func (l *workload) writeTogether(c *client, done func()) {
	var parts []*api.WriteRequest
	order := l.anyOrder()
	for range between(l.schedule, 1, 5) {
		part := l.newWrite(api.WriteRequest_PUT, orders, l.key(orders), order)
		if part.IfAbsent = false; l.chance(25) {
			part = l.userWrite()
		} else if l.chance(50) {
			part = l.anyWrite(orders, l.anyOrder(), "status", "status", "amount", "created", "merchant", "customer")
		}
		sameKey := func(p *api.WriteRequest) bool { return p.Table == part.Table && idIn(p) == idIn(part) }
		if !slices.ContainsFunc(parts, sameKey) {
			parts = append(parts, part)
		}
	}
	l.transact(c, parts, func(reply *api.TransactReply) {
		req := l.search(l.open, order.Pick("merchant"))
		for i, part := range parts {
			if reply != nil && part.Table == orders && l.chance(80) {
				req.Tokens = append(req.Tokens, reply.Results[i].Token)
			}
		}
		c.walk(req, 1, done)
	})
}

func idIn(part *api.WriteRequest) any {
	if part.Op == api.WriteRequest_PUT {
		return history.Decode(part.Fields)["id"]
	}
	return history.Decode(part.Key)["id"]
}

// swapEmails passes the emails of some users round, while logins ask for one of them.
func (l *workload) swapEmails(c *client, done func()) {
	l.snapshot(c, users, l.rand.Perm(l.userCount)[:min(l.userCount, 3)], func(found []*api.GetResult) {
		found = slices.DeleteFunc(found, func(r *api.GetResult) bool { return r.Reply == nil })
		if len(found) < 2 {
			done()
			return
		}
		var parts []*api.WriteRequest
		var email fields
		for i, user := range found {
			email = history.Decode(found[(i+1)%len(found)].Reply.Record).Pick("email")
			part := l.newWrite(api.WriteRequest_UPDATE, users, history.Decode(user.Reply.Record).Pick("id"), email.Pick("email"))
			if parts = append(parts, part); l.chance(50) {
				part.IfVersion = &user.Reply.Version
			}
		}
		left := 30
		var logIn func()
		logIn = func() {
			if left--; left >= 0 {
				l.newClient("login").query(l.search(l.byEmail, email), func(*api.QueryReply) {})
				l.after(l.upTo(4*(l.networkDelay+l.diskDelay)), logIn)
			}
		}
		logIn()
		l.transact(c, parts, func(reply *api.TransactReply) {
			if left = 0; reply != nil {
				l.stats.Transactions.Swaps++
			}
			done()
		})
	})
}

// checkThenWrite writes one record if another is as it was read. Two of these must not both miss the other's write.
func (l *workload) checkThenWrite(c *client, done func()) {
	table, ids := oneOf(l.schedule, accounts, orders), l.rand.Perm(2)
	l.snapshot(c, table, ids, func(found []*api.GetResult) {
		if found == nil {
			done()
			return
		}
		check := &api.WriteRequest{Table: table, Op: api.WriteRequest_CHECK, Key: numbered(ids[0]).Encode()}
		if check.IfAbsent = found[0].Reply == nil; !check.IfAbsent {
			check.IfVersion = &found[0].Reply.Version
		}
		update := l.newWrite(api.WriteRequest_UPDATE, table, numbered(ids[1]), fields{})
		l.transact(c, []*api.WriteRequest{check, update}, func(*api.TransactReply) { done() })
	})
}

// getInTurn would see a transfer at one account, and then miss it at the next.
func (l *workload) getInTurn(c *client, ids []int, done func()) {
	if len(ids) == 0 {
		done()
		return
	}
	c.get(&api.GetRequest{Table: accounts, Key: numbered(ids[0]).Encode()}, func(*api.GetReply) {
		l.getInTurn(c, ids[1:], done)
	})
}

// snapshot makes a transactional get, and passes on its results, or nil.
func (l *workload) snapshot(c *client, table string, ids []int, done func([]*api.GetResult)) {
	req := &api.TransactGetRequest{}
	for _, id := range ids {
		req.Gets = append(req.Gets, &api.GetRequest{Table: table, Key: numbered(id).Encode()})
	}
	record := func(call history.Call, _ *wire.Request, reply *wire.Reply, err error) []*history.Op {
		id := fmt.Sprint("get ", len(c.history.Ops))
		return c.recordAll(history.TransactGet(call, id, req, reply.GetTransactGet(), err))
	}
	sent := &wire.Request{Op: &wire.Request_TransactGet{TransactGet: req}}
	c.callAnyHome(sent, record, func(reply *wire.Reply, err error) {
		if err == nil {
			l.stats.Transactions.Snapshots++
		}
		done(reply.GetTransactGet().GetResults())
	})
}

// transact tries until it has a final answer, and passes on the reply, or nil. Each try may have another home.
// Now and then a further try runs beside those, or comes long after them.
func (l *workload) transact(c *client, parts []*api.WriteRequest, done func(*api.TransactReply)) {
	last := parts[len(parts)-1]
	req := &api.TransactRequest{Writes: slices.Clone(parts), RequestId: last.RequestId, Stamped: last.Stamped}
	req.MayMove = l.chance(20)
	if l.chance(15) && l.servesTable(drafts) {
		req.Writes = append(req.Writes, &api.WriteRequest{Table: drafts, Fields: numbered(l.rand.IntN(4)).Encode()})
	}
	for _, part := range parts {
		part.RequestId, part.Stamped = nil, false
	}
	if l.chance(10) {
		l.holdUpTransaction(c, req.CloneVT())
		req.Retry = true
	}
	hopeless := false
	record := func(call history.Call, try *wire.Request, reply *wire.Reply, err error) []*history.Op {
		hopeless = hopeless || asRefusal(err).GetCode() == api.Error_INVALID
		return c.recordTransaction(call, try.GetTransact(), reply.GetTransact(), err)
	}
	var try func(left int)
	try = func(left int) {
		c.callAnyHome(c.restampTransaction(req), record, func(reply *wire.Reply, err error) {
			again := asRefusal(err).GetCode() == api.Error_OUTCOME_UNKNOWN || err == nil && c.chance(5)
			if again && !hopeless && left > 0 && (len(req.Writes) == len(parts) || l.servesTable(drafts)) {
				req.Retry = true
				c.after(between(c.schedule, 0, 200*time.Millisecond), func() { try(left - 1) })
				return
			}
			if err == nil {
				l.stats.Transactions.Committed++
			} else if asRefusal(err).Final() {
				l.stats.Transactions.Refused++
			}
			done(reply.GetTransact())
		})
	}
	try(maxWriteTries)
}

func (w *world) servesTable(table string) bool {
	_, refusal := w.view.ServingTable(table)
	return refusal == nil
}

func (l *workload) holdUpTransaction(c *client, req *api.TransactRequest) {
	l.running++
	try := c.restampTransaction(req)
	c.recordTransaction(c.stamp(), try.GetTransact(), nil, errNoReply)
	l.after(oneOf(l.schedule, 0, l.upTo(time.Second), l.upTo(longest)), func() {
		c.callAnyHome(try, nil, func(*wire.Reply, error) { l.running-- })
	})
}

func (c *client) restampTransaction(req *api.TransactRequest) *wire.Request {
	try := &wire.Request{Op: &wire.Request_Transact{Transact: req.CloneVT()}}
	try.GetTransact().RequestId = c.restamp(writeIn(try)).RequestId
	return try
}

// writeIn returns a request's write, or one that has only the id of its transaction, or nil.
func writeIn(req *wire.Request) *api.WriteRequest {
	if t := req.GetTransact(); t != nil {
		return &api.WriteRequest{RequestId: t.RequestId, Stamped: t.Stamped, Retry: t.Retry}
	}
	return req.GetWrite()
}

// recordTransaction is recordTry for a transaction.
func (c *client) recordTransaction(
	call history.Call, req *api.TransactRequest, reply *api.TransactReply, err error,
) []*history.Op {
	if refusal := asRefusal(err); refusal != nil && req.Retry && !refusal.Logged {
		err = errNoReply
	}
	ops := history.Transact(call, req, reply, err)
	return c.recordAll(slices.DeleteFunc(ops, func(op *history.Op) bool { return op.Table == drafts }))
}

func (c *client) recordAll(ops []*history.Op) []*history.Op {
	for _, op := range ops {
		c.record(op)
	}
	return ops
}

// callAnyHome sends a transaction, or a transactional get, to the shard of one of its parts.
func (c *client) callAnyHome(req *wire.Request, record recorder, done func(*wire.Reply, error)) {
	homes := slices.Clone(req.GetTransactGet().GetGets())
	for _, part := range req.GetTransact().GetWrites() {
		if c.view.TableNamed(part.Table) != nil {
			homes = append(homes, &api.GetRequest{Table: part.Table, Key: fields{"id": idIn(part)}.Encode()})
		}
	}
	c.homeKey = oneOf(c.schedule, homes...)
	table := c.view.TableNamed(c.homeKey.Table)
	shard := schema.RecordShard(table, must(schema.ExactKey(table, c.homeKey.Key)))
	c.recordedCall(shard, req, record, func(_ history.Call, reply *wire.Reply, err error) { done(reply, err) })
}

// openTransactions returns how many prepared branches and decisions a shard's leader has.
func (w *world) openTransactions(id api.ShardID, term api.Term) int {
	if keeper, ok := w.truths[id].leaders[term].replicas[id].Machine.(interface{ OpenTransactions() int }); ok {
		return keeper.OpenTransactions()
	}
	return 0
}

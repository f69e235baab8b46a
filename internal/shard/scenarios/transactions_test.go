package scenarios

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

func resolution(r *wire.Request) bool { return r.GetTxnResolution() != nil }
func txnStep(r *wire.Request) bool    { return r.GetTxnStep() != nil }

// transact sends the transaction of some number to the shard of a record.
func (s *scenario) transact(home string, number uint64, parts ...*api.WriteRequest) *call {
	return s.tryTransaction(home, number, false, parts...)
}

func (s *scenario) tryTransaction(home string, number uint64, retry bool, parts ...*api.WriteRequest) *call {
	req := transactionOf(s.table, number, parts...)
	req.GetTransact().Retry = retry
	return s.submit(s.home(home), req)
}

func transactionOf(table *api.Table, number uint64, parts ...*api.WriteRequest) *wire.Request {
	req := &api.TransactRequest{Writes: parts, RequestId: schema.NewRequestID(time.UnixMilli(1), number).Bytes()}
	for _, part := range parts {
		part.Table = table.Name
	}
	return &wire.Request{Op: &wire.Request_Transact{Transact: req}}
}

func addOne(id string) *api.WriteRequest {
	add := &api.Action{Op: api.Action_ADD, Path: &api.Path{Dotted: "n"}, Operand: &api.Operand{Value: record.Int(1)}}
	return &api.WriteRequest{Op: api.WriteRequest_UPDATE, Key: keyOf(id), Actions: []*api.Action{add}, Upsert: true}
}

func checkAbsent(id string) *api.WriteRequest {
	return &api.WriteRequest{Op: api.WriteRequest_CHECK, Key: keyOf(id), IfAbsent: true}
}

// counts checks how often a get finds its record incremented.
func (c *call) counts(want int64) {
	c.t.Helper()
	c.expect(c.code() == ok || c.code() == api.Error_NOT_FOUND, "got %v", c.reply)
	value, _ := record.Doc(c.reply.GetGet().GetRecord()).Get("n")
	n, _ := value.Int()
	c.expect(n == want, "the count is %d, want %d", n, want)
}

func TestATransactionTakesEffectOnceWhicheverShardsGetItsTries(t *testing.T) {
	s := begin(t)
	var tries []*call
	for _, home := range words("ann bob cat") {
		tries = append(tries, s.tryTransaction(home, 1, true, addOne("ann"), addOne("bob"), checkAbsent("cat")))
	}
	for _, try := range tries {
		got, want := try.succeeds().reply.GetTransact().Results, tries[0].reply.GetTransact().Results
		s.expect(got[0].EqualVT(want[0]) && got[1].EqualVT(want[1]), "one try got %v, and another %v", got, want)
	}
	s.get("ann").counts(1)
	s.get("bob").counts(1)
}

func TestTheRefusalOfARetryStopsALateTryAtAnotherShard(t *testing.T) {
	s := begin(t)
	s.put("bob", `"n":7`).succeeds()
	refused := s.tryTransaction("ann", 1, true, addOne("ann"), checkAbsent("bob")).gets(api.Error_CONDITION_FAILED)
	s.expect(refused.reply.Error.GetItem() == 1, "the refusal is %v", refused.reply.Error)
	s.delete("bob").succeeds()
	s.transact("bob", 1, addOne("ann"), checkAbsent("bob")).gets(api.Error_CONDITION_FAILED)
	s.get("ann").counts(0)
}

func TestAPreparedRecordIsNeitherReadNorWrittenUntilItIsResolved(t *testing.T) {
	s := begin(t)
	held := s.Hold(sent(resolution))
	both := s.transact("ann", 1, addOne("ann"), addOne("bob"))
	held.Await()
	s.get("ann").counts(1)
	s.home("bob").FailOver()
	read := s.get("bob").waits(moment)
	write := s.write("bob", addOne("bob")).waits(time.Second / 2)
	s.put(s.neighbours("bob", 1)[0], `"n":1`).succeedsAtOnce()
	held.Release()
	read.counts(1)
	write.succeeds()
	both.succeeds()
	s.get("bob").counts(2)
}

func TestAHomesNextLeaderEndsItsTransactions(t *testing.T) {
	s := begin(t)
	undecided := s.Hold(commits(s.home("ann")))
	s.transact("ann", 1, addOne("ann"), addOne("bob"))
	undecided.Await()
	undecided.Steal()
	s.home("ann").FailOver()
	s.get("bob").counts(0)

	undelivered := s.Hold(sent(resolution))
	s.transact("ann", 2, addOne("ann"), addOne("bob"))
	undelivered.Await()
	undelivered.Steal()
	s.home("ann").FailOver()
	s.get("bob").counts(1)
	s.get("ann").counts(1)
}

func TestTransactionsThatWaitForEachOtherAllCommit(t *testing.T) {
	s := begin(t)
	var all []*call
	for i := range uint64(30) {
		all = append(all, s.transact(words("ann bob cat")[i%3], i, addOne("ann"), addOne("bob"), addOne("cat")))
	}
	for _, c := range all {
		c.succeeds()
	}
	s.get("cat").counts(30)
}

func emailOf(id, email string) *api.WriteRequest { return putOf(id, `"email":%q`, email) }

func TestAnEmailThatChangesHandsAlwaysHasAnOwner(t *testing.T) {
	s := begin(t)
	emails := s.ready(uniqueHints("email"))
	s.transact("ann", 1, emailOf("ann", "a"), emailOf("bob", "a")).gets(api.Error_DUPLICATE)
	s.transact("ann", 2, emailOf("ann", "a"), emailOf("bob", "b")).succeeds()
	s.Run(tick)

	held := s.Hold(sent(resolution))
	swap := s.transact("ann", 3, emailOf("ann", "b"), emailOf("bob", "a"))
	s.Run(tick)
	login, rival := emails.lookUp("a").waits(moment), s.signUp("cat", "a").waits(moment)
	held.Release()
	login.shows("bob")
	rival.gets(api.Error_DUPLICATE)
	swap.succeeds()
}

// Ann has let the email go and taken it again, so the index has both her old entry and her new claim.
func TestAGiversOwnClaimDoesNotStandInForTheTakers(t *testing.T) {
	s := begin(t)
	emails := s.ready(uniqueHints("email"))
	s.signUp("ann", "a").succeeds()
	s.Run(tick)
	s.Hold(sent(push))
	s.signUp("ann", "b").succeeds()
	s.signUp("ann", "a").succeeds()
	s.transact("ann", 1, emailOf("ann", "c"), emailOf("bob", "a")).succeeds()
	emails.lookUp("a").shows("bob")
}

func TestAPageShowsNoRowThatATransactionHasClosedElsewhere(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	orders.list(s.open("ann", 1).token(), s.open("bob", 2).token()).shows("ann", "bob")
	held := s.Hold(sent(resolution))
	s.transact("ann", 1, putOf("ann", `"open":false`), putOf("bob", `"open":false`))
	held.Await()
	// The new leaders know nothing of the mark, and the source's watermark has passed its attempt.
	s.home("bob").FailOver()
	orders.shard().FailOver()
	s.Run(3 * time.Second)
	page := orders.list().waits(moment)
	held.Release()
	page.shows()
}

func TestABuildWaitsForPreparedBranches(t *testing.T) {
	s := begin(t)
	held := s.Hold(answered(txnStep))
	both := s.transact("ann", 1, addOne("ann"), putOf("bob", `"merchant":1,"open":true,"at":1`))
	held.Await()
	orders := s.startBuild(openOrders())
	s.Run(2 * tick)
	held.Release()
	both.succeeds()
	orders.finish().list().shows("bob")
}

// The parent still has the latch, but that keeps nobody out of its children.
func TestATransactionalGetBeginsAgainIfAShardIsSplitUnderIt(t *testing.T) {
	s := begin(t)
	split := s.split("bob").catchesUp()
	slow := s.Hold(commits(s.home("ann")))
	ahead := s.write("ann", addOne("ann"))
	slow.Await()
	both := s.getBoth().waits(moment) // It has read Bob, and waits for Ann's latch.
	split.cutsOver()
	s.write("bob", addOne("bob")).succeeds()
	s.get("ann").counts(0) // So Bob's write comes before Ann's.
	slow.Release()
	ahead.succeeds()
	both.countsEach(1)
}

func (s *scenario) getBoth() *call {
	gets := []*api.GetRequest{{Table: s.table.Name, Key: keyOf("ann")}, {Table: s.table.Name, Key: keyOf("bob")}}
	op := &wire.Request_TransactGet{TransactGet: &api.TransactGetRequest{Gets: gets}}
	return s.submit(s.home("ann"), &wire.Request{Op: op})
}

// countsEach is counts for a transactional get.
func (c *call) countsEach(want int64) {
	c.t.Helper()
	for _, result := range c.succeeds().reply.GetTransactGet().Results {
		n, _ := record.Doc(result.Reply.GetRecord()).Get("n")
		c.expect(record.Equal(n, record.Int(want)), "the counts differ: %v", c.reply)
	}
}

func TestATransactionalGetBeginsAgainIfItHasLostALatch(t *testing.T) {
	s := begin(t)
	s.transact("ann", 1, addOne("ann"), addOne("bob")).succeeds()
	held := s.Hold(answered(txnStep))
	both := s.getBoth()
	held.Await()
	bobsVote := held.Steal()
	s.home("bob").FailOver()
	s.transact("ann", 2, addOne("ann"), addOne("bob")).succeeds()
	takeAll(bobsVote)
	both.countsEach(2)
}

func TestAHomeIsNotDroppedBeforeItsDecisionsAreDelivered(t *testing.T) {
	s := begin(t)
	held := s.Hold(sent(resolution))
	s.transact("ann", 1, addOne("ann"), addOne("bob"))
	held.Await()
	version := func() uint64 { return s.home("ann").Report().Base.TableVersion }
	before := version()
	s.table.Dropping = true
	s.Publish(s.table)
	s.Run(2 * tick)
	s.expect(version() == before, "the home has logged the drop")
	held.Release()
	s.RunUntil(func() bool { return version() > before })
}

func TestATransactionThatMayMoveIsTurnedBackByABusyRecord(t *testing.T) {
	s := begin(t)
	held := s.Hold(commits(s.home("bob")))
	s.write("bob", addOne("bob"))
	s.write("bob", addOne("bob"))
	req := transactionOf(s.table, 1, addOne("ann"), addOne("bob"))
	req.GetTransact().MayMove = true
	refusal := s.submit(s.home("ann"), req).gets(api.Error_OVERLOADED).reply.Error
	s.expect(refusal.Reason == api.Error_RECORD_BUSY && refusal.GetItem() == 1, "the refusal is %v", refusal)
	moved := s.submit(s.home("bob"), req)
	held.Release()
	moved.succeeds()
	s.get("bob").counts(3)
}

func TestAFeedStopsShortOfABranchThatWasPreparedWhileItWaited(t *testing.T) {
	s := begin(t)
	s.keepChanges(true, false)
	feed, others := s.consume("bob", api.ChangesRequest_NOW), s.neighbours("bob", 2)
	first, second := s.Hold(of(s.home("ann"), sent(resolution))), s.Hold(of(s.home("cat"), sent(resolution)))
	s.transact("ann", 1, addOne("ann"), addOne("bob"))
	first.Await()
	page := feed.next().waits(moment)
	s.transact("cat", 2, addOne("cat"), addOne(others[0]))
	second.Await()
	s.write(others[1], addOne(others[1])).succeeds()
	first.Release()
	feed.at = page.succeeds().reply.GetChanges().To
	second.Release()
	feed.reads(others...)
}

func TestTheClaimOfAPreparedBranchOutlastsLaterWrites(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	held := s.Hold(sent(resolution))
	s.transact("ann", 1, addOne("ann"), emailOf("bob", "b"))
	s.Run(tick)
	s.signUp(s.neighbours("bob", 1)[0], "c").succeeds()
	s.Run(2 * tick)
	login, rival := emails.lookUp("b").waits(moment), s.signUp("cat", "b").waits(moment)
	held.Release()
	login.shows("bob")
	rival.gets(api.Error_DUPLICATE)
}

func TestALoginBeginsAgainIfTheEmailHasLeftEachHolderThatItRead(t *testing.T) {
	s := begin(t)
	emails := s.ready(uniqueHints("email"))
	s.signUp("ann", "a").succeeds()
	s.Run(2 * tick)
	reads := s.Hold(sent(check))
	login := emails.lookUp("a")
	for i, pair := range [][]string{words("ann bob"), words("bob cat")} {
		reads.Await()
		s.transact(pair[0], uint64(i), emailOf(pair[0], pair[0]), emailOf(pair[1], "a")).succeeds()
		s.Run(2 * tick)
		late := reads.Steal()
		reads = s.Hold(sent(check))
		takeAll(late)
	}
	reads.Release()
	login.shows("cat")
}

func TestAHomeLogsARefusalThoughItWithholdsItsOwnRecord(t *testing.T) {
	s, _ := annSignedUp(t)
	s.write("bob", addOne("bob")).succeeds()
	s.Run(time.Second)
	s.Hold(changes)
	powerCut(s.home("ann"))
	s.get("ann").gets(api.Error_UNAVAILABLE)
	s.tryTransaction("ann", 1, true, addOne("ann"), checkAbsent("bob")).gets(api.Error_CONDITION_FAILED)
}

// Bob gives his email to Ann. His shard loses its part before the index has heard anything from it.
func TestAnEmailThatALostBranchLeavesWithTwoOwnersIsNoticed(t *testing.T) {
	for name, lost := range map[string]bool{"the branch is lost": true, "only the power is": false} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			emails := s.ready(uniqueHints("email"))
			s.signUp("bob", "a").succeeds()
			s.Run(time.Second)
			restore := s.home("bob").BackUp()
			fetches := s.Hold(of(s.home("bob"), changes))
			held := s.Hold(sent(func(r *wire.Request) bool { return r.GetTxnResolution().GetCommit() }))
			s.transact("ann", 1, emailOf("ann", "a"), putOf("bob", `"name":"Bob"`))
			held.Await()
			if s.Run(tick); lost {
				restore()
			} else {
				powerCut(s.home("bob"))
			}
			held.Release()
			fetches.Steal() // A push from before the restore would give the loss away.
			fetches.Release()
			s.Run(5 * time.Second)
			emails.expectLost(lost)
		})
	}
}

// One shard is evaluated before the build begins, and so does not know that it lets go of what the other claims.
func TestASwapIsNoDuplicateInAnIndexThatBeginsUnderIt(t *testing.T) {
	for _, home := range words("ann bob") {
		t.Run(home, func(t *testing.T) {
			s := begin(t)
			s.ready(unique("email"))
			both := func(id, value string) *api.WriteRequest { return putOf(id, `"email":%q,"name":%[1]q`, value) }
			s.transact(home, 1, both("ann", "a"), both("bob", "b")).succeeds()
			held := s.Hold(answered(func(r *wire.Request) bool { return r.GetTxnStep().GetGoal() == wire.TxnStep_EVALUATED }))
			swap := s.transact(home, 2, both("ann", "b"), both("bob", "a"))
			held.Await()
			names := s.startBuild(unique("name"))
			s.RunUntil(names.covered)
			held.Release()
			swap.succeeds()
			names.finish().lookUp("a").shows("bob")
		})
	}
}

// A key that may only read can send these.
func TestATransactionOfChecksLogsNothing(t *testing.T) {
	s := begin(t)
	s.put("bob", `"n":7`).succeeds()
	s.Hold(commits(s.home("ann")))
	s.Hold(commits(s.home("bob")))
	byAReader := func(number uint64, id string) *call {
		req := transactionOf(s.table, number, checkAbsent("ann"), checkAbsent(id))
		req.Account, req.GetTransact().Retry = 7, true
		return s.submit(s.home("ann"), req)
	}
	byAReader(1, s.neighbours("bob", 1)[0]).succeeds()
	byAReader(2, "bob").gets(api.Error_CONDITION_FAILED)
}

func TestAWritersTransactionOfChecksKeepsItsAnswer(t *testing.T) {
	s := begin(t)
	s.transact("ann", 1, checkAbsent("ann")).succeeds()
	s.put("ann", `"n":7`).succeeds()
	s.tryTransaction("ann", 1, true, checkAbsent("ann")).succeeds()
}

func TestACostlyTransactionLetsOthersHaveTheirTurn(t *testing.T) {
	s := begin(t)
	lacks := expr.Not(expr.Test(api.Condition_CONTAINS, expr.At(expr.ParsePath("list")), &api.Operand{Value: record.Int(2)}))
	ids := s.neighbours("ann", 13)
	var parts []*api.WriteRequest
	for _, id := range ids[1:] {
		s.put(id, `"list":[%s1]`, strings.Repeat("1,", 5000)).succeeds()
		parts = append(parts, addOne(id))
		parts[len(parts)-1].Condition = expr.And(slices.Repeat([]*api.Condition{lacks}, 20)...)
	}
	costly := s.transact("ann", 1, parts...)
	other := s.put(ids[0], `"n":1`).version()
	s.expect(other < costly.succeeds().reply.GetTransact().Results[0].Version, "a later write waited for all of it")
	for _, id := range ids {
		s.get(id).counts(1)
	}
}

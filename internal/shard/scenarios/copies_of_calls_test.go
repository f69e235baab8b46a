package scenarios

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// transactAlone sends a write as the only part of a transaction that has its id.
func (s *scenario) transactAlone(id string, w *api.WriteRequest) *call {
	return s.submit(s.home(id), s.aloneInTransaction(w))
}

func (s *scenario) aloneInTransaction(w *api.WriteRequest) *wire.Request {
	part := w.CloneVT()
	part.RequestId, part.Stamped, part.Retry = nil, false, false
	req := transactionOf(s.table, 0, part)
	whole := req.GetTransact()
	whole.RequestId, whole.Stamped, whole.Retry = w.RequestId, w.Stamped, w.Retry
	return req
}

// DynamoDB's protocol reports the delete of an absent item as a success.
func TestALateCopyOfAStampedDeleteTakesNoLaterRecord(t *testing.T) {
	s := begin(t)
	s.Run(time.Second)
	w := &api.WriteRequest{Op: api.WriteRequest_DELETE, Key: keyOf("ann"), RequestId: s.stamped(1, false).RequestId, Stamped: true}
	s.write("ann", w.CloneVT()).gets(api.Error_NOT_FOUND)
	s.put("ann", `"n":1`).succeeds()
	s.write("ann", w).gets(api.Error_NOT_FOUND)
	s.get("ann").succeeds()
}

func TestALateCopyOfACancelledStampedTransactionIsNotMade(t *testing.T) {
	s := begin(t)
	s.Run(time.Second)
	s.put("ann", `"n":1`).succeeds()
	w := s.stamped(1, false)
	w.IfAbsent = true
	send := func(invocation uint64, retry bool) *call {
		req := s.aloneInTransaction(w)
		req.GetTransact().Invocation, req.GetTransact().Retry = invocation, retry
		return s.submit(s.home("ann"), req)
	}
	send(1, false).gets(api.Error_CONDITION_FAILED)
	s.delete("ann").succeeds()
	send(1, false).gets(api.Error_CONDITION_FAILED)
	s.split("ann").completes()
	send(1, true).gets(api.Error_CONDITION_FAILED)
	s.get("ann").gets(api.Error_NOT_FOUND)

	// The application may use its token again, and is then served once.
	send(2, false).succeeds()
	send(3, false).succeeds()
}

func TestTheTriesOfOneCallMayHaveEitherFormOfItsCondition(t *testing.T) {
	equal := func(a, b string) *api.Condition {
		return expr.Not(expr.Test(api.Condition_EQ, expr.At(expr.ParsePath(a)), expr.At(expr.ParsePath(b))))
	}
	forms := []*api.Condition{equal("id", "n"), expr.AbsentAsNull(equal("id", "n"))}
	s := begin(t)
	s.put("ann", `"n":1`).succeeds()
	for _, send := range []func(string, *api.WriteRequest) *call{s.write, s.transactAlone} {
		for first := range forms {
			id := s.newID(0)
			try := func(c *api.Condition, retry bool) *call {
				w := under(id, putOf("ann", `"n":2`), retry)
				w.Condition = c
				return send("ann", w)
			}
			s.expect(try(forms[first], false).code() == 0 && try(forms[1-first], true).code() == 0, "a try was refused")
			try(equal("id", "m"), true).gets(api.Error_INVALID)
		}
	}
}

func TestAFirstTrysRefusalIsKeptWithoutItsLargeRecord(t *testing.T) {
	const size = 100_000
	s := begin(t)
	s.Run(time.Second)
	s.put("ann", `"body":%q`, strings.Repeat("x", size)).succeeds()
	w := s.stamped(1, false)
	w.IfAbsent, w.ReturnOnFailure = true, true
	refusal := func() *api.Error { return s.write("ann", w.CloneVT()).gets(api.Error_CONDITION_FAILED).reply.Error }
	for range 2 {
		e := refusal()
		s.expect(len(e.Record) > size && !e.Cut, "the refusal lacks its record")
	}
	s.delete("ann").succeeds()
	e := refusal()
	s.expect(len(e.Record) > size && !e.Cut, "the refusal has lost its record")
}

// The records are replaced, patched or deleted, by writes that follow the refusal before or after that is applied.
func TestARefusalThatIsSentAgainHasTheRecordThatCausedIt(t *testing.T) {
	s := begin(t)
	s.Run(time.Second)
	var again []func()
	for i := range 12 {
		put := func(n int, fill string) *call { return s.put("ann", `"body":%q,"n":%d`, strings.Repeat(fill, 3000), n) }
		put(0, "x").succeeds()
		put(i, []string{"x", "y"}[i%2]).succeeds()
		w := s.stamped(byte(i+1), false)
		w.IfAbsent, w.ReturnOnFailure = true, true
		first := s.write("ann", w.CloneVT())
		if i/2%2 == 0 {
			first.gets(api.Error_CONDITION_FAILED)
		}
		if i/4 == 2 {
			s.delete("ann").succeeds()
		} else {
			put(100, []string{"x", "z"}[i/4]).succeeds()
		}
		want := first.gets(api.Error_CONDITION_FAILED).reply.Error.Record
		w.Retry = true
		again = append(again, func() {
			got := s.write("ann", w.CloneVT()).gets(api.Error_CONDITION_FAILED).reply.Error.Record
			s.expect(len(want) > 0 && bytes.Equal(got, want), "refusal %d had %d bytes, and now has %d others", i, len(want), len(got))
		})
		again[i]()
	}
	s.split("ann").completes()
	for _, check := range again {
		check()
	}
}

func TestTheTriesOfOneCallMayListASetInAnyOrder(t *testing.T) {
	s := begin(t)
	for _, send := range []func(string, *api.WriteRequest) *call{s.write, s.transactAlone} {
		id := s.newID(0)
		try := func(members string, retry bool) *call {
			return send("ann", under(id, putOf("ann", `"tags":{"$set":[%s]}`, members), retry))
		}
		try("9,10", false).succeeds()
		try("10,9", true).succeeds()
		try("10,8", true).gets(api.Error_INVALID)
	}
}

func TestAFullDiskKeepsNoCancellationsOfStampedTransactions(t *testing.T) {
	s := begin(t)
	s.put("ann", `"n":1`).succeeds()
	s.home("ann").Disk = &wire.FullDisk{Node: 1, State: api.Disk_FULL}
	s.Run(time.Second)
	w := s.stamped(1, false)
	w.IfAbsent = true
	for _, retry := range []bool{false, true} {
		req := s.aloneInTransaction(w)
		req.GetTransact().Invocation, req.GetTransact().Retry = 1, retry
		s.submit(s.home("ann"), req).gets(api.Error_OVERLOADED)
	}
	s.delete("ann").succeeds()
}

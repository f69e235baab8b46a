package scenarios

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// transactAlone sends a write as the only part of a transaction that has its id.
func (s *scenario) transactAlone(id string, w *api.WriteRequest) *call {
	part := w.CloneVT()
	part.RequestId, part.Stamped, part.Retry = nil, false, false
	req := transactionOf(s.table, 0, part)
	whole := req.GetTransact()
	whole.RequestId, whole.Stamped, whole.Retry = w.RequestId, w.Stamped, w.Retry
	return s.submit(s.home(id), req)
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
	s.transactAlone("ann", w).gets(api.Error_CONDITION_FAILED)
	s.delete("ann").succeeds()
	var made error
	if s.transactAlone("ann", w).code() != api.Error_CONDITION_FAILED {
		made = errors.New("the copy was judged anew")
	}
	xfail.Known(t, "a load balancer's copy of a cancelled transaction can be made", made)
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
	s.expect(len(e.Record) == 0 && e.Cut, "the record was kept, or passes for absent")
}

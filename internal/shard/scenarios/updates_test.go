package scenarios

import (
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

func increment(id string) *api.WriteRequest {
	return &api.WriteRequest{
		Op: api.WriteRequest_UPDATE, Key: keyOf(id), Upsert: true, ReturnRecord: true, ReturnOld: true,
		Actions: []*api.Action{{Op: api.Action_ADD, Path: expr.ParsePath("n"), Operand: expr.Value(record.Int(1))}},
	}
}

func TestARetriedIncrementCountsOnceAndGetsTheSameRecords(t *testing.T) {
	for name, filler := range map[string]string{"small": "", "patched": strings.Repeat("x", 2000)} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.put("ann", `"n":5,"filler":%q`, filler).succeeds()
			first := s.write("ann", try(increment("ann"), false)).succeeds().reply.GetWrite()
			was, _ := record.Doc(first.Old).Get("n")
			is, _ := record.Doc(first.Record).Get("n")
			s.expect(was.String() == "5" && is.String() == "6", "n went from %s to %s", was, is)
			for _, meanwhile := range []func(){
				func() {}, func() { s.write("ann", increment("ann")).succeeds() }, s.home("ann").FailOver, func() { s.delete("ann").succeeds() },
			} {
				meanwhile()
				again := s.write("ann", try(increment("ann"), true)).succeeds().reply.GetWrite()
				s.expect(again.EqualVT(first), "the retry got %v, and not %v", again, first)
			}
			s.get("ann").gets(api.Error_NOT_FOUND)
		})
	}
}

func TestARetryThatFailsItsConditionKeepsTheRecordThatFailed(t *testing.T) {
	s := begin(t)
	s.write("ann", increment("ann")).succeeds()
	refused := func() *api.Error {
		w := try(increment("ann"), true)
		w.Condition, w.ReturnOnFailure = expr.Test(api.Condition_GT, expr.At(expr.ParsePath("n")), expr.Value(record.Int(1))), true
		return s.write("ann", w).gets(api.Error_CONDITION_FAILED).reply.Error
	}
	first := refused()
	s.expect(record.Doc(first.Record).String() == `{"id":"ann","n":1}` && first.Version != 0, "got %v", first)
	s.write("ann", increment("ann")).succeeds()
	s.expect(refused().EqualVT(first), "the second retry got another answer")
}

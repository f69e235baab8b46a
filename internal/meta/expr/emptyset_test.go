package expr

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

func TestAnEmptySetHasNoMembersAndTakesAny(t *testing.T) {
	fromGo, err := record.Marshal(map[string]any{"s": record.SetOf[string]{}})
	if fromGo.String() != `{"s":{"$set":[]}}` {
		t.Fatalf("Go's is stored as %v (%v)", fromGo, err)
	}
	for want, action := range map[string]*api.Action{
		`{"s":{"$set":["a"]}}`: act(api.Action_ADD, "s", value(`{"$set":["a"]}`)),
		`{}`:                   act(api.Action_DELETE, "s", value(`{"$set":[1]}`)),
		`{"s":0}`:              act(api.Action_SET, "s", Call(api.Operand_SIZE, at("s"))),
	} {
		if got, err := new(Evaluator).Update(fromGo, &api.WriteRequest{Actions: []*api.Action{action}}); got.String() != want {
			t.Errorf("%v made %v (%v), and not %s", action, got, err, want)
		}
	}
}

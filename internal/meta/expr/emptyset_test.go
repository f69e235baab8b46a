package expr

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

func TestAnEmptySetHasNoMembersAndTakesAny(t *testing.T) {
	for want, action := range map[string]*api.Action{
		`{"s":{"$set":["a"]}}`: act(api.Action_ADD, "s", value(`{"$set":["a"]}`)),
		`{}`:                   act(api.Action_DELETE, "s", value(`{"$set":[1]}`)),
		`{"s":0}`:              act(api.Action_SET, "s", Call(api.Operand_SIZE, at("s"))),
	} {
		for _, empty := range []any{record.Set(), record.SetOf[string]{}} {
			old, _ := record.Marshal(map[string]any{"s": empty})
			if got, err := new(Evaluator).Update(old, &api.WriteRequest{Actions: []*api.Action{action}}); got.String() != want || err != nil {
				t.Errorf("%v made %v of %v (%v), and not %s", action, got, old, err, want)
			}
		}
	}
}

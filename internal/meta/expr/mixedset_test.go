package expr

import (
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

func TestAMapThatProvesToBeNoSetAtItsEndIsPaidFor(t *testing.T) {
	var members []record.Value
	for i := range int64(50_000) {
		members = append(members, record.Int(i))
	}
	workFor := func(members []record.Value) int {
		almost := record.Doc{}.With(record.SetName, record.List(append(slices.Clip(members), record.Bool(true))...))
		test := Test(api.Condition_CONTAINS, At(&api.Path{Steps: []*api.Step{{Name: "a"}, {Name: "b"}}}), value(`1`))
		work, _ := evaluate(record.Doc{}.With("a", record.Map(almost)), &api.WriteRequest{Condition: test})
		return work
	}
	if small, large := workFor(members[:2]), workFor(members); large < small+len(members)/10 {
		t.Errorf("two members cost %d, and %d cost %d", small, len(members), large)
	}
}

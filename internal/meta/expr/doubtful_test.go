package expr

import (
	"fmt"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

func TestNoActionSetsAPathThatIsAlsoSetByName(t *testing.T) {
	add := []*api.Action{act(api.Action_ADD, "a.b", value(`2`))}
	for _, c := range []struct {
		old, set string
		remove   []string
		actions  []*api.Action
		want     string // or nothing, if it is refused
	}{
		{old: `{}`, set: `{"a.b":1}`, actions: add},
		{old: `{"a":{}}`, set: `{"a.b":1}`, actions: add},
		{old: `{"a.b":0}`, set: `{"a.b":1}`, actions: add},
		{old: `{}`, set: `{}`, remove: []string{"a.b"}, actions: add, want: `{"a":{"b":2}}`},
		{old: `{"a":{}}`, set: `{}`, remove: []string{"a.b"}, actions: add, want: `{"a":{"b":2}}`},
		{old: `{"a":{"b":1}}`, set: `{}`, remove: []string{"a.b"}, actions: add},
		{old: `{}`, set: `{"a.b":{}}`, actions: []*api.Action{act(api.Action_SET, "a.b.c", value(`2`))}},
		{old: `{}`, set: `{"a":{"b":1},"a.b":2}`, want: `{"a":{"b":1},"a.b":2}`},
		{old: `{"a":0}`, set: `{"a.b":2,"a":{"b":1}}`, want: `{"a":{"b":1},"a.b":2}`},
		{old: `{}`, set: `{"a.c":1}`, actions: add, want: `{"a.c":1,"a":{"b":2}}`},
		{old: `{}`, set: `{"a":[1],"a.b":2}`, want: `{"a":[1],"a.b":2}`},
		{old: `{}`, set: `{"a":{"c":1},"a.b":2}`, want: `{"a":{"c":1},"a.b":2}`},
		{old: `{"a.b":1}`, set: `{"a":{"b":1}}`, remove: []string{"a.b"}, want: `{"a":{"b":1}}`},
		{old: `{}`, set: `{"a":{"b":1}}`, remove: []string{"a.b"}, want: `{"a":{"b":1}}`},
		{old: `{"a":{"b":0},"a.b":0}`, set: `{"a":{"b":1},"a.b":2}`, want: `{"a":{"b":1},"a.b":2}`},
	} {
		old, _ := record.FromJSON([]byte(c.old))
		set, _ := record.FromJSON([]byte(c.set))
		got, err := new(Evaluator).Update(old, &api.WriteRequest{Fields: set, Remove: c.remove, Actions: c.actions})
		if (err != nil) != (c.want == "") || err == nil && got.String() != c.want {
			t.Errorf("%+v: got %v, %v", c, got, err)
		}
	}
}

func TestManyFieldsBesideManyDottedActionsAreLittleWork(t *testing.T) {
	w := &api.WriteRequest{}
	for i := range 3000 {
		w.Fields = record.Doc(w.Fields).With(fmt.Sprint("f", i), record.Bool(true))
	}
	for i := range 200 {
		w.Actions = append(w.Actions, act(api.Action_ADD, fmt.Sprint("m.n", i), value(`2`)))
	}
	if _, err := new(Evaluator).Update(nil, w); err != nil {
		t.Error(err)
	}
}

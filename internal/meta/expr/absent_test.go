package expr

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/record"
)

func TestAnAbsentFieldIsNullInEveryTestOfEquality(t *testing.T) {
	absent := record.Doc{}.With("none", record.Null()).With("one", record.Int(1))
	for _, text := range []string{
		`{"field":"x","op":"in","value":[null,1]}`, `{"not":{"field":"x","op":"in","value":[null]}}`, `{"field":"x","op":"in","value":[1]}`,
		`{"field":"x","op":"eq","other":{"field":"none"}}`, `{"field":"x","op":"ne","other":{"field":"none"}}`,
		`{"field":"none","op":"eq","other":{"field":"x"}}`, `{"field":"x","op":"eq","other":{"field":"one"}}`,
	} {
		var p Parser
		v, _ := record.ValueFromJSON([]byte(text))
		c := AbsentAsNull(p.Condition(v))
		got, _ := new(Evaluator).Holds(c, absent)
		want, _ := new(Evaluator).Holds(c, absent.With("x", record.Null()))
		if got != want || p.Err != nil || CheckCondition(c) != nil {
			t.Errorf("%s is %v of an absent field, and %v of null", text, got, want)
		}
	}
}

func TestAShortConditionEntersAListAtTheOldestFormat(t *testing.T) {
	doc, _ := record.FromJSON([]byte(`{"tags":["a"]}`))
	e := Evaluator{Format: version.Format4}
	if holds, err := e.Holds(&api.Condition{Field: "tags[0]", Value: record.Text("a")}, doc); !holds || err != nil {
		t.Errorf("it is %v: %v", holds, err)
	}
}

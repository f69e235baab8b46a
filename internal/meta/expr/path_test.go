package expr

import (
	"testing"

	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/record"
)

func TestEveryOperatorReadsAPathAlikeFromFormat6(t *testing.T) {
	const named, twice = `{"l":[1],"l[0]":2}`, `{"a":{"b":1},"a.b":1,"c":1}`
	for _, c := range []struct {
		doc, condition string
		before, after  bool
	}{
		{`{"refund":[]}`, `{"field":"refund.id","op":"exists"}`, true, false},
		{`{"a":{"b":["x"]}}`, `{"field":"a.b.c","op":"contains","value":"x"}`, true, false},
		{`{"refund":[]}`, `{"field":"refund.id","op":"eq","value":null}`, false, true},
		{`{"refund":[]}`, `{"size":"refund.id","op":"eq","value":0}`, true, false},
		{`{"a":[],"a.b":1}`, `{"field":"a.b","op":"eq","value":1}`, false, true},
		{named, `{"field":"l[0]","op":"eq","value":2}`, true, false},
		{named, `{"field":"l[0]","op":"eq","value":1}`, false, true},
		{named, `{"field":"l[0]","op":"in","value":[1]}`, true, true},
		{named, `{"field":["l[0]"],"op":"eq","value":2}`, true, true},
		{twice, `{"field":"a.b","op":"in","value":[1,null]}`, false, true},
		{twice, `{"field":"a.b","op":"ne","other":{"field":"c"}}`, true, false},
	} {
		doc, _ := record.FromJSON([]byte(c.doc))
		v, _ := record.ValueFromJSON([]byte(c.condition))
		for format, want := range map[uint32]bool{version.Format5: c.before, version.Format6: c.after} {
			e := Evaluator{Format: format}
			if got, err := e.Holds(AbsentAsNull(new(Parser).Condition(v)), doc); got != want || err != nil {
				t.Errorf("at format %d, %s is %v of %s (%v)", format, c.condition, got, c.doc, err)
			}
		}
	}
}

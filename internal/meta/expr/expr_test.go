package expr

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/record"
)

// The checker's tests compare the evaluator with a second one on random trees. These pin down the cases that people ask about.

func value(text string) *api.Operand {
	v, err := record.ValueFromJSON([]byte(text))
	if err != nil {
		panic(err)
	}
	return Value(v)
}

func doc(text string) record.Doc  { return record.Value(value(text).Value).Raw() }
func at(path string) *api.Operand { return At(ParsePath(path)) }

func act(op api.Action_Op, path string, o *api.Operand) *api.Action {
	return &api.Action{Op: op, Path: ParsePath(path), Operand: o}
}

func TestUpdates(t *testing.T) {
	const set, remove, add, take = api.Action_SET, api.Action_REMOVE, api.Action_ADD, api.Action_DELETE
	for _, c := range []struct {
		old, want string
		actions   []*api.Action
	}{
		{`{}`, `{"meta":{"os":"x","n":1}}`, []*api.Action{act(set, "meta.os", value(`"x"`)), act(add, "meta.n", value(`1`))}},
		{`{"a.b":1,"a":{"b":2}}`, `{"a.b":3,"a":{"b":3}}`, []*api.Action{act(set, "a.b", value(`3`))}},
		{`{"a":1,"b":2}`, `{"a":2,"b":1}`, []*api.Action{act(set, "a", at("b")), act(set, "b", at("a"))}},
		{`{"l":[0,1,2]}`, `{"l":[2,8,9]}`, []*api.Action{act(remove, "l[0]", nil), act(remove, "l[1]", nil), act(set, "l[9]", value(`9`)), act(set, "l[8]", value(`8`))}},
		{`{"n":0.1}`, `{"n":0.3}`, []*api.Action{act(add, "n", value(`0.20`))}},
		{`{"n":9223372036854775807}`, `{"n":9223372036854775808}`, []*api.Action{act(add, "n", value(`1`))}},
		{`{"s":{"$set":[10,2]}}`, `{"s":{"$set":[2,3,10]}}`, []*api.Action{act(add, "s", value(`{"$set":[3,2.0]}`))}},
		{`{}`, `{"s":{"$set":[1,2]}}`, []*api.Action{act(add, "s", value(`{"$set":[2,1,2]}`))}},
		{`{"s":{"$set":["a"]}}`, `{}`, []*api.Action{act(take, "s", value(`{"$set":["a","b"]}`))}},
		{`{"n":1e38}`, "NUMBER_OUT_OF_RANGE", []*api.Action{act(add, "n", value(`0.1`))}},
		{`{"n":null}`, "WRONG_KIND", []*api.Action{act(add, "n", value(`1`))}},
		{`{}`, "ABSENT_OPERAND", []*api.Action{act(set, "n", Call(api.Operand_PLUS, at("n"), value(`1`)))}},
		{`{"a":1}`, "BAD_PATH", []*api.Action{act(set, "a.b", value(`1`))}},
		{`{}`, "BAD_PATH", []*api.Action{{Path: &api.Path{Steps: []*api.Step{{Name: "a"}, {Name: "b"}}}, Operand: value(`1`)}}},
		{`{"a":{}}`, "OVERLAP", []*api.Action{act(set, "a.b", value(`1`)), act(remove, "a", nil)}},
		{`{"a":"` + strings.Repeat("x", 300<<10) + `"}`, "RECORD_TOO_LARGE", []*api.Action{act(set, "b", at("a"))}},
		{`{}`, "OTHER", []*api.Action{act(set, "a.$bytes", value(`1`))}},
	} {
		result, err := new(Evaluator).Update(doc(c.old), &api.WriteRequest{Actions: c.actions})
		got := result.String()
		if refusal, ok := errors.AsType[*api.Error](errors.Join(CheckActions(c.actions), err)); ok {
			got = refusal.Reason.String()
		}
		if got != c.want {
			t.Errorf("%v made %s of %.100s (%v), and not %s", c.actions, got, c.old, err, c.want)
		}
	}
}

func TestANameToSetIsAPathOnlyIfItEntersAMapThatExists(t *testing.T) {
	for _, c := range []struct{ old, set, want string }{
		{`{}`, `{"a.b":1}`, `{"a.b":1}`},
		{`{"a":0}`, `{"a.b":1}`, `{"a":0,"a.b":1}`},
		{`{"l":[0]}`, `{"l[0]":1,"l[0].b":2}`, `{"l":[0],"l[0]":1,"l[0].b":2}`},
		{`{"a.b":0,"a":{"b":0}}`, `{"a.b":1}`, `{"a.b":1,"a":{"b":0}}`},
		{`{"a":{"l":[0]}}`, `{"a.b.c":1,"a.l[0]":2,"x.y":3}`, `{"a":{"l":[2],"b":{"c":1}},"x.y":3}`},
	} {
		got, err := (&Evaluator{Format: version.Format5}).Update(doc(c.old), &api.WriteRequest{Fields: doc(c.set)})
		if got.String() != c.want {
			t.Errorf("setting %s made %s of %s (%v), and not %s", c.set, got, c.old, err, c.want)
		}
	}
}

func TestAComparisonTakesANameWithBracketsAsItIsBeforeFormat6(t *testing.T) {
	for stored, want := range map[string]bool{`{"a[0]":1}`: true, `{"a":[1]}`: true, `{"a[0]":2,"a":[1]}`: false} {
		if got, err := (&Evaluator{Format: version.Format5}).Holds(Compare(api.Condition_EQ, at("a[0]"), value(`1`)), doc(stored)); got != want {
			t.Errorf("a[0] = 1 is %t of %s (%v)", got, stored, err)
		}
	}
}

func TestASetHasEachMemberOnceHoweverItIsStored(t *testing.T) {
	stored := doc(`{"s":{"$set":[3,1,1.0]},"empty":{"$set":[]},"mixed":{"$set":[1,"a"]}}`)
	for _, c := range []*api.Condition{
		Test(api.Condition_EQ, at("s"), value(`{"$set":[1,3]}`)),
		Test(api.Condition_EQ, Call(api.Operand_SIZE, at("s")), value(`2`)),
		Test(api.Condition_CONTAINS, at("s"), value(`3`)),
		Test(api.Condition_IS, at("s"), value(`"number_set"`)),
		Test(api.Condition_IS, at("empty"), value(`"map"`)),
		Test(api.Condition_IS, at("mixed"), value(`"map"`)),
		Not(Test(api.Condition_CONTAINS, at("mixed"), value(`1`))),
	} {
		if holds, err := new(Evaluator).Holds(c, stored); !holds {
			t.Errorf("%v does not hold (%v)", c, err)
		}
	}
}

func TestAbsentIsNotNullUnlessCompareSaysSo(t *testing.T) {
	for c, want := range map[*api.Condition]bool{
		Test(api.Condition_EQ, at("none"), value(`null`)): false, Compare(api.Condition_EQ, at("none"), value(`null`)): true,
		Test(api.Condition_NE, at("none"), value(`null`)): true, Compare(api.Condition_NE, at("none"), value(`null`)): false,
		Test(api.Condition_EQ, at("none"), at("none")): false, Test(api.Condition_EXISTS, at("null")): true,
	} {
		if got, _ := new(Evaluator).Holds(c, doc(`{"null":null}`)); got != want {
			t.Errorf("%v is %t", c, got)
		}
	}
}

func TestATreeIsBoundedInSize(t *testing.T) {
	deep := Or()
	for range MaxDepth {
		deep = Not(deep)
	}
	for mention, c := range map[string]*api.Condition{"deep": deep, "at most 2000": And(slices.Repeat([]*api.Condition{Or()}, MaxNodes)...)} {
		if err := CheckCondition(c); err == nil || !strings.Contains(err.Error(), mention) {
			t.Errorf("got %v, and not an error about %q", err, mention)
		}
	}
}

// costly returns writes that are allowed, and as slow as can be on a record that is made to suit.
func costly() (record.Doc, map[string]*api.WriteRequest) {
	var numbers []record.Value
	var fields record.Doc
	for i := range 8000 {
		numbers, fields = append(numbers, record.Number(fmt.Sprint(i, ".5"))), fields.With(fmt.Sprint(i), record.Null())
	}
	large := slices.Clone(fields).With("set", record.Set(numbers...)).With("list", record.List(numbers...)).
		With("map", record.Map(fields)).With("text", record.Text(strings.Repeat("a", 50_000)))
	writes := map[string]*api.WriteRequest{}
	for name, term := range map[string]*api.Condition{
		"paths": Test(api.Condition_EXISTS, at("map.none")), "members": Test(api.Condition_CONTAINS, at("set"), value(`1`)),
		"parts": Test(api.Condition_CONTAINS, at("text"), value(`"`+strings.Repeat("a", 100)+`b"`)),
		"maps":  Test(api.Condition_EQ, at("map"), Value(record.Map(fields[:0:0].With("x", record.Null())))),
		"lists": Test(api.Condition_EQ, Call(api.Operand_CONCAT, at("list"), value(`[]`)), value(`1`)),
	} {
		writes[name] = &api.WriteRequest{Condition: Or(slices.Repeat([]*api.Condition{term}, 300)...)}
	}
	writes["removals"] = &api.WriteRequest{Actions: slices.Repeat([]*api.Action{act(api.Action_REMOVE, "map.none", nil)}, 900)}
	return large, writes
}

func evaluate(large record.Doc, w *api.WriteRequest) (work int, err error) {
	var e Evaluator
	if _, err = e.Holds(w.Condition, large); w.Actions != nil {
		_, err = e.Update(large, w)
	}
	return e.Work, err
}

func TestATreeIsBoundedInWork(t *testing.T) {
	large, writes := costly()
	for name, w := range writes {
		if err := errors.Join(record.Check(large), CheckCondition(w.Condition), CheckActions(w.Actions)); err != nil {
			t.Fatal(name, err)
		}
		if work, err := evaluate(large, w); err == nil || !strings.Contains(err.Error(), "too much work") || work > 2*MaxWork {
			t.Errorf("%s took %d steps, and got %v", name, work, err)
		}
	}
}

func BenchmarkCostly(b *testing.B) {
	large, writes := costly()
	for name, w := range writes {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				evaluate(large, w)
			}
		})
	}
}

func BenchmarkOrder(b *testing.B) {
	order := doc(`{"id":123456789,"merchant_id":4711,"customer_id":99,"created_at":1700000000,"status":"open","total":19.90,"views":7}`)
	for name, w := range map[string]*api.WriteRequest{
		"set":       {Fields: doc(`{"views":8}`)},
		"increment": {Actions: []*api.Action{act(api.Action_ADD, "views", value(`1`))}},
		"condition": {Condition: And(Test(api.Condition_EQ, at("status"), value(`"open"`)), Test(api.Condition_GT, at("total"), value(`10`)))},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				var e Evaluator
				if e.Holds(w.Condition, order); w.Condition == nil {
					e.Update(order, w)
				}
			}
		})
	}
}

// FuzzJSON holds that whatever is read from JSON, and passes its check, can be evaluated, and leaves a sound record.
func FuzzJSON(f *testing.F) {
	f.Add(`[{"not":{"size":"l[1].a","op":"between","value":[1,2]}},{"field":["s"],"op":"contains","other":{"field":"n"}}]`, `{"m.x":{"plus":[{"field":"n"},{"value":1e-9}]}}`)
	f.Add(`{"or":[{"field":"m.a","op":"is","value":"map"}]}`, `{"l[7]":{"concat":[{"field":"l"},{"or_else":[{"field":"x"},{"value":[]}]}]},"s":{"$set":[3]}}`)
	stored := doc(`{"n":1.5,"s":{"$set":[1,1.5]},"l":[0,{"a":"é"}],"m":{"a":{}},"m.a":null}`)
	f.Fuzz(func(t *testing.T, condition, actions string) {
		var e Evaluator
		if v, err := record.ValueFromJSON([]byte(condition)); err == nil {
			var p Parser
			if c := p.Condition(v); p.Err == nil && CheckCondition(c) == nil {
				e.Holds(c, stored)
			}
		}
		fields, err := record.FromJSON([]byte(actions))
		if err != nil {
			return
		}
		var p Parser
		for _, w := range []*api.WriteRequest{
			{Fields: fields}, {Actions: p.Actions(nil, fields, Add)}, {Actions: p.Actions(nil, fields, Discard)}, {Actions: p.Actions(nil, fields, p.Compute)},
		} {
			if CheckActions(w.Actions) != nil {
				continue
			}
			if result, err := e.Update(stored, w); err == nil && record.Check(result) != nil {
				t.Fatalf("%v made %x", w, result)
			}
		}
	})
}

// FuzzPath holds that a path's text loses nothing in being read, so that no two texts are taken for one path, leading zeros aside.
func FuzzPath(f *testing.F) {
	for _, text := range []string{"a", "a.b[2].c[0][1]", "[0]", "a[01]", "a[4294967296]", "a[1]b", "a[1].", "é[-1]"} {
		f.Add(text)
	}
	zeros := regexp.MustCompile(`\[0*(\d+)\]`)
	f.Fuzz(func(t *testing.T, text string) {
		p := ParsePath(text)
		spelled := p.Dotted
		for _, s := range p.Steps {
			if s.Index != nil {
				spelled += fmt.Sprintf("[%d]", *s.Index)
			} else {
				spelled += "." + s.Name
			}
		}
		if zeros.ReplaceAllString(spelled, "[$1]") != zeros.ReplaceAllString(text, "[$1]") {
			t.Fatalf("%q was read as %q", text, spelled)
		}
	})
}

func TestOneOperationIsNeverTooMuchWork(t *testing.T) {
	var numbers []record.Value
	for i := range int64(100_000) {
		numbers = append(numbers, record.Int(i))
	}
	path, contains := ParsePath("a"), Test(api.Condition_CONTAINS, at("a"), value(`-1`))
	list, set := record.Doc{}.With("a", record.List(numbers[:80_000]...)), record.Doc{}.With("a", record.Set(numbers...))
	flags := record.Doc{}.With("a", record.List(slices.Repeat([]record.Value{record.Bool(true)}, 200_000)...))
	for name, c := range map[string]struct {
		record.Doc
		*api.WriteRequest
	}{
		"contains, in a list": {list, &api.WriteRequest{Condition: contains}},
		"contains, in a set":  {set, &api.WriteRequest{Condition: contains}},
		"discard":             {set, &api.WriteRequest{Actions: []*api.Action{Discard(path, record.Set(numbers[7]))}}},
		"append":              {flags, &api.WriteRequest{Actions: []*api.Action{Append(path, record.List(numbers[7]))}}},
	} {
		if _, err := evaluate(c.Doc, c.WriteRequest); err != nil || c.TooLarge() {
			t.Errorf("%s, on %d bytes: %v", name, len(c.Doc), err)
		}
	}
}

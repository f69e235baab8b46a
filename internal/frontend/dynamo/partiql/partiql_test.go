package partiql

import (
	"errors"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

const where = "select * from t where "

var (
	item, _ = record.FromJSON([]byte(`{"s":"it's","size":-1.5,"z":null,"m":{"l":[1,true]},"ns":{"$set":[1,2]}}`))

	conditions = map[string]bool{
		`s = 'it''s' and "size" = -15e-1; -- a comment`:       true,
		`size(s) = 4 AND size BETWEEN -2 AND .5`:              true,
		`s != 'a' OR s = 'b' AND s = 'c'`:                     true,
		`(s <> 'a' OR s = 'b') /* and */ AND s = 'c'`:         false,
		`z IS NULL AND z IS NOT MISSING AND gone IS MISSING`:  true,
		`NOT m['l'][1] = TRUE`:                                false,
		`m = {'l': [1, true]} AND ns = <<2, 1>>`:              true,
		`m.l[0] IN [3, 1] AND s NOT IN ('a', 'b')`:            true,
		`begins_with(s, 'it') AND attribute_type("ns", 'NS')`: true,
		`contains(ns, 3)`:                                     false,
	}
	refusals = map[string]string{
		"":                                       "well formed",
		where + "a = 1 /* AND b = 2":             "well formed",
		where + "a = 'open":                      "well formed",
		where + "a = 1 LIMIT 1":                  "well formed",
		where + "a = ?":                          "Number of parameters",
		where + "a IN []":                        "1 to 100",
		where + "a = 1e200":                      "overflow",
		where + "a = <<1, 'a'>>":                 "one type",
		where + "a = <<1, 1.0>>":                 "duplicates",
		where + strings.Repeat("(", 500):         "nested",
		where + strings.Repeat("[", 40):          "Nesting",
		"INSERT INTO t VALUE {'a': 1, 'a': 2}":   "distinct",
		"INSERT INTO t VALUE [1]":                "single item",
		"UPDATE t SET a = 1 REMOVE a.b":          "overlap",
		"UPDATE t SET a = set_add(b, <<1>>)":     "assigned to",
		"DELETE FROM t RETURNING MODIFIED NEW *": "Only RETURNING ALL OLD",
	}
)

func TestConditions(t *testing.T) {
	for text, want := range conditions {
		s, err := Parse(where+text, nil)
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		if got, err := new(expr.Evaluator).Holds(s.Where, item); got != want || err != nil {
			t.Errorf("%s: got %v, %v", text, got, err)
		}
	}
}

func TestRefusals(t *testing.T) {
	for text, want := range refusals {
		if _, err := Parse(text, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80s: got %v, want %s", text, err, want)
		}
	}
}

func FuzzStatement(f *testing.F) {
	f.Add("UPDATE t SET size = size + ?, m.l = list_append(m.l, [?]) SET ns = set_delete(ns, <<?>>) WHERE a = ?")
	for text := range conditions {
		f.Add(where + text)
	}
	for text := range refusals {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var parameters []record.Value
		for i := range strings.Count(text, "?") {
			parameters = append(parameters, record.Int(int64(i)))
		}
		s, err := Parse(text, parameters)
		if err == nil {
			if err := record.Check(s.Item); err != nil {
				t.Fatalf("%q has a bad item: %v", text, err)
			}
			_, err = new(expr.Evaluator).Holds(s.Where, item)
		}
		if refusal, _ := errors.AsType[*api.Error](err); err != nil && refusal.GetCode() != api.Error_INVALID {
			t.Fatalf("%q: %v", text, err)
		}
	})
}

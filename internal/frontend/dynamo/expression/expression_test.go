package expression

import (
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

func document(text string) record.Doc {
	doc, err := record.FromJSON([]byte(text))
	if err != nil {
		panic(err)
	}
	return doc
}

var item = document(`{"n":2,"s":"abc","a.b":1,"l":[1,{"x":5,"y":6},3],"m":{"k":true},"ss":{"$set":["a","b"]}}`)

func newScope() *Scope {
	s := &Scope{Names: map[string]string{"#dot": "a.b", "#n": "n"}, Values: map[string]record.Value{}}
	for name, v := range document(`{"one":1,"two":2,"three":3,"a":"a","ss":{"$set":["a"]},"l":[9],"yes":true,"SS":"SS"}`).All() {
		s.Values[":"+string(name)] = v
	}
	return s
}

var conditions = map[string]bool{
	"n = :two": true, "#dot = :one": true, "gone <> :one": true, "gone < :one": false, ":one < #n": true,
	"n between :one and :three": true, "n IN (:one, :three)": false, "l[1].x > n": true, "(size(s)) = :three": true,
	"n = :one AND n = :one OR n = :two": true, "n = :one AND (n = :one OR n = :two)": false, "NOT n = :two OR n = :two": true,
	"NOT (n = :two OR n = :two)": false, "((n = :two) AND (n = :two))": true,
	"attribute_exists(m.k) AND attribute_not_exists(m.j)": true, "attribute_type(ss, :SS)": true,
	"begins_with(s, :a) AND contains(ss, :a) AND contains(l, :three)": true,
}

func TestConditions(t *testing.T) {
	for text, want := range conditions {
		c, err := newScope().Condition("C", text)
		if err != nil {
			t.Errorf("%s: %v", text, err)
		} else if got, _ := new(expr.Evaluator).Holds(c, item); got != want {
			t.Errorf("%s is %t", text, got)
		}
	}
}

var updates = map[string]string{
	"SET n = n + :one, s = n":                                  `{"n":3,"s":2}`,
	"set n = (if_not_exists(gone, :three) - :one) remove s":    `{"n":2}`,
	"ADD n :two SET s = list_append(if_not_exists(x, :l), :l)": `{"n":4,"s":[9,9]}`,
	"DELETE ss :ss SET s = ss REMOVE n":                        `{"s":{"$set":["a","b"]}}`,
}

func TestUpdates(t *testing.T) {
	for text, want := range updates {
		actions, err := newScope().Update(text)
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		got, err := new(expr.Evaluator).Update(item, &api.WriteRequest{Actions: actions})
		if got = NewProjection(Name("n"), Name("s")).Apply(got); err != nil || got.String() != want {
			t.Errorf("%s made %s, %v", text, got, err)
		}
	}
}

func TestAProjectionClosesUpLists(t *testing.T) {
	p, err := newScope().Projection("l[2], l[1].y, l[7], #dot, m.gone, s[0]")
	if got := p.Apply(item).String(); err != nil || got != `{"a.b":1,"l":[{"y":6},3]}` {
		t.Errorf("got %s, %v", got, err)
	}
}

// The first letter says what kind of expression follows.
var refusals = map[string]string{
	"C ": "can not be empty", "Cn = ": `token: "<EOF>", near: "="`, "Cn == :one": `token: "=", near: "== :one"`, "Cname = :one )": `token: ")"`,
	"Cname = :one": "reserved keyword: name", "Cn = :gone": "attribute value: :gone", "C#gone = :one": "attribute name: #gone",
	"C((n = :one))": "redundant parentheses", "Csize(n)": "used this way", "Ccontains(s, :a) = :yes": "used this way", "Cfoo(n)": "function: foo",
	"Cattribute_exists(:one)": "requires a document path", "Cbegins_with(s)": "number of operands: 1", "Cn < :yes": "operand type: BOOL",
	"Cn = #n": "must be distinct", "Cn BETWEEN :two AND :one": "upper bound to be greater", "Cn BETWEEN :one AND :a": "same data type",
	"Cattribute_type(n, :a)": "type: a,", "Cl[99999999999] = :one": "allowable range", "C" + strings.Repeat("(", 5000): "expression size: 5000",
	"USET n = :one SET s = :one": "only be used once", "USET m = :one REMOVE m.k": "overlap", "USET l[0] = :one, l.x = :one": "conflict",
	"USET n = n + :a": "operand type: S", "UADD n :a": "operand type: STRING", "UDELETE n :one": "operand type: NUMBER",
	"USET n = size(s)": "not allowed in an update", "USET n = n + :one + :one": `token: "+"`, "Pn, #n": "overlap", "Pn,": "<EOF>",
}

// parseAny also holds what was parsed to the checks that a shard would make.
func parseAny(text string) (parsing, checking error) {
	switch s := newScope(); text[0] {
	case 'C':
		c, err := s.Condition("C", text[1:])
		return err, expr.CheckCondition(c)
	case 'U':
		actions, err := s.Update(text[1:])
		return err, expr.CheckActions(actions)
	default:
		p, err := s.Projection(text[1:])
		return err, record.Check(p.Apply(item))
	}
}

func TestRefusalsSayWhy(t *testing.T) {
	for text, want := range refusals {
		if err, _ := parseAny(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40s: got %v, want %s", text, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	for text := range refusals {
		f.Add(text[:min(len(text), 100)])
	}
	for text := range conditions {
		f.Add("C" + text)
	}
	for text := range updates {
		f.Add("U" + text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := parseAny(text + " "); err != nil && !strings.Contains(err.Error(), "at most") {
			t.Fatalf("%q was parsed, but a shard would refuse it: %v", text, err)
		}
	})
}

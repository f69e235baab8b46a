package dynamo

import (
	"fmt"
	"math"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/attribute"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/expression"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/partiql"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

const duplicateItem = "DuplicateItemException"

// statementRequest is one statement of PartiQL, alone or in a batch or a transaction.
type statementRequest struct {
	Statement                           *string
	Parameters                          []attribute.Value
	ConsistentRead                      bool
	ReturnValuesOnConditionCheckFailure *string
}

func (r statementRequest) expressionBytes() int {
	return min(len(text(r.Statement)), partiql.MaxLength)
}

// statement has been parsed. Once it has been bound, it has its table, and the key or the item that it is about.
type statement struct {
	*partiql.Statement
	consistent, returnOnFailure bool

	table table
	key   record.Doc
}

func (c *call) parseStatement(r statementRequest) (s *statement, err error) {
	var k constraints
	k.present(r.Statement != nil, "statement")
	k.oneOf(r.ReturnValuesOnConditionCheckFailure, "returnValuesOnConditionCheckFailure", "ALL_OLD", "NONE")
	if r.Parameters != nil && len(r.Parameters) == 0 {
		k.length("[]", 0, "parameters", 1, maxValues)
	}
	var parameters []record.Value
	size, err := len(text(r.Statement)), k.err()
	for _, p := range r.Parameters {
		parameters, size, err = append(parameters, p.Value), size+len(p.Value), first(err, p.Err)
	}
	if err != nil {
		return nil, err
	}
	s = &statement{consistent: r.ConsistentRead}
	s.returnOnFailure = text(r.ReturnValuesOnConditionCheckFailure) == "ALL_OLD"
	if c.turns.Do(size, func() { s.Statement, err = partiql.Parse(*r.Statement, parameters) }); err != nil {
		return nil, err
	}
	on := onTable{new(s.Table)}
	s.Table = on.name()
	return s, on.checkName()
}

// conjuncts returns the terms that must all hold for a condition, which may be nil, to hold.
func conjuncts(c *api.Condition) []*api.Condition {
	if c == nil || c.Op == api.Condition_AND {
		return c.GetTerms()
	}
	return []*api.Condition{c}
}

// asKeyTest returns a term as a test of one attribute. The test has no values if the term is anything else.
func asKeyTest(term *api.Condition, name string) keyTest {
	if tests := (keyTests{}); tests.add(term) == nil {
		return tests[name]
	}
	return keyTest{}
}

func (test keyTest) isEquality() bool { return test.values != nil && test.op == api.Condition_EQ }

// bind checks that the statement is about a single item of a table.
func (s *statement) bind(t table) error {
	s.table, s.key = t, s.Item
	switch {
	case s.Verb == partiql.Insert:
		return first(checkItemSize(s.Item), t.checkItem(s.Item))
	case s.Index != nil:
		return invalid("Reads of an index are not supported in a batch or a transaction")
	case s.Verb == partiql.Select && t.checkCurrent(s.consistent) != nil:
		return t.checkCurrent(s.consistent)
	}
	terms := conjuncts(s.Where)
	for _, name := range t.Key {
		at := slices.IndexFunc(terms, func(term *api.Condition) bool { return asKeyTest(term, name).isEquality() })
		if at < 0 {
			return invalid("Where clause does not contain a mandatory equality on all key attributes")
		}
		s.key = s.key.With(name, asKeyTest(terms[at], name).values[0])
	}
	return first(checkKey(s.key, t.keySchema()), t.checkActions(s.Actions))
}

// write translates a bound statement other than a SELECT. The condition tests the key too, and so fails where there
// is no item. That is an error for an UPDATE, but not for a DELETE.
func (s *statement) write() *api.WriteRequest {
	w := &api.WriteRequest{Table: s.Table, Key: s.key, Condition: s.Where, ReturnOnFailure: s.returnOnFailure}
	noItem := expr.Not(expr.Test(api.Condition_EXISTS, expr.At(expression.Name(s.table.Key[0]))))
	switch s.Verb {
	case partiql.Insert:
		w.Key, w.Fields, w.Condition = nil, s.Item, noItem
	case partiql.Update:
		w.Op, w.Actions = api.WriteRequest_UPDATE, s.Actions
	case partiql.Delete:
		w.Op, w.Condition = api.WriteRequest_DELETE, expr.Or(noItem, s.Where)
	default:
		w.Op = api.WriteRequest_CHECK
	}
	return w
}

// refusal words the error of the statement's write or get. That there is no item is not an error.
func (s *statement) refusal(err *api.Error) error {
	switch {
	case err == nil || absent(err):
		return nil
	case s.Verb == partiql.Insert && err.Code == api.Error_CONDITION_FAILED:
		return &exception{name: duplicateItem, message: "Duplicate primary key exists in table", item: err.Record}
	}
	return err
}

// project returns a SELECT's columns. A nested one is named by the end of its path, from the last name on.
func (s *statement) project(item record.Doc) (row record.Doc) {
	if s.Columns == nil {
		return item
	}
	for _, path := range s.Columns {
		var name string
		for _, step := range path.Steps {
			if step.Index == nil {
				name = step.Name
			} else {
				name = fmt.Sprintf("%s[%d]", name, *step.Index)
			}
		}
		if _, taken := row.Get(name); !taken {
			if v := expr.Lookup(item, path); v != nil {
				row = row.With(name, v)
			}
		}
	}
	return row
}

type executeStatementRequest struct {
	statementRequest
	metered
	Limit     *int64
	NextToken *string
}

func (c *call) executeStatement(r *executeStatementRequest) error {
	var k constraints
	r.constrain(&k)
	k.between(r.Limit, "limit", 1, math.MaxInt32)
	s, err := c.parseStatement(r.statementRequest)
	switch err := first(k.err(), err); {
	case err != nil:
		return err
	case s.Verb == partiql.Select:
		return c.selectPage(r, s)
	case s.Verb == partiql.Exists:
		return errExistsAlone
	case r.NextToken != nil:
		return errNextToken
	}
	t, err := c.withTable(s.Table, s.bind)
	if err != nil {
		return err
	}
	w := s.write()
	reply, returned, err := c.writeReturning(w, s.Returning, r.wantsCapacity())
	if err != nil {
		return first(s.refusal(asError(err)), err)
	}
	c.member("Items")
	if c.reply = append(c.reply, '['); len(returned) > 0 {
		c.turns.Do(len(returned), func() { c.appendItem(returned) })
	}
	if c.reply = append(c.reply, ']'); !r.wantsCapacity() {
		return nil
	}
	var used capacity
	used.addWrite(t, w, reply)
	return c.answer("ConsumedCapacity", used.describe(t, r.metered))
}

var (
	errExistsAlone = invalid("EXISTS can only be used in ExecuteTransaction write requests")
	errNextToken   = invalid("Invalid NextToken: it is damaged, or from another statement")
)

package dynamo

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/attribute"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/expression"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

// operator is what one ComparisonOperator means.
type operator struct {
	op      api.Condition_Op
	negated bool
	// values is how many it takes, and types are those that it takes, unless that is all.
	values int
	types  []string
}

const oneOrMore = -1

var (
	scalars   = []string{"S", "N", "B"}
	operators = map[string]operator{
		"EQ": {api.Condition_EQ, false, 1, nil}, "NE": {api.Condition_NE, false, 1, nil},
		"LT": {api.Condition_LT, false, 1, scalars}, "LE": {api.Condition_LE, false, 1, scalars},
		"GT": {api.Condition_GT, false, 1, scalars}, "GE": {api.Condition_GE, false, 1, scalars},
		"NOT_NULL": {api.Condition_EXISTS, false, 0, nil}, "NULL": {api.Condition_EXISTS, true, 0, nil},
		"CONTAINS":     {api.Condition_CONTAINS, false, 1, []string{"S", "N", "B", "BOOL", "NULL"}},
		"NOT_CONTAINS": {api.Condition_CONTAINS, true, 1, []string{"S", "N", "B", "BOOL", "NULL"}},
		"BEGINS_WITH":  {api.Condition_BEGINS_WITH, false, 1, []string{"S", "B"}},
		"IN":           {api.Condition_IN, false, oneOrMore, scalars},
		"BETWEEN":      {api.Condition_BETWEEN, false, 2, scalars},
	}
)

// comparison is an entry of KeyConditions, QueryFilter or ScanFilter.
type comparison struct {
	ComparisonOperator *string
	AttributeValueList []attribute.Value
}

func (m comparison) constrain(k *constraints, path string, needsOperator bool) {
	path += ".member.comparisonOperator"
	k.present(m.ComparisonOperator != nil || !needsOperator, path)
	k.oneOf(m.ComparisonOperator, path, "IN", "NULL", "BETWEEN", "LT", "NOT_CONTAINS", "EQ", "GT", "NOT_NULL", "NE", "LE", "BEGINS_WITH", "GE", "CONTAINS")
}

func (m comparison) condition(name string) (*api.Condition, error) {
	how, values := operators[*m.ComparisonOperator], m.AttributeValueList
	operands := []*api.Operand{expr.At(expression.Name(name))}
	for _, v := range values {
		switch {
		case v.Err != nil:
			return nil, v.Err
		case how.types != nil && !slices.Contains(how.types, attribute.Type(v.Value)):
			return nil, invalidValues("ComparisonOperator %s is not valid for %s AttributeValue type", *m.ComparisonOperator, attribute.Type(v.Value))
		case v.Kind() != values[0].Kind():
			return nil, invalidValues("AttributeValues inside AttributeValueList must be of same type")
		}
		operands = append(operands, expr.Value(v.Value))
	}
	if len(values) != how.values && (how.values != oneOrMore || len(values) == 0) {
		return nil, invalidValues("Invalid number of argument(s) for the %s ComparisonOperator", *m.ComparisonOperator)
	}
	if how.op == api.Condition_BETWEEN {
		if order, _ := record.Compare(values[0].Value, values[1].Value); order > 0 {
			return nil, invalid("The BETWEEN condition was provided a range where the lower bound is greater than the upper bound")
		}
	}
	test := expr.Test(how.op, operands...)
	switch {
	case !how.negated:
		return test, nil
	case how.op == api.Condition_CONTAINS: // Unlike NOT contains(), it is false of an attribute that is absent.
		return expr.And(expr.Test(api.Condition_EXISTS, operands[0]), expr.Not(test)), nil
	}
	return expr.Not(test), nil
}

// expectation is an entry of Expected.
type expectation struct {
	comparison
	Value  *attribute.Value
	Exists *bool
}

func (e expectation) condition(name string) (*api.Condition, error) {
	exists := e.Exists == nil || *e.Exists
	switch compares := e.ComparisonOperator != nil; {
	case e.Value != nil && e.AttributeValueList != nil:
		return nil, invalidValues("Value and AttributeValueList cannot be used together for Attribute: %.256s", name)
	case compares && e.Exists != nil:
		return nil, invalidValues("Exists and ComparisonOperator cannot be used together for Attribute: %.256s", name)
	case compares:
	case e.AttributeValueList != nil:
		return nil, invalidValues("AttributeValueList can only be used with a ComparisonOperator for Attribute: %.256s", name)
	case exists && e.Value == nil:
		return nil, invalidValues("Value must be provided when Exists is %s for Attribute: %.256s", map[bool]string{true: "null", false: "true"}[e.Exists == nil], name)
	case exists:
		e.ComparisonOperator = new("EQ")
	case e.Value != nil:
		return nil, invalidValues("Value cannot be used when Exists is false for Attribute: %.256s", name)
	default:
		e.ComparisonOperator = new("NULL")
	}
	if e.Value != nil {
		e.AttributeValueList = []attribute.Value{*e.Value}
	}
	return e.comparison.condition(name)
}

// legacyConditions joins the conditions on some attributes. It returns nil if there are none.
func legacyConditions[Entry any](entries map[string]Entry, joiner *string, condition func(Entry, string) (*api.Condition, error)) (*api.Condition, error) {
	var terms []*api.Condition
	for name, entry := range sorted(entries) {
		term, err := condition(entry, name)
		if err := first(attribute.CheckName(name), err); err != nil {
			return nil, err
		}
		terms = append(terms, term)
	}
	switch {
	case terms == nil && joiner != nil:
		return nil, invalidValues("ConditionalOperator cannot be used without Filter or Expected")
	case terms == nil:
		return nil, nil
	case text(joiner) == "OR":
		return expr.Or(terms...), nil
	}
	return expr.And(terms...), nil
}

// attributeUpdate is an entry of AttributeUpdates.
type attributeUpdate struct {
	Action *string
	Value  *attribute.Value
}

func legacyActions(updates map[string]attributeUpdate) (actions []*api.Action, _ error) {
	for name, u := range sorted(updates) {
		a, err := u.action(expression.Name(name))
		if err := first(attribute.CheckName(name), err); err != nil {
			return nil, err
		}
		actions = append(actions, a)
	}
	return actions, nil
}

func (u attributeUpdate) action(path *api.Path) (*api.Action, error) {
	action := text(u.Action)
	switch {
	case u.Value == nil && action == "DELETE":
		return &api.Action{Op: api.Action_REMOVE, Path: path}, nil
	case u.Value == nil:
		return nil, invalidValues("Only DELETE action is allowed when no attribute value is specified")
	case u.Value.Err != nil:
		return nil, u.Value.Err
	}
	a := &api.Action{Op: api.Action_SET, Path: path, Operand: expr.Value(u.Value.Value)}
	switch kind := u.Value.Kind(); {
	case action == "DELETE" && u.Value.IsSet():
		a.Op = api.Action_DELETE
	case action == "DELETE":
		return nil, invalidValues("DELETE action with value is not supported for the type %s", attribute.Type(u.Value.Value))
	case action != "ADD":
	case u.Value.IsSet(), kind == record.KindNumber:
		a.Op = api.Action_ADD
	case kind == record.KindList:
		a.Operand = expr.Call(api.Operand_CONCAT, expr.Call(api.Operand_OR_ELSE, expr.At(path), expr.Value(record.List())), a.Operand)
	default:
		return nil, invalidValues("ADD action is not supported for the type %s", attribute.Type(u.Value.Value))
	}
	return a, nil
}

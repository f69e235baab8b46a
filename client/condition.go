package client

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

// Condition tests a field, in a query's filter or before a write. [And], [Or] and [Not] combine them.
type Condition struct {
	// Field is a path, such as "total", "profile.email" or "lines[0].sku".
	Field string
	Op    api.Condition_Op
	// Value is a Go value, or an [Operand]. For Between and In it is a []any of those, and Exists takes none.
	Value any

	// Subject, unless nil, is tested in place of a field.
	Subject Operand
	// Tree, unless nil, is the whole condition as the protocol has it.
	Tree *api.Condition

	terms []Condition
}

// The tests of a [Condition]. An absent field equals nil, and nothing else. Values of different kinds are unequal, and have no order.
const (
	Equal          = api.Condition_EQ
	NotEqual       = api.Condition_NE
	Less           = api.Condition_LT
	LessOrEqual    = api.Condition_LE
	Greater        = api.Condition_GT
	GreaterOrEqual = api.Condition_GE
	Between        = api.Condition_BETWEEN
	In             = api.Condition_IN
	Exists         = api.Condition_EXISTS
	// Is takes a kind, such as "number" or "text_set".
	Is         = api.Condition_IS
	BeginsWith = api.Condition_BEGINS_WITH
	// Contains looks for a part of text or bytes, or a member of a list or a set.
	Contains = api.Condition_CONTAINS
)

// And holds if all its terms do.
func And(terms ...Condition) Condition { return Condition{Op: api.Condition_AND, terms: terms} }

// Or holds if any of its terms does.
func Or(terms ...Condition) Condition { return Condition{Op: api.Condition_OR, terms: terms} }

// Not holds if its term does not.
func Not(term Condition) Condition { return Condition{Op: api.Condition_NOT, terms: []Condition{term}} }

// all returns the tree for some conditions that must all hold, or nil if there are none.
func all(conditions []Condition) (*api.Condition, error) {
	switch len(conditions) {
	case 0:
		return nil, nil
	case 1:
		return conditions[0].tree()
	}
	return And(conditions...).tree()
}

func (c Condition) tree() (*api.Condition, error) {
	tests := c.Field != "" || c.Subject != nil || c.Value != nil
	if tests && (c.Tree != nil || c.Op >= api.Condition_AND) || c.Field != "" && c.Subject != nil {
		return nil, api.Errorf(api.Error_INVALID, "a condition has just one of a Field, a Subject, a Tree and the terms of And, Or or Not")
	}
	if c.Tree != nil {
		return c.Tree, nil
	}
	if c.Op >= api.Condition_AND {
		tree := &api.Condition{Op: c.Op}
		for _, term := range c.terms {
			inner, err := term.tree()
			if err != nil {
				return nil, err
			}
			tree.Terms = append(tree.Terms, inner)
		}
		return tree, nil
	}
	values := []any{Field(c.Field)}
	if c.Subject != nil {
		values[0] = c.Subject
	}
	if many, ok := c.Value.([]any); ok && (c.Op == Between || c.Op == In) {
		values = append(values, many...)
	} else if c.Op == Between || c.Op == In {
		return nil, api.Errorf(api.Error_INVALID, "field %q: Between and In take a []any", c.Field)
	} else if c.Op != Exists {
		values = append(values, c.Value)
	} else if affirmed, _ := c.Value.(bool); c.Value != nil && !affirmed {
		return nil, api.Errorf(api.Error_INVALID, "field %q: Exists takes no value; use Not to test for absence", c.Field)
	}
	operands, err := operandsOf(values...)
	if err != nil {
		return nil, err
	}
	return expr.AbsentAsNull(expr.Compare(c.Op, operands...)), nil
}

// Operand is a value that is worked out from the stored record. Wherever one is taken, a Go value will do too.
type Operand func() (*api.Operand, error)

// Field is the value at a path.
func Field(path string) Operand {
	return func() (*api.Operand, error) { return expr.At(expr.ParsePath(path)), nil }
}

// Size is the number of code points, bytes or members at a path.
func Size(path string) Operand { return call(api.Operand_SIZE, Field(path)) }

// Plus is the exact sum of two numbers.
func Plus(a, b any) Operand { return call(api.Operand_PLUS, a, b) }

// Minus is their exact difference.
func Minus(a, b any) Operand { return call(api.Operand_MINUS, a, b) }

// OrElse is the first, or if that is absent the second.
func OrElse(a, b any) Operand { return call(api.Operand_OR_ELSE, a, b) }

// Concat is one list, and then the other.
func Concat(a, b any) Operand { return call(api.Operand_CONCAT, a, b) }

func call(op api.Operand_Op, values ...any) Operand {
	return func() (*api.Operand, error) {
		operands, err := operandsOf(values...)
		return expr.Call(op, operands...), err
	}
}

func operandsOf(values ...any) (_ []*api.Operand, err error) {
	operands := make([]*api.Operand, len(values))
	for i := 0; i < len(values) && err == nil; i++ {
		if o, ok := values[i].(Operand); ok {
			operands[i], err = o()
		} else {
			operands[i] = &api.Operand{}
			operands[i].Value, err = record.MarshalValue(values[i])
		}
	}
	return operands, err
}

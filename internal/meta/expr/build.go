package expr

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// Value makes an operand of a value.
func Value(v record.Value) *api.Operand { return &api.Operand{Value: v} }

// At makes an operand of the value at a path.
func At(path *api.Path) *api.Operand { return &api.Operand{Op: api.Operand_PATH, Path: path} }

// Call makes an operand of others.
func Call(op api.Operand_Op, operands ...*api.Operand) *api.Operand {
	return &api.Operand{Op: op, Operands: operands}
}

// Test makes a condition on operands.
func Test(op api.Condition_Op, operands ...*api.Operand) *api.Condition {
	return &api.Condition{Op: op, Operands: operands}
}

// And holds if all its terms do.
func And(terms ...*api.Condition) *api.Condition {
	return &api.Condition{Op: api.Condition_AND, Terms: terms}
}

// Or holds if any of its terms does.
func Or(terms ...*api.Condition) *api.Condition {
	return &api.Condition{Op: api.Condition_OR, Terms: terms}
}

// Not holds if its term does not.
func Not(term *api.Condition) *api.Condition {
	return &api.Condition{Op: api.Condition_NOT, Terms: []*api.Condition{term}}
}

// Compare is Test as HTTP and the clients have it: a field that is absent equals the value null, as in an index's where.
// It uses the short form where it can, since that is smaller.
func Compare(op api.Condition_Op, operands ...*api.Operand) *api.Condition {
	if op <= api.Condition_GE && len(operands) == 2 {
		path, v := operands[0].GetPath(), record.Value(operands[1].GetValue())
		if path != nil && isText(path) && v != nil && v.Kind() <= record.KindBytes {
			return &api.Condition{Op: op, Field: spell(path), Value: v}
		}
	}
	c := Test(op, operands...)
	if len(operands) != 2 || operands[1].GetValue() == nil || record.Value(operands[1].Value).Kind() != record.KindNull {
		return c
	}
	switch exists := Test(api.Condition_EXISTS, operands[0]); op {
	case api.Condition_EQ:
		return Or(c, Not(exists))
	case api.Condition_NE:
		return And(c, exists)
	}
	return c
}

// AbsentAsNull completes what Compare begins: an absent field then also equals a null that is in a list or in another field.
// It changes the condition, which may be nil, and returns it. Nodes of data format 4 do without this step.
func AbsentAsNull(c *api.Condition) *api.Condition {
	for _, term := range c.GetTerms() {
		AbsentAsNull(term)
	}
	mayBeNull := func(o *api.Operand) bool {
		if o.GetOp() == api.Operand_VALUE {
			return c.Op == api.Condition_IN && record.Value(o.GetValue()).Kind() == record.KindNull
		}
		return o.Op == api.Operand_PATH || o.Op == api.Operand_OR_ELSE
	}
	equates := c.GetOp() == api.Condition_EQ || c.GetOp() == api.Condition_NE || c.GetOp() == api.Condition_IN
	if !equates || len(c.GetOperands()) < 2 || !slices.ContainsFunc(c.Operands[1:], mayBeNull) {
		return c
	}
	for i, o := range c.Operands {
		if o.GetOp() == api.Operand_PATH {
			c.Operands[i] = Call(api.Operand_OR_ELSE, o, Value(record.Null()))
		}
	}
	return c
}

// OtherForm returns a checked condition with the step of AbsentAsNull if it lacks that, and otherwise without it.
// It returns nil if the step makes no difference.
func OtherForm(c *api.Condition) *api.Condition {
	if len(c.GetTerms())+len(c.GetOperands()) == 0 {
		return nil
	}
	other := AbsentAsNull(c.CloneVT())
	if other.EqualVT(c) {
		undoAbsentAsNull(other)
	}
	if other.EqualVT(c) {
		return nil
	}
	return other
}

func undoAbsentAsNull(c *api.Condition) {
	for _, term := range c.Terms {
		undoAbsentAsNull(term)
	}
	bare := slices.Clone(c.Operands)
	for i, o := range bare {
		bare[i] = withoutNull(o)
	}
	if AbsentAsNull(Test(c.Op, slices.Clone(bare)...)).EqualVT(c) {
		c.Operands = bare
	}
}

// withoutNull returns the path within an operand that AbsentAsNull may have made, and any other operand as it is.
func withoutNull(o *api.Operand) *api.Operand {
	if o.GetOp() == api.Operand_OR_ELSE && len(o.Operands) == 2 && o.Operands[0].GetOp() == api.Operand_PATH &&
		o.EqualVT(Call(api.Operand_OR_ELSE, o.Operands[0], Value(record.Null()))) {
		return o.Operands[0]
	}
	return o
}

// Add adds to a number, or to a set.
func Add(path *api.Path, v record.Value) *api.Action {
	return &api.Action{Op: api.Action_ADD, Path: path, Operand: Value(v)}
}

// Discard takes a set's members out of a set.
func Discard(path *api.Path, members record.Value) *api.Action {
	return &api.Action{Op: api.Action_DELETE, Path: path, Operand: Value(members)}
}

// Append adds a list's items to the end of a list, which need not exist.
func Append(path *api.Path, items record.Value) *api.Action {
	return &api.Action{Path: path, Operand: Call(api.Operand_CONCAT, Call(api.Operand_OR_ELSE, At(path), Value(record.List())), Value(items))}
}

// SetIfAbsent sets a value unless there is one.
func SetIfAbsent(path *api.Path, v record.Value) *api.Action {
	return &api.Action{Path: path, Operand: Call(api.Operand_OR_ELSE, At(path), Value(v))}
}

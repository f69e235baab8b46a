package schema

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/record"
)

// condition is one term of an index's where or a query's filter. An absent
// field counts as null. Values of different kinds are unequal and have no order.
type condition struct {
	field string
	op    api.Condition_Op
	kind  record.Kind
	key   []byte // nil for null
}

func newCondition(field string, op api.Condition_Op, v record.Value) (condition, error) {
	if err := record.CheckValue(v); err != nil {
		return condition{}, inField(field, err)
	}
	c := condition{field: field, op: op, kind: v.Kind()}
	switch {
	case op < api.Condition_EQ || op > api.Condition_GE:
		return c, invalid("field %.64q: unknown op %d", field, op)
	case c.kind == record.KindList || c.kind == record.KindMap:
		return c, invalid("field %.64q cannot be compared with %v", field, c.kind)
	case c.kind == record.KindNull && op != api.Condition_EQ && op != api.Condition_NE:
		return c, invalid("field %.64q: null has no order", field)
	}
	c.key, _ = keys.Append(nil, v)
	return c, nil
}

// holdsIn needs every value at the condition's path to pass.
func (c *condition) holdsIn(doc record.Doc) bool {
	if !isNested(c.field) {
		v, _ := doc.Get(c.field)
		return c.holds(v)
	}
	values := appendValuesAt(nil, doc, c.field)
	if len(values) == 0 {
		return c.holds(nil)
	}
	return !slices.ContainsFunc(values, func(v record.Value) bool { return !c.holds(v) })
}

func (c *condition) holds(v record.Value) bool {
	if v.Kind() != c.kind {
		return c.op == api.Condition_NE
	}
	order := 0
	if c.kind != record.KindNull {
		key, _ := keys.Append(make([]byte, 0, scratchBytes), v)
		order = bytes.Compare(key, c.key)
	}
	switch c.op {
	case api.Condition_NE:
		return order != 0
	case api.Condition_LT:
		return order < 0
	case api.Condition_LE:
		return order <= 0
	case api.Condition_GT:
		return order > 0
	case api.Condition_GE:
		return order >= 0
	default:
		return order == 0
	}
}

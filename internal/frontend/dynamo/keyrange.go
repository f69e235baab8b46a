package dynamo

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// keyTest is one term of a key condition, with its attribute first.
type keyTest struct {
	op     api.Condition_Op
	values []record.Value
}

// mirrored has the operators that a key condition may use, and what each becomes if its operands change places.
var mirrored = map[api.Condition_Op]api.Condition_Op{
	api.Condition_EQ: api.Condition_EQ,
	api.Condition_LT: api.Condition_GT, api.Condition_LE: api.Condition_GE,
	api.Condition_GT: api.Condition_LT, api.Condition_GE: api.Condition_LE,
}

// keyTests is a key condition, by attribute.
type keyTests map[string]keyTest

func (tests keyTests) add(c *api.Condition) error {
	op, operands := c.Op, c.Operands
	reversed, compares := mirrored[op]
	switch {
	case op == api.Condition_AND:
		for _, term := range c.Terms {
			if err := tests.add(term); err != nil {
				return err
			}
		}
		return nil
	case compares && operands[0].Path == nil:
		op, operands = reversed, []*api.Operand{operands[1], operands[0]}
	case !compares && op != api.Condition_BETWEEN && op != api.Condition_BEGINS_WITH:
		return invalid("Invalid operator used in KeyConditionExpression: %s", operatorName(c))
	}
	test, path := keyTest{op: op}, operands[0].Path
	for _, o := range operands[1:] {
		if o.Op != api.Operand_VALUE {
			return invalid("Invalid condition in KeyConditionExpression: Multiple attribute names used in one condition")
		}
		test.values = append(test.values, o.Value)
	}
	switch {
	case operands[0].Op == api.Operand_SIZE:
		return invalid("KeyConditionExpressions cannot contain nested operations")
	case path == nil:
		return invalid("Invalid condition in KeyConditionExpression: No key attribute specified")
	case len(path.Steps) > 1:
		return invalid("KeyConditionExpressions cannot have conditions on nested attributes")
	case tests[path.Steps[0].Name].values != nil:
		return invalid("KeyConditionExpressions must only contain one condition per key")
	}
	tests[path.Steps[0].Name] = test
	return nil
}

func operatorName(c *api.Condition) string {
	switch c.Op {
	case api.Condition_NE:
		return "<>"
	case api.Condition_EXISTS:
		return "attribute_exists"
	case api.Condition_IS:
		return "attribute_type"
	case api.Condition_CONTAINS:
		return "contains"
	}
	return c.Op.String()
}

// bound gives a query its partition and its range.
func (tests keyTests) bound(q *api.QueryRequest, k keySchema) error {
	rule := "" // It goes without saying for the usual keys.
	if len(k.hash) > 1 || len(k.sort) > 1 {
		rule = ". Test every HASH attribute for equality, and RANGE attributes in order, all but the last for equality"
	}
	missed := func(name string) error { return invalid("Query condition missed key schema element: %s%s", name, rule) }
	unsupported := func() error { return invalid("Query key condition not supported%s", rule) }
	if at := slices.IndexFunc(k.hash, func(name string) bool { return tests[name].values == nil }); at >= 0 {
		return missed(k.hash[at])
	}
	var match, equal record.Doc
	q.Lower, q.Upper, q.Prefix = nil, nil, nil
	left := len(tests)
	for _, name := range k.names() {
		test, given := tests[name]
		hash := slices.Contains(k.hash, name)
		if !given && left > 0 {
			return missed(name)
		}
		if !given {
			break
		}
		if left--; test.op != api.Condition_EQ && (hash || left > 0) {
			return unsupported()
		}
		for _, v := range test.values {
			if !k.fits(name, v) {
				return invalidValues("Condition parameter type does not match schema type")
			}
			if err := k.checkSize(name, v); err != nil {
				return err
			}
		}
		if hash {
			match = match.With(name, test.values[0])
		} else {
			equal = test.bound(q, equal, name, k.typeOf(name) == "")
		}
	}
	if q.Match = match; left > 0 {
		return unsupported()
	}
	return nil
}

// bound narrows a query's range, given the sort attributes before this one, and returns those with this one.
//
// Values of different kinds have no order in a condition, but have one in a key: booleans, numbers, text, bytes.
// So if the attribute may have any kind, an open range ends where the kind of its value does.
func (test keyTest) bound(q *api.QueryRequest, equal record.Doc, name string, anyKind bool) record.Doc {
	with := func(v record.Value) record.Doc { return slices.Clip(equal).With(name, v) }
	least, most := with(test.values[0]), with(test.values[len(test.values)-1])
	switch test.op {
	case api.Condition_BEGINS_WITH:
		q.Prefix = least
	case api.Condition_LT, api.Condition_LE:
		q.Upper = &api.Bound{Fields: most, Exclusive: test.op == api.Condition_LT}
		if edge, ok := lowerEdges[test.values[0].Kind()]; ok && anyKind {
			q.Lower = &api.Bound{Fields: with(edge.value), Exclusive: edge.exclusive}
		}
	case api.Condition_GT, api.Condition_GE:
		q.Lower = &api.Bound{Fields: least, Exclusive: test.op == api.Condition_GT}
		if edge, ok := upperEdges[test.values[0].Kind()]; ok && anyKind {
			q.Upper = &api.Bound{Fields: with(edge.value), Exclusive: edge.exclusive}
		}
	default:
		q.Lower, q.Upper = &api.Bound{Fields: least}, &api.Bound{Fields: most}
	}
	return least
}

// kindEdge is where the keys of one kind of value begin or end.
type kindEdge struct {
	value     record.Value
	exclusive bool
}

var (
	lowerEdges = map[record.Kind]kindEdge{
		record.KindNumber: {record.Bool(true), true}, record.KindText: {record.Text(""), false}, record.KindBytes: {record.Bytes(nil), false},
	}
	upperEdges = map[record.Kind]kindEdge{
		record.KindBool: {record.Bool(true), false}, record.KindNumber: {record.Text(""), true}, record.KindText: {record.Bytes(nil), true},
	}
)

package expr

import (
	"bytes"
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/record"
)

// kindNames are for IS: the kinds in their order, with a set by the kind of its members.
var kindNames = [...]string{"null", "boolean", "number", "text", "bytes", "list", "map", "number_set", "text_set", "bytes_set"}

// KindName returns the name by which IS knows a value's kind.
func KindName(v record.Value) string {
	if members := v.MemberKind(); members != record.KindNull {
		return kindNames[members] + "_set"
	}
	return kindNames[v.Kind()]
}

// Holds reports whether a checked condition, which may be nil, is true of a record. It fails only if that is too much work.
func (e *Evaluator) Holds(c *api.Condition, doc record.Doc) (bool, error) {
	if c == nil {
		return true, nil
	}
	e.begin(doc)
	holds := e.holds(c)
	if err := e.end(nil); err != nil {
		return false, err
	}
	return holds, nil
}

func (e *Evaluator) holds(c *api.Condition) bool {
	if !e.spend(1) {
		return false
	}
	switch c.Op {
	case api.Condition_AND:
		return !slices.ContainsFunc(c.Terms, func(term *api.Condition) bool { return !e.holds(term) })
	case api.Condition_OR:
		return slices.ContainsFunc(c.Terms, e.holds)
	case api.Condition_NOT:
		return !e.holds(c.Terms[0])
	}
	if isShort(c) {
		return e.holdsShort(c)
	}
	first := c.Operands[0]
	subject := first
	if first.Op == api.Operand_OR_ELSE && e.mayUse(version.OnePathSyntax) { // AbsentAsNull puts that round the path, for some operators.
		subject = first.Operands[0]
	}
	if subject.Op != api.Operand_PATH {
		return e.test(c, e.valueOrNil(first))
	}
	values := e.values(make([]record.Value, 0, 2), subject.Path)
	switch {
	case len(values) == 0 && subject == first:
		return e.test(c, nil)
	case len(values) == 0:
		return e.test(c, e.valueOrNil(first.Operands[1]))
	}
	return !slices.ContainsFunc(values, func(v record.Value) bool { return !e.test(c, v) })
}

// holdsShort compares every value at a dotted path with a plain one. An absent field counts as null.
func (e *Evaluator) holdsShort(c *api.Condition) bool {
	values := e.shortValues(make([]record.Value, 0, 2), c.Field)
	if len(values) == 0 {
		values = append(values, null)
	}
	other := record.Value(c.Value)
	if other.Kind() == record.KindNull {
		other = null
	}
	return !slices.ContainsFunc(values, func(v record.Value) bool { return !e.compare(c.Op, v, other) })
}

// shortValues appends what the record has at the field of a short comparison, which ParsePath reads as it does any other.
// Before data format 6, a field that is really called "a[0]" came first.
func (e *Evaluator) shortValues(dst []record.Value, field string) []record.Value {
	if !strings.Contains(field, "[") {
		return e.dottedValues(dst, field)
	}
	if !e.mayUse(version.OnePathSyntax) {
		if named := e.dottedValues(dst, field); len(named) > len(dst) {
			return named
		}
	}
	if !e.spend(parseSteps * len(field)) {
		return dst
	}
	return e.values(dst, ParsePath(field))
}

// parseSteps is the work of parsing one byte of a path.
const parseSteps = 4

var null = record.Null()

// compare takes the operators from EQ to GE.
func (e *Evaluator) compare(op api.Condition_Op, v, other record.Value) bool {
	switch op {
	case api.Condition_LT, api.Condition_LE:
		return e.less(v, other, op == api.Condition_LE)
	case api.Condition_GT, api.Condition_GE:
		return e.less(other, v, op == api.Condition_GE)
	}
	return e.equal(v, other) == (op == api.Condition_EQ)
}

func (e *Evaluator) valueOrNil(o *api.Operand) record.Value {
	v, _ := e.value(o)
	return v
}

// test takes the value of a condition's first operand, which is nil if it is absent.
func (e *Evaluator) test(c *api.Condition, v record.Value) bool {
	if v == nil || c.Op == api.Condition_EXISTS {
		return v != nil || c.Op == api.Condition_NE
	}
	if c.Op == api.Condition_IN {
		return slices.ContainsFunc(c.Operands[1:], func(o *api.Operand) bool { return e.equal(v, e.valueOrNil(o)) })
	}
	other := e.valueOrNil(c.Operands[1])
	switch c.Op {
	case api.Condition_EQ, api.Condition_NE, api.Condition_LT, api.Condition_LE, api.Condition_GT, api.Condition_GE:
		return e.compare(c.Op, v, other)
	case api.Condition_BETWEEN:
		return e.less(other, v, true) && e.less(v, e.valueOrNil(c.Operands[2]), true)
	case api.Condition_IS:
		return e.spendOnShape(v) && KindName(v) == string(other.Raw())
	case api.Condition_BEGINS_WITH:
		return sameStrings(v, other) && e.spendOn(other) && bytes.HasPrefix(v.Raw(), other.Raw())
	}
	return e.contains(v, other)
}

func (e *Evaluator) equal(a, b record.Value) bool {
	return b != nil && a.Kind() == b.Kind() && e.spendOn(a, b) && record.Equal(a, b)
}

func (e *Evaluator) less(a, b record.Value, orEqual bool) bool {
	if a.Kind() != b.Kind() || !e.spendOn(a, b) {
		return false
	}
	order, ordered := record.Compare(a, b)
	return ordered && (order < 0 || order == 0 && orEqual)
}

func (e *Evaluator) contains(whole, part record.Value) bool {
	if sameStrings(whole, part) {
		// A search is slower than a comparison, if the part keeps almost matching.
		return e.spend(1+len(whole)/4) && bytes.Contains(whole.Raw(), part.Raw())
	}
	if e.spendOnShape(whole) && whole.IsSet() {
		whole, _ = record.Doc(whole.Raw()).Get(record.SetName)
	}
	for item := range whole.Items() {
		if !e.spend(1) || e.equal(item, part) {
			return true
		}
	}
	return false
}

// sameStrings reports whether both values are text, or both bytes.
func sameStrings(a, b record.Value) bool {
	return a.Kind() == b.Kind() && (a.Kind() == record.KindText || a.Kind() == record.KindBytes)
}

package checker

import (
	"errors"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// What api/expr.proto says of conditions and operands, in the plainest way and with no thought of cost.

// absent stands for the value that is not there, since nil is null.
type absent struct{}

var errInvalid = errors.New("invalid")

// reading has the methods whose results depend on the data format.
type reading history.Reading

const current, earlier = reading(history.Current), reading(history.Earlier)

// inSomeReading reports whether something is so in one of the ways in which a call may have been read.
func inSomeReading(op *history.Op, such func(reading) bool) bool {
	return slices.ContainsFunc(op.Readings(), func(how history.Reading) bool { return such(reading(how)) })
}

func mayPass(op *history.Op, c *api.Condition, r history.Record) bool {
	return inSomeReading(op, func(how reading) bool { return how.passes(c, r) })
}

func mayFail(op *history.Op, c *api.Condition, r history.Record) bool {
	return inSomeReading(op, func(how reading) bool { return !how.passes(c, r) })
}

// passes applies a condition or a filter.
func (how reading) passes(c *api.Condition, r history.Record) bool {
	holds := func(term *api.Condition) bool { return how.passes(term, r) }
	switch {
	case c == nil:
		return true
	case c.Op == api.Condition_AND:
		return all(c.Terms, holds)
	case c.Op == api.Condition_OR:
		return slices.ContainsFunc(c.Terms, holds)
	case c.Op == api.Condition_NOT:
		return !holds(c.Terms[0])
	case len(c.Operands) == 0:
		return how.passesShort(c, r)
	}
	values := make([]any, len(c.Operands))
	for i, o := range c.Operands {
		values[i], _ = how.operand(o, r)
	}
	first := c.Operands[0]
	if first.Op == api.Operand_OR_ELSE && how == current {
		first = first.Operands[0]
	}
	if first.Op == api.Operand_PATH && len(how.valuesAt(first.Path, r)) > 1 {
		return all(how.valuesAt(first.Path, r), func(v any) bool { return test(c.Op, v, values[1:]) })
	}
	return test(c.Op, values[0], values[1:])
}

// passesShort applies a comparison in the short form, where an absent field counts as null.
func (how reading) passesShort(c *api.Condition, r history.Record) bool {
	other, _ := how.operand(&api.Operand{Value: c.Value}, r)
	values := how.valuesAt(pathOf(c.Field), r)
	if how == earlier && len(r.At(c.Field)) > 0 {
		values = r.At(c.Field)
	}
	if len(values) == 0 {
		values = []any{nil}
	}
	return all(values, func(v any) bool { return test(c.Op, v, []any{other}) })
}

// pathOf reads a well-formed path such as "lines[2].sku".
func pathOf(text string) *api.Path {
	dotted, rest, _ := strings.Cut(text, "[")
	p := &api.Path{Dotted: dotted}
	for _, step := range strings.FieldsFunc(rest, func(c rune) bool { return c == '[' || c == '.' }) {
		if digits, isIndex := strings.CutSuffix(step, "]"); isIndex {
			index, _ := strconv.Atoi(digits)
			p.Steps = append(p.Steps, &api.Step{Index: new(uint32(index))})
		} else {
			p.Steps = append(p.Steps, &api.Step{Name: step})
		}
	}
	return p
}

func all[T any](list []T, such func(T) bool) bool {
	return !slices.ContainsFunc(list, func(v T) bool { return !such(v) })
}

func test(op api.Condition_Op, v any, others []any) bool {
	switch op {
	case api.Condition_EXISTS:
		return v != absent{}
	case api.Condition_EQ, api.Condition_IN:
		return has(others, v)
	case api.Condition_NE:
		return !has(others, v)
	case api.Condition_BETWEEN:
		return compares(v, api.Condition_GE, others[0]) && compares(v, api.Condition_LE, others[1])
	case api.Condition_IS:
		return kindName(v) == others[0]
	case api.Condition_BEGINS_WITH:
		whole, part, ok := bothStrings(v, others[0])
		return ok && strings.HasPrefix(whole, part)
	case api.Condition_CONTAINS:
		whole, part, ok := bothStrings(v, others[0])
		return ok && strings.Contains(whole, part) || has(itemsOf(v), others[0])
	}
	return compares(v, op, others[0])
}

// compares applies an operator of order. Values of different kinds have none.
func compares(v any, op api.Condition_Op, than any) bool {
	a, b := string(appendValue(nil, v)), string(appendValue(nil, than))
	return a[0] == b[0] && a[0] != nullKind && a[0] != compoundKind && accepts[op][strings.Compare(a, b)+1]
}

// accepts says whether an operator accepts less, equal and greater.
var accepts = map[api.Condition_Op][3]bool{
	api.Condition_LT: {true, false, false}, api.Condition_LE: {true, true, false},
	api.Condition_GT: {false, false, true}, api.Condition_GE: {false, true, true},
}

func has(list []any, v any) bool {
	return slices.ContainsFunc(list, func(item any) bool { return equal(item, v) })
}

func equal(a, b any) bool {
	if a == (absent{}) || kindName(a) != kindName(b) {
		return false
	}
	if m, ok := a.(history.Map); ok {
		return maps.EqualFunc(m.Record(), b.(history.Map).Record(), equal)
	}
	return string(appendValue(nil, a)) == string(appendValue(nil, b)) && slices.EqualFunc(itemsOf(a), itemsOf(b), equal)
}

func kindName(v any) string {
	switch v := v.(type) {
	case absent:
		return "absent"
	case history.List:
		return "list"
	case history.Map:
		return "map"
	case history.Set:
		return kindName(v.Members()[0]) + "_set"
	}
	return [...]string{"null", "boolean", "number", "text", "bytes"}[appendValue(nil, v)[0]]
}

func itemsOf(v any) []any {
	switch v := v.(type) {
	case history.List:
		return v.Items()
	case history.Set:
		return v.Members()
	}
	return nil
}

func bothStrings(a, b any) (first, second string, ok bool) {
	if x, isBytes := a.(history.Bytes); isBytes {
		y, ok := b.(history.Bytes)
		return string(x), string(y), ok
	}
	first, isText := a.(string)
	second, ok = b.(string)
	return first, second, ok && isText
}

// stepOf returns a field's name as a string, or an index as an int.
func stepOf(s *api.Step) any {
	if s.Index != nil {
		return int(*s.Index)
	}
	return s.Name
}

// child also reports whether the value is of the kind that the step leads into.
func child(v, step any) (inner any, fits bool) {
	if m, ok := v.(history.Map); ok {
		name, byName := step.(string)
		if inner, ok := m.Record()[name]; ok && byName {
			return inner, true
		}
		return absent{}, byName
	}
	list, isList := v.(history.List)
	index, byIndex := step.(int)
	if isList && byIndex && index < len(list.Items()) {
		return list.Items()[index], true
	}
	return absent{}, isList && byIndex
}

// named returns the values at a dotted path, which goes through maps alone.
func named(path string, r history.Record) (values []any) {
	for name, v := range r {
		rest, enters := strings.CutPrefix(path, name+".")
		if inner, isMap := v.(history.Map); enters && isMap {
			values = append(values, named(rest, inner.Record())...)
		} else if name == path {
			values = append(values, v)
		}
	}
	return values
}

func (how reading) valuesAt(p *api.Path, r history.Record) []any {
	values := named(p.Dotted, r)
	if how == earlier {
		values = r.At(p.Dotted)
	}
	if p.Dotted == "" {
		values = []any{history.NewMap(r)}
	}
	for _, s := range p.Steps {
		for i := range values {
			values[i], _ = child(values[i], stepOf(s))
		}
	}
	return slices.DeleteFunc(values, func(v any) bool { return v == absent{} })
}

// operand returns absent with any error.
func (how reading) operand(o *api.Operand, r history.Record) (any, error) {
	switch o.Op {
	case api.Operand_VALUE:
		return history.DecodeValue(o.Value), nil
	case api.Operand_PATH:
		values := append(how.valuesAt(o.Path, r), absent{})
		if len(values) > 2 {
			return absent{}, errInvalid
		}
		return values[0], nil
	}
	a, err := how.operand(o.Operands[0], r)
	switch {
	case err != nil, o.Op == api.Operand_OR_ELSE && a != absent{}:
		return a, err
	case o.Op == api.Operand_SIZE:
		return sizeOf(a)
	}
	b, err := how.operand(o.Operands[1], r)
	switch {
	case err != nil, o.Op == api.Operand_OR_ELSE:
		return b, err
	case o.Op != api.Operand_CONCAT:
		return sum(a, b, o.Op == api.Operand_MINUS)
	case kindName(a) != "list" || kindName(b) != "list":
		return absent{}, errInvalid
	}
	return history.NewList(append(itemsOf(a), itemsOf(b)...)...), nil
}

func sizeOf(v any) (any, error) {
	switch v := v.(type) {
	case string:
		return int64(utf8.RuneCountInString(v)), nil
	case history.Bytes:
		return int64(len(v)), nil
	case history.Map:
		return int64(len(v.Record())), nil
	case history.List, history.Set:
		return int64(len(itemsOf(v))), nil
	}
	return absent{}, errInvalid
}

func rational(v any) (*big.Rat, bool) {
	switch v := v.(type) {
	case int64:
		return big.NewRat(v, 1), true
	case history.Decimal:
		return new(big.Rat).SetString(string(v))
	}
	return nil, false
}

// sum spells its result in the plainest way, with an exponent only beyond 38 places from the point.
func sum(a, b any, subtract bool) (any, error) {
	const mostDigits, places = 38, 400
	x, isNumber := rational(a)
	y, ok := rational(b)
	if !isNumber || !ok {
		return absent{}, errInvalid
	}
	if subtract {
		y.Neg(y)
	}
	plain := strings.TrimSuffix(strings.TrimRight(x.Add(x, y).FloatString(places), "0"), ".")
	if n, err := strconv.ParseInt(plain, 10, 64); err == nil {
		return n, nil
	}
	magnitude := strings.TrimPrefix(plain, "-")
	whole, fraction, _ := strings.Cut(magnitude, ".")
	digits, place := strings.Trim(whole+fraction, "0"), len(strings.TrimLeft(whole+fraction, "0"))-len(fraction)
	switch {
	case len(digits) > mostDigits || place > 309 || place < -323:
		return absent{}, errInvalid
	case place > mostDigits || place < -mostDigits:
		return history.Decimal(strings.TrimSuffix(plain, magnitude) + digits + "e" + strconv.Itoa(place-len(digits))), nil
	}
	return history.Decimal(plain), nil
}

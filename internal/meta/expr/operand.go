package expr

import (
	"unicode/utf8"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/record"
	"github.com/ledgerline/ledgerline/record/decimal"
)

// sumSteps is the work of the slowest sum.
const sumSteps = 1000

var (
	// errSpent stands in for the error that end makes.
	errSpent = invalid("too much work")
	// errAbsent is named by whoever minds. Conditions do not, and meet it often.
	errAbsent = invalid("absent")
)

// value works out an operand. It returns nil, and no error, for a path that leads nowhere.
func (e *Evaluator) value(o *api.Operand) (record.Value, *api.Error) {
	switch o.Op {
	case api.Operand_VALUE:
		return o.Value, nil
	case api.Operand_PATH:
		values := e.values(make([]record.Value, 0, 2), o.Path)
		if len(values) > 1 {
			return nil, invalid("field %s is ambiguous: it occurs both inside a map and under a name with a dot", describe(o.Path)).Because(api.Error_BAD_PATH)
		}
		return append(values, nil)[0], nil
	case api.Operand_OR_ELSE:
		if v, err := e.value(o.Operands[0]); v != nil || err != nil {
			return v, err
		}
		return e.value(o.Operands[1])
	}
	a, err := e.present(o.Operands[0])
	if err != nil {
		return nil, err
	}
	if o.Op == api.Operand_SIZE {
		return e.size(a)
	}
	b, err := e.present(o.Operands[1])
	switch {
	case err != nil:
		return nil, err
	case o.Op == api.Operand_CONCAT:
		return e.concat(a, b)
	}
	return e.sum(a, b, o.Op == api.Operand_MINUS)
}

// present is value for an operand that may not be absent.
func (e *Evaluator) present(o *api.Operand) (record.Value, *api.Error) {
	v, err := e.value(o)
	if v == nil && err == nil {
		return nil, errAbsent
	}
	return v, err
}

func (e *Evaluator) size(v record.Value) (record.Value, *api.Error) {
	if !e.spend(1 + len(v)/4) {
		return nil, errSpent
	}
	n := 0
	switch kind := v.Kind(); {
	case kind == record.KindText:
		n = utf8.RuneCount(v.Raw())
	case kind == record.KindBytes:
		n = len(v.Raw())
	case v.IsSet(), v.IsEmptySet() && e.mayUse(version.EmptySets):
		n = len(v.Members())
	case kind == record.KindList:
		for range v.Items() {
			n++
		}
	case kind == record.KindMap:
		for range record.Doc(v.Raw()).All() {
			n++
		}
	default:
		return nil, invalid("%v has no size", v.Kind()).Because(api.Error_WRONG_KIND)
	}
	return record.Int(int64(n)), nil
}

func (e *Evaluator) concat(a, b record.Value) (record.Value, *api.Error) {
	switch {
	case a.Kind() != record.KindList || b.Kind() != record.KindList:
		return nil, invalid("only lists can be joined, and not %v and %v", a.Kind(), b.Kind()).Because(api.Error_WRONG_KIND)
	case len(a.Raw())+len(b.Raw()) > record.MaxSerializedBytes:
		return nil, tooLarge()
	case !e.spend(1 + (len(a)+len(b))/bytesPerStep):
		return nil, errSpent
	}
	return record.Concat(a, b), nil
}

func (e *Evaluator) sum(a, b record.Value, subtract bool) (record.Value, *api.Error) {
	if a.Kind() != record.KindNumber || b.Kind() != record.KindNumber {
		return nil, invalid("a sum takes two numbers, and not %v and %v", a.Kind(), b.Kind()).Because(api.Error_WRONG_KIND)
	}
	if x, y, ok := smallIntegers(a, b); ok && subtract {
		return record.Int(x - y), nil
	} else if ok {
		return record.Int(x + y), nil
	}
	if !e.spend(sumSteps) || !e.spendOn(a, b) {
		return nil, errSpent
	}
	second := b.Decimal()
	second.Negative = second.Negative != subtract
	sum, err := decimal.Add(a.Decimal(), second)
	if err != nil {
		return nil, invalid("the sum is a %v", err).Because(api.Error_NUMBER_OUT_OF_RANGE)
	}
	return record.Number(sum.String()), nil
}

// smallIntegers returns two numbers if both are held as integers, and their sum and difference fit one.
func smallIntegers(a, b record.Value) (x, y int64, ok bool) {
	if a.Raw() != nil || b.Raw() != nil {
		return 0, 0, false
	}
	x, _ = a.Int()
	y, _ = b.Int()
	return x, y, min(x, y) > -1<<62 && max(x, y) < 1<<62
}

func tooLarge() *api.Error {
	return invalid("the update would make the record too large: its size may be at most %d bytes", record.MaxBytes).Because(api.Error_RECORD_TOO_LARGE)
}

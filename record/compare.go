package record

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"

	"github.com/ledgerline/ledgerline/record/decimal"
)

// Compare orders two booleans, two numbers, two texts or two strings of bytes, as keys are ordered. No others have an order.
func Compare(a, b Value) (order int, ordered bool) {
	switch kind := a.Kind(); {
	case kind != b.Kind():
	case kind == KindBool:
		return cmp.Compare(a[1], b[1]), true
	case kind == KindText, kind == KindBytes:
		return bytes.Compare(a.Raw(), b.Raw()), true
	case a.tag() == tagInteger && b.tag() == tagInteger:
		x, _ := a.Int()
		y, _ := b.Int()
		return cmp.Compare(x, y), true
	case kind == KindNumber:
		x, y := a.Decimal(), b.Decimal()
		return x.Compare(&y), true
	}
	return 0, false
}

// Equal reports whether two values are the same, however their numbers are spelled and their fields or members ordered.
func Equal(a, b Value) bool {
	switch kind := a.Kind(); {
	case kind != b.Kind():
		return false
	case kind == KindNull, bytes.Equal(a, b):
		return true
	case a.IsSet() && b.IsSet():
		return slices.EqualFunc(a.Members(), b.Members(), Equal)
	case kind == KindList:
		x, y := a.Raw(), b.Raw()
		for len(x) > 0 && len(y) > 0 {
			var first, second Value
			first, x, _ = chunk(x, tagItem)
			second, y, _ = chunk(y, tagItem)
			if !Equal(first, second) {
				return false
			}
		}
		return len(x) == len(y)
	case kind == KindMap:
		unmatched := map[string]Value{}
		for name, v := range Doc(a.Raw()).All() {
			unmatched[string(name)] = v
		}
		for name, v := range Doc(b.Raw()).All() {
			if other, ok := unmatched[string(name)]; !ok || !Equal(other, v) {
				return false
			}
			delete(unmatched, string(name))
		}
		return len(unmatched) == 0
	}
	order, _ := Compare(a, b)
	return order == 0
}

// Decimal returns a number exactly, and 0 for any other value.
func (v Value) Decimal() (n decimal.Number) {
	switch v.tag() {
	case tagInteger:
		i, _ := v.Int()
		n, _ = decimal.Parse(strconv.AppendInt(make([]byte, 0, 20), i, 10))
	case tagDecimal:
		n, _ = decimal.Parse(v.Raw())
	}
	return n
}

package schema

import (
	"math"
	"slices"
	"strconv"

	"github.com/ledgerline/ledgerline/record"
)

const (
	// Never is the expiry of a record that has none.
	Never = math.MaxInt64
	// MaxOverdue is five years, in seconds. A time that is further in the past is taken for something
	// else, such as 0 for "never" or a number of days, and does not cost its record.
	MaxOverdue = 5 * 365 * 24 * 60 * 60
)

// CheckExpiry checks the field that a table's records are to expire by. With none, they do not.
func CheckExpiry(key []string, field string) error {
	switch {
	case field == "":
		return nil
	case isNested(field): // Taken for a plain name, it would silently let nothing expire.
		return invalid("expires: field %.64q has a dot, and records expire only by a top-level field", field)
	case slices.Contains(key, field):
		return invalid("expires: field %q is part of the key, so its time could never be put off", field)
	}
	return checkFieldList("expires", []string{field}, 1, 1)
}

// Expiry returns the first whole second since 1970 at which a record's top-level field has passed.
func Expiry(field string, doc record.Doc, now int64) int64 {
	v, _ := doc.Get(field)
	if v.Kind() != record.KindNumber {
		return Never
	}
	at, whole := v.Int()
	if !whole {
		n := v.Decimal()
		if n.Negative || n.Exponent < 1 || n.Exponent > 18 {
			return Never
		}
		at, _ = strconv.ParseInt(string(n.Digits()[:n.Exponent]), 10, 64)
		at++
	}
	if at <= max(now-MaxOverdue, 0) {
		return Never
	}
	return at
}

package attribute

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/record"
	"github.com/ledgerline/ledgerline/record/decimal"
)

// How DynamoDB refuses a number.
const (
	TooPrecise = "Attempting to store more than 38 significant digits in a Number"
	Overflow   = "Number overflow. Attempting to store a number with magnitude larger than supported range"
	Underflow  = "Number underflow. Attempting to store a number with magnitude smaller than supported range"
)

// parseNumber takes more spellings than JSON does, such as +1, 007 and .5, and keeps none of them.
// A wide number may have any magnitude that a record can hold.
func parseNumber(text string, wide bool) (_ record.Value, problem string) {
	if n, err := strconv.ParseInt(text, 10, 64); err == nil {
		return record.Int(n), ""
	}
	n, err := decimal.Parse([]byte(asJSON(text)))
	switch {
	case errors.Is(err, decimal.ErrDigits):
		return nil, TooPrecise
	case errors.Is(err, decimal.ErrTooSmall), !wide && n.Exponent < schema.MinNarrowExponent:
		return nil, Underflow
	case errors.Is(err, decimal.ErrTooLarge), !wide && n.Exponent > schema.MaxNarrowExponent:
		return nil, Overflow
	case err != nil:
		return nil, fmt.Sprintf("The parameter cannot be converted to a numeric value: %.256s", text)
	}
	return record.Number(n.String()), ""
}

// asJSON respells a number, and leaves anything else malformed.
func asJSON(text string) string {
	sign, exponent := "", ""
	if text != "" && (text[0] == '-' || text[0] == '+') {
		sign, text = strings.TrimPrefix(text[:1], "+"), text[1:]
	}
	if at := strings.IndexAny(text, "eE"); at >= 0 {
		text, exponent = text[:at], text[at:]
	}
	whole, fraction, _ := strings.Cut(text, ".")
	if whole+fraction == "" || strings.Trim(whole, "0123456789") != "" {
		return ""
	}
	if whole = strings.TrimLeft(whole, "0"); whole == "" {
		whole = "0"
	}
	return sign + whole + "." + fraction + "0" + exponent
}

// appendNumber never uses an exponent.
func appendNumber(dst []byte, v record.Value) []byte {
	if v.Raw() == nil {
		return v.AppendJSON(dst)
	}
	n := v.Decimal()
	digits := n.Digits()
	if n.Negative {
		dst = append(dst, '-')
	}
	switch {
	case len(digits) == 0:
		return append(dst, '0')
	case n.Exponent >= len(digits):
		return append(append(dst, digits...), strings.Repeat("0", n.Exponent-len(digits))...)
	case n.Exponent > 0:
		return append(append(append(dst, digits[:n.Exponent]...), '.'), digits[n.Exponent:]...)
	}
	return append(append(append(dst, "0."...), strings.Repeat("0", -n.Exponent)...), digits...)
}

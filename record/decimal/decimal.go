// Package decimal reads a JSON number exactly, and decides which numbers a
// record may hold. It compares and adds them.
package decimal

import (
	"bytes"
	"cmp"
	"errors"
	"math/big"
	"strconv"
	"strings"
)

// MaxDigits is how many significant digits a number may have.
const MaxDigits = 38

// The bounds of Number.Exponent, chosen so that every float64 fits.
const (
	MinExponent = -323
	MaxExponent = 309
)

var errSyntax = errors.New("not a number")

// The ways in which a number can be out of range.
var (
	ErrDigits   = errors.New("number out of range: more than 38 significant digits")
	ErrTooSmall = errors.New("number out of range: its magnitude must be at least 1e-324")
	ErrTooLarge = errors.New("number out of range: its magnitude must be below 1e309")
)

// Number is ±0.Digits × 10^Exponent. Digits neither begin nor end with a zero,
// so equal numbers are equal Numbers, and the zero Number is 0.
type Number struct {
	Negative bool
	Exponent int
	count    int
	digits   [MaxDigits]byte
}

// Digits returns the significant digits, in ASCII.
func (n *Number) Digits() []byte { return n.digits[:n.count] }

// Parse reads a number in JSON's syntax.
func Parse(text []byte) (Number, error) {
	var n Number
	text, n.Negative = cut(text, "-")
	whole, text := cutDigits(text)
	if len(whole) == 0 || len(whole) > 1 && whole[0] == '0' {
		return Number{}, errSyntax
	}
	var fraction []byte
	if rest, ok := cut(text, "."); ok {
		fraction, text = cutDigits(rest)
		if len(fraction) == 0 {
			return Number{}, errSyntax
		}
	}
	exponent, ok := parseExponent(text)
	if !ok {
		return Number{}, errSyntax
	}
	n.Exponent = len(whole) + exponent
	zeros := 0 // seen since the last other digit
	for _, part := range [][]byte{whole, fraction} {
		for _, c := range part {
			switch {
			case c == '0' && n.count == 0:
				n.Exponent--
			case c == '0':
				zeros++
			case n.count+zeros >= MaxDigits:
				return Number{}, ErrDigits
			default:
				for ; zeros > 0; zeros-- {
					n.push('0')
				}
				n.push(c)
			}
		}
	}
	if n.count == 0 {
		return Number{}, nil
	}
	if n.Exponent < MinExponent {
		return Number{}, ErrTooSmall
	}
	if n.Exponent > MaxExponent {
		return Number{}, ErrTooLarge
	}
	return n, nil
}

func (n *Number) push(digit byte) {
	n.digits[n.count] = digit
	n.count++
}

// parseExponent reads what follows the digits, which may be nothing.
func parseExponent(text []byte) (exponent int, ok bool) {
	if len(text) == 0 {
		return 0, true
	}
	text, ok = cut(text, "eE")
	if !ok {
		return 0, false
	}
	_, negative := cut(text, "-")
	text, _ = cut(text, "+-")
	digits, rest := cutDigits(text)
	// No record is long enough for its zeros to bring this back into range.
	const saturated = 100_000_000
	for _, c := range digits {
		exponent = min(exponent*10+int(c-'0'), saturated)
	}
	if negative {
		exponent = -exponent
	}
	return exponent, len(digits) > 0 && len(rest) == 0
}

func cut(text []byte, oneOf string) ([]byte, bool) {
	if len(text) > 0 && strings.IndexByte(oneOf, text[0]) >= 0 {
		return text[1:], true
	}
	return text, false
}

func cutDigits(text []byte) (digits, rest []byte) {
	i := 0
	for i < len(text) && '0' <= text[i] && text[i] <= '9' {
		i++
	}
	return text[:i], text[i:]
}

// Int returns the number if it is an integer that fits.
func (n *Number) Int() (int64, bool) {
	i, err := strconv.ParseInt(n.String(), 10, 64)
	if err != nil {
		return 0, false
	}
	return i, true
}

// String spells the number in JSON, with an exponent only if it is extreme.
func (n *Number) String() string {
	sign, digits := "", string(n.Digits())
	if n.Negative {
		sign = "-"
	}
	switch {
	case n.count == 0:
		return "0"
	case n.Exponent > MaxDigits || n.Exponent < -MaxDigits:
		return sign + digits + "e" + strconv.Itoa(n.Exponent-n.count)
	case n.Exponent >= n.count:
		return sign + digits + strings.Repeat("0", n.Exponent-n.count)
	case n.Exponent > 0:
		return sign + digits[:n.Exponent] + "." + digits[n.Exponent:]
	default:
		return sign + "0." + strings.Repeat("0", -n.Exponent) + digits
	}
}

// Compare returns -1, 0 or 1 as n is less than, equal to or greater than m.
func (n *Number) Compare(m *Number) int {
	if order := cmp.Compare(n.sign(), m.sign()); order != 0 {
		return order
	}
	return n.sign() * cmp.Or(cmp.Compare(n.Exponent, m.Exponent), bytes.Compare(n.Digits(), m.Digits()))
}

func (n *Number) sign() int {
	if n.Negative {
		return -1
	}
	return min(n.count, 1)
}

// Add returns the exact sum. It never rounds: a sum that a record may not hold is an error.
func Add(a, b Number) (Number, error) {
	unit := min(a.Exponent-a.count, b.Exponent-b.count)
	sum := a.in(unit)
	text := append(sum.Add(sum, b.in(unit)).Append(nil, 10), 'e')
	return Parse(strconv.AppendInt(text, int64(unit), 10))
}

// in returns the number as a multiple of 10^unit, which must divide it.
func (n *Number) in(unit int) *big.Int {
	multiple, _ := new(big.Int).SetString("0"+string(n.Digits())+strings.Repeat("0", n.Exponent-n.count-unit), 10)
	if n.Negative {
		multiple.Neg(multiple)
	}
	return multiple
}

package decimal

import (
	"math/big"
	"strconv"
	"strings"
)

// Sum is an exact sum of Numbers. It has as many digits as it needs, which their range bounds to some hundreds.
// The zero Sum is 0. A Sum must not be copied once it has been added to.
type Sum struct {
	// The sum is multiple × 10^-places.
	multiple big.Int
	places   int
}

// ParseSum reads what [Sum.String] wrote.
func ParseSum(text string) (*Sum, error) {
	whole, fraction, _ := strings.Cut(text, ".")
	s := &Sum{places: len(fraction)}
	if _, ok := s.multiple.SetString(whole+fraction, 10); !ok {
		return nil, errSyntax
	}
	return s, nil
}

// AddNumber adds a number so many times, which may be a negative number of times.
func (s *Sum) AddNumber(n *Number, times int64) {
	if n.count == 0 {
		return
	}
	var term big.Int
	if small, err := strconv.ParseInt(string(n.Digits()), 10, 64); err == nil {
		term.SetInt64(small)
	} else {
		term.SetString(string(n.Digits()), 10)
	}
	if n.Negative {
		times = -times
	}
	s.add(term.Mul(&term, big.NewInt(times)), n.count-n.Exponent)
}

// Add adds another sum.
func (s *Sum) Add(other *Sum) { s.add(new(big.Int).Set(&other.multiple), other.places) }

// add may change the term.
func (s *Sum) add(term *big.Int, places int) {
	if places > s.places {
		shift(&s.multiple, places-s.places)
		s.places = places
	}
	shift(term, s.places-places)
	s.multiple.Add(&s.multiple, term)
}

func shift(n *big.Int, places int) {
	for _, step := range [...]struct {
		places int
		factor int64
	}{{18, 1e18}, {4, 1e4}, {1, 10}} {
		for ; places >= step.places; places -= step.places {
			n.Mul(n, big.NewInt(step.factor))
		}
	}
}

// String spells the sum in JSON, without an exponent. Equal sums have one spelling, however they came about.
func (s *Sum) String() string {
	text := s.multiple.String()
	if s.places == 0 {
		return text
	}
	digits := strings.TrimPrefix(text, "-")
	sign := text[:len(text)-len(digits)]
	digits = strings.Repeat("0", max(s.places+1-len(digits), 0)) + digits
	point := len(digits) - s.places
	return sign + strings.TrimSuffix(digits[:point]+"."+strings.TrimRight(digits[point:], "0"), ".")
}

package randgen

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

type (
	decimal = history.Decimal
	// spellings are values that some index takes for the same: equal numbers, or text that differs only in case.
	spellings []any
)

// Neighbours in these lists are easily confused, or lie on both sides of some edge in an encoding.
var (
	numbers = []spellings{
		{decimal("-1e308")}, {int64(math.MinInt64), decimal("-9223372036854775808.0")}, {int64(-100), decimal("-1E+2")},
		{decimal("-1.5")}, {decimal("-1.05")}, {int64(-1), decimal("-1.00")}, {decimal("-1e-324")},
		{int64(0), decimal("-0"), decimal("0.0"), decimal("0e5")},
		{decimal("1e-324")}, {decimal("0.01"), decimal("1e-2")}, {decimal("0.1"), decimal("0.10")},
		{int64(1), decimal("1"), decimal("1.0"), decimal("10e-1")}, {decimal("1." + strings.Repeat("0", 36) + "1")}, {decimal("1.5"), decimal("1.50")},
		{int64(10), decimal("1e1")}, {int64(99)}, {int64(100), decimal("100.0")}, {int64(101)},
		{int64(math.MaxInt64), decimal("9223372036854775807")}, {decimal("9223372036854775808")}, {decimal(strings.Repeat("9", 38))},
		{decimal("1e59")}, {decimal("1e60"), decimal("10e59")}, {decimal("1e62")}, {decimal("9.9e308")},
	}
	texts = []spellings{
		{""}, {"\x00"}, {"\x01"}, {"1"}, {"a", "A"}, {"a\x00", "A\x00"}, {"a\x00b"}, {"a\x01"}, {"ab", "aB"},
		{"o\u0301", "O\u0301"}, {"é", "É"}, {"i", "I"}, {"ı"}, {"İ"}, {"k", "K", "\u212a"}, {"ss", "ſS"}, {"ß", "ẞ"},
		{"σ", "ς", "Σ"}, {"ǆ", "ǅ", "Ǆ"}, {"ⱥ", "Ⱥ"}, {"\ufffd"}, {"\uffff"}, {"𐐨", "𐐀"}, {"\U0010ffff"},
	}
	others = []spellings{
		{false}, {true}, {history.Bytes("")}, {history.Bytes("\x00")}, {history.Bytes("\x00\xff")}, {history.Bytes("\x01")},
		{history.Bytes("A")}, {history.Bytes("a")}, {history.Bytes("\xff")}, {history.Bytes("\xff\xff")},
	}
	scalars = slices.Concat(numbers, texts, others)

	compounds = []any{
		history.NewList(), history.NewList(int64(1)), history.NewList("a", history.NewMap(history.Record{"x": true})),
		history.NewMap(nil), history.NewMap(history.Record{"x": int64(1), "z": nil}),
	}
)

// drawPool draws some values for one field: neighbours, or any.
func drawPool(rng *rand.Rand, n int) (pool []spellings) {
	if chance(rng, 60) {
		start := rng.IntN(len(scalars) - n)
		return slices.Clone(scalars[start : start+n])
	}
	for range n {
		pool = append(pool, oneOf(rng, scalars...))
	}
	return pool
}

// addForms gives a pool decomposed spellings too. Only an index of data format 4 holds those equal to composed ones.
func addForms(pool []spellings) {
	for i, same := range pool {
		for _, v := range same {
			if text, ok := v.(string); ok && !norm.NFD.IsNormalString(text) {
				pool[i] = append(slices.Clone(pool[i]), norm.NFD.String(text))
			}
		}
	}
}

// long returns text or bytes that count about size bytes in a key, and never more.
func long(rng *rand.Rand, size int) any {
	filler := oneOf(rng, "xX", "É", "\x00")
	content := strings.Repeat(filler, (size-2)/2)
	if chance(rng, 25) {
		return history.Bytes(content)
	}
	return content
}

// respell returns a value that equals v, or with anyCase one that may differ from it in case.
func respell(rng *rand.Rand, v any, anyCase bool) any {
	if _, isText := v.(string); isText && !anyCase {
		return v
	}
	for _, same := range scalars {
		if slices.Contains(same, v) {
			return oneOf(rng, same...)
		}
	}
	return v
}

func isScalar(v any) bool {
	switch v.(type) {
	case nil, history.List, history.Set, history.Map:
		return false
	}
	return true
}

func chance(rng *rand.Rand, percent int) bool { return rng.IntN(100) < percent }

func oneOf[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

// shuffled returns a copy in random order.
func shuffled[T any](rng *rand.Rand, list []T) []T {
	list = slices.Clone(list)
	rng.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}

package checker

import (
	"encoding/binary"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// What docs/api.md says of values: their order, their equality and their size in a key.

// The kinds, in their order. The last has none.
const (
	nullKind = iota
	boolKind
	numberKind
	textKind
	bytesKind
	compoundKind
)

// encode returns a string that sorts as the values at some paths do, in turn.
func encode(r history.Record, paths []string) string {
	var out []byte
	for _, path := range paths {
		out = appendValue(out, r.Get(path))
	}
	return string(out)
}

// appendValue writes the kind first. No value's encoding begins with another's.
func appendValue(out []byte, v any) []byte {
	switch v := v.(type) {
	case nil:
		return append(out, nullKind)
	case bool:
		return strconv.AppendBool(append(out, boolKind), v)
	case int64:
		return appendNumber(append(out, numberKind), strconv.FormatInt(v, 10))
	case history.Decimal:
		return appendNumber(append(out, numberKind), string(v))
	case string:
		return appendString(append(out, textKind), v)
	case history.Bytes:
		return appendString(append(out, bytesKind), string(v))
	}
	return append(out, compoundKind)
}

func appendString(out []byte, s string) []byte {
	return append(append(out, strings.ReplaceAll(s, "\x00", "\x00\x01")...), 0, 0)
}

// appendNumber writes the sign, the place of the first significant digit, and those digits.
func appendNumber(out []byte, spelling string) []byte {
	magnitude, negative := strings.CutPrefix(strings.ToLower(spelling), "-")
	mantissa, exponent, _ := strings.Cut(magnitude, "e")
	whole, fraction, _ := strings.Cut(mantissa, ".")
	digits := strings.TrimLeft(whole+fraction, "0")
	if digits == "" {
		return append(out, '0')
	}
	place := len(digits) - len(fraction)
	if exponent != "" {
		shift, _ := strconv.Atoi(exponent)
		place += shift
	}
	start := len(out)
	out = binary.BigEndian.AppendUint16(append(out, 'p'), uint16(place+1000))
	out = append(append(out, strings.TrimRight(digits, "0")...), 0)
	if negative {
		out[start] = '-'
		for i := start + 1; i < len(out); i++ {
			out[i] = ^out[i]
		}
	}
	return out
}

func isCompound(v any) bool {
	switch v.(type) {
	case history.List, history.Map, history.Set:
		return true
	}
	return false
}

// cases returns the least and the greatest of the runes that differ from r only in case.
func cases(r rune) (least, greatest rune) {
	least, greatest = r, r
	for c := unicode.SimpleFold(r); c != r; c = unicode.SimpleFold(c) {
		least, greatest = min(least, c), max(greatest, c)
	}
	return least, greatest
}

func leastCase(r rune) rune {
	least, _ := cases(r)
	return least
}

// caseless is the same for texts that differ only in case, or in how their accents are composed.
// An index from before data format 4 tells the latter apart, so no workload gives it both forms.
func caseless(text string) string { return strings.Map(leastCase, norm.NFD.String(text)) }

// maxEntryKeyBytes is the API's limit on an entry's key.
const maxEntryKeyBytes = 4096

// size bounds what some values count in a key. The API leaves open the size of
// a number, and of text whose case is ignored.
type size struct{ least, most int }

func (s *size) add(r history.Record, paths []string, ignoreCase bool) {
	const largestNumber = 23
	exactly := func(n int) { s.least, s.most = s.least+n, s.most+n }
	overhead := func(content string) int { return 2 + strings.Count(content, "\x00") + strings.Count(content, "\x01") }
	for _, path := range paths {
		switch v := r.Get(path).(type) {
		case bool:
			exactly(1)
		case int64, history.Decimal:
			s.least, s.most = s.least+1, s.most+largestNumber
		case history.Bytes:
			exactly(len(v) + overhead(string(v)))
		case string:
			exactly(overhead(v))
			if !ignoreCase {
				exactly(len(v))
				continue
			}
			// To normalize may compose an accent, or leave one apart that only the upper case is composed with.
			normal := norm.NFC.String(strings.ToLower(norm.NFD.String(v)))
			accents := utf8.RuneCountInString(normal) - utf8.RuneCountInString(v)
			s.least, s.most = s.least+2*min(accents, 0), s.most+2*max(accents, 0)
			for _, c := range v {
				least, greatest := cases(c)
				s.least, s.most = s.least+utf8.RuneLen(least), s.most+utf8.RuneLen(greatest)
			}
		}
	}
}

package schema

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/ledgerline/ledgerline/record"
)

// fold gives two texts one spelling exactly when strings.EqualFold holds.
// Lowering the upper case would not do: it makes the dotless ı an i, and so
// hands one person's address to another.
func fold(v record.Value) record.Value {
	mayChange := func(c byte) bool { return c >= utf8.RuneSelf || 'A' <= c && c <= 'Z' }
	if v.Kind() != record.KindText || !slices.ContainsFunc(v.Raw(), mayChange) {
		return v
	}
	return record.Text(strings.Map(foldRune, string(v.Raw())))
}

// foldRune picks one among a rune's cases, a lower one where it can.
func foldRune(r rune) rune {
	if r < utf8.RuneSelf {
		return unicode.ToLower(r)
	}
	best := r
	for c := unicode.SimpleFold(r); c != r; c = unicode.SimpleFold(c) {
		if lower := unicode.IsLower(c); lower == unicode.IsLower(best) && c < best || lower && !unicode.IsLower(best) {
			best = c
		}
	}
	return best
}

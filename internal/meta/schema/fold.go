package schema

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"

	"github.com/ledgerline/ledgerline/record"
)

// A textRule says which texts have the same key.
type textRule int

const (
	exactText textRule = iota
	// anyCase is Unicode's simple case folding, as in strings.EqualFold.
	anyCase
	// anyCaseOrForm also holds canonically equivalent texts equal: an é, and an e with a combining accent.
	anyCaseOrForm
)

// textRule returns the rule for a field of an entry's key. Sort fields are exact, and so are ranges and prefixes.
func (x *Index) textRule(field int) textRule {
	switch {
	case !x.def.CaseInsensitive || field >= len(x.def.Partition):
		return exactText
	case x.def.Normalized:
		return anyCaseOrForm
	}
	return anyCase
}

// pinned has the characters of Unicode 15.0. Keys are stored, and nodes and clients must agree on them whichever Go
// has built each. Later versions give cases and decompositions to new characters, so those are left as they are.
var pinned = rangetable.Assigned("15.0.0")

func isUnpinned(r rune) bool { return r > unicode.MaxLatin1 && !unicode.Is(pinned, r) }

// fold gives one spelling to the texts that a rule holds equal.
func fold(v record.Value, rule textRule) record.Value {
	mayChange := func(c byte) bool { return c >= utf8.RuneSelf || 'A' <= c && c <= 'Z' }
	if v.Kind() != record.KindText || !slices.ContainsFunc(v.Raw(), mayChange) {
		return v
	}
	if rule == anyCase || !slices.ContainsFunc(v.Raw(), func(c byte) bool { return c >= utf8.RuneSelf }) {
		return record.Text(strings.Map(foldRune, string(v.Raw())))
	}
	return record.Text(foldForms(string(v.Raw())))
}

// foldForms decomposes first, since some letters have a composed form in only one case. It composes again,
// so that text as most keyboards type it has the key that it has under anyCase.
func foldForms(text string) string {
	var folded strings.Builder
	for text != "" {
		end := strings.IndexFunc(text, isUnpinned)
		if end < 0 {
			end = len(text)
		}
		_, size := utf8.DecodeRuneInString(text[end:])
		folded.WriteString(norm.NFC.String(strings.Map(foldRune, norm.NFD.String(text[:end]))))
		folded.WriteString(text[end : end+size])
		text = text[end+size:]
	}
	return folded.String()
}

// foldRune picks one among a rune's cases, a lower one where it can. Lowering the upper case would not do:
// it makes the dotless ı an i, and so hands one person's address to another.
func foldRune(r rune) rune {
	const ligatureST = '\ufb06' // Unicode 15.1 has paired it with U+FB05, though both are old.
	switch {
	case r < utf8.RuneSelf:
		return unicode.ToLower(r)
	case r == ligatureST:
		return r
	}
	best := r
	for c := unicode.SimpleFold(r); c != r; c = unicode.SimpleFold(c) {
		lower := unicode.IsLower(c)
		better := lower == unicode.IsLower(best) && c < best || lower && !unicode.IsLower(best)
		if better && !isUnpinned(r) && !isUnpinned(c) {
			best = c
		}
	}
	return best
}

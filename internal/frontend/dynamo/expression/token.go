package expression

import (
	_ "embed"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"
)

type kind int

const (
	end kind = iota
	word
	keyword
	number
	nameHolder  // #name
	valueHolder // :value
	sign        // an operator, a bracket, or any character that has no meaning
)

type token struct {
	kind  kind
	text  string
	start int
	// closing is the position of the token that closes this bracket, if it is one and any does.
	closing int
}

// is reports whether the token is a sign, or a word in any case.
func (t token) is(text string) bool {
	return len(t.text) == len(text) && strings.EqualFold(t.text, text)
}

var keywords = []string{"and", "or", "not", "between", "in", "set", "add", "delete"}

// reservedText has the words that DynamoDB's guide lists as reserved, its misspellings too.
//
//go:embed reserved.txt
var reservedText string

var reservedWords = sync.OnceValue(func() []string { return slices.Sorted(strings.FieldsSeq(reservedText)) })

func isReserved(name string) bool {
	_, found := slices.BinarySearch(reservedWords(), strings.ToLower(name))
	return found
}

// tokenize takes any text. The last token is the end.
func tokenize(text string) []token {
	tokens := make([]token, 0, min(4+len(text)/8, 16))
	var open []int
	for at := 0; at < len(text); {
		if strings.IndexByte(" \t\r\n", text[at]) >= 0 {
			at++
			continue
		}
		kind, length := firstToken(text[at:])
		if last := len(open) - 1; text[at] == '(' {
			open = append(open, len(tokens))
		} else if text[at] == ')' && last >= 0 {
			tokens[open[last]].closing, open = len(tokens), open[:last]
		}
		tokens = append(tokens, token{kind: kind, text: text[at : at+length], start: at})
		at += length
	}
	return append(tokens, token{kind: end, start: len(text)})
}

func firstToken(text string) (_ kind, length int) {
	switch c := text[0]; {
	case '0' <= c && c <= '9':
		return number, len(text) - len(strings.TrimLeft(text, "0123456789"))
	case c != '_' && wordLength(text[:1]) > 0:
		length = wordLength(text)
		if slices.ContainsFunc(keywords, func(k string) bool { return strings.EqualFold(k, text[:length]) }) {
			return keyword, length
		}
		return word, length
	case c == '#' && wordLength(text[1:]) > 0:
		return nameHolder, 1 + wordLength(text[1:])
	case c == ':' && wordLength(text[1:]) > 0:
		return valueHolder, 1 + wordLength(text[1:])
	case strings.HasPrefix(text, "<>"), strings.HasPrefix(text, "<="), strings.HasPrefix(text, ">="):
		return sign, 2
	}
	_, length = utf8.DecodeRuneInString(text)
	return sign, length
}

func wordLength(text string) int {
	for i := range len(text) {
		if c := text[i]; c != '_' && (c < '0' || c > '9') && (c < 'a' || c > 'z') && (c < 'A' || c > 'Z') {
			return i
		}
	}
	return len(text)
}

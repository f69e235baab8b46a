// Package jsonquote writes JSON strings, and is quick for the usual ones.
package jsonquote

import (
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// Append appends a JSON string. Bytes that are not UTF-8 are replaced.
// Most strings are printable ASCII, and can be copied as they are.
func Append[Text string | []byte](dst []byte, text Text) []byte {
	var special byte
	for i := range len(text) {
		special |= needsCare[text[i]]
	}
	if special != 0 {
		dst, _ = jsontext.AppendQuote(dst, text) // It fails only on those bytes.
		return dst
	}
	return append(append(append(dst, '"'), text...), '"')
}

// needsCare is 1 for each byte that JSON escapes, or that is no ASCII.
var needsCare = func() (table [256]byte) {
	for b := range table {
		if b < ' ' || b == '"' || b == '\\' || b >= utf8.RuneSelf {
			table[b] = 1
		}
	}
	return table
}()

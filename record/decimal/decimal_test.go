package decimal

import (
	"encoding/json"
	"errors"
	"math/big"
	"regexp"
	"testing"
)

// FuzzParse compares the syntax with encoding/json and the value with math/big.
func FuzzParse(f *testing.F) {
	for _, text := range []string{"0", "-0.0e5", "01", "1.", ".5", "1e", "1e+-2", "+1", "100", "-0.00120", "12.5E+60", "1e-324", "9.9e308", "1e309"} {
		f.Add(text)
	}
	onlyNumber, hugeExponent := regexp.MustCompile(`^[-+.eE0-9]+$`), regexp.MustCompile(`[eE].?[0-9]{5}`)
	f.Fuzz(func(t *testing.T, text string) {
		n, err := Parse([]byte(text))
		isNumber := onlyNumber.MatchString(text) && json.Valid([]byte(text))
		if isNumber == errors.Is(err, errSyntax) {
			t.Fatalf("%q: %v", text, err)
		}
		if err != nil || hugeExponent.MatchString(text) {
			return
		}
		want, _ := new(big.Rat).SetString(text)
		if got, _ := new(big.Rat).SetString(n.String()); got.Cmp(want) != 0 {
			t.Fatalf("%s read as %s", text, &n)
		}
		if i, ok := n.Int(); ok != (want.IsInt() && want.Num().IsInt64()) || ok && i != want.Num().Int64() {
			t.Fatalf("%s as an integer: %d, %t", text, i, ok)
		}
	})
}

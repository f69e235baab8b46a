package decimal

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestASumIsExactAndHasOneSpelling(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		var sum Sum
		var terms []Number
		want := new(big.Rat)
		for range rng.IntN(8) {
			digits := fmt.Sprint(rng.Uint64N(1e19), rng.Uint64N(1e19))
			digits = strings.ReplaceAll(digits, " ", "")[:1+rng.IntN(30)]
			text := fmt.Sprintf("%s%se%d", "-"[:rng.IntN(2)], digits, []int{0, -2, -5, 3, -323, 270}[rng.IntN(6)])
			n, err := Parse([]byte(text))
			if err != nil {
				t.Fatal(text, err)
			}
			term, _ := new(big.Rat).SetString(text)
			sum.AddNumber(&n, 1)
			want, terms = want.Add(want, term), append(terms, n)
		}
		places, _ := want.FloatPrec()
		if sum.String() != want.FloatString(places) {
			t.Fatalf("the sum is %s, and should be %s", &sum, want.FloatString(places))
		}
		parsed, err := ParseSum(sum.String())
		if err != nil {
			t.Fatal(err)
		}
		parsed.Add(&sum)
		for _, n := range terms {
			parsed.AddNumber(&n, -2)
		}
		if parsed.String() != "0" {
			t.Fatalf("%s is left of twice %s", parsed, &sum)
		}
	}
}

package bulk

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestReadingAheadChangesNoItemAndNoError(t *testing.T) {
	odd := []string{"\n", " {}\n", "{\n", "}\n", ",\n", "[1]\n", "{}{}\n", "\ufeff{}\n", `{"a":1,"a":2}` + "\n", "{}", "{} \r\n", `{"a":"` + strings.Repeat("x", 99) + "\"}\n"}
	all := func(items Source) (got []string) {
		for {
			it, err := items.next()
			it = it.parsed()
			if got = append(got, fmt.Sprint(it.lines, it.bytes, it.doc, it.refusal, err)); err != nil {
				return got
			}
		}
	}
	rng := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		var text strings.Builder
		for i := range rng.IntN(40) {
			if rng.IntN(15) == 0 {
				text.WriteString(odd[rng.IntN(len(odd))])
			} else {
				fmt.Fprintf(&text, "{\"id\":%d}\n", i)
			}
		}
		plain, _ := OpenJSON(strings.NewReader(text.String()), JSONLines, "", Position{})
		ahead, _ := OpenJSON(strings.NewReader(text.String()), JSONLines, "", Position{})
		ahead = ReadAhead(ahead)
		ahead.(*plainLines).blockBytes = 1 + rng.IntN(200)
		if got, want := all(ahead), all(plain); fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("%q gives\n%q, want\n%q", text.String(), got, want)
		}
	}
}

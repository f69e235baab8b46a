package schema

import (
	"strings"
	"testing"
	"unicode"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/text/unicode/norm"

	"github.com/ledgerline/ledgerline/record"
)

func folded(text string, rule textRule) string { return string(fold(record.Text(text), rule).Raw()) }

func TestEquivalentTextsAndNoOthersShareAKey(t *testing.T) {
	groups := [][]string{
		{"zo\u00e9@x", "zoe\u0301@x", "ZO\u00c9@X", "ZOE\u0301@x"}, {"zoe@x", "ZOE@X"}, {"zo\u00e8@x"},
		{"\u00e5", "\u212b", "A\u030a"},
		{"\u1ec7", "e\u0323\u0302", "e\u0302\u0323", "\u00ca\u0323"},
		{"\u01f0", "J\u030c"}, // Only the lower case has a composed form.
		{"\ud55c", "\u1112\u1161\u11ab"},
		{"i", "I"}, {"\u0131"}, {"\u0130", "I\u0307", "i\u0307"},
		{"ss"}, {"\u00df"}, {"fi"}, {"\ufb01"}, {"a"}, {"\uff41"},
		{"\u00e9\U0010fffe\u00e9", "E\u0301\U0010fffeE\u0301"},
	}
	groupOf := map[string]int{}
	for i, group := range groups {
		for _, text := range group {
			key := folded(text, anyCaseOrForm)
			if other, seen := groupOf[key]; seen && other != i || !seen && text != group[0] {
				t.Errorf("%+q has the key %+q", text, key)
			}
			groupOf[key] = i
		}
	}
	if folded("\u00e9", anyCase) == folded("e\u0301", anyCase) {
		t.Error("an index that is not normalized has other keys than it had")
	}
}

// If this fails after an upgrade of Go or of x/text, stored keys would no longer be found. Mend fold, not the sums.
func TestTheKeysOfTextNeverChange(t *testing.T) {
	t.Parallel()
	for rule, want := range map[textRule]uint64{anyCase: 0x48d0c8671104646a, anyCaseOrForm: 0x4254a467b754ef5e} {
		sum := xxhash.New()
		for r := range rune(0x30000) { // The later planes have no cases or accents.
			text := string(r) + "\u0301\u0323 " + string(r)
			key := folded(text, rule)
			_, _ = sum.WriteString(key)
			if rule == anyCaseOrForm && unicode.Is(pinned, r) && !strings.EqualFold(norm.NFD.String(key), norm.NFD.String(text)) {
				t.Fatalf("%+q has the key of another text, %+q", text, key)
			}
		}
		if got := sum.Sum64(); got != want {
			t.Errorf("under rule %d the keys sum to %#x", rule, got)
		}
	}
}

func BenchmarkFold(b *testing.B) {
	for _, text := range []string{"zoe.miller@example.com", "Zoe.Miller@example.com", "Zo\u00e9.Miller@example.com"} {
		for name, rule := range map[string]textRule{"case": anyCase, "form": anyCaseOrForm} {
			b.Run(text+"/"+name, func(b *testing.B) {
				for v := record.Text(text); b.Loop(); {
					fold(v, rule)
				}
			})
		}
	}
}

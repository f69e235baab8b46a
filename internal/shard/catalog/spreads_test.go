package catalog

import (
	"fmt"
	"testing"
)

func TestABuildSpreadsTheHeadOfALongTailOnlyForItsSize(t *testing.T) {
	for name, c := range map[string]struct {
		entries float64
		shares  map[string]float64
		want    string
	}{
		"merchants":             {5e8, map[string]float64{"top": 0.065, "second": 0.033, "third": 0.02}, ""},
		"merchants of billions": {3e9, map[string]float64{"top": 0.065, "second": 0.033, "third": 0.02}, "top:2 "},
		"five even states":      {5e8, map[string]float64{"a": 0.2, "b": 0.2, "c": 0.2, "d": 0.2, "e": 0.2}, "a:26 b:26 c:26 d:26 e:26 "},
		"a small table":         {1e5, map[string]float64{"open": 0.5, "closed": 0.5}, ""},
	} {
		s := sample{answered: 1, entries: c.entries / 270, byValue: map[string]float64{}}
		for value, share := range c.shares {
			s.byValue[value] = share * s.entries
		}
		got := ""
		for _, spread := range s.spreads(270, 64) {
			got += fmt.Sprintf("%s:%d ", spread.Value, spread.Width)
		}
		if got != c.want {
			t.Errorf("%s: the spreads are %q, want %q", name, got, c.want)
		}
	}
}

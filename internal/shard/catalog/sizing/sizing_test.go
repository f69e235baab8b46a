package sizing

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"
)

var limits = Limits{}.WithDefaults()

func alike(count int, shard Shard) Subject {
	return Subject{Shards: slices.Repeat([]Shard{shard}, count), Least: 4, Most: 4096, Lanes: 1000}
}

func with(s Subject, change func(*Subject)) Subject {
	change(&s)
	return s
}

// watch shows a subject for some time, and returns the first advice.
func watch(w *Watch, s Subject, length time.Duration) string {
	for range length / limits.LookInterval() {
		if a, due := w.Look(limits, s); due {
			return fmt.Sprint(a.Shards, a.Isolated, a.Narrow)
		}
	}
	return ""
}

func TestAdvice(t *testing.T) {
	quiet, middling, busy, large := Shard{}, Shard{Load: 2000}, Shard{Load: 6000}, Shard{Bytes: 9 << 30}
	chosen := func(s *Subject) { s.Least, s.Chosen = len(s.Shards), true }
	first := func(shard Shard) func(*Subject) { return func(s *Subject) { s.Shards[0] = shard } }
	for name, c := range map[string]struct {
		subject Subject
		want    string
	}{
		"middling":                     {alike(8, middling), ""},
		"busy":                         {alike(8, busy), "16 [] []"},
		"very busy":                    {alike(8, Shard{Load: 100_000}), "64 [] []"},
		"busy, with no core to spare":  {with(alike(8, busy), func(s *Subject) { s.Lanes = 8 }), ""},
		"large, with no core to spare": {with(alike(8, large), func(s *Subject) { s.Lanes = 8 }), "16 [] []"},
		"large, at the most":           {alike(4096, large), ""},
		"one hot key":                  {with(alike(2, middling), first(Shard{Load: 50_000})), ""},
		"quiet":                        {alike(16, quiet), "8 [] []"},
		"quiet, near the least":        {alike(5, quiet), "4 [] []"},
		"quiet, but for one":           {with(alike(16, quiet), first(middling)), ""},
		"a user's, quiet":              {with(alike(300, quiet), chosen), ""},
		"a user's, busy and large":     {with(alike(300, Shard{Bytes: 9 << 30, Load: 6000}), chosen), ""},
		"a user's, overloaded":         {with(alike(300, Shard{Load: 21_000}), chosen), "600 [] []"},
		"a busy value":                 {with(alike(8, middling), first(Shard{Load: 9000, Busiest: "v", Share: 0.6})), "10 [v] []"},
		"a busy value, nearly alone":   {with(alike(8, middling), first(Shard{Load: 9000, Busiest: "v", Share: 0.9})), ""},
		"an isolated value":            {with(alike(10, middling), first(Shard{Load: 5400, Isolated: "v"})), ""},
		"the rest grow":                {with(alike(10, busy), first(Shard{Load: 5400, Isolated: "v"})), "18 [v] []"},
		"an isolated value cools":      {with(alike(10, middling), first(Shard{Isolated: "v"})), "8 [] []"},
		"a spread value cools":         {with(alike(8, middling), func(s *Subject) { s.Cool = []string{"v"} }), "8 [] [v]"},
	} {
		if got := watch(&Watch{}, c.subject, 26*time.Hour/time.Duration(1+len(c.subject.Shards)/1000*100)); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestBurstsAndNightsChangeNothing(t *testing.T) {
	var w Watch
	for range 3 {
		if got := watch(&w, alike(16, Shard{Load: 50_000}), 100*time.Second) + watch(&w, alike(16, Shard{}), 23*time.Hour); got != "" {
			t.Fatal(got)
		}
	}
}

func TestASteadyLoadComesToRest(t *testing.T) {
	for load := 100; load < 1e6; load = load * 3 / 2 {
		for _, shards := range []int{4, 7, 64} {
			for changes := 0; ; changes++ {
				wishes := limits.wishes(alike(shards, Shard{Load: load / shards}))
				advice, due := grant(alike(shards, Shard{}), wishes)
				if !due {
					break
				}
				if shards = advice.Shards; changes > 4 {
					t.Fatalf("a load of %d keeps changing its shards", load)
				}
			}
		}
	}
}

func TestStarts(t *testing.T) {
	const half = 1 << 63
	for _, c := range []struct{ isolated, want []uint64 }{
		{nil, []uint64{0, half / 2, half, half / 2 * 3}},
		{[]uint64{7}, []uint64{0, 7, 8, half}},
		{[]uint64{half}, Starts(4, nil)},
		{[]uint64{math.MaxUint64}, Starts(4, nil)},
	} {
		if got := Starts(4, c.isolated); !slices.Equal(got, c.want) {
			t.Errorf("isolating %v gives %v", c.isolated, got)
		}
	}
}

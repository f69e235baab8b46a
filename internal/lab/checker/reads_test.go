package checker

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

func linearizable(steps []step[int]) bool {
	c := &checker{Report: &Report{}, Options: Options{Timeout: time.Minute}}
	search[int]{equal: func(a, b int) bool { return a == b }, seen: steps}.run(c)
	return len(c.Violations) == 0
}

func writeOf(n int, from, to time.Duration) step[int] {
	return change(from, to, func(int) (int, bool) { return n, true }, "is written", nil)
}

func readOf(n int, from, to time.Duration) step[int] {
	s := observation(&history.Op{Call: history.Call{Sent: from, Done: to}}, strconv.Itoa(n), func(state int) bool { return state == n })
	s.op = nil
	return s
}

func TestTheRulesForReadsChangeNoVerdict(t *testing.T) {
	rng, passed := rand.New(rand.NewPCG(1, 2)), 0
	const histories = 5000
	for range histories {
		var steps, plain []step[int]
		for range 9 {
			kind, from := []func(int, time.Duration, time.Duration) step[int]{writeOf, readOf, readOf}[rng.IntN(3)], time.Duration(rng.IntN(10))
			s := kind(rng.IntN(3), from, from+time.Duration(rng.IntN(8)))
			steps = append(steps, s)
			s.answer = ""
			plain = append(plain, s)
		}
		want := linearizable(plain)
		if got := linearizable(steps); got != want {
			t.Fatalf("got %v for %+v", got, steps)
		}
		if want {
			passed++
		}
	}
	if passed < histories/10 || passed > histories*9/10 {
		t.Errorf("%d of %d histories are linearizable, which shows little", passed, histories)
	}
}

// The search first puts the write before the slow miss, and must take back every hit to mend that.
func TestManyOverlappingReadsAreSearchedToTheEnd(t *testing.T) {
	steps := []step[int]{writeOf(1, 0, 1000), readOf(0, 1, 900)}
	for i := range time.Duration(100) {
		steps = append(steps, readOf(1, 100+i, 500+i), readOf(1, 100+i, 700-i))
	}
	if !linearizable(steps) {
		t.Error("no order was found")
	}
}

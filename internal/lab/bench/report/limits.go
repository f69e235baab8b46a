package report

import (
	"fmt"
	"math"
	"slices"
)

// The limits of docs/workloads.md, in milliseconds.
const (
	LookupLimit  = 10.0
	WriteLimit   = 25.0
	VisibleLimit = 2000.0

	errorLimit = 0.0001
	// Between machines a lookup may take so many times as long as a bare round trip.
	timesFloor = 2
	// The limits do not apply for so many seconds from a fault on.
	faultSeconds = 2
)

// Broken names the limits that these seconds break, taken together. Each operation has its own p99.
func (s Series) Broken() []string { return s.broken(LookupLimit, WriteLimit) }

// BrokenOnMachines is Broken for a network whose own waits we do not choose. Lookups may take twice the floor,
// and writes need only succeed. Round trips that failed are left out, or a dead machine would excuse everything.
func (s Series) BrokenOnMachines() []string {
	return s.broken(max(LookupLimit, timesFloor*s.Waits(Floor).Answered().P99), math.Inf(1))
}

// Judged returns the seconds to which the limits apply.
func (r *Result) Judged() (judged Series) {
	for i, second := range r.Series {
		if !slices.ContainsFunc(r.Faults, func(at int) bool { return at <= i && i < at+faultSeconds }) {
			judged = append(judged, second)
		}
	}
	return judged
}

func (s Series) broken(lookupLimit, writeLimit float64) []string {
	broken := []string{}
	var count, failed int64
	for kind := range Operations {
		w, limit := s.Waits(kind), writeLimit
		if kind == Login || kind == List {
			limit = lookupLimit
		}
		if w.P99 > limit {
			broken = append(broken, kind.String()+" p99")
		}
		count, failed = count+w.Count, failed+w.Errors
	}
	if share := float64(failed) / float64(max(count, 1)); share > errorLimit {
		broken = append(broken, fmt.Sprintf("%.2f%% errors", 100*share))
	}
	if s.Waits(Visible, StatusVisible).Max > VisibleLimit {
		broken = append(broken, "visibility")
	}
	return broken
}

// Recovery returns after how many seconds the limits hold again: for the next
// few seconds, and for all the rest. If they never do, that is the series' length.
func (s Series) Recovery() int {
	const few = 3
	for i := range s {
		if len(s.Cut(i, i+few).Broken()) == 0 && len(s[i:].Broken()) == 0 {
			return i
		}
	}
	return len(s)
}

// Holds reports whether a run kept all the limits and gave no wrong answer.
func (r *Result) Holds() bool { return len(r.Broken) == 0 && r.WrongAnswers == 0 }

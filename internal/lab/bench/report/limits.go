package report

import "fmt"

// The limits of docs/workloads.md, in milliseconds.
const (
	LookupLimit  = 10.0
	WriteLimit   = 25.0
	VisibleLimit = 2000.0

	errorLimit = 0.0001
)

// Broken names the limits that these seconds break, taken together. Each operation has its own p99.
func (s Series) Broken() []string {
	broken := []string{}
	var count, failed int64
	for kind := range Operations {
		w, limit := s.Waits(kind), WriteLimit
		if kind == Login || kind == List {
			limit = LookupLimit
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

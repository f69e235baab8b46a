package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// Stage is the seconds from one event of a run to the next, with what the nodes counted in them.
type Stage struct {
	Name string `json:"name"`
	From int    `json:"from"`
	// These are by "class/cause", and LeaderChanges by "event/cause". docs/causes.md explains the names.
	Refusals      map[string]float64 `json:"refusals"`
	Waits         map[string]float64 `json:"waits"`
	WaitSeconds   map[string]float64 `json:"wait_seconds"`
	LeaderChanges map[string]float64 `json:"leader_changes"`

	RefusalsByNode map[string]float64 `json:"refusals_by_node"`
	CPUByNode      map[string]float64 `json:"cpu_seconds_by_node"`
	// Moves says how often each shard's leader went to another node.
	Moves map[api.ShardID]int `json:"moves_by_shard"`
}

// NewStage returns a stage that begins at some second, and has counted nothing.
func NewStage(name string, from int) Stage {
	type counts = map[string]float64
	return Stage{name, from, counts{}, counts{}, counts{}, counts{}, counts{}, counts{}, map[api.ShardID]int{}}
}

// Offset returns when the stage begins, from the start of the measured time.
func (s *Stage) Offset() time.Duration { return time.Duration(s.From) * time.Second }

// MostMoves returns how often the leader that moved most did so, in some stages together.
func MostMoves(stages []Stage) (most int) {
	moves := map[api.ShardID]int{}
	for _, s := range stages {
		for shard, n := range s.Moves {
			moves[shard] += n
			most = max(most, moves[shard])
		}
	}
	return most
}

func (r *Result) printStages(out io.Writer) {
	for i, s := range r.Stages {
		to := len(r.Series)
		if i+1 < len(r.Stages) {
			to = r.Stages[i+1].From
		}
		seconds := r.Series.Cut(s.From, to)
		p99 := func(of ...Kind) string { return ms(seconds.Waits(of...).P99) }
		fmt.Fprintf(out, "%s, %d to %d s: %d failed, p99 login %s list %s token %s write %s floor %s ms\n",
			s.Name, s.From, to, seconds.Errors(), p99(Login), p99(List), p99(TokenList), p99(Writes...), p99(Floor))
		meanWaits := map[string]float64{}
		for key, n := range s.Waits {
			meanWaits[key] = 1000 * s.WaitSeconds[key] / n
		}
		printLargestFirst(out, "refusals", s.Refusals)
		printLargestFirst(out, "refusals by node", s.RefusalsByNode)
		printLargestFirst(out, "seconds waited", s.WaitSeconds)
		printLargestFirst(out, "mean wait in ms", meanWaits)
		printLargestFirst(out, "leaders", s.LeaderChanges)
	}
}

func printLargestFirst(out io.Writer, title string, counts map[string]float64) {
	var parts []string
	for _, key := range slices.SortedFunc(maps.Keys(counts), func(a, b string) int {
		return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b))
	}) {
		parts = append(parts, key+" "+number(counts[key]))
	}
	if len(parts) > 0 {
		fmt.Fprintf(out, "  %s: %s\n", title, strings.Join(parts, ", "))
	}
}

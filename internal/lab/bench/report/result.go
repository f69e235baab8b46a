package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/ledgerline/ledgerline/internal/lab/bench/oracle"
	"github.com/ledgerline/ledgerline/internal/lab/bench/usage"
)

// Result is what a scenario found.
type Result struct {
	Scenario string `json:"scenario"`
	// Name tells the runs of one scenario apart.
	Name string `json:"name,omitempty"`
	// Settings is whatever it takes to run the same again.
	Settings any    `json:"settings,omitempty"`
	Seed     uint64 `json:"seed,omitempty"`
	// Start is the first second's beginning, in seconds since 1970.
	Start int64 `json:"start"`
	// EventAt is the second at which a node was lost or first fell ill, or the load fell.
	EventAt int `json:"event_at,omitempty"`
	// ReturnAt, unless 0, is the second at which the lost node came back.
	ReturnAt int       `json:"return_at,omitempty"`
	Episodes []Episode `json:"episodes,omitempty"`
	Stages   []Stage   `json:"stages,omitempty"`
	// Faults are the seconds in which faults struck. The limits do not apply in each of those and the next.
	Faults []int `json:"faults,omitempty"`

	// Operations per second: as scheduled, and as answered.
	Offered float64 `json:"offered_rate"`
	Rate    float64 `json:"rate"`

	ServerCPU    float64 `json:"server_cpu_us_per_op"`
	GeneratorCPU float64 `json:"generator_cpu_us_per_op"`
	PeakRSS      int64   `json:"server_rss_bytes"`
	PeakDisk     int64   `json:"server_disk_bytes"`

	WrongAnswers  int64            `json:"wrong_answers"`
	WrongByKind   map[string]int64 `json:"wrong_by_kind,omitempty"`
	WrongExamples []string         `json:"wrong_examples,omitempty"`
	// Audited says that the indexes were compared with the tables at the end.
	Audited bool `json:"audited"`
	// Tally is a part's share of an audit, which only the merging of all parts completes.
	Tally *oracle.Tally `json:"tally,omitempty"`
	// ErrorsByCode includes those of the warm-up, and Examples has one for each code.
	ErrorsByCode  map[string]int64  `json:"errors_by_code,omitempty"`
	ErrorExamples map[string]string `json:"error_examples,omitempty"`

	MaxVisible float64          `json:"max_visible_ms"`
	Ops        map[string]Waits `json:"ops"`
	Other      map[string]Waits `json:"other_waits"`
	// Floor is there if bare round trips were timed.
	Floor *FloorWaits `json:"floor,omitempty"`
	// These are there if the servers had machines of their own.
	ServerLoad       *Load    `json:"server_load,omitempty"`
	GeneratorLoad    *Load    `json:"generator_load,omitempty"`
	BrokenOnMachines []string `json:"limits_broken_on_machines,omitzero"`
	// Broken names the limits that did not hold.
	Broken []string `json:"limits_broken"`

	// Figures are the scenario's own.
	Figures []Figure `json:"figures,omitempty"`
	Series  Series   `json:"series,omitempty"`
	// Runs has every run of a scenario that makes several. The rest then repeats the one that counts.
	Runs []*Result `json:"runs,omitempty"`
}

// Episode is an illness in the seconds [From, Cured), and the recovery in [Cured, To).
type Episode struct {
	Name  string `json:"name"`
	From  int    `json:"from"`
	Cured int    `json:"cured"`
	To    int    `json:"to"`
}

// FloorWaits are the waits for a bare round trip, and the lookups' as multiples of them.
type FloorWaits struct {
	P50    float64          `json:"p50_ms"`
	P99    float64          `json:"p99_ms"`
	Ratios map[string]Ratio `json:"ratios"`
}

// Ratio compares two sets of waits, median with median and p99 with p99.
type Ratio struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
}

func floorOf(s Series) *FloorWaits {
	bare := s.Waits(Floor).Answered()
	if bare.P50 == 0 {
		return nil
	}
	floor := &FloorWaits{bare.P50, bare.P99, map[string]Ratio{}}
	for _, kind := range Lookups {
		if w := s.Waits(kind); w.Count > 0 {
			floor.Ratios[kind.String()] = Ratio{w.P50 / bare.P50, w.P99 / bare.P99}
		}
	}
	return floor
}

// Figure is a number whose name ends in its unit.
type Figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	// Goal, unless empty, is what the value should be, like "<= 25".
	Goal   string `json:"goal,omitempty"`
	Missed bool   `json:"missed,omitempty"`
}

// Note adds a figure.
func (r *Result) Note(name string, value float64) {
	r.Figures = append(r.Figures, Figure{Name: name, Value: value})
}

// AtMost adds a figure that has a highest good value.
func (r *Result) AtMost(name string, value, goal float64) {
	r.Figures = append(r.Figures, Figure{name, value, fmt.Sprintf("<= %g", goal), value > goal})
}

// AtLeast adds a figure that has a lowest good value.
func (r *Result) AtLeast(name string, value, goal float64) {
	r.Figures = append(r.Figures, Figure{name, value, fmt.Sprintf(">= %g", goal), value < goal})
}

// Missed returns how many figures miss their goals.
func (r *Result) Missed() (n int) {
	for _, f := range r.Figures {
		if f.Missed {
			n++
		}
	}
	return n
}

// AddWrong counts wrong answers.
func (r *Result) AddWrong(byKind map[string]int64, examples []string) {
	for _, n := range byKind {
		r.WrongAnswers += n
	}
	r.WrongByKind = sum(r.WrongByKind, byKind)
	r.WrongExamples = slices.Concat(r.WrongExamples, examples)
}

func sum(a, b map[string]int64) map[string]int64 {
	total := map[string]int64{}
	for _, counts := range []map[string]int64{a, b} {
		for name, n := range counts {
			total[name] += n
		}
	}
	return total
}

// Summarize computes the totals from the series.
func (r *Result) Summarize() {
	r.Ops, r.Other = map[string]Waits{}, map[string]Waits{}
	var scheduled int64
	for kind := range kinds {
		switch w := r.Series.Waits(kind); {
		case w.Count == 0:
		case kind < Operations:
			r.Ops[kind.String()] = w
			scheduled += w.Count
		default:
			r.Other[kind.String()] = w
		}
	}
	seconds := float64(max(len(r.Series), 1))
	r.Offered, r.Rate = float64(scheduled)/seconds, r.Series.Rate()
	r.MaxVisible = r.Series.Waits(Visible, StatusVisible).Max
	r.ServerLoad = r.Series.load(func(s Second) []usage.Machine { return s.Servers })
	r.GeneratorLoad = r.Series.load(func(s Second) []usage.Machine { return s.Generators })
	r.Broken = r.Judged().Broken()
	if r.ServerLoad != nil {
		r.BrokenOnMachines = r.Judged().BrokenOnMachines()
	}
	r.Floor = floorOf(r.Series)

	r.ServerCPU, r.GeneratorCPU = 0, 0
	perOp := 1e6 / max(r.Rate*seconds, 1)
	for _, second := range r.Series {
		r.ServerCPU += second.ServerCPU * perOp
		r.GeneratorCPU += second.GeneratorCPU * perOp
		r.PeakRSS, r.PeakDisk = max(r.PeakRSS, second.ServerRSS), max(r.PeakDisk, second.ServerDisk)
	}
}

// Merge joins the results that the parts of one run wrote. Figures are left to the scenario.
func Merge(parts []*Result) (*Result, error) {
	first := parts[0]
	r := &Result{
		Scenario: first.Scenario, Name: first.Name, Settings: first.Settings, Seed: first.Seed, Start: first.Start,
		EventAt: first.EventAt, ReturnAt: first.ReturnAt, Episodes: first.Episodes, Faults: first.Faults,
		Audited: true, ErrorExamples: map[string]string{},
	}
	var tally oracle.Tally
	for _, part := range parts {
		if part.Scenario != r.Scenario || part.Seed != r.Seed || part.Start != r.Start {
			return nil, errors.New("the results differ in scenario, seed or start, so they are not parts of one run")
		}
		if part.Series.Waits(Late).Count == 0 {
			return nil, errors.New("a result has no histograms: only runs with --part keep them")
		}
		for i, second := range part.Series {
			if i == len(r.Series) {
				r.Series = append(r.Series, Second{Waits: map[string]Waits{}})
			}
			r.Series[i].merge(second)
		}
		r.AddWrong(part.WrongByKind, part.WrongExamples)
		r.ErrorsByCode = sum(r.ErrorsByCode, part.ErrorsByCode)
		for code, example := range part.ErrorExamples {
			r.ErrorExamples[code] = example
		}
		r.Audited = r.Audited && part.Audited
		if part.Tally != nil {
			tally.Join(part.Tally)
		}
	}
	if tally.Complete() {
		r.Audited = true
		r.AddWrong(tally.Wrong())
	}
	r.Summarize()
	return r, nil
}

// DropHistograms makes a result small, and unfit for any more computing.
func (r *Result) DropHistograms() {
	all := []map[string]Waits{r.Ops, r.Other}
	for _, second := range r.Series {
		all = append(all, second.Waits)
	}
	for _, byName := range all {
		for name, w := range byName {
			w.Histogram = nil
			byName[name] = w
		}
	}
	for _, run := range r.Runs {
		run.DropHistograms()
	}
}

// Write saves a result as JSON.
func (r *Result) Write(path string) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

// Read is the reverse of Write.
func Read(path string) (*Result, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := &Result{}
	if err := json.Unmarshal(text, r); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

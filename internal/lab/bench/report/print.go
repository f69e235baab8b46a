package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

const mib = 1 << 20

// Print writes a result for people. Its last line has what matters most.
func (r *Result) Print(out io.Writer) {
	for _, run := range r.Runs {
		fmt.Fprintln(out, run.Line())
	}
	r.printStages(out)
	if len(r.Ops) > 0 {
		r.printWaits(out)
	}
	for _, code := range slices.Sorted(maps.Keys(r.ErrorsByCode)) {
		fmt.Fprintf(out, "%d errors like: %.160s\n", r.ErrorsByCode[code], r.ErrorExamples[code])
	}
	for _, example := range r.WrongExamples {
		fmt.Fprintln(out, "WRONG", example)
	}
	for _, f := range r.Figures {
		fmt.Fprintf(out, "%-42s %10s  %s", f.Name, number(f.Value), f.Goal)
		if f.Missed {
			fmt.Fprint(out, "  MISSED")
		}
		fmt.Fprintln(out)
	}
	if len(r.Ops) > 0 {
		fmt.Fprintf(out, "generator %.1f us/op; servers' peak memory %d MiB, disk %d MiB; seed %d; audited %v\n",
			r.GeneratorCPU, r.PeakRSS/mib, r.PeakDisk/mib, r.Seed, r.Audited)
		fmt.Fprintln(out, r.Line())
	} else if r.Audited {
		fmt.Fprintf(out, "audited: %d wrong\n", r.WrongAnswers)
	}
}

func (r *Result) printWaits(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "ms\tcount\terrors\tp50\tp99\tp99.9\tmax\t")
	for _, name := range names {
		w, ok := r.Ops[name]
		if !ok {
			w, ok = r.Other[name]
		}
		if ok {
			fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%s\t%s\t%s\t\n", name, w.Count, w.Errors, ms(w.P50), ms(w.P99), ms(w.P999), ms(w.Max))
		}
	}
	table.Flush()
	if r.Floor != nil {
		login, list := r.Floor.Ratios[Login.String()], r.Floor.Ratios[List.String()]
		fmt.Fprintf(out, "times the floor: login p50 %.2f p99 %.2f, list p50 %.2f p99 %.2f\n", login.P50, login.P99, list.P50, list.P99)
	}
}

// Line describes a run in one line.
func (r *Result) Line() string {
	var writes float64
	for _, kind := range Writes {
		writes = max(writes, r.Ops[kind.String()].P99)
	}
	verdict := verdictOf(r.Broken)
	if r.ServerLoad != nil && r.GeneratorLoad != nil && r.Floor != nil {
		verdict += fmt.Sprintf("; on machines: %s; floor %s ms; servers %v; generators %v",
			verdictOf(r.BrokenOnMachines), ms(r.Floor.P99), r.ServerLoad, r.GeneratorLoad)
	}
	p99 := func(kind Kind) string { return ms(r.Ops[kind.String()].P99) }
	return fmt.Sprintf("%s: %.0f ops/s, p99 login %s list %s token %s write %s ms, sent late %s ms, visible <= %s ms, %.0f us/op (generator %.0f), %d wrong, %s",
		strings.TrimSpace(r.Scenario+" "+r.Name), r.Rate, p99(Login), p99(List), p99(TokenList), ms(writes),
		ms(r.Other[Late.String()].P99), ms(r.MaxVisible), r.ServerCPU, r.GeneratorCPU, r.WrongAnswers, verdict)
}

func verdictOf(broken []string) string {
	switch {
	case len(broken) == 0:
		return "limits hold"
	case len(broken) > 3:
		return fmt.Sprintf("%d limits broken", len(broken))
	}
	return "broken: " + strings.Join(broken, ", ")
}

// PrintSeconds writes the p99 of some kinds for each second in [from, to).
func (r *Result) PrintSeconds(out io.Writer, from, to int, of ...Kind) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "second\tanswered\terrors\t")
	for _, kind := range of {
		fmt.Fprint(table, kind, "\t")
	}
	for i := max(from, 0); i < min(to, len(r.Series)); i++ {
		fmt.Fprintf(table, "\n%+d\t%d\t%d\t", i-r.EventAt, r.Series[i].Answered, r.Series[i:i+1].Errors())
		for _, kind := range of {
			fmt.Fprint(table, ms(r.Series[i].Waits[kind.String()].P99), "\t")
		}
	}
	fmt.Fprintln(table)
	table.Flush()
}

// PrintTimeline writes the p99 of the main kinds for every second.
func (r *Result) PrintTimeline(out io.Writer) {
	r.PrintSeconds(out, 0, len(r.Series), Main...)
}

func ms(wait float64) string {
	if wait >= float64(Failed.Milliseconds()) {
		return "error"
	}
	return number(wait)
}

func number(x float64) string {
	if x >= 100 {
		return fmt.Sprintf("%.0f", x)
	}
	return fmt.Sprintf("%.3g", x)
}

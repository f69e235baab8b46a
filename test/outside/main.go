// Command outside runs real nodes under load and faults, and holds what their clients saw to promises.md.
// It imports nothing of the store. README.md tells how to use it.
package main

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/history"
	"github.com/ledgerline/ledgerline/test/outside/rules"
)

func main() {
	var r run
	flag.StringVar(&r.program, "program", "bin/ledgerline", "the program to check")
	flag.StringVar(&r.oldProgram, "upgrade-from", "", "a program of the last release, on which the cluster begins")
	flag.Uint64Var(&r.seed, "seed", 1, "fixes the cluster's shape and its faults, but not the load or the timing")
	flag.DurationVar(&r.length, "for", 3*time.Minute, "how long the faults go on")
	flag.IntVar(&r.port, "port", 13000, "the first of some free ports on loopback: 3 for each node, and 3 more")
	flag.IntVar(&r.nodes, "nodes", 0, "how many nodes to run (default: 3 to 5, by the seed)")
	flag.Func("faults", "draw only the faults with these `names`, between commas", func(names string) error {
		r.faults = strings.Split(names, ",")
		return nil
	})
	flag.StringVar(&r.dir, "dir", ".data/outside", "a new directory for the history, the logs and the disks")
	flag.BoolVar(&r.withLosses, "losses", false, "also go back to old disks, and give up two nodes that later return")
	onlyJudge := flag.Bool("judge", false, "run nothing, and judge the history in --dir again")
	flag.Parse()

	path := filepath.Join(r.dir, "history.jsonl.gz")
	if !*onlyJudge {
		exitIf(os.MkdirAll(filepath.Dir(r.dir), 0o700))
		exitIf(os.Mkdir(r.dir, 0o700))
		exitIf(r.stage())
		exitIf(r.log.Save(path))
	}
	calls, err := history.Load(path)
	exitIf(err)
	verdict := rules.Judge(calls)
	report(verdict)
	fmt.Printf("%s: %d calls, %d breaches\n", r.dir, len(calls), len(verdict.Breaches))
	if len(verdict.Breaches) > 0 {
		os.Exit(1)
	}
}

// report prints a line for each rule, and its first breaches.
func report(verdict rules.Verdict) {
	broken := map[string][]string{}
	for _, b := range verdict.Breaches {
		broken[b.Rule] = append(broken[b.Rule], b.Detail)
	}
	for _, rule := range slices.Sorted(maps.Keys(verdict.Checked)) {
		fmt.Printf("%-12s %9d checked %6d broken\n", rule, verdict.Checked[rule], len(broken[rule]))
		for _, detail := range broken[rule][:min(5, len(broken[rule]))] {
			fmt.Printf("    %.3000s\n", detail)
		}
	}
}

func exitIf(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "the check could not do its work:", err)
		os.Exit(2)
	}
}

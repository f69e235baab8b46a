// Package reach tells which shortcuts a fault run has met, and what the cluster was doing then. A shortcut's bugs lie
// mostly where it meets a build, a split or a change of leader, so a use on a quiet cluster proves little.
package reach

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
)

// Beside is what a cluster was doing while it took some shortcuts.
type Beside struct{ Build, Split, Failover bool }

// BesideTables tells that from the catalog. A merge counts as a split, and the resharding of an index as a build.
func BesideTables(tables []*api.Table, failover bool) Beside {
	b := Beside{Failover: failover}
	for _, t := range tables {
		b.Split = b.Split || len(t.Steps) > 0
		b.Build = b.Build || slices.ContainsFunc(t.Indexes, func(x *api.Index) bool { return x.State == api.Index_BUILDING })
	}
	return b
}

// Tally adds up the uses of a run.
type Tally struct{ all, build, split, failover shortcut.Counts }

// Add takes two readings of one node's counts.
func (t *Tally) Add(before, now shortcut.Counts, b Beside) {
	for i := range now {
		if now[i] < before[i] {
			before = shortcut.Counts{} // It has started again.
		}
	}
	for i := range now {
		n := now[i] - before[i]
		t.all[i] += n
		if b.Build {
			t.build[i] += n
		}
		if b.Split {
			t.split[i] += n
		}
		if b.Failover {
			t.failover[i] += n
		}
	}
}

// Missing names each of some shortcuts that has not been used beside a build, beside a split and beside a failover.
func (t *Tally) Missing(wanted []shortcut.Name) (missing []string) {
	for _, name := range wanted {
		for what, counts := range map[string]*shortcut.Counts{"a build": &t.build, "a split": &t.split, "a failover": &t.failover} {
			if counts[name] == 0 {
				missing = append(missing, fmt.Sprint(name, " beside ", what))
			}
		}
	}
	slices.Sort(missing)
	return missing
}

// String is a table of all the counts.
func (t *Tally) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%-16s %10s %10s %10s %10s", "shortcut", "uses", "build", "split", "failover")
	for i, n := range t.all {
		fmt.Fprintf(&text, "\n%-16v %10d %10d %10d %10d", shortcut.Name(i), n, t.build[i], t.split[i], t.failover[i])
	}
	return text.String()
}

// OfProcesses lists the shortcuts that lie in what the simulation replaces: sockets, the syncer and the engine.
// A run on real processes must meet these.
var OfProcesses = []shortcut.Name{shortcut.SideLink, shortcut.SpacedSync, shortcut.ResidentGet, shortcut.Hole}

// OfSchedules lists all the others, so a new shortcut is demanded as soon as it has a name.
func OfSchedules() (names []shortcut.Name) {
	for i := range len(shortcut.Counts{}) {
		if name := shortcut.Name(i); !slices.Contains(OfProcesses, name) {
			names = append(names, name)
		}
	}
	return names
}

// FromMetrics reads the counts in a node's /metrics.
func FromMetrics(text string) (counts shortcut.Counts) {
	for i := range counts {
		_, rest, _ := strings.Cut(text, fmt.Sprintf("\nledgerline_shortcuts_total{name=%q} ", shortcut.Name(i)))
		number, _, _ := strings.Cut(rest, "\n")
		n, _ := strconv.ParseFloat(number, 64) // One that was never used is not listed.
		counts[i] = uint64(n)
	}
	return counts
}

package cause

import (
	"maps"
	"os"
	"strings"
	"testing"
	"time"
)

func TestEveryCauseHasANameOfItsOwnThatTheGuideExplains(t *testing.T) {
	guide, err := os.ReadFile("../../../docs/causes.md")
	if err != nil {
		t.Fatal(err)
	}
	seen := map[string]bool{}
	check := func(group, name string) {
		if name == "" || seen[group+name] || !strings.Contains(string(guide), "`"+name+"`") {
			t.Errorf("the name %q is empty, used twice, or not in the guide", name)
		}
		seen[group+name] = true
	}
	for why := range shortages {
		check("", why.String())
	}
	for why := range leaderChanges {
		check(string(why.Event()), why.String())
	}
	for class := range classes {
		check("class", class.String())
	}
}

func TestCountsAddUpAndCountingAllocatesNothing(t *testing.T) {
	var lane Counter
	allocations := testing.AllocsPerRun(1, func() { // It runs twice.
		lane.Refuse(Write, EngineBehind)
		lane.Waits(Lookup, DiskReads, 3, time.Millisecond)
		lane.Change(HandOverSick)
	})
	var counts Counts
	counts.Add(&lane)
	counts.Add(&lane)
	want := map[Key]Cost{{Write, EngineBehind}: {Refusals: 4}, {Lookup, DiskReads}: {Waits: 12, Waited: 12 * time.Millisecond}}
	if got := maps.Collect(counts.Costs()); !maps.Equal(got, want) || counts.Changed(HandOverSick) != 4 || allocations > 0 {
		t.Errorf("costs %v, %d hand-overs, %v allocations", got, counts.Changed(HandOverSick), allocations)
	}
}

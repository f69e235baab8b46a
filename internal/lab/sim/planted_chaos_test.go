package sim

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

// -planted-chaos shows how sharp a run on real processes is: one minute each caught 10 bugs of 22. It is off since it takes minutes for
// each bug. Turn it on after changing the faults or the load of chaos. See journal/testing/checker.md.
var plantedChaos = flag.Int("planted-chaos", 0, "see whether so many minutes of `ledgerline chaos` catch each planted bug")

// huntWithChaos measures how sharp the run on real processes is. It cannot catch
// every bug: kill -9 loses no unsynced write, and some races are too narrow for it.
func huntWithChaos(t *testing.T, overlay string) {
	dir := t.TempDir()
	binary := filepath.Join(dir, "ledgerline")
	if output, err := exec.Command("go", "build", "-overlay", overlay, "-tags", "failpoints", "-o", binary, "../../../cmd/ledgerline").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	for seed := 1; seed <= *plantedChaos; seed++ {
		run := exec.CommandContext(t.Context(), binary, "chaos", "--seed", fmt.Sprint(seed), "--duration", "1m", "--nodes", "4", "--shards", "12")
		run.Dir = dir
		if output, err := run.CombinedOutput(); err != nil {
			t.Logf("caught by seed %d: %s", seed, regexp.MustCompile(`(?s)ledgerline: .{0,200}`).Find(output))
			return
		}
	}
	t.Skip("not caught")
}

package sim

import (
	"flag"
	"os"
	"os/exec"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/reach"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
)

var alone = flag.Bool("alone", false, "say that no other test runs in this process")

// It plays the seeds of TestSchedules until each shortcut has been met beside everything, which takes a few dozen.
func TestSchedulesTakeEveryShortcutBesideBuildsSplitsAndFailovers(t *testing.T) {
	if !*alone { // A process has one set of counts.
		t.Parallel()
		output, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$", "-test.v", "-alone").CombinedOutput()
		if t.Logf("%s", output); err != nil {
			t.Fatal(err)
		}
		return
	}
	const mostSeeds = 300
	var tally reach.Tally
	seed := uint64(0)
	for ; seed < mostSeeds && len(tally.Missing(reach.OfSchedules())) > 0; seed++ {
		w := newWorld(*first+seed, Trace{})
		w.keepTally(&tally, shortcut.Uses())
		w.run(*first + seed) // TestSchedules judges it.
	}
	t.Logf("in %d schedules:\n%v", seed, &tally)
	if missing := tally.Missing(reach.OfSchedules()); len(missing) > 0 {
		t.Errorf("never used: %q", missing)
	}
}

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

// It plays those seeds of TestSchedules that reshard, until each shortcut has been met beside everything, which takes a few dozen.
func TestSchedulesTakeEveryShortcutBesideBuildsSplitsAndFailovers(t *testing.T) {
	if !*alone { // A process has one set of counts.
		t.Parallel()
		output, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$", "-test.v", "-alone").CombinedOutput()
		if t.Logf("%s", output); err != nil {
			t.Fatal(err)
		}
		return
	}
	const most = 300
	var tally reach.Tally
	played := 0
	for seed := *first; played < most && len(tally.Missing(reach.OfSchedules())) > 0; seed++ {
		if isOf(seed, "resharding") {
			w := newWorld(seed, Trace{})
			w.keepTally(&tally, shortcut.Uses())
			w.run(seed) // TestSchedules judges it.
			played++
		}
	}
	t.Logf("in %d schedules:\n%v", played, &tally)
	if missing := tally.Missing(reach.OfSchedules()); len(missing) > 0 {
		t.Errorf("never used: %q", missing)
	}
}

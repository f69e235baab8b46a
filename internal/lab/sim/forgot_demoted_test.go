package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
)

// This is the case that TestAMajorityThatForgotDeniesNothing avoids. The third is down until it is demoted, so the other two are the
// voters. Once one of them has an empty disk, the last is no majority, though it has every write.
func TestAVoterThatForgotBesideADemotedOneIsAwaitedUntilAGiveUp(t *testing.T) {
	t.Parallel()
	w, _ := worldWithTables(t, 1, 3)
	emptied, last, demoted := w.machines[0], w.machines[1], w.machines[2]
	demoted.crash(false)
	w.sleep(shard.DefaultAbsentAfter + 2*time.Second)
	lost := *emptied
	emptied.crash(false)
	last.crash(false)
	emptied.replaceDisk()
	for _, m := range w.machines {
		m.boot()
	}
	w.staysDown(w.view.TableNamed(orders).Ranges[0].Shard)
	w.giveUp(&lost)
	w.serves("after the give-up")
}

package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// All machines are restored, and go on. Then one gets its disk from the history that they left, in which another had rebooted.
// If that other's clock is slow, it has taken the same rank in both histories. So it takes itself for rolled back, and starts again.
func TestADiskOfAnAbandonedHistoryStopsNoNodeWhoseClockIsSlow(t *testing.T) {
	t.Parallel()
	play := func(clockJump time.Duration) error {
		w, _ := worldWithTables(t, 1, 3)
		slow, late := w.machines[0], w.machines[1]
		slow.jumpClockBy(clockJump)
		backups := w.copyDisks(w.machines)
		slow.reboot()
		w.awaitRejoined()
		w.sleep(time.Second)
		abandoned, version := late.copyDisk(), late.process.host.View().History()
		w.putBack(backups)
		w.bootAll(backups)
		w.sleep(8 * time.Second)
		w.awaitRejoined()
		late.crash(true)
		late.disk, late.astray, late.replaying = abandoned, version.Diverged(w.view.History()), true
		late.boot()
		w.sleep(5 * time.Second)
		if !w.leadsAndAnswers(w.view.TableNamed(orders).Ranges[0].Shard, w.machines...) {
			return errors.New("the two that were serving no longer do")
		}
		return nil
	}
	if err := play(0); err != nil {
		t.Fatalf("with right clocks: %v", err)
	}
	xfail.Known(t, "a disk of an abandoned history stops a restored cluster in which a clock is slow", play(-time.Hour))
}

package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// returnAbandonedDisk has one machine reboot, and then restores all to before that. A second comes back on its abandoned disk,
// which remembers the ranks of those reboots.
func returnAbandonedDisk(t *testing.T, wallError time.Duration, reboots int) error {
	w, id := worldWithOneShard(t, 3)
	slow, second := w.machines[0], w.machines[1]
	slow.wallError = wallError
	backups := w.copyDisks(w.machines)
	for range reboots {
		slow.reboot()
		w.sleep(2 * time.Second)
	}
	w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: "later", Key: []string{"id"}, Shards: 1}}}, nil)
	w.sleep(2 * time.Second)
	abandoned := second.copyDisk()
	w.putBack(backups)
	w.bootAll(backups)
	w.awaitRejoined()
	w.sleep(5 * time.Second)
	second.crash(true)
	second.disk, second.astray, second.replaying = abandoned, true, true
	second.boot()
	if w.sleep(20 * time.Second); !w.leadsAndAnswers(id, w.machines...) {
		return errors.New("the shard does not serve")
	}
	return nil
}

func TestAnAbandonedDiskStopsNoRestoredNodeWhoseClockIsBehind(t *testing.T) {
	t.Parallel()
	for _, wallError := range []time.Duration{0, -4 * time.Hour} {
		for _, reboots := range []int{1, 2, 7} {
			if err := returnAbandonedDisk(t, wallError, reboots); err != nil {
				t.Errorf("with a clock that is off by %v, and %d reboots: %v", wallError, reboots, err)
			}
		}
	}
}

// The abandoned disk keeps only eight ranks, and the restored node's is below them all.
func TestAnAbandonedDiskStopsNoRestoredNodeThatHadRebootedOftenWithItsClockBehind(t *testing.T) {
	t.Parallel()
	const reboots = 9
	if err := returnAbandonedDisk(t, 0, reboots); err != nil {
		t.Fatalf("with a right clock: %v", err)
	}
	xfail.Known(t, "an abandoned disk takes a restored node for rolled back", returnAbandonedDisk(t, -4*time.Hour, reboots))
}

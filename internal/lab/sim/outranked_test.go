package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// returnAbandonedDisk has one machine reboot, and then restores all to before that. A second comes back on its abandoned disk,
// which remembers the ranks of those reboots. If it has a catalog era of its own, the others cannot tell its history from a later one.
func returnAbandonedDisk(t *testing.T, wallError time.Duration, reboots int, ownEra bool) error {
	w, id := worldWithOneShard(t, 3)
	slow, second := w.machines[0], w.machines[1]
	slow.wallError = wallError
	backups := w.copyDisks(w.machines)
	for range reboots {
		slow.reboot()
		w.sleep(2 * time.Second)
	}
	if ownEra {
		w.cutPower()
		w.awaitRejoined()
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

// A disk keeps only eight ranks of a partner. After more reboots than that, the restored node's is below them all.
const manyReboots = 9

func TestAnAbandonedDiskStopsNoRestoredNodeWhoseClockIsBehind(t *testing.T) {
	t.Parallel()
	for _, wallError := range []time.Duration{0, -4 * time.Hour} {
		for _, c := range []struct {
			reboots int
			ownEra  bool
		}{{1, false}, {2, false}, {7, false}, {manyReboots, false}, {1, true}, {6, true}} {
			if err := returnAbandonedDisk(t, wallError, c.reboots, c.ownEra); err != nil {
				t.Errorf("with a clock that is off by %v, and %+v: %v", wallError, c, err)
			}
		}
	}
}

func TestAnAbandonedDiskWithAnEraOfItsOwnStopsNoRestoredNode(t *testing.T) {
	t.Parallel()
	if err := returnAbandonedDisk(t, 0, manyReboots, true); err != nil {
		t.Fatalf("with a right clock: %v", err)
	}
	xfail.Known(t, "an abandoned disk takes a restored node for rolled back", returnAbandonedDisk(t, -4*time.Hour, manyReboots, true))
}

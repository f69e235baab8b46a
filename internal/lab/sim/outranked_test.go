package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// One machine reboots, and then all are restored to before that. A second comes back on its abandoned disk, which remembers that reboot.
// With a clock that is behind, the first has given its present incarnation the same rank.
func TestAnAbandonedDiskStopsNoRestoredNodeWhoseClockIsBehind(t *testing.T) {
	t.Parallel()
	waitsWith := func(wallError time.Duration) error {
		w, id := worldWithOneShard(t, 3)
		slow, second := w.machines[0], w.machines[1]
		slow.wallError = wallError
		backups := w.copyDisks(w.machines)
		slow.reboot()
		w.sleep(2 * time.Second)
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
	if err := waitsWith(0); err != nil {
		t.Fatalf("with a right clock: %v", err)
	}
	xfail.Known(t, "an abandoned disk takes a restored node for rolled back", waitsWith(-4*time.Hour))
}

package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// In each of these a connected majority waits, since its disks look the same as in a history where going on would lose
// a write. The wait is the expected failure. That the dead machine is named, and that its return loses nothing, is
// demanded as usual.
func TestAConnectedMajorityDoesNotWait(t *testing.T) {
	t.Parallel()
	const long = shard.DefaultAbsentAfter + 2*time.Second
	for name, c := range map[string]struct {
		machines int
		after    func(w *world, dead *machine, others []*machine)
	}{
		"a reboot within ten seconds of a death": {3, func(w *world, dead *machine, others []*machine) {
			dead.crash(true)
			w.sleep(2 * time.Second)
			others[0].reboot()
		}},
		"two reboots together beside a dead node": {3, func(w *world, dead *machine, others []*machine) {
			dead.crash(true)
			w.sleep(long)
			others[0].reboot()
			others[1].reboot()
		}},
		"a death while another is demoted": {3, func(w *world, dead *machine, others []*machine) {
			others[0].crash(false)
			w.sleep(long)
			dead.crash(true)
			others[0].boot()
		}},
		"two long stops together beside a dead node": {3, func(w *world, dead *machine, others []*machine) {
			dead.crash(true)
			others[0].crash(false)
			others[1].crash(false)
			w.sleep(long)
			others[0].boot()
			others[1].boot()
		}},
		"a power cut beside a given-up node whose place no other can take": {3, func(w *world, dead *machine, others []*machine) {
			dead.crash(true)
			w.giveUp(dead)
			w.sleep(w.awayAfter + long)
			for _, m := range others {
				m.reboot()
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w, load := worldWithTables(t, 1, c.machines)
			load.startClients()
			dead := w.machines[c.machines-1]
			c.after(w, dead, w.othersThan(dead))
			w.sleep(long)
			var waits error
			if slices.ContainsFunc(w.reports(), func(r *wire.Report) bool { return slices.Contains(r.WaitingFor, dead.disk.node) }) {
				waits = errors.New("shards wait for the dead machine")
			}
			xfail.Known(t, name, waits)
			dead.boot()
			w.serves("once the machine is back")
		})
	}
}

// A backup from before a re-imaging is of another store, so to restore it is to lose the present one. That store and
// the rebooted machine may have committed writes by themselves, and the rebooted disk may be a snapshot from before
// those.
func TestABackupFromBeforeAReImagingWaitsBesideARebootAndIsNamed(t *testing.T) {
	t.Parallel()
	w, load := worldWithTables(t, 1, 4)
	_, restored, others := w.baseShardWith()
	backup := restored.copyDisk()
	restored.crash(true)
	restored.replaceDisk()
	restored.boot()
	w.rest()
	load.startClients()
	w.sleep(2 * time.Second)

	lost := &wire.Lost{Nodes: []api.NodeID{restored.disk.node}}
	restored.crash(true)
	restored.disk = backup
	restored.boot()
	others[0].reboot()
	w.sleep(2 * shard.DefaultAbsentAfter)
	if said := strings.Join(w.status().Problems, " "); !strings.Contains(said, "give-up "+restored.String()+" --") {
		w.fail("status says: %s", said)
	}
	w.declareLost(lost) // Every shard must keep all its commands.
	load.stopped = true
	w.settle("after the give-up")
}

func TestAPowerCutDoesNotWaitForANodeThatIsGivenUpAndAway(t *testing.T) {
	t.Parallel()
	w, _ := worldWithTables(t, 1, 4)
	dead := w.machines[3]
	dead.crash(true)
	w.giveUp(dead)
	w.sleep(w.awayAfter + shard.DefaultAbsentAfter)
	for _, m := range w.othersThan(dead) {
		m.reboot()
	}
	w.sleep(time.Second)
	w.serves("after the power cut")
}

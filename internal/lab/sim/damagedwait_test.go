package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// One log loses entries that the third replica lacks too, as the second machine reboots. In truth that disk is current, but it may be
// an old copy that has forgotten them as well. journal/bugs/bug-damaged-replica-waits.md has two schedules that came to this.
func TestAShardWithADamagedReplicaRejoinsUnaided(t *testing.T) {
	t.Parallel()
	waitsAfter := func(reboot bool) error {
		w, id := worldWithOneShard(t, 3)
		damaged := w.truths[id].leader().machine
		damaged.crash(false)
		names := logNames(damaged.disk)
		content := readFile(damaged.disk.files, names[len(names)-1])
		writeFile(damaged.disk.files, names[len(names)-1], content[:w.usedOffset(content)/2])
		syncDir(damaged.disk.files, "log")
		partner := w.othersThan(damaged)[0]
		partner.crash(reboot)
		partner.boot()
		damaged.boot()
		if w.sleep(10 * time.Second); !w.leadsAndAnswers(id, w.machines...) {
			return errors.New("all three run, and the shard does not serve")
		}
		return nil
	}
	if err := waitsAfter(false); err != nil {
		t.Fatalf("beside a restart: %v", err)
	}
	xfail.Known(t, "a wait for a damaged replica", waitsAfter(true))
}

package cli_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
)

// The clock is fast from the cluster's first start, so the catalog sees no jump ahead, but only the correction.
// One backup goes on cutting, and another makes its next cut once the true time has caught up.
func TestNoMomentIsRestoredThatLacksWritesAfterClocksThatBeganFast(t *testing.T) {
	t.Parallel()
	const lead = 20 * time.Second
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	faults := filepath.Join(t.TempDir(), "faults")
	setClock := func(ahead time.Duration) {
		check(os.WriteFile(failpoint.ClockFile(faults), []byte(failpoint.ClockFault{Jump: ahead}.String()), 0o600))
	}
	setClock(lead)
	cluster := localtest.Start(t, local.Config{Nodes: 1, Env: func(int) []string { return []string{"LEDGERLINE_FAILPOINTS=" + faults} }})
	s := newShell(t, cluster)
	c, err := client.Dial(t.Context(), client.Config{Addresses: cluster.Addresses(), Timeout: time.Minute})
	check(err)
	defer c.Close()
	open := func(name string) *backup.Backup {
		place, err := store.Open(filepath.Join(s.dir, name))
		check(err)
		b, err := backup.Open(t.Context(), c, place, backup.Options{Warn: func(err error) { t.Log(err) }})
		check(err)
		check(b.Cut(t.Context()))
		return b
	}
	s.ok("table create notes --shards 1", "")
	s.ok("put notes id=1", "")
	running := open("running")
	open("stopped")
	for began := time.Now(); time.Since(began) < lead; time.Sleep(time.Second) { // No moment before a backup's first cut is restored.
		check(running.Cut(t.Context()))
	}
	setClock(0)
	corrected := time.Now()
	during := corrected.Add(lead / 2).Format(time.RFC3339Nano)
	for ; time.Since(corrected) < lead+2*time.Second; time.Sleep(time.Second) {
		s.ok("put notes id=2", "")
		check(running.Cut(t.Context()))
	}
	after := time.Now().Add(17 * time.Second)
	time.Sleep(time.Until(after))
	check(running.Cut(t.Context()))
	open("stopped")
	for _, name := range []string{"running", "stopped"} {
		restore := "restore --table notes --from " + name + " --as " + name + " --at "
		s.fails(restore+during, "commit times were ahead")
		if name == "stopped" { // The nodes may have gone on by the fast time for a moment, and the writes since have that.
			s.fails(restore+corrected.Add(lead+9*time.Second).Format(time.RFC3339Nano), "commit times were ahead")
		}
		s.ok(restore+after.Add(-time.Second).Format(time.RFC3339Nano), "")
	}
}

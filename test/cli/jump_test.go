package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
)

// The clock jumps and is set right between two runs of a backup. By the second the true time has caught up.
func TestNoMomentIsRestoredThatLacksWritesAfterAJumpBetweenTwoCuts(t *testing.T) {
	t.Parallel()
	const jump = 20 * time.Second
	faults := filepath.Join(t.TempDir(), "faults")
	cluster := localtest.Start(t, local.Config{Nodes: 1, Env: func(int) []string { return []string{"LEDGERLINE_FAILPOINTS=" + faults} }})
	s := newShell(t, cluster)
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	c, err := client.Dial(t.Context(), client.Config{Addresses: cluster.Addresses(), Timeout: time.Minute})
	check(err)
	defer c.Close()
	place, err := store.Open(filepath.Join(s.dir, "copy"))
	check(err)
	cut := func() { // As a `backup --follow` that is then killed.
		b, err := backup.Open(t.Context(), c, place, backup.Options{Warn: func(err error) { t.Log(err) }})
		check(err)
		check(b.Cut(t.Context()))
	}
	setClock := func(ahead time.Duration) {
		check(os.WriteFile(failpoint.ClockFile(faults), []byte(failpoint.ClockFault{Jump: ahead}.String()), 0o600))
		for deadline := time.Now().Add(time.Minute); strings.Contains(s.ok("status", "(.*)"), "accept-time") != (ahead > 0); time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the cluster's time is not %v ahead", ahead)
			}
		}
	}
	restoreNow := func(as string) string {
		return "restore --from copy --table notes --as " + as + " --at " + time.Now().Format(time.RFC3339Nano)
	}
	s.ok("table create notes --shards 1", "")
	s.ok("put notes id=1", "")
	cut()
	time.Sleep(time.Second)
	before := restoreNow("before")
	time.Sleep(time.Second)
	setClock(jump)
	s.ok("put notes id=2", "")
	during := restoreNow("during")
	setClock(0)
	time.Sleep(jump + 12*time.Second) // The span ends 10 s after the step, for the nodes that hear of it late.
	after := restoreNow("after")
	s.ok("put notes id=3", "")
	cut()

	s.fails(during, "commit times were ahead")
	s.ok(before, "")
	s.ok(after, "")
	s.ok("get after id=2", "")
}

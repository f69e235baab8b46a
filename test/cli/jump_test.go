package cli_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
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
	await := func(what string, holds func(*api.StatusReply) bool) {
		for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
			status, err := c.Status(t.Context(), &api.StatusRequest{})
			if err == nil && holds(status) {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("no status says that %s: %v", what, err)
			}
		}
	}
	// The catalog dates a jump by its last look at the clocks, which on a busy machine may be long ago.
	awaitSecond := func() {
		laterMs := time.Now().Add(time.Second).UnixMilli()
		await("a second has passed", func(status *api.StatusReply) bool { return status.AgreedTimeMs > laterMs })
	}
	// A step is dated no later than it is shown. The note alone would not do, since it is also missing while the catalog has no time.
	var steps []*api.ClockStep
	setClock := func(ahead time.Duration) {
		check(os.WriteFile(failpoint.ClockFile(faults), []byte(failpoint.ClockFault{Jump: ahead}.String()), 0o600))
		await("the clocks have stepped", func(status *api.StatusReply) bool {
			steps = status.ClockSteps
			stepped := slices.ContainsFunc(steps, func(step *api.ClockStep) bool { return (step.ToMs > step.FromMs) == (ahead > 0) })
			return stepped && strings.Contains(strings.Join(status.Notes, " "), "accept-time") == (ahead > 0)
		})
	}
	restoreNow := func(as string) string {
		return "restore --from copy --table notes --as " + as + " --at " + time.Now().Format(time.RFC3339Nano)
	}
	s.ok("table create notes --shards 1", "")
	s.ok("put notes id=1", "")
	cut()
	awaitSecond()
	before := restoreNow("before")
	awaitSecond()
	setClock(jump)
	s.ok("put notes id=2", "")
	during := restoreNow("during")
	setClock(0)
	// The span ends 10 s after the step, for the nodes that hear of it late. If the node has stalled just then, the catalog knows the step less well.
	time.Sleep(jump + 12*time.Second + time.Duration(steps[len(steps)-1].UnsureMs)*time.Millisecond)
	after := restoreNow("after")
	s.ok("put notes id=3", "")
	cut()

	s.fails(during, "commit times were ahead")
	s.ok(before, "")
	s.ok(after, "")
	s.ok("get after id=2", "")
}

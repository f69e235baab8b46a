package cli_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
)

// The commands' own clock cannot be set, so the node's is rolled back.
func TestCommandsWorkThoughTheirClockIsAhead(t *testing.T) {
	faults := filepath.Join(t.TempDir(), "faults")
	if err := os.WriteFile(failpoint.ClockFile(faults), []byte(failpoint.ClockFault{Jump: -time.Hour}.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	s := newShell(t, localtest.Start(t, local.Config{Nodes: 1, Env: func(int) []string { return []string{"LEDGERLINE_FAILPOINTS=" + faults} }}))
	s.ok("table create notes --shards 2", `2 shards`)
	s.ok("put notes id=1 --if-absent", `version 1`)
	s.ok("update notes id=1 --set n=2", `version 2`)
	s.ok("delete notes id=1", `version 3`)
	if err := os.WriteFile(filepath.Join(s.dir, "notes.jsonl"), []byte("{\"id\":2}\n{\"id\":3}\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	s.ok("import notes notes.jsonl", ``)
	s.ok("get notes id=3", ``)
	s.ok("backup --to copy", `is complete`)
	s.ok("table drop notes --yes", ``)
	s.ok("restore --from copy", `notes`)
	s.ok("get notes id=3", ``)
}

func TestAClientLearnsThatItsClockIsAheadBeforeItWrites(t *testing.T) {
	faults := filepath.Join(t.TempDir(), "faults")
	if err := os.WriteFile(failpoint.ClockFile(faults), []byte(failpoint.ClockFault{Jump: -time.Hour}.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	cluster := localtest.Start(t, local.Config{Nodes: 1, Env: func(int) []string { return []string{"LEDGERLINE_FAILPOINTS=" + faults} }})
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) { // The node must have been told itself.
		c, err := client.Dial(t.Context(), client.Config{Addresses: []string{cluster.Nodes()[0].GRPC}})
		if err != nil {
			t.Fatal(err)
		}
		behind := time.Since(c.Now())
		if err := c.Close(); err != nil || time.Now().After(deadline) {
			t.Fatalf("the client's ids are %v behind its clock (%v)", behind, err)
		}
		if (behind - time.Hour).Abs() < time.Minute {
			return
		}
	}
}

// The node's clock begins an hour behind that of the commands. Once it has jumped, all clocks agree on the later time.
func TestNothingIsDeletedByAJumpOfTheClocksUntilItIsAccepted(t *testing.T) {
	t.Parallel()
	faults := filepath.Join(t.TempDir(), "faults")
	setClock := func(jump time.Duration) {
		next := faults + ".next" // The node would take a file that is half written for a right clock.
		if err := os.WriteFile(next, []byte(failpoint.ClockFault{Jump: jump}.String()), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := os.Rename(next, failpoint.ClockFile(faults)); err != nil {
			t.Fatal(err)
		}
	}
	const noRows = `"rows": ?\[\]`
	setClock(-time.Hour)
	s := newShell(t, localtest.Start(t, local.Config{Nodes: 1, Env: func(int) []string { return []string{"LEDGERLINE_FAILPOINTS=" + faults} }}))
	s.ok("table create carts --shards 1 --expires until", ``)
	s.ok(fmt.Sprint("put carts id=1 until=", time.Now().Add(-time.Hour).Unix()), ``)
	s.eventually("scan carts --json", noRows)
	s.ok(fmt.Sprint("put carts id=1 until=", time.Now().Add(-30*time.Minute).Unix()), ``)
	first := s.ok("backup --to copy --json", `"from": ?"([^"]+)"`)

	setClock(time.Hour)
	s.eventually("status", `accept-time`)
	s.fails("accept-time", `set those that are wrong`)
	setClock(0)
	s.ok("backup --to copy", `is complete`)
	prune := func() string { // It has no --timeout, which the shell would add.
		out, err := exec.CommandContext(t.Context(), localtest.Binary(t), "backup", "prune", "--from", filepath.Join(s.dir, "copy"), "--retain", "30m", "--json").CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return string(out)
	}
	if out := prune(); !strings.Contains(out, first) || !strings.Contains(out, "that much more is kept") {
		t.Errorf("the prune must keep the moment %s, and say why:\n%s", first, out)
	}
	s.ok("get carts id=1", `until`)

	s.eventually("accept-time", `deletes what is due`)
	s.eventually("scan carts --json", noRows)
	s.ok("backup --to copy", `is complete`)
	if strings.Contains(prune(), first) {
		t.Errorf("the prune has kept %s, although the time is accepted", first)
	}
}

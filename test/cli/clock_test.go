package cli_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
)

// The commands' own clock cannot be set, so the node's is set back.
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

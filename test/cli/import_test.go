package cli_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

func (s shell) write(name, text string) {
	if err := os.WriteFile(filepath.Join(s.dir, name), []byte(text), 0o600); err != nil {
		s.Fatal(err)
	}
}

// importAndDie has an import of two orders killed when it has written them, by the signal for an output that nobody reads.
// The shop then closes one and deletes the other.
func importAndDie(s shell) {
	s.write("in.jsonl", `{"id":1,"status":"open"}`+"\n"+`{"id":2,"status":"open"}`)
	s.ok("table create killed --shards 1", ``)
	unread, out, err := os.Pipe()
	if err != nil {
		s.Fatal(err)
	}
	unread.Close()
	defer out.Close()
	first := s.command("import killed in.jsonl")
	first.Stdout = out
	if err := first.Run(); first.ProcessState.ExitCode() != -1 {
		s.Fatalf("the import was not killed: %v", err)
	}
	s.ok("update killed id=1 --set status=closed", ``)
	s.ok("delete killed id=2", ``)
}

func laterWritesStand(s shell) {
	s.ok("get killed id=1", `closed`)
	s.fails("get killed id=2", `not_found`)
}

func killedImport(s shell) {
	importAndDie(s)
	s.ok("import killed in.jsonl", `Resuming.*Imported 2 records`)
	laterWritesStand(s)
}

func TestAnImportThatIsResumedTooLateNamesTheLinesInDoubt(t *testing.T) {
	s := newShell(t, localtest.Start(t, local.Config{Nodes: 1, Args: func(int) []string { return []string{"--request-retention", "2s"} }}))
	importAndDie(s)
	// This id is forgotten no sooner than the import's.
	probe := "put killed id=3 --request-id " + schema.RequestID(client.NewRequestID()).String()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		if out, _ := s.command(probe).CombinedOutput(); strings.Contains(string(out), "too old") {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("the id is not forgotten: %s", out)
		}
	}
	s.fails("import killed in.jsonl", `line 1: in doubt.*line 2: in doubt.*2 of the lines are in doubt`)
	laterWritesStand(s)
}

// importOnAFullDisk lets the import write only small files. Its first batch has few lines, and so a small bookmark, and its second has many.
func importOnAFullDisk(s shell) {
	blank := strings.Repeat(" ", 1<<20) + "\n"
	s.write("in.jsonl", `{"id":1}`+"\n"+strings.Repeat(blank, 8)+strings.Repeat("\n", 3000)+`{"id":2}`)
	s.ok("table create full --shards 1", ``)
	limited := func(blocks string) (string, error) {
		plain := s.command("import full in.jsonl")
		cmd := exec.CommandContext(s.Context(), "sh", append([]string{"-c", "ulimit -f " + blocks + ` && exec "$@"`, "sh"}, plain.Args...)...)
		cmd.Dir, cmd.Env = plain.Dir, plain.Env
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	if out, err := limited("1"); err != nil || !strings.Contains(out, "unable to resume") {
		s.Fatalf("with room for the first bookmark: %v\n%s", err, out)
	}
	if files, _ := os.ReadDir(s.dir); len(files) != 2 || files[1].Name() != "in.jsonl.imported" {
		s.Errorf("a finished import left %v", files)
	}
	s.ok("delete full id=1", ``)
	s.ok("import full in.jsonl", `Imported 2 records`)
	s.fails("get full id=1", `not_found`)
	if err := os.Remove(filepath.Join(s.dir, "in.jsonl.imported")); err != nil {
		s.Fatal(err)
	}
	if out, err := limited("0"); err == nil || !strings.Contains(out, "standard input") {
		s.Fatalf("with no room at all: %v\n%s", err, out)
	}
	s.fails("get full id=1", `not_found`)
	s.ok("import full in.jsonl", `Imported 2 records`)
	s.ok("get full id=1", ``)
}

// Without a witness, the same command would still skip the line after a restore had undone the record that it met.
func TestASkippedLineLeavesAWitness(t *testing.T) {
	t.Parallel()
	s := newShell(t, localtest.Start(t, local.Config{Nodes: 1}))
	s.ok("table create taken --shards 1", ``)
	for _, name := range []string{"first.jsonl", "second.jsonl"} {
		s.write(name, `{"id":1}`)
		s.ok("import taken --if-absent "+name, ``)
	}
	s.ok("import taken --if-absent second.jsonl", `(?s)imported before.*Skipped 1`)
	if note, err := os.ReadFile(filepath.Join(s.dir, "second.jsonl.imported")); !strings.Contains(string(note), `"token":"`) {
		t.Errorf("the import has left %s: %v", note, err)
	}
}

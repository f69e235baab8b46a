package cli_test

import (
	"bufio"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

func TestASignalEndsACommandWhosePipeIsStalled(t *testing.T) {
	t.Parallel()
	s := newShell(t, localtest.Start(t, local.Config{Nodes: 1}))
	s.ok("table create notes --shards 1", ``)
	s.ok("table changes notes", ``)
	s.write("notes.jsonl", `{"id": 1, "text": "`+strings.Repeat("x", 200_000)+`"}`)
	s.ok("import notes notes.jsonl", ``)
	for _, line := range []string{"export notes", "export notes /dev/stdout", "watch notes --start snapshot --json"} {
		reader, writer, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		cmd := s.command(line)
		cmd.Stdout = writer
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		writer.Close()
		if _, err := bufio.NewReader(reader).ReadByte(); err != nil {
			t.Fatalf("%s wrote nothing: %v", line, err)
		}
		_ = cmd.Process.Signal(syscall.SIGTERM)
		kill := time.AfterFunc(30*time.Second, func() { _ = cmd.Process.Kill() })
		if _ = cmd.Wait(); !kill.Stop() {
			t.Errorf("%s had to be killed", line)
		}
		reader.Close()
	}
}

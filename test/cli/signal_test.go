package cli_test

import (
	"bufio"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

func TestAHangUpEndsACommandInGoodOrder(t *testing.T) {
	t.Parallel()
	s := newShell(t, localtest.Start(t, local.Config{Nodes: 1}))
	s.ok("table create notes --shards 1 --keep-changes 1h", ``)
	s.ok("put notes id=1", ``)
	watch := s.command("watch notes --start snapshot --json")
	out, err := watch.StdoutPipe()
	if err != nil || watch.Start() != nil {
		t.Fatal("the command does not start")
	}
	_, _ = bufio.NewReader(out).ReadString('\n')
	_ = watch.Process.Signal(syscall.SIGHUP)
	if signal.Ignored(syscall.SIGHUP) { // The tests run under nohup, and the command has inherited that.
		_ = watch.Process.Signal(syscall.SIGTERM)
	}
	if err := watch.Wait(); !watch.ProcessState.Exited() {
		t.Errorf("it ended with %v", err)
	}
}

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

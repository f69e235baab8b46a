package cli_test

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

func TestFeedCommands(t *testing.T) {
	cluster := localtest.Start(t, local.Config{})
	t.Run("sameSettings", func(t *testing.T) {
		s := newShell(t, cluster)
		s.ok("table create same --shards 1 --keep-changes 24h", ``)
		s.ok("table changes same --keep 24h", ``)
		s.ok("table create same --shards 1 --keep-changes 24h", ``)
		s.fails("table create same --shards 1 --keep-changes 25h", `does not keep its changes in that way`)
	})
	t.Run("oneBound", func(t *testing.T) {
		s := newShell(t, cluster)
		s.ok("table create bounds --shards 1 --keep-changes 168h", ``)
		s.ok("table changes bounds --max-shard-size 20GiB", `168h.* 20 GiB`)
		s.ok("table changes bounds --keep 336h", `336h.* 20 GiB`)
	})
	t.Run("interruption", func(t *testing.T) {
		s := newShell(t, cluster)
		s.ok("table create long --shards 1 --keep-changes 1h", ``)
		for id := range 12 { // They fill several pages, each of which is more than a pipe holds.
			s.ok(fmt.Sprintf("put long id=%d text=%s", id, strings.Repeat("x", 120_000)), `version`)
		}
		watch := s.command("watch long --start snapshot --exit --json")
		out, err := watch.StdoutPipe()
		if err != nil || watch.Start() != nil {
			t.Fatal("the command does not start")
		}
		_, _ = bufio.NewReader(out).ReadString('\n')
		_ = watch.Process.Signal(syscall.SIGTERM)
		rest, _ := io.ReadAll(out)
		if lines := 1 + strings.Count(string(rest), "\n"); watch.Wait() == nil && lines < 12 {
			t.Errorf("it succeeded after %d of 12 records", lines)
		}
	})
}

package process

import (
	"context"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

func TestANodeServesAndStopsThoughNobodyReadsItsLog(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 1})
	cluster.Terminate(0)
	unread, full, err := os.Pipe()
	must(t, err)
	defer unread.Close()
	defer full.Close()
	must(t, full.SetWriteDeadline(time.Now().Add(time.Second)))
	for err == nil {
		_, err = full.Write([]byte{'x'})
	}

	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	n := cluster.Nodes()[0]
	node := exec.CommandContext(ctx, n.Argv[0], n.Argv[1:]...)
	node.Stderr = full
	must(t, node.Start())
	eventually(t, "readiness", func() bool { return answers(n, "/readyz") == http.StatusOK })
	must(t, node.Process.Signal(syscall.SIGTERM))
	must(t, node.Wait())
}

package process

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

func devArgv(t *testing.T, dir string) []string {
	return []string{localtest.Binary(t), "dev", "--nodes", "3", "--dir", dir, "--port", "0", "--", "--cores", "2", "--memory", "256MiB"}
}

func startDev(t *testing.T, dir string) (*command, []local.Node) {
	file := filepath.Join(dir, "cluster.json")
	_ = os.Remove(file)
	dev := run(t, devArgv(t, dir)...)
	var described struct{ Nodes []local.Node }
	eventually(t, "cluster.json", func() bool {
		text, err := os.ReadFile(file)
		return err == nil && json.Unmarshal(text, &described) == nil
	})
	return dev, described.Nodes
}

func awaitGone(t *testing.T, nodes []local.Node) {
	eventually(t, "every node to be gone", func() bool {
		return !slices.ContainsFunc(nodes, func(n local.Node) bool {
			// An orphan that nobody has reaped yet has no command line.
			line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", n.PID))
			return len(line) > 0 || answers(n, "/healthz") != 0
		})
	})
}

func TestDevLeavesNoNodeBehindAndResumes(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	dev, nodes := startDev(t, dir)
	c := dial(t, client.Config{Addresses: []string{nodes[0].GRPC}})
	fill(t, c, "kept", 20)
	run(t, devArgv(t, dir)...).refuses(t, "running already")

	must(t, syscall.Kill(nodes[1].PID, syscall.SIGSTOP))
	must(t, dev.Process.Signal(os.Interrupt))
	dev.succeeds(t)
	awaitGone(t, nodes)

	dev, nodes = startDev(t, dir)
	check(t, c, "kept", 20)
	must(t, dev.Process.Kill())
	awaitGone(t, nodes)

	for _, n := range nodes {
		run(t, n.Argv...)
	}
	check(t, c, "kept", 20)
}

func TestANodeRunsAloneFromAFile(t *testing.T) {
	t.Parallel()
	// The cluster only lends its ports.
	cluster := localtest.Start(t, local.Config{Nodes: 1})
	cluster.Kill(0)
	n, file := cluster.Nodes()[0], filepath.Join(t.TempDir(), "node.yaml")
	dir := t.TempDir()
	run(t, n.Argv[0], "init", dir).succeeds(t)
	settings := fmt.Sprintf("name: solo\ndir: %s\nlisten: %s\nhttp: 127.0.0.1:1\npeers: [%[2]s]\nmemory: 128MiB\ncores: 1\n", dir, n.GRPC)
	must(t, os.WriteFile(file, []byte(settings), 0o600))
	solo := run(t, n.Argv[0], "node", "--config", file, "--http", n.HTTP)

	eventually(t, "readiness", func() bool { return answers(n, "/readyz") == http.StatusOK })
	c := connect(t, cluster)
	fill(t, c, "alone", 3)
	if name := status(t, c).Nodes[0].Node.Name; name != "solo" {
		t.Errorf("the node is named %q", name)
	}
	must(t, solo.Process.Signal(syscall.SIGTERM))
	solo.succeeds(t)

	must(t, os.WriteFile(file, []byte("colour: red\n"), 0o600))
	run(t, n.Argv[0], "node", "--config", file).refuses(t, "colour")
}

package process

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

// with returns a node's argv with more flags, which take precedence.
func with(n local.Node, flags ...string) []string { return slices.Concat(n.Argv, flags) }

func copyOf(t *testing.T, dir string) string {
	copied := t.TempDir()
	must(t, os.CopyFS(copied, os.DirFS(dir)))
	return copied
}

func TestANodeSaysWhyItCannotStart(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{})
	fill(t, connect(t, cluster), "records", 20)
	n := cluster.Nodes()[2]

	run(t, n.Argv...).refuses(t, "is in use by another node")
	run(t, with(n, "--dir", t.TempDir())...).refuses(t, "address already in use")
	cluster.Terminate(2)
	run(t, with(n, "--name", "other")...).refuses(t, `belongs to node "n3"`)

	_, port, _ := net.SplitHostPort(n.HTTP)
	run(t, with(n, "--http", ":"+port)...).refuses(t, "--insecure")
	run(t, with(n, "--listen", "0.0.0.0:"+port)...).refuses(t, "--insecure")

	// It outgrows its log, which could otherwise give it all its data back.
	foreign := localtest.Start(t, local.Config{Nodes: 1, Args: func(int) []string { return []string{"--log-retain", "1MiB"} }})
	lone := connect(t, foreign)
	fill(t, lone, "records", 0)
	for id := range 300 {
		_, err := lone.Table("records").Put(t.Context(), row{ID: id, Email: strings.Repeat("x", 8<<10)})
		must(t, err)
	}
	foreign.Stop()
	run(t, with(n, "--name", "n1", "--dir", foreign.Nodes()[0].Dir)...).refuses(t, "is from another cluster")

	// What has no second copy, here or on another node, cannot be repaired.
	for pattern, message := range map[string]string{"identity.json*": "keep the old one", "view*": "keep the old one"} {
		dir := copyOf(t, n.Dir)
		files, _ := filepath.Glob(filepath.Join(dir, pattern))
		for _, file := range files {
			must(t, os.WriteFile(file, bytes.Repeat([]byte("rot"), 4096), 0o600))
		}
		run(t, with(n, "--dir", dir)...).refuses(t, message)
	}
	only := foreign.Nodes()[0]
	for _, parts := range [][]string{{"log"}, {"data"}, {"log", "data"}} {
		dir := copyOf(t, only.Dir)
		for _, part := range parts {
			must(t, os.RemoveAll(filepath.Join(dir, part)))
		}
		run(t, with(only, "--dir", dir)...).refuses(t, "the only replica of shard")
	}

	must(t, cluster.Restart(2))
	awaitHealth(t, connect(t, cluster), 3)
}

func TestALoneNodeThatLosesItsDataReplaysAWholeLog(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 1})
	c := connect(t, cluster)
	fill(t, c, "records", 20)
	cluster.Terminate(0)
	must(t, os.RemoveAll(filepath.Join(cluster.Nodes()[0].Dir, "data")))
	restart(t, cluster, 0)
	check(t, c, "records", 20)
}

// A limit on the size of files stands in for a full disk.
func TestAFullDiskStopsTheNodeAndLosesNothing(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 1})
	c := connect(t, cluster)
	fill(t, c, "records", 0)
	cluster.Terminate(0)
	n := cluster.Nodes()[0]
	limited := run(t, append([]string{"sh", "-c", `ulimit -f 16384 && exec "$@"`, "sh"}, n.Argv...)...)
	eventually(t, "readiness", func() bool { return answers(n, "/readyz") == http.StatusOK })

	alive, died := context.WithCancel(t.Context())
	go func() { _ = limited.wait(); died() }()
	written := 0
	for ; written < 1000; written++ {
		if _, err := c.Table("records").Put(alive, row{ID: written, Email: strings.Repeat("x", 100<<10)}); err != nil {
			break
		}
	}
	limited.refuses(t, "file too large")
	must(t, cluster.Restart(0))
	check(t, c, "records", written)
}

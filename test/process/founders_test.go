package process

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

func wipe(t *testing.T, cluster *local.Cluster, i int) {
	cluster.Kill(i)
	must(t, os.RemoveAll(cluster.Nodes()[i].Dir))
}

func restart(t *testing.T, cluster *local.Cluster, nodes ...int) {
	for _, i := range nodes {
		must(t, cluster.Restart(i))
	}
}

func TestTheFirstFounderNeverBootstrapsTwice(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Args: localtest.BriefStops})
	c, first := connect(t, cluster), cluster.Nodes()[0]
	fill(t, c, "records", 20)
	before := awaitHealth(t, c, 3)

	cluster.Kill(1)
	cluster.Kill(2)
	wipe(t, cluster, 0)
	restart(t, cluster, 0)
	eventually(t, "the founder to say that it waits", func() bool { return strings.Contains(logOf(first), "does not answer") })
	if code := answers(first, "/readyz"); code != http.StatusServiceUnavailable {
		t.Fatalf("a blank node's /readyz gives %d", code)
	}

	restart(t, cluster, 1, 2)
	eventually(t, "the founder to rejoin", func() bool { return answers(first, "/readyz") == http.StatusOK })
	after := awaitHealth(t, c, 3)
	if last := after.Nodes[2].Node; after.Cluster != before.Cluster || last.Id != 4 || last.Name != first.Name {
		t.Errorf("got cluster %x with %v, want cluster %x with a new n1", after.Cluster, last, before.Cluster)
	}
	check(t, c, "records", 20)
}

// The first founder has bootstrapped, and all crash before the others hear of it.
// One comes back on its blank directory, and one has lost even that.
func TestBootstrapSurvivesACrashInTheMiddle(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{})
	nodes := cluster.Nodes()
	for i := range nodes {
		wipe(t, cluster, i)
	}
	initAgain(t, nodes[0].Dir)
	// A founder that cannot reach the others can be asked, but never hears of a genesis.
	var deaf []*command
	for _, n := range nodes[1:] {
		deaf = append(deaf, run(t, with(n, "--peer-proxy", "127.0.0.1:1")...))
	}
	restart(t, cluster, 0)
	eventually(t, "the bootstrap", func() bool { return answers(nodes[0], "/metrics") == http.StatusOK })
	founded, err := os.ReadFile(filepath.Join(nodes[0].Dir, "identity.json"))
	must(t, err)
	cluster.Kill(0)
	for _, d := range deaf {
		must(t, d.Process.Kill())
		_ = d.wait()
	}

	wipe(t, cluster, 2)
	restart(t, cluster, 2, 1, 0)
	eventually(t, "the last to join", func() bool { return answers(nodes[2], "/readyz") == http.StatusOK })
	c := connect(t, cluster)
	var ids []api.NodeID
	for _, n := range awaitHealth(t, c, 3).Nodes {
		ids = append(ids, n.Node.Id)
	}
	now, _ := os.ReadFile(filepath.Join(nodes[0].Dir, "identity.json"))
	if !slices.Equal(ids, []api.NodeID{1, 2, 4}) || string(now) != string(founded) {
		t.Errorf("got nodes %v, and %s instead of %s", ids, now, founded)
	}
	fill(t, c, "records", 5)
}

func TestAReplacedStoreIsSetAsideAndTheNodeRejoins(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{})
	c, n := connect(t, cluster), cluster.Nodes()[2]
	fill(t, c, "records", 20)
	cluster.Kill(2)
	old := copyOf(t, n.Dir)
	wipe(t, cluster, 2)
	restart(t, cluster, 2)
	eventually(t, "the new store to join", func() bool { return answers(n, "/readyz") == http.StatusOK })
	awaitHealth(t, c, 3)

	wipe(t, cluster, 2)
	must(t, os.Rename(old, n.Dir))
	restart(t, cluster, 2)
	eventually(t, "a third store to join", func() bool {
		return slices.ContainsFunc(status(t, c).Nodes, func(n *api.NodeStatus) bool { return n.Node.Id == 5 })
	})
	awaitHealth(t, c, 3)
	check(t, c, "records", 20)
	if kept, _ := filepath.Glob(filepath.Join(n.Dir, "replaced-*", "log")); len(kept) != 1 {
		t.Errorf("the old store was not kept: %v", kept)
	}
}

func TestAnOperatorCanGoOnWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{})
	c := connect(t, cluster)
	fill(t, c, "records", 20)
	for i := range 3 {
		cluster.PowerOff(i)
	}
	restart(t, cluster, 0, 1)

	eventually(t, "status to name the node and the command", func() bool {
		s := status(t, c)
		problems := strings.Join(s.Problems, "\n")
		return !s.CatalogUp && strings.Contains(problems, "waiting for node n3") && strings.Contains(problems, "ledgerline give-up")
	})
	for name, want := range map[string]error{"n2": client.ErrInvalid, "n9": client.ErrNotFound} {
		if _, err := c.GiveUp(t.Context(), &api.GiveUpRequest{Nodes: []string{name}}); !errors.Is(err, want) {
			t.Errorf("giving up %s: %v", name, err)
		}
	}
	run(t, localtest.Binary(t), "give-up", "n3", "--accept-data-loss", "--addr", cluster.Addresses()[0], "--timeout", "1m").succeeds(t)
	check(t, c, "records", 20)
	eventually(t, "the catalog", func() bool { return status(t, c).CatalogUp })
}

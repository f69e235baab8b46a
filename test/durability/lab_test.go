package durability

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
)

// The nodes n1, n2 and n3.
const (
	a = iota
	b
	c
)

// briefStops are the flags of a lab in which no stop is meant to be a long absence.
var briefStops = localtest.BriefStops(0)

// A lab is a cluster of real processes, with a ledger in it.
type lab struct {
	*ledger
	*local.Cluster
	// failpoints is the file that every node reads.
	failpoints string
}

func newLab(t *testing.T, nodes, noteBytes int, flags ...string) *lab {
	t.Helper()
	t.Parallel()
	failpoints := filepath.Join(t.TempDir(), "failpoints")
	cluster := localtest.Start(t, local.Config{
		Nodes: nodes, Args: func(int) []string { return flags }, Env: func(int) []string { return []string{"LEDGERLINE_FAILPOINTS=" + failpoints} },
	})
	l := &lab{newLedger(t, cluster.Addresses(), noteBytes), cluster, failpoints}
	l.write(30)
	return l
}

// restart starts nodes together.
func (l *lab) restart(nodes ...int) {
	l.t.Helper()
	errs := make([]error, len(nodes))
	var wg sync.WaitGroup
	for i, node := range nodes {
		wg.Go(func() { errs[i] = l.Restart(node) })
	}
	wg.Wait()
	must(l.t, errors.Join(errs...))
}

func (l *lab) kill(nodes ...int) {
	for _, node := range nodes {
		l.Kill(node)
	}
}

func (l *lab) wipe(node int) { must(l.t, os.RemoveAll(l.Nodes()[node].Dir)) }

// replaceDisk starts a node on an empty disk, and waits until no shard counts on the old one.
func (l *lab) replaceDisk(node int) {
	l.t.Helper()
	before := l.awaitStatus(settled).Nodes
	old := before[slices.IndexFunc(before, func(n *api.NodeStatus) bool { return n.Node.Name == l.Nodes()[node].Name })].Node.Id
	l.Kill(node)
	l.wipe(node)
	l.restart(node)
	l.awaitStatus(func(status *api.StatusReply) error {
		if slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.Node.Id == old }) {
			return fmt.Errorf("node %d is still listed", old)
		}
		return settled(status)
	})
}

// backUp copies a node's disk as it is, and returns the function that puts the copy back and adopts it.
func (l *lab) backUp(node int) (restore func()) {
	dir := l.Nodes()[node].Dir
	var backup string
	// A file may still be renamed just after its process was frozen.
	eventually(l.t, func() error {
		backup = l.t.TempDir()
		return os.CopyFS(backup, os.DirFS(dir))
	})
	return func() {
		l.wipe(node)
		must(l.t, os.CopyFS(dir, os.DirFS(backup)))
		adopt(l.t, dir)
	}
}

// adopt makes a copy pass for a block-exact snapshot, which is the harder case for the nodes.
func adopt(t *testing.T, dir string) {
	t.Helper()
	_, err := datadir.Adopt(dir)
	must(t, err)
}

// recovers checks that all is well again, and that it is not thanks to one node alone.
func (l *lab) recovers(without int) {
	l.t.Helper()
	l.awaitStatus(healthy)
	l.verify()
	l.Kill(without)
	l.write(30)
	l.verify()
}

// awaitExit waits until a node has stopped by itself, with a message.
func (l *lab) awaitExit(node int, message string) {
	l.t.Helper()
	eventually(l.t, func() error {
		log, err := os.ReadFile(l.Nodes()[node].Log)
		if err == nil && (l.Running(node) || !strings.Contains(string(log), message)) {
			return fmt.Errorf("node %d has not stopped with %q", node+1, message)
		}
		return err
	})
}

func (l *lab) awaitSnapshot(node int) {
	l.t.Helper()
	eventually(l.t, func() error {
		reply, err := http.Get("http://" + l.Nodes()[node].HTTP + "/metrics")
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		text, err := io.ReadAll(reply.Body)
		_, count, found := strings.Cut(string(text), "\nledgerline_snapshots_installed_total ")
		if !found || strings.HasPrefix(count, "0\n") {
			return errors.Join(err, errors.New("no snapshot has been installed"))
		}
		return nil
	})
}

// holds is met when the shards have settled, with a node's replicas within bounds.
func holds(name string, least, most uint32) func(*api.StatusReply) error {
	return func(status *api.StatusReply) error {
		for _, n := range status.Nodes {
			if n.Node.Name == name && n.Replicas >= least && n.Replicas <= most {
				return settled(status)
			}
		}
		return fmt.Errorf("%s does not hold %d to %d replicas: %v", name, least, most, status.Nodes)
	}
}

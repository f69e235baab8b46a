package durability

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

// newLoneLab is a lab of one node, which others may join.
func newLoneLab(t *testing.T) *lab {
	t.Helper()
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 1, Founders: 1, Args: func(int) []string { return []string{"--cores", "2", "--memory", "1GiB"} }})
	l := &lab{ledger: newLedger(t, cluster.Addresses(), 100), Cluster: cluster}
	l.write(30)
	return l
}

func (l *lab) add() int {
	l.t.Helper()
	node, err := l.Add()
	must(l.t, err)
	return node
}

// backUpTogether copies the disks of some nodes as of one instant. The function that it returns reboots them from the copies.
func (l *lab) backUpTogether(nodes ...int) (restore func()) {
	l.kill(nodes...)
	var restores []func()
	for _, node := range nodes {
		restores = append(restores, l.backUp(node))
	}
	l.restart(nodes...)
	return func() {
		for _, node := range nodes {
			l.PowerOff(node)
		}
		for _, restore := range restores {
			restore()
		}
		l.restart(nodes...)
	}
}

// shell runs an operator's commands in a directory, against one node.
func (l *lab) shell(dir string, through int, script string) error {
	cmd := exec.CommandContext(l.t.Context(), "sh", "-ec", `ledgerline() { "$BINARY" "$@"; }`+"\n"+script)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "BINARY="+localtest.Binary(l.t), "LEDGERLINE_ADDR="+l.Nodes()[through].GRPC)
	if said, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", script, err, said)
	}
	return nil
}

func (l *lab) setAside(node int) []string {
	stores, _ := filepath.Glob(filepath.Join(l.Nodes()[node].Dir, "replaced-*"))
	return stores
}

func (l *lab) expectNothingAside(nodes ...int) {
	l.t.Helper()
	for _, node := range nodes {
		if stores := l.setAside(node); len(stores) > 0 {
			l.t.Errorf("an intact store was set aside: %v", stores)
		}
	}
}

// hasMembers holds when every shard has so many replicas, all healthy.
func hasMembers(count int) func(*api.StatusReply) error {
	return func(status *api.StatusReply) error {
		for _, s := range status.Shards {
			if len(s.Shard.Members) != count || int(s.HealthyReplicas) != count || len(s.Shard.Joining) > 0 {
				return fmt.Errorf("a shard does not have %d replicas: %v", count, s)
			}
		}
		return nil
	}
}

// mentions reports whether one line has all the parts.
func mentions(lines []string, parts ...string) bool {
	return slices.ContainsFunc(lines, func(line string) bool {
		return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(line, part) })
	})
}

// The backups are from while n3 was given up. It has returned since, and alone has the later writes.
func TestARestoredPairWaitsForAListedNodeThatHasLaterWrites(t *testing.T) {
	l := newLab(t, 3, 100)
	l.awaitStatus(healthy)
	l.Kill(c)
	l.mustGiveUp(a, "n3")
	l.awaitStatus(hasMembers(2))
	restore := l.backUpTogether(a, b)

	l.restart(c)
	l.awaitStatus(healthy)
	l.Kill(b) // So n3 has every write that follows.
	l.write(60)
	l.kill(a, c)

	restore()
	l.awaitStatus(waitingFor("n3"))
	if found := l.probe(longEnough); found > 0 {
		t.Fatalf("%d reads were answered before n3 had been heard", found)
	}
	l.restart(c)
	l.recovers(c)
	l.expectNothingAside(a, b, c)
}

// By its own logs the restored node is every shard's only voter.
func TestOneOldDiskOfAGrownClusterCatchesUp(t *testing.T) {
	l := newLoneLab(t)
	restore := l.backUpTogether(a)
	l.add()
	l.add()
	l.awaitStatus(healthy)
	l.write(60)

	restore()
	l.client = dial(t, []string{l.Nodes()[a].GRPC}) // It begins with whatever that node believes.
	l.table = l.client.Table("accounts")
	l.verify()
	l.write(30)
	l.recovers(b)
	l.expectNothingAside(a, b, c)
}

// Each life of the cluster has a table of the same name, of which the next knows nothing.
func TestAClientLivesThroughTwoRestoresFromTheSameBackup(t *testing.T) {
	l := newLoneLab(t)
	restore := l.backUpTogether(a)
	table := l.client.Table("notes")
	for life := range 3 {
		if life > 0 {
			restore()
		}
		fresh := dial(t, l.Addresses()).Table("notes")
		eventually(t, func() error {
			return fresh.Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 4 - life})
		})
		for id := range 20 {
			want, got := account{ID: id, Note: fmt.Sprint("of life ", life)}, account{}
			if _, err := table.Get(t.Context(), client.Fields{"id": id}, &got); !errors.Is(err, client.ErrNotFound) {
				t.Fatalf("in life %d a new table has %v (%v)", life, got, err)
			}
			_, err := table.Put(t.Context(), want)
			must(t, err)
			if _, err := fresh.Get(t.Context(), client.Fields{"id": id}, &got); err != nil || got != want {
				t.Fatalf("in life %d another client reads %v (%v)", life, got, err)
			}
		}
		l.verify()
	}
}

// To look for each silent node in turn took longer than the command waits, however often it was run.
func TestFiveSilentNodesCanBeGivenUpTogether(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 6})
	l := &lab{ledger: &ledger{t: t, client: dial(t, cluster.Addresses())}, Cluster: cluster}
	status := l.awaitStatus(healthy)
	survivor := l.numberOf(status, status.Shards[0].Leader)
	var lost []string
	for node, n := range l.Nodes() {
		if l.PowerOff(node); node != survivor {
			lost = append(lost, n.Name)
		}
	}
	l.restart(survivor)
	dir := t.TempDir()
	eventually(t, func() error {
		return l.shell(dir, survivor, "ledgerline give-up "+strings.Join(lost, " ")+" --accept-data-loss")
	})
	eventually(t, func() error { return l.shell(dir, survivor, "ledgerline table create notes --key id") })
}

package durability

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/node"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
	"github.com/ledgerline/ledgerline/internal/storage/marker"
)

// A failingNode runs in this process, on a disk that can fail the reads of its log.
type failingNode struct {
	cfg      node.Config
	failing  atomic.Bool
	failures atomic.Int64
	stop     func()
	// restarts is set once the node has asked for a new process.
	restarts atomic.Bool
}

func (n *failingNode) start(t *testing.T) {
	n.cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileReadAt || !strings.HasSuffix(op.Path, ".log") || !n.failing.Load() {
			return nil
		}
		n.failures.Add(1)
		return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
	}))
	n.cfg.Fatal = func(err error) {
		if n.cfg.DiskPatience != 0 && node.Repairable(err) {
			n.restarts.Store(true)
		} else if !errors.Is(err, context.Canceled) {
			panic(err)
		}
		runtime.Goexit() // A real process exits.
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- node.Run(ctx, n.cfg) }()
	n.stop = func() {
		cancel()
		if err := <-ended; err != nil {
			t.Errorf("%s: %v", n.cfg.Name, err)
		}
	}
}

// restartFailing returns once the start has paused for its disk, and tried again.
func (n *failingNode) restartFailing(t *testing.T) {
	n.stop()
	n.failures.Store(0)
	n.failing.Store(true)
	n.start(t)
	eventually(t, func() error {
		if n.failures.Load() < 4 {
			return errors.New("the node has yet to wait for its disk")
		}
		return nil
	})
}

func startFailingNodes(t *testing.T, patience time.Duration) (nodes []*failingNode, addresses []string) {
	addresses, release, err := local.FreeAddresses(3)
	must(t, err)
	t.Cleanup(release)
	for i, address := range addresses {
		n := &failingNode{cfg: node.Config{
			Name: fmt.Sprint("n", i+1), Dir: t.TempDir(), Listen: address, HTTP: "127.0.0.1:0", Peers: addresses,
			GiveUpWatch: time.Second, DiskPatience: patience,
			Lanes: 1, MemoryBytes: 64 << 20, Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
		}}
		if nodes = append(nodes, n); i == 0 {
			must(t, datadir.Init(n.cfg.Dir, datadir.BeginAtOnce))
		}
		n.start(t)
		t.Cleanup(func() {
			n.stop()
			marker.Remove("", n.cfg.Dir)
		})
	}
	return nodes, addresses
}

func TestANodeWithABadSectorRejoinsOnceItsShardsAreSafeElsewhere(t *testing.T) {
	t.Parallel()
	nodes, addresses := startFailingNodes(t, time.Second)
	l := newLedger(t, addresses, 100)
	l.write(20)
	bad := nodes[c]
	keepsItsStore := func(when string) {
		tries := bad.failures.Load() + 9 // That outlasts two questions.
		eventually(t, func() error {
			if bad.restarts.Load() {
				t.Fatalf("the store is set aside %s", when)
			} else if bad.failures.Load() < tries {
				return errors.New("the node has yet to try again")
			}
			return nil
		})
	}

	nodes[b].stop()
	bad.restartFailing(t)
	keepsItsStore("while a shard needs it")
	nodes[b].start(t)
	stopLoad := l.load(10 * time.Millisecond)
	eventually(t, func() error {
		if !bad.restarts.Load() {
			return errors.New("the node still waits for its disk")
		}
		return nil
	})
	bad.stop()
	bad.restarts.Store(false)
	bad.failing.Store(false)
	bad.start(t)
	l.awaitStatus(func(status *api.StatusReply) error {
		if len(status.Nodes) != 3 || status.Nodes[c].Node.Id == 3 {
			return errors.New("the old store is still listed")
		}
		return settled(status)
	})
	stopLoad()
	nodes[a].stop()
	l.verify()
	nodes[a].start(t)
	_, err := os.Stat(filepath.Join(bad.cfg.Dir, "replaced-1", "log"))
	must(t, err)

	bad.restartFailing(t)
	keepsItsStore("a second time")
}

func TestNodesOutwaitTheirDisksAndAreDownMeanwhile(t *testing.T) {
	t.Parallel()
	nodes, addresses := startFailingNodes(t, 0)
	l := newLedger(t, addresses, 100)
	l.write(20)

	// The storage that they share goes away, and comes back.
	for _, n := range nodes {
		n.restartFailing(t)
	}
	for _, n := range nodes {
		n.failing.Store(false)
	}
	l.write(1)
	l.verify()

	// One sector stays bad. The cleanup shows that the node can still be stopped.
	nodes[c].restartFailing(t)
	operator := dial(t, addresses[:1])
	eventually(t, func() error {
		_, err := operator.GiveUp(t.Context(), &api.GiveUpRequest{Nodes: []string{"n3"}})
		return err
	})
	l.write(20)
	l.verify()
}

package durability

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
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
		if !errors.Is(err, context.Canceled) {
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

func TestNodesOutwaitTheirDisksAndAreDownMeanwhile(t *testing.T) {
	t.Parallel()
	addresses, release, err := local.FreeAddresses(3)
	must(t, err)
	t.Cleanup(release)
	var nodes []*failingNode
	for i, address := range addresses {
		n := &failingNode{cfg: node.Config{
			Name: fmt.Sprint("n", i+1), Dir: t.TempDir(), Listen: address, HTTP: "127.0.0.1:0", Peers: addresses,
			GiveUpWatch: time.Second,
			Lanes:       1, MemoryBytes: 64 << 20, Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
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

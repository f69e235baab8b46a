package durability

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/node"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
	"github.com/ledgerline/ledgerline/internal/storage/marker"
)

// A rack runs whole nodes in this process, with their logs and data on crashable
// file systems that share one power supply.
type rack struct {
	t         *testing.T
	addresses []string
	dirs      []string
	disks     []*vfs.MemFS
	// power is held exclusively while the disks have none.
	power sync.RWMutex
	stop  func()
	// reads is held exclusively while the first node's reads hang.
	reads sync.RWMutex
}

func newRack(t *testing.T, nodes int) *rack {
	addresses, release, err := local.FreeAddresses(nodes)
	must(t, err)
	t.Cleanup(release)
	r := &rack{t: t, addresses: addresses}
	for range nodes {
		r.dirs, r.disks = append(r.dirs, t.TempDir()), append(r.disks, vfs.NewCrashableMem())
	}
	must(t, datadir.Init(r.dirs[0], datadir.BeginAtOnce))
	r.start()
	t.Cleanup(func() { r.stop() })
	return r
}

func (r *rack) start() {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	r.stop = func() {
		cancel()
		running.Wait()
	}
	powered := errorfs.InjectorFunc(func(errorfs.Op) error {
		r.power.RLock()
		defer r.power.RUnlock()
		return nil
	})
	for i, address := range r.addresses {
		name := fmt.Sprint("n", i+1)
		readable := errorfs.InjectorFunc(func(op errorfs.Op) error {
			if i == 0 && op.Kind == errorfs.OpFileReadAt {
				r.reads.RLock()
				defer r.reads.RUnlock()
			}
			return nil
		})
		cfg := node.Config{
			Name: name, Dir: r.dirs[i], FS: errorfs.Wrap(errorfs.Wrap(r.disks[i], powered), readable),
			Listen: address, HTTP: "127.0.0.1:0", Peers: r.addresses,
			// The log is so small that power often fails while it is being compacted.
			Lanes: 2, MemoryBytes: 64 << 20, LogRetainBytes: 128 << 10,
			Log:   slog.New(slog.NewTextHandler(r.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", name),
			Fatal: func(err error) { panic(err) },
		}
		running.Go(func() {
			if err := node.Run(ctx, cfg); err != nil {
				r.t.Errorf("%s: %v", name, err)
			}
		})
	}
}

// cutPower restarts the nodes on what their disks held when the power failed,
// with some of the unsynced blocks. The processors get a moment longer, in which
// to acknowledge anything that they should not.
func (r *rack) cutPower(stopLoad func(), unsyncedPercent int) {
	r.power.Lock()
	time.Sleep(100 * time.Millisecond)
	stopLoad()
	views := make([][]byte, len(r.dirs))
	for i, disk := range r.disks {
		r.disks[i] = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))})
		views[i], _ = os.ReadFile(filepath.Join(r.dirs[i], "view"))
	}
	r.power.Unlock()
	r.stop()

	// The rest of a directory is on the real disk, where the node also looks for its parts.
	for i, dir := range r.dirs {
		marker.Remove("", dir) // A machine's memory goes with its power.
		must(r.t, os.WriteFile(filepath.Join(dir, "view"), views[i], 0o600))
		must(r.t, os.MkdirAll(filepath.Join(dir, "log", "elsewhere"), 0o700))
		must(r.t, os.MkdirAll(filepath.Join(dir, "data", "elsewhere"), 0o700))
	}
	r.start()
}

func TestLosingUnsyncedDataLosesNoAcknowledgedWrite(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			r := newRack(t, nodes)
			l := newLedger(t, r.addresses, 1000)
			for round := range 6 {
				stopLoad := l.load(0)
				l.write(20 + rand.IntN(100))
				r.cutPower(stopLoad, round%2*50)
				l.verify()
			}
		})
	}
}

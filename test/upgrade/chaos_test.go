package upgrade

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/chaos"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/workload"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// The checker gets the whole history of chaos's load, with its random tables, from before the upgrade until after it.
func TestEveryPromiseHoldsThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	forEachRelease(t, checkPromisesThroughAnUpgrade)
}

func checkPromisesThroughAnUpgrade(t *testing.T, format uint32) {
	const eachStage = 3 * time.Second
	link, newProgram := filepath.Join(t.TempDir(), "ledgerline"), localtest.PlainBinary(t)
	must(t, os.Symlink(oldRelease(t, format).program, link))
	cfg := chaos.Config{
		Workload: workload.Config{Seed: 1, Shards: 12, Clients: 32, Rate: 100, Upgrading: true},
		Nodes:    3, Dir: t.TempDir(), Binary: link, Out: t.Output(),
	}
	must(t, chaos.Script(t.Context(), cfg, func(lab *chaos.Lab) (err error) {
		load, stop := context.WithCancel(t.Context())
		loaded := make(chan error, 1)
		go func() { loaded <- lab.Run(load) }()
		defer func() {
			stop()
			err = errors.Join(err, <-loaded)
			lab.Resolve()
		}()
		must(t, errors.Join(os.Remove(link), os.Symlink(newProgram, link)))
		upgrade := func(node int) {
			lab.Cluster.Terminate(node)
			must(t, lab.Cluster.Restart(node))
		}
		for node := range cfg.Nodes - 1 {
			workload.Sleep(load, eachStage)
			upgrade(node)
		}
		workload.Sleep(load, eachStage)
		rise := func() {
			upgrade(cfg.Nodes - 1)
			awaitFormat(t, connect(t, lab.Cluster), version.Known.Newest)
			workload.Sleep(load, eachStage) // The other nodes hear of it from the catalog.
		}
		if version.Lacks(format, version.OnePathSyntax) {
			lab.NoteRise(rise)
		} else {
			rise() // Paths are read in one way throughout.
		}
		workload.Sleep(load, eachStage)
		return nil
	}))
}

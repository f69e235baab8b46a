package process

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

func TestARollGoesZoneByZoneAndStopsBeforeItWouldStallAShard(t *testing.T) {
	t.Parallel()
	cluster, orders := localtest.Start(t, local.Config{Nodes: 6, Zones: 3}), t.TempDir()
	c := connect(t, cluster)
	fill(t, c, "orders", 12)

	// The line leaves a file, and waits until its node has been restarted.
	line := fmt.Sprintf(`cd %q; touch "$NODE"; while [ -e "$NODE" ]; do sleep 0.05; done`, orders)
	var helpers sync.WaitGroup
	done := make(chan struct{})
	repeat := func(step func()) {
		helpers.Go(func() {
			for {
				select {
				case <-done:
					return
				case <-time.After(20 * time.Millisecond):
					step()
				}
			}
		})
	}
	for i, n := range cluster.Nodes() {
		repeat(func() {
			if _, err := os.Stat(filepath.Join(orders, n.Name)); err == nil {
				cluster.PowerOff(i)
				if err := errors.Join(cluster.Restart(i), os.Remove(filepath.Join(orders, n.Name))); err != nil {
					t.Error(err)
				}
			}
		})
	}
	written := 0
	repeat(func() {
		if _, err := c.Table("orders").Put(t.Context(), row{ID: 100 + written}); err != nil {
			t.Errorf("a write fails during the roll: %v", err)
		}
		written++
	})
	roll := func(args ...string) *command {
		return run(t, append([]string{localtest.Binary(t), "roll", "--addr", strings.Join(cluster.Addresses(), ",")}, args...)...)
	}
	said := roll(line).succeeds(t)
	close(done)
	helpers.Wait()
	if want := "Restarting n1, n4.\nRestarting n2, n5.\nRestarting n3, n6.\nDone.\n"; said != want {
		t.Errorf("the roll says:\n%s", said)
	}

	roll("true", "--wait", "10s").refuses(t, "node n1 has not restarted")
	roll("exit 3").refuses(t, "has failed")
	cluster.Kill(2)
	cluster.Kill(5)
	eventually(t, "the status to show the zone down", func() bool {
		status, err := c.Status(t.Context(), &api.StatusRequest{})
		return err == nil && status.CatalogUp && !status.Nodes[2].Up && !status.Nodes[5].Up
	})
	roll("exit 3", "--wait", "1s").refuses(t, "would have no majority without n1")
}

package process

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
)

// The node names only itself as a founder, so the members' calls are its only sign of the cluster.
func TestInitBeginsNoSecondClusterUnderANewName(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{})
	first := cluster.Nodes()[0]
	awaitHealth(t, connect(t, cluster), 3)
	wipe(t, cluster, 0)
	initAgain(t, first.Dir)
	argv := with(first, "--name", "renamed")
	argv[slices.Index(argv, "--peers")+1] = cluster.Addresses()[0]
	renamed := run(t, argv...)
	eventually(t, "the permission to lapse", func() bool {
		_, err := os.Stat(filepath.Join(first.Dir, "INIT"))
		return err != nil
	})
	if datadir.Joined(first.Dir) { // A node that begins a cluster records that before it uses the permission up.
		must(t, renamed.Process.Kill())
		_ = renamed.wait()
		t.Errorf("the node has begun a second cluster: %s", &renamed.output)
	}
}

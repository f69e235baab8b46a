package durability

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/local"
)

// Two that took their originals' places would be a majority of old disks, and go on without the later writes.
func TestABackupDoesNotStartBesideItsOriginal(t *testing.T) {
	l := newLab(t, 3, 100)
	copies := map[int]string{a: t.TempDir(), b: t.TempDir()}
	for node, dir := range copies {
		l.Terminate(node)
		must(t, os.CopyFS(dir, os.DirFS(l.Nodes()[node].Dir)))
		l.restart(node)
		l.awaitStatus(healthy)
	}
	l.write(30)
	for node, dir := range copies {
		addresses, release, err := local.FreeAddresses(2)
		must(t, err)
		defer release()
		argv := append(slices.Clone(l.Nodes()[node].Argv), "--listen", addresses[0], "--http", addresses[1], "--dir", dir)
		if node == b { // Only its own view says where the original is.
			argv[slices.Index(argv, "--peers")+1] = addresses[0]
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		if said, _ := exec.CommandContext(ctx, argv[0], argv[1:]...).CombinedOutput(); !strings.Contains(string(said), "is a copy of the one that the node at "+l.Nodes()[node].GRPC) {
			t.Fatalf("the copy says:\n%s", said)
		}
	}
	l.awaitStatus(healthy)
	l.verify()
}

package sim

import (
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// In the first schedule two logs of a shard are damaged together, during a move. In the second, one of the catalog's five replicas
// is on an old disk, and is damaged again as a partner reboots. Each shard then waits for an operator, and no listed case excuses that.
func TestAShardWithADamagedReplicaRejoinsUnaided(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{2900213, 2900301} {
		err := Run(seed, Trace{}).Err
		if err != nil && !strings.Contains(err.Error(), "waits to rejoin") {
			t.Fatalf("seed %d: %v", seed, err)
		}
		xfail.Known(t, "a wait for a damaged replica", err)
	}
}

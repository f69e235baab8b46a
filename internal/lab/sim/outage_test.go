package sim

import (
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// An index shard is down, and a base shard's leader hands over while it waits out that shard's lease. The next leader
// waits for a whole lease again. A change to the store can shift this seed; others like it end in 07.
func TestAWriteWaitsForOneLeaseThoughItsShardIsHandedOver(t *testing.T) {
	t.Parallel()
	err := Run(2730607, Trace{}).Err
	if err != nil && !strings.Contains(err.Error(), "held up again") {
		t.Fatal(err)
	}
	xfail.Known(t, "a write waits for the leases of two leaders", err)
}

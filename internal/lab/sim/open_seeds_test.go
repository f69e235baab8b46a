package sim

import (
	"testing"

	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// Any change to the product may shift a schedule. So if one of these passes, its bug is not thereby mended:
// journal/bugs/bug-two-last-seeds.md names the commit at which to trace it.
func TestSchedulesThatAreKnownToFail(t *testing.T) {
	t.Parallel()
	xfail.Known(t, "an entry is removed unmarked under a lease", Run(6101201, Trace{}).Err)
	xfail.Known(t, "an index shard keeps an intent after an outage", Run(6101107, Trace{}).Err)
}

package sim

import (
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// No directed test stages this yet. So a change that shifts the schedules can hide it without mending it.
func TestAHandOverDuringAMoveIsNotIgnored(t *testing.T) {
	t.Parallel()
	broken := Run(13015750, Trace{}).Err
	if broken != nil && !strings.Contains(broken.Error(), "ignores a hand-over") {
		t.Fatal(broken)
	}
	xfail.Known(t, "a replica can ignore a hand-over during a move", broken)
}

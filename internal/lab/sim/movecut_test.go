package sim

import (
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// Two shards have just moved a replica when all their machines lose power, and one comes back on a copy from moments before.
// No directed test stages that yet. So a change that shifts the schedules can hide it without mending it.
func TestShardsRejoinAfterAPowerCutAndARestoreJustAfterAMove(t *testing.T) {
	t.Parallel()
	broken := Run(13011845, Trace{}).Err
	if broken != nil && !strings.Contains(broken.Error(), "waits to rejoin") {
		t.Fatal(broken)
	}
	xfail.Known(t, "replicas wait for each other after a power cut and a restore just after a move", broken)
}

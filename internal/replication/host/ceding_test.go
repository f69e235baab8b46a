package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// The node has ceded just enough to stop ceding, and is never at ease with what it has kept.
func TestANodeThatStaysSlowWantsNoLeadershipsBack(t *testing.T) {
	const cededAt = time.Second
	var wants error
	for now := cededAt; now < time.Hour && wants == nil; now += time.Second {
		if uneasy := (ease{uneasyAt: now}); !uneasy.staysCeded(cededAt, now) {
			wants = fmt.Errorf("it wants them all after %v", now-cededAt)
			if now < longestCeded {
				t.Fatal(wants)
			}
		}
	}
	xfail.Known(t, "a slow node gets back all its shards after five minutes", wants)
}

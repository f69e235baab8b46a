package snapshot

import (
	"errors"
	"testing"

	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

func TestCopiesToOneFollowerLeaveRoomForAnothers(t *testing.T) {
	p := newPair(t, 1)
	site := p.sender.site
	for range maxTransfers { // Each is another shard's.
		NewSender(site, p, false).Begin(follower, p.state.Snapshot(), 1, 1)
	}
	var waits error
	if site.Busy() {
		waits = errors.New("the lane begins no copy for anyone else")
	}
	xfail.Known(t, "copies to a slow node hold up a lane's other copies", waits)
}

package snapshot

import (
	"fmt"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

func TestCopiesToOneFollowerLeaveRoomForAnothers(t *testing.T) {
	p := newPair(t, 1)
	site := p.sender.site
	var senders []*Sender // Each is another shard's.
	for node, want := range []int{2, 1, 1, 0} {
		begun := 0
		for ; !site.BusyFor(api.NodeID(node)); begun++ {
			sender := NewSender(site, p, false)
			sender.Begin(follower, api.NodeID(node), p.state.Snapshot(), 1, 1)
			senders = append(senders, sender)
		}
		if begun != want {
			t.Fatalf("node %d gets %d copies at once, not %d", node, begun, want)
		}
	}
	if senders[2].Close(); !site.BusyFor(0) || site.BusyFor(1) {
		t.Error("the place of a copy that has ended goes to the slow node")
	}
}

// The copies to the first three nodes stay under way, as they do to very slow ones.
func TestCopiesToThreeSlowNodesLeaveRoomForAFourth(t *testing.T) {
	const slowNodes = 3
	p := newPair(t, 1)
	site := p.sender.site
	for node := range api.NodeID(slowNodes) {
		for !site.BusyFor(node) {
			NewSender(site, p, false).Begin(follower, node, p.state.Snapshot(), 1, 1)
		}
	}
	var waits error
	if site.BusyFor(slowNodes) {
		waits = fmt.Errorf("the fourth node's copy waits for one of %d others", len(site.transfers))
	}
	xfail.Known(t, "copies to three very slow nodes hold up all others", waits)
}

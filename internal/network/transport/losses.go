package transport

import "github.com/ledgerline/ledgerline/internal/network/poller"

const (
	// So many links are enough to tell how a node's network is.
	maxLinksCounted = 32
	minSegments     = 100
)

// Retransmissions returns the share of the segments sent to peers since the last call that TCP sent again, in millionths
// and at least 1. It is 0 if too few were sent to tell. The worst link is left out, since that may be the peer's doing.
// Only one goroutine may call it.
func (t *Transport) Retransmissions() int64 {
	var all, worst poller.Segments
	links := 0
	for _, p := range t.peers.Range {
		c := p.(*peer).current.Load()
		if c == nil {
			continue
		}
		now := c.Segments()
		since := poller.Segments{Sent: now.Sent - c.counted.Sent, Resent: now.Resent - c.counted.Resent}
		c.counted = now
		if now.Sent == 0 {
			continue // It has been closed.
		}
		all.Sent, all.Resent = all.Sent+since.Sent, all.Resent+since.Resent
		if since.Resent > worst.Resent {
			worst = since
		}
		links++
		if links == maxLinksCounted {
			break
		}
	}
	sent, resent := int64(all.Sent-worst.Sent), int64(all.Resent-worst.Resent)
	if sent < minSegments {
		return 0
	}
	return max(1e6*resent/sent, 1)
}

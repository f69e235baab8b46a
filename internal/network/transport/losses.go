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
		since, open := p.(*peer).countSegments()
		if !open {
			continue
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

// countSegments returns what all links to the peer have sent since the last call, and whether any is open.
func (p *peer) countSegments() (since poller.Segments, open bool) {
	count := func(c *connection) {
		if now := c.Segments(); now.Sent != 0 { // Otherwise it has been closed.
			since.Sent += now.Sent - c.counted.Sent
			since.Resent += now.Resent - c.counted.Resent
			c.counted, open = now, true
		}
	}
	if c := p.current.Load(); c != nil {
		count(c)
	}
	for link := range p.eachSide {
		count(link.connection)
	}
	return since, open
}

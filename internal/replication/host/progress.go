package host

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/drain"
)

// A node is well only while its disk, its lanes and its links all get through their work. The control lane looks at each tick.

// Writes ask about the links for so long after one has had a wait.
const linksWatchedFor = 10 * time.Second

func (c *control) noteProgress() {
	h, now := c.host, c.Now()
	c.monitor.NoteReads(h.cfg.ReadsReturn(), now)
	c.monitor.NoteEngineWrites(h.cfg.WritesReturn(), h.cfg.Behind() >= 1, now)
	c.monitor.NoteLanes(!slices.ContainsFunc(h.workers, (*worker).stalled), now)
	full := false
	for node := range c.monitor.Peers {
		if h.cfg.LinkWait(node) > 0 {
			c.watchLinksUntil = now + linksWatchedFor
			peer := c.Peer(node)
			full = full || h.cfg.LinkWait(node) > drain.LargeWriteWait && !peer.Down && !peer.Sick
		}
	}
	h.linksAreFull.Store(full)
	h.linksWereFull.Store(now < c.watchLinksUntil)
}

// excuseArrivals forgives the peers whose heartbeats wait behind their large frames.
func (c *control) excuseArrivals() {
	for node := range c.monitor.Peers {
		if c.host.cfg.Arriving(node) {
			c.monitor.Excuse(node, c.Now())
		}
	}
}

// WatchLanes returns a function that reports whether some lane has had no tick since its last call. Any one goroutine may call that.
// The clock would not do: just after a pause of the whole process, every lane's last tick is old.
func (h *Host) WatchLanes() (stalled func() bool) {
	seen := make([]int64, len(h.workers))
	return func() (stalled bool) {
		for i, w := range h.workers {
			at := w.tickedAt.Load()
			stalled, seen[i] = stalled || at == seen[i], at
		}
		return stalled
	}
}

func (w *worker) stalled() bool {
	return w.host.cfg.Clock.Now()-time.Duration(w.tickedAt.Load()) > hangsAfter
}

func (h *Host) linkWait(node api.NodeID) time.Duration {
	if node == h.cfg.Node || node == 0 {
		return 0
	}
	return h.cfg.LinkWait(node)
}

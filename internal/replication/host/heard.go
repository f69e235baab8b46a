package host

import (
	"maps"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// lastHeard keeps when each peer's latest heartbeat came. A give-up's probes see only instants, whereas a node sends
// heartbeats to all its partners from its start on, and so before it can take a write. It is safe for concurrent use.
type lastHeard struct {
	mu sync.Mutex
	at map[api.NodeID]time.Duration
}

func (h *Host) noteHeard(node api.NodeID) {
	l := &h.lastHeard
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.at == nil {
		l.at = map[api.NodeID]time.Duration{}
	}
	if _, known := l.at[node]; !known {
		maps.DeleteFunc(l.at, func(other api.NodeID, _ time.Duration) bool { return h.View().Node(other) == nil })
	}
	l.at[node] = h.cfg.Clock.Now()
}

// HeardWithin reports whether a heartbeat of a node has come within some time.
func (h *Host) HeardWithin(node api.NodeID, d time.Duration) bool {
	l := &h.lastHeard
	l.mu.Lock()
	defer l.mu.Unlock()
	at, heard := l.at[node]
	return heard && h.cfg.Clock.Now()-at < d
}

package bulk

import (
	"context"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// LagMeter is a Cluster that notes how far its scans are behind the cluster that takes the writes.
type LagMeter struct {
	Cluster

	mu    sync.Mutex
	lagMs uint32
}

// Scan implements Cluster.
func (m *LagMeter) Scan(ctx context.Context, req *api.ScanRequest) (*api.ScanReply, error) {
	page, err := m.Cluster.Scan(ctx, req)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.lagMs = max(m.lagMs, page.GetLagMs())
	return page, err
}

// Lag returns the greatest of any page so far. It is 0 on a cluster that takes the writes itself.
func (m *LagMeter) Lag() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Duration(m.lagMs) * time.Millisecond
}

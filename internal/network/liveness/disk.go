package liveness

import "time"

// Others lead better than a node that cannot sync. So a node tries its disk now and then,
// and sends no heartbeats while a try is stuck.

const (
	probeInterval = time.Second
	stuckAfter    = 3 * time.Second
)

type disk struct {
	probing  bool
	probedAt time.Duration
}

func (d *disk) stuck(now time.Duration) bool { return d.probing && now-d.probedAt > stuckAfter }

func (m *Monitor) probeDisk(now time.Duration) {
	d := &m.disk
	if d.probing || now-d.probedAt < probeInterval {
		return
	}
	d.probing, d.probedAt = true, now
	m.events.Sync(func() { d.probing = false })
}

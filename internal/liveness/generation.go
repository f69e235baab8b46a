package liveness

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// A node raises its disk's generation once in each Interval: it syncs the new
// number, and only then announces it. So a node that cannot sync falls silent,
// and a peer that heard a higher number from an earlier run proves the disk old.
// Nothing here can prove a disk current: that is the restart gate's work.

// A node whose sync takes this long stops beating.
const stuckAfter = 3 * time.Second

type disk struct {
	found, synced uint64
	raising       bool
	raisedAt      time.Duration
	old           bool
}

func (d *disk) stuck(now time.Duration) bool { return d.raising && now-d.raisedAt > stuckAfter }

func (m *Monitor) raiseGeneration(now time.Duration) {
	d := &m.disk
	if d.raising {
		return
	}
	d.raising, d.raisedAt = true, now
	m.events.Save(&wire.NodeMeta{Generation: d.synced + 1}, func() {
		d.synced++
		d.raising = false
	})
}

func (m *Monitor) compareGenerations(p *watched, beat *wire.Beat) {
	p.generation = beat.Generation
	if d := &m.disk; !d.old && beat.HeardRun == m.run && beat.EarlierGeneration > d.found {
		d.old = true
		m.events.DiskIsOld()
	}
}

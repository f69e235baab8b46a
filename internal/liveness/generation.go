package liveness

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// A node raises its disk's generation once in each Interval in which it wrote: it syncs the
// new number, and only then announces it. So a node that cannot sync falls silent,
// and a peer that heard a higher number from an earlier run proves the disk old.
// Nothing here can prove a disk current: that is the restart gate's work.

const (
	// A node whose sync takes this long stops beating.
	stuckAfter = 3 * time.Second
	// A disk that has taken nothing else has no new state to tell of, and is only tried this often.
	idleInterval = time.Second
)

type disk struct {
	found, synced uint64
	raising       bool
	raisedAt      time.Duration
	ownSync       uint64 // the count of syncs after the last raise, if there were no others
	old           bool
}

func (d *disk) stuck(now time.Duration) bool { return d.raising && now-d.raisedAt > stuckAfter }

func (m *Monitor) raiseGeneration(now time.Duration) {
	d, syncs := &m.disk, m.events.Syncs()
	if d.raising || now-d.raisedAt < Interval*3/4 || d.synced > d.found && syncs == d.ownSync && now-d.raisedAt < idleInterval {
		return
	}
	d.raising, d.raisedAt, d.ownSync = true, now, syncs+1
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

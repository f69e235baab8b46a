package liveness

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// An old copy of a disk looks valid, so only others can tell it from the real
// one. The first choice is to ask a shard's other voters (see package replica).
// When one of them is away, a witness stands in:
//
//   - A node raises its generation once in each Interval: it syncs the new
//     number, then announces it, and only then raises it again.
//   - A peer remembers the last generation that it heard of each run. It forgets
//     if it is itself paused or restarted, since it may then have missed some.
//   - After a start, the disk is vouched for if some peer heard the disk's run up
//     to the disk's generation, or the one before, and no peer heard further.
//   - A peer to which a second node fell silent along with this one, or since,
//     does not vouch. It may be the one that was cut off, while those two went on.
//
// The window that this leaves: a copy made in the last two Intervals in which
// any reachable witness heard the node. It does harm only if the shard's other
// up-to-date replica is away at the same time, and that witness saw no sign of a cut.

const (
	// A longer pause is a break in a witness's run: it may have hidden generations.
	breakAfter = 2 * Interval
	// What queued up during a break is taken to have arrived after this long.
	distrustFor = 5 * Interval
	// Objections are awaited for this long after the first witness has vouched.
	objectionWait = 5 * Interval
	// A node whose sync takes this long stops beating.
	stuckAfter = 3 * time.Second
)

// disk is this node's own side.
type disk struct {
	found     *wire.NodeMeta
	synced    uint64
	announced bool
	raising   bool
	raisedAt  time.Duration

	vouchedAt time.Duration // 0 until a witness has vouched
	decided   bool
	// Beats that were queued during a break prove nothing about their sender's present.
	trustFrom time.Duration
}

func (d *disk) stuck(now time.Duration) bool { return d.raising && now-d.raisedAt > stuckAfter }

// testimony is what this node can say of a peer.
type testimony struct{ current, previous sighting }

type sighting struct {
	run, generation uint64
	unsure          bool
}

func (m *Monitor) raiseGeneration(now time.Duration) {
	d := &m.disk
	if d.raising || !d.announced {
		return
	}
	d.raising, d.raisedAt = true, now
	m.events.Save(&wire.NodeMeta{Run: m.run, Generation: d.synced + 1}, func() {
		d.synced++
		d.raising, d.announced = false, false
	})
}

// CompareClocks must be called before Tick and Heard. It notices a pause that
// they cannot: the monotonic clock stops while a machine is suspended.
func (m *Monitor) CompareClocks(now time.Duration, wall time.Time) {
	started := wall.Add(-now)
	if gap := started.Sub(m.started); gap > breakAfter && !m.started.IsZero() {
		m.broken(gap, now)
	}
	m.started = started
}

// broken forgets what a pause may have outdated. A peer that was down before it
// cannot have been vouched for, and gone again, in less than objectionWait.
func (m *Monitor) broken(gap, now time.Duration) {
	m.disk.trustFrom = now + distrustFor
	for _, p := range m.peers {
		if !p.Down || p.Since > m.lastTick || gap > objectionWait {
			p.testimony = testimony{}
		}
	}
}

func (m *Monitor) witness(p *watched, beat *wire.Beat, now time.Duration) {
	d := &m.disk
	if now >= d.trustFrom && now-m.lastTick <= breakAfter {
		if beat.Run != p.current.run {
			p.previous, p.current = p.current, sighting{run: beat.Run}
			p.previous.unsure = m.lostAnotherSince(p)
		}
		p.current.generation = max(p.current.generation, beat.Generation)
	}
	if d.decided || beat.HeardRun != m.run || beat.WitnessedRun == 0 {
		return
	}
	switch heard := beat.WitnessedGeneration; {
	case heard > d.found.Generation:
		d.decided = true
		m.events.Objected()
	case beat.WitnessedRun != d.found.Run:
		// This witness missed the disk's run, or the disk missed the witness's.
		d.decided = heard == d.found.Generation
	case d.found.Generation-heard <= 1 && d.vouchedAt == 0 && !beat.Unsure:
		d.vouchedAt = now
	}
}

// lostAnotherSince reports whether a peer that had been heard fell silent as p went down, or later.
func (m *Monitor) lostAnotherSince(p *watched) bool {
	return slices.ContainsFunc(m.peers, func(other *watched) bool {
		return other != p && other.run != 0 && other.togetherUntil != 0 && other.togetherUntil >= p.downAt
	})
}

func (m *Monitor) weighTestimony(now time.Duration) {
	if d := &m.disk; !d.decided && d.vouchedAt != 0 && now-d.vouchedAt >= objectionWait {
		d.decided = true
		m.events.Vouched(d.found.Run)
	}
}

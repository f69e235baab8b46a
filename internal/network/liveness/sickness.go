package liveness

import (
	"math/bits"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// A node that is slow is worse than one that is dead, since nothing takes its shards away. So each node
// times its round trips and its syncs, and tells its peers. One that finds itself far slower than they are
// calls itself sick: it hands over all that it leads, and is passed over in elections. It stays a follower,
// where it holds nobody up.
//
// The node judges itself, since only it can see that all its links are slow. Its peers each see one slow link.
// journal/sick-nodes.md has the numbers.

const (
	// Times are averaged over a window, and a node is slow if so many of the last eight windows were.
	// One pause, however long, spoils only one or two.
	window      = 200 * time.Millisecond
	slowWindows = 4

	// A node's usual time is its mean over so many windows, or its latest if that is more. So a disk that is
	// erratic has a long one, and a slowness that comes to all at once is usual at once.
	usualWindows = 50

	// A window is slow if a time is so many times what is usual for the median peer, and more by a margin.
	// So a slowness that all share is none, and nor is a difference that no client would notice.
	slowFactor      = 4
	roundTripMargin = 3 * time.Millisecond
	syncMargin      = 10 * time.Millisecond

	// A node stays sick for a while after it was last slow. That doubles with each relapse, since
	// it may be the work of leading that slows it, and is forgiven after ten times as long.
	firstRest, maxRest = 3 * time.Second, 10 * time.Minute
	forgivenAfterRests = 10

	distrustClockFor = 10 * time.Second
)

// times are a round trip and a sync. Zero is unknown.
type times struct{ roundTrip, sync time.Duration }

// usual follows one of a node's times from window to window. It starts afresh after a window in which that was unknown.
type usual struct {
	latest, mean time.Duration
	windows      int
}

func (u *usual) add(latest time.Duration) {
	if latest == 0 {
		*u = usual{}
		return
	}
	u.latest, u.windows = latest, min(u.windows+1, usualWindows)
	u.mean += (latest - u.mean) / time.Duration(u.windows)
}

func (u *usual) microseconds() uint32 { return uint32(max(u.latest, u.mean).Microseconds()) }

// sickness is a node's judgement of itself.
type sickness struct {
	usualTrip, usualSync usual
	windowAt             time.Duration
	// history has a bit for each of the last eight windows, which is set if that was slow.
	history    uint8
	slow       bool
	sick       bool
	rest       time.Duration
	lastSlowAt time.Duration
}

// timing is what is kept for one peer.
type timing struct {
	// theirs and slow are what it last said of itself.
	theirs times
	slow   bool
	// sentAt is when it sent its last heartbeat, by its own clock, and cameAt when that came, by ours.
	sentAt, cameAt time.Duration
	untimedUntil   time.Duration
	// Whether it has been heard in this window, and the round trips that were timed.
	heard bool
	total time.Duration
	count int
}

// Sick reports whether this node should lead nothing.
func (m *Monitor) Sick() bool { return m.sickness.sick }

// stamp lets the peer time a round trip: from its last heartbeat to this one, less the time between them here.
func (m *Monitor) stamp(heartbeat *wire.PeerHeartbeat, t *timing, now time.Duration) {
	s := &m.sickness
	heartbeat.Sick, heartbeat.Slow = s.sick, s.slow
	heartbeat.RoundTripUs, heartbeat.SyncUs = s.usualTrip.microseconds(), s.usualSync.microseconds()
	heartbeat.SentUs = uint64(now.Microseconds())
	if t.sentAt != 0 && now >= t.untimedUntil {
		heartbeat.EchoUs = uint64((t.sentAt + now - t.cameAt).Microseconds())
	}
}

func (t *timing) hear(heartbeat *wire.PeerHeartbeat, now time.Duration) {
	t.theirs = times{time.Duration(heartbeat.RoundTripUs) * time.Microsecond, time.Duration(heartbeat.SyncUs) * time.Microsecond}
	t.slow = heartbeat.Slow
	t.sentAt, t.cameAt = time.Duration(heartbeat.SentUs)*time.Microsecond, now
	t.heard = true
	switch trip := now - time.Duration(heartbeat.EchoUs)*time.Microsecond; {
	case heartbeat.EchoUs == 0:
	case trip < 0:
		// The peer's clock gains on this one, so every trip would look long to it. (Or this is an echo of an earlier run.)
		t.untimedUntil = now + distrustClockFor
	case now >= t.untimedUntil:
		t.total += min(trip, window)
		t.count++
	}
}

// judgeSelf ends a window, if one is over.
func (m *Monitor) judgeSelf(now time.Duration) {
	s := &m.sickness
	if now-s.windowAt < window {
		return
	}
	s.windowAt = now
	var ownTrips, theirTrips, theirSyncs []time.Duration
	mayAct := true
	for _, p := range m.peers {
		if p.count > 0 {
			ownTrips = append(ownTrips, p.total/time.Duration(p.count))
		} else if !p.heard && !p.Down {
			ownTrips = append(ownTrips, window) // It has been held up for at least that long.
		}
		if p.heard {
			theirTrips, theirSyncs = append(theirTrips, p.theirs.roundTrip), append(theirSyncs, p.theirs.sync)
			// Peers are in other zones, so this keeps to one zone. Of two that began together, the lower id goes on.
			if p.slow && (!s.slow || p.node < m.self) {
				mayAct = false
			}
		}
		p.heard, p.total, p.count = false, 0, 0
	}
	own := times{lowerMedian(ownTrips), min(m.disk.syncTime(now), window)}
	s.usualTrip.add(own.roundTrip)
	s.usualSync.add(own.sync)

	// With one peer there is no telling whose fault a slow link is, and both say the same.
	slowWindow := farAbove(own.roundTrip, lowerMedian(theirTrips), roundTripMargin) || farAbove(own.sync, lowerMedian(theirSyncs), syncMargin)
	s.note(slowWindow, mayAct, now)
}

func (s *sickness) note(slowWindow, mayAct bool, now time.Duration) {
	s.history <<= 1
	if slowWindow {
		s.history |= 1
	}
	s.slow = mayAct && bits.OnesCount8(s.history) >= slowWindows
	if !s.slow {
		s.sick = s.sick && now-s.lastSlowAt < s.rest
		return
	}
	if !s.sick {
		if now-s.lastSlowAt > forgivenAfterRests*s.rest {
			s.rest = 0
		}
		s.rest = min(max(2*s.rest, firstRest), maxRest)
	}
	s.sick, s.lastSlowAt = true, now
}

func farAbove(own, usual, margin time.Duration) bool {
	return usual > 0 && own > slowFactor*usual+margin
}

// lowerMedian keeps one sick peer of two from counting against this node. It leaves out unknown times, and is 0 if all are.
func lowerMedian(all []time.Duration) time.Duration {
	all = slices.DeleteFunc(all, func(d time.Duration) bool { return d == 0 })
	if len(all) == 0 {
		return 0
	}
	slices.Sort(all)
	return all[(len(all)-1)/2]
}

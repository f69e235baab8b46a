package leadership

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
)

const (
	// A lane with less load than this is not late for its sake, and would make no other lane late.
	busyLoad = 100
	// The busiest shard would lose most by a hand-over, and might be too much for any lane. So it goes only from this delay on,
	// unless the cause is plainly the host.
	farTooLate = 25 * time.Millisecond
	// A late lane gives only to one whose delay is less by this factor. So a delay that all share moves nothing.
	lessLateBy = 3
	// A shard returns to its preferred leader unless that is later by this factor. On a noisy host any lane is often the latest.
	laterBy = 2

	// A node that has just returned is busy applying its logs. It gets no leadership that could stay where it is for the first
	// of these times. Then its busy shards come in so many steps, since the lanes that have them know nothing of each other.
	settleTime, returnStep, returnSteps = 2 * time.Second, 700 * time.Millisecond, 11
	// Nothing tells how much a lane can lead until it does. So another gives it load no faster than would give all of its own in
	// the first of these times, or in the second if it is late itself. One with less than leastPacedLoad goes as if it had that.
	returnTime, reliefTime = 10 * time.Second, 3 * time.Second
	leastPacedLoad         = 1000
	// It takes this long to see what a hand-over has gained.
	longestPause = 1500 * time.Millisecond
	// A new leader starts with cold caches, so shards without load are paced too: so many a second, or as many as the lane has.
	leastMovesPerSecond = 40
)

// Shard is what a leader knows of its own.
type Shard struct {
	ID   api.ShardID
	Load Load
	// Leave, if MustLeave is set, is why this replica cannot go on leading.
	Leave     cause.LeaderChange
	MustLeave bool
	// Sick says that it should leave for its node's sickness.
	Sick bool
	// Pinned says that it should otherwise stay for now.
	Pinned bool
	// Waited is kept by the caller for the length of its term, and begins at 0.
	Waited *time.Duration
	// Voters are the others that could take over now, in Order.
	Voters []Voter
}

// Voter is a replica that could lead.
type Voter struct {
	*api.Member
	Room
	Preferred bool
	// ReadyFor is how long its node has been up and ready to lead.
	ReadyFor time.Duration
}

// Lane decides for the leaders of one lane. The zero Lane is ready for use.
type Lane struct {
	capacity
	signs Signs
	// No leader that could stay moves before this.
	nextMoveAt time.Duration
	// given has the load that nodes with a limit have lately been given, and that their Room may not show yet.
	given map[api.NodeID]Load
}

// Tick must be called every shard.TickInterval.
func (l *Lane) Tick(s Signs, now time.Duration) {
	l.measure(s, now)
	if s.Sick && !l.signs.Sick && s.Load > 0 {
		// The load may or may not be the cause. If it is not, the limit has usually ended before the sickness has.
		l.lower(s.Load, s.Load/2, now)
	}
	l.signs = s
	for node, load := range l.given {
		l.given[node] = Load(float64(load) * (1 - float64(shard.TickInterval)/float64(meterTime)))
		if l.given[node] == 0 {
			delete(l.given, node)
		}
	}
}

// PeerLost ends the lane's limit, or the third node of its copyset would be left with nearly all the work.
func (l *Lane) PeerLost(now time.Duration) { l.lift(now) }

// Room returns what to tell the peers.
func (l *Lane) Room() Room { return l.room(l.signs) }

// Late reports whether the lane would give some load away.
func (l *Lane) Late() bool {
	s, late := l.signs, lateDelay
	if s.Robbed { // Any delay is then the beginning of more.
		late = noDelay
	}
	return s.Load >= busyLoad && l.usualDelay >= late && (s.Refusing || s.Delay >= noDelay)
}

// Choose returns the voter to which a leader must now hand over, or nil. It is called once a tick for each.
func (l *Lane) Choose(s Shard, now time.Duration) (*api.Member, cause.LeaderChange) {
	mayMove := now >= l.nextMoveAt
	anyReady := s.Sick && slices.ContainsFunc(s.Voters, func(v Voter) bool { return v.ReadyFor > 0 && l.fits(s.Load, v) })
	for _, v := range s.Voters {
		switch {
		case s.MustLeave:
			return v.Member, s.Leave
		case !l.fits(s.Load, v), anyReady && v.ReadyFor == 0:
		case s.Sick:
			l.give(s.Load, v)
			l.prolong(now)
			return v.Member, cause.HandOverSick
		case s.Pinned || v.ReadyFor < settleTime:
		case mayMove && l.relievedBy(s.Load, v):
			l.pause(s.Load, reliefTime, l.signs.pace(), now)
			l.lower(l.signs.Load, l.signs.Load-min(s.Load, l.signs.Load), now)
			l.give(s.Load, v)
			return v.Member, cause.HandOverLaneBusy
		case v.Preferred:
			if due := l.awaitReturn(s, v); due && mayMove {
				l.pause(s.Load, returnTime, 1, now)
				l.give(s.Load, v)
				return v.Member, cause.HandOverPreferred
			}
		}
	}
	return nil, 0
}

func (l *Lane) fits(load Load, v Voter) bool {
	return v.Load == Unlimited || load <= v.Load-min(l.given[v.Node], v.Load)
}

// awaitReturn counts a tick in which a shard could go to its preferred leader, and reports whether its turn has come.
func (l *Lane) awaitReturn(s Shard, v Voter) bool {
	if s.Load > 0 && l.signs.Load >= busyLoad && v.Delay > laterBy*l.expectedDelay() {
		return false
	}
	*s.Waited += shard.TickInterval
	return s.Load < busyLoad || *s.Waited > time.Duration(s.ID%returnSteps)*returnStep
}

func (l *Lane) relievedBy(load Load, v Voter) bool {
	const leastOneIn = 100 // To hand over a shard with less of the lane's load would relieve nobody.
	s := l.signs
	isLast := s.Load-min(load, s.Load) < busyLoad
	mayGo := load*leastOneIn >= s.Load && (load < s.Busiest || s.Robbed || isLast && l.usualDelay >= farTooLate)
	return l.Late() && mayGo && v.Delay*lessLateBy <= l.usualDelay
}

func (l *Lane) give(load Load, v Voter) {
	if v.Load == Unlimited || load == 0 {
		return
	}
	if l.given == nil {
		l.given = map[api.NodeID]Load{}
	}
	l.given[v.Node] += load
}

// pause lets several light shards go in one tick.
func (l *Lane) pause(load Load, forAll, pace, now time.Duration) {
	byLoad := forAll * time.Duration(load) / time.Duration(max(l.signs.Load, leastPacedLoad))
	byCount := time.Second / time.Duration(max(l.signs.Replicas, leastMovesPerSecond))
	l.nextMoveAt = max(l.nextMoveAt, now-shard.TickInterval) + pace*min(max(byLoad, byCount), longestPause)
}

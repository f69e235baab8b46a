package replica

import (
	"github.com/ledgerline/ledgerline/internal/sys/ftrace"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
)

// After a node is lost, its index shards answer no page until all its base shards have leaders, and each source has granted
// a lease. That is a chain of six round trips, and each waits for a turn of two lanes that have just got half as much work again.
// Writes are most of that work, and over half of them wait for the same chain anyway. So a lane begins no write, and no
// piece of a build, until its own part of the failover is over. journal/recovery/failover-timeline.md has the measurements.

const (
	// Writes wait for no longer than this. A failover that takes longer waits for a disk, the network or a vote, and not for the lane.
	longestFailover = 80 * time.Millisecond
	failoverPoll    = time.Millisecond
)

// failover is a lane's part in one.
type failover struct {
	// orphans have lost their leaders with a node, and do not serve yet.
	orphans []*replica
	endsAt  time.Duration
}

// noteOrphan is told of a replica whose leader's node has just gone down.
func (s *Set) noteOrphan(r *replica) {
	f := &s.failover
	if !r.hasMajorityUp() || !ftrace.Is("l") {
		return
	}
	if f.orphans = append(f.orphans, r); len(f.orphans) == 1 {
		f.endsAt = s.Lane.Now() + longestFailover
		s.Lane.HoldWrites(true)
		s.Lane.After(failoverPoll, s.watchFailover)
	}
}

func (s *Set) watchFailover() {
	f := &s.failover
	if f.orphans = slices.DeleteFunc(f.orphans, (*replica).isSettled); len(f.orphans) > 0 && s.Lane.Now() < f.endsAt {
		s.Lane.After(failoverPoll, s.watchFailover)
		return
	}
	f.orphans = nil
	s.Lane.HoldWrites(false)
}

// isSettled reports whether a replica follows another, or leads and answers at once.
func (r *replica) isSettled() bool {
	if r.term == nil {
		return r.leader != 0 || r.closed
	}
	warmer, warms := r.term.leader.(shard.Warmer)
	return r.term.leader != nil && (!warms || !warmer.WarmsUp())
}

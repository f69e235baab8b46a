package replica

import (
	"cmp"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
)

// A node leads so many shards that each seldom has two writes to batch. But every entry on its own costs two
// frames, two acknowledgements and three syncs. So a busy node proposes for all its shards together, at fixed
// times, and they share those: this is group commit. A write then waits for half of the interval on average.
//
// The times are those of the wall clock. All lanes of a copyset's nodes then propose at the same moment, and a node
// syncs once for its own entries and its peers'. A wrong clock only loses that.
//
// A write that needs two commits in a row would wait twice, and the second time for most of an interval. So its
// commands are hurried: they are proposed at once, as long as they are few. journal/speed/commit-timing.md has the
// measurements.

// DefaultCommitInterval is how often a busy node proposes.
const DefaultCommitInterval = 2 * time.Millisecond

const (
	// A node is busy if an interval would hold this many commands. A lone client that waits for each write never makes it
	// so.
	busyCommands = 2
	// A lane hurries commands while it is asked to less than maxHurries times in an interval, on average over about
	// hurryTicks. Beyond that it hurries none, since hurrying only some would cost syncs and not shorten the longest waits.
	maxHurries, hurryTicks = 3, 8
)

// groupCommit is a lane's part in that.
type groupCommit struct {
	busy bool
	// group is the leaders whose commands wait for the timer, which is set while there are any.
	group []*term
	// counted is how many commands the node had applied, at countedAt.
	counted   uint64
	countedAt time.Duration
	// hurries counts the calls of Hurry, and loses a part at each tick.
	hurries int
}

func (s *Set) commitInterval() time.Duration { return cmp.Or(s.CommitInterval, DefaultCommitInterval) }

func (s *Set) tickGroupCommit() {
	now, commands := s.Lane.Now(), s.Counters.Commands.Load()
	s.busy = time.Duration(commands-s.counted)*s.commitInterval() >= busyCommands*(now-s.countedAt)
	s.counted, s.countedAt = commands, now
	s.hurries = s.hurries * (hurryTicks - 1) / hurryTicks
}

// joinGroup has a leader's commands proposed at the end of this turn, or with the node's next group.
func (s *Set) joinGroup(t *term) {
	switch {
	case t.inGroup:
	case !s.busy, t.hurried:
		t.r.touch()
	default:
		if interval := s.commitInterval(); len(s.group) == 0 {
			past := time.Duration(uint64(s.Lane.Wall().UnixNano()) % uint64(interval))
			s.Lane.After(interval-past, s.releaseGroup)
		}
		t.inGroup = true
		s.group = append(s.group, t)
	}
}

func (s *Set) releaseGroup() {
	for _, t := range s.group {
		t.inGroup = false
		t.r.touch()
	}
	clear(s.group)
	s.group = s.group[:0]
	s.Logs.ExpectOthers()
}

func (t *term) Hurry() {
	s := t.r.set
	if s.hurries++; time.Duration(s.hurries)*s.commitInterval() < maxHurries*hurryTicks*shard.TickInterval {
		t.inGroup, t.hurried = false, true
		t.r.touch()
	}
}

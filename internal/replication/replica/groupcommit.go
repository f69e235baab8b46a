package replica

import (
	"cmp"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"time"
)

// A node leads so many shards that each seldom has two writes to batch. But every entry on its own costs two
// frames, two acknowledgements and three syncs. So a busy node proposes for all its shards together, at fixed
// times, and they share those: this is group commit. A write then waits once, for half of the interval on average.
// journal/packets.md compares it with holding frames on the links.

// DefaultCommitInterval is how often a busy node proposes.
const DefaultCommitInterval = 2 * time.Millisecond

// A node is busy if an interval would hold this many commands. A lone client that waits for each write never makes it so.
const busyCommands = 2

// groupCommit is a lane's part in that.
type groupCommit struct {
	busy, hurry bool
	// group is the leaders whose commands wait for the timer, which is set while there are any.
	group []*term
	// counted is how many commands the node had applied, at countedAt.
	counted   uint64
	countedAt time.Duration
}

func (s *Set) commitInterval() time.Duration { return cmp.Or(s.CommitInterval, DefaultCommitInterval) }

func (s *Set) tickGroupCommit() {
	now, commands := s.Lane.Now(), s.Counters.Commands.Load()
	s.busy = time.Duration(commands-s.counted)*s.commitInterval() >= busyCommands*(now-s.countedAt)
	s.counted, s.countedAt = commands, now
}

// joinGroup has a leader's commands proposed at the end of this turn, or with the node's next group.
func (s *Set) joinGroup(t *term) {
	switch {
	case s.hurry:
		t.inGroup = false
		t.r.touch()
	case t.inGroup:
	case !s.busy:
		t.r.touch()
	default:
		if interval := s.commitInterval(); len(s.group) == 0 {
			s.Lane.After(interval-s.phase()%interval, s.releaseGroup) // All lanes go by one clock.
		}
		t.inGroup = true
		s.group = append(s.group, t)
	}
}

var knobAlign, knobHurry, knobFlight = raftlog.Knob("A"), raftlog.Knob("H"), raftlog.Knob("F")

func (s *Set) phase() time.Duration {
	if knobAlign > 0 {
		return time.Duration(s.Lane.Wall().UnixNano())
	}
	return s.Lane.Now()
}

func (s *Set) releaseGroup() {
	s.Logs.Late()
	for _, t := range s.group {
		t.inGroup = false
		t.r.touch()
	}
	clear(s.group)
	s.group = s.group[:0]
}

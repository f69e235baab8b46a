package replica

import (
	"cmp"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
)

// A node leads so many shards that each seldom has two writes to batch. But every entry on its own costs two
// frames, two acknowledgements and three syncs. So a busy node's lane proposes for all its shards together, and they
// share those: this is group commit.
//
// A lane proposes its next group as soon as its last one has been applied. So a write waits for half of a commit on
// average, and for nothing if none is under way.
//
// A group goes at the next fixed time at the latest, so a slow shard holds up nobody for longer. A lane proposes only
// then if it is loaded, or if its disks or its network make most commits take longer than the interval. The times are
// those of the wall clock. All lanes of a copyset's nodes then propose at the same moment, and a node syncs once for its
// own entries and its peers'. A wrong clock only loses that.
//
// A write that needs two commits in a row would wait twice, and the second time for most of an interval. So its
// commands are hurried: they are proposed at once, as long as they are few. journal/speed/commit-timing.md has the
// measurements.

// DefaultCommitInterval is the time between those fixed times.
const DefaultCommitInterval = 2 * time.Millisecond

const (
	// A node is busy if an interval would hold this many commands. A lone client that waits for each write never makes it
	// so.
	busyCommands = 2
	// A lane has time to spare while its loop works for less than this share of the time.
	spareLoad = 0.55
	// A lane hurries commands while it is asked to less than maxHurries times in an interval, on average over about
	// hurryTicks. Beyond that it hurries none, since hurrying only some would cost syncs and not shorten the longest waits.
	maxHurries, hurryTicks = 3, 8
)

// groupCommit is a lane's part in that.
type groupCommit struct {
	busy bool
	// selfClocked says that a group need not wait for the timer.
	selfClocked bool
	// group is the leaders whose commands wait. The timer is set if any are left at the end of a turn.
	group    []*term
	timerSet bool
	// released numbers the groups. So many leaders of the last one have yet to apply an entry.
	released    uint64
	outstanding int
	// slow is by how many the commits that took over an interval outnumber the others. It loses a part at each tick.
	slow int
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
	s.selfClocked = s.CommitInterval == 0 && s.Lane.Load() < spareLoad && s.slow <= 0
	s.slow = s.slow * 3 / 4
	s.hurries = s.hurries * (hurryTicks - 1) / hurryTicks
}

// joinGroup has a leader's commands proposed at the end of this turn, or with the node's next group.
func (s *Set) joinGroup(t *term) {
	switch {
	case t.inGroup:
	case !s.busy, t.hurried:
		t.r.touch()
	default:
		t.inGroup = true
		s.group = append(s.group, t)
	}
}

// paceGroup releases the waiting group if the last one has been applied, and otherwise sees that the timer is set.
func (s *Set) paceGroup() {
	switch {
	case len(s.group) == 0:
	case s.selfClocked && s.outstanding == 0:
		s.releaseGroup()
	case !s.timerSet:
		s.timerSet = true
		interval := s.commitInterval()
		past := time.Duration(uint64(s.Lane.Wall().UnixNano()) % uint64(interval))
		s.Lane.After(interval-past, s.releaseOnTime)
	}
}

func (s *Set) releaseOnTime() {
	s.timerSet = false
	if len(s.group) > 0 {
		s.releaseGroup()
		shortcut.Took(shortcut.GroupCommit)
		s.Logs.ExpectOthers()
		if s.Lane.Load() >= spareLoad {
			s.Logs.NoteBusy()
		}
	}
}

func (s *Set) releaseGroup() {
	now := s.Lane.Now()
	s.released, s.outstanding = s.released+1, 0
	for _, t := range s.group {
		// A leader that was hurried may be listed twice, or have nothing left to propose.
		if t.inGroup && t.current() {
			t.lastGroup, t.releasedAt = s.released, now
			s.outstanding++
			t.r.touch()
		}
		t.inGroup = false
	}
	clear(s.group)
	s.group = s.group[:0]
}

// entryApplied is told of each entry that the leader has proposed itself.
func (t *term) entryApplied() {
	t.entriesInFlight--
	if t.lastGroup == 0 {
		return
	}
	s := t.r.set
	if t.lastGroup == s.released {
		s.outstanding--
	}
	t.lastGroup = 0
	if s.Lane.Now()-t.releasedAt > DefaultCommitInterval {
		s.slow++
	} else {
		s.slow--
	}
}

func (t *term) Hurry() {
	s := t.r.set
	if s.hurries++; time.Duration(s.hurries)*s.commitInterval() < maxHurries*hurryTicks*shard.TickInterval {
		t.inGroup, t.hurried = false, true
		t.r.touch()
	}
}

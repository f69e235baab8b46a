package replica

import (
	"os"
	"time"
)

// A node leads so many shards that each seldom has two writes to batch. But every entry on its own costs two
// frames, two acknowledgements and three syncs. So a busy node proposes for all its shards together, at fixed
// times, and they share those: this is group commit. A write then waits once, for half of the interval on average.

// Trial reads a setting that is being compared.
func Trial(name string, usual time.Duration) time.Duration {
	if d, err := time.ParseDuration(os.Getenv(name)); err == nil {
		return d
	}
	return usual
}

var gatherInterval = Trial("TRIAL_GATHER", 2*time.Millisecond)

// A node is busy if an interval would gather this many commands. A lone client that waits for each write never makes it so.
const gatherCommands = 2

// gathering is a lane's part in that.
type gathering struct {
	busy bool
	// gathered are the leaders whose commands wait for the timer, which is set while there are any.
	gathered []*term
	// counted is how many commands the node had applied, at countedAt.
	counted   uint64
	countedAt time.Duration
}

func (s *Set) tickGathering() {
	now, commands := s.Lane.Now(), s.Counters.Commands.Load()
	s.busy = time.Duration(commands-s.counted)*gatherInterval >= gatherCommands*(now-s.countedAt) && gatherInterval > 0
	s.counted, s.countedAt = commands, now
}

// gather has a leader's commands proposed at the end of this turn, or with the node's next group.
func (s *Set) gather(t *term) {
	switch {
	case t.gathering:
	case !s.busy:
		t.r.touch()
	default:
		if len(s.gathered) == 0 {
			s.Lane.After(gatherInterval-s.Lane.Now()%gatherInterval, s.releaseGathered) // All lanes go by one clock.
		}
		t.gathering = true
		s.gathered = append(s.gathered, t)
	}
}

func (s *Set) releaseGathered() {
	for _, t := range s.gathered {
		t.gathering = false
		t.r.touch()
	}
	clear(s.gathered)
	s.gathered = s.gathered[:0]
}

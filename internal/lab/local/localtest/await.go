package localtest

import (
	"errors"
	"fmt"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A lane that has been late under load hands leaders over, and keeps them away for longer each time: see package leadership.
// A machine that stalls does that to any test, so a wait for nothing but their return must outlast the longest hold.
const longestReturn = 11 * time.Minute

var errLeaderAway = errors.New("a shard is not led by its preferred leader")

// LeadersHome returns nil if every shard has its preferred leader. A check must ask it last, since Await then waits for longer.
func LeadersHome(status *api.StatusReply) error {
	var away error
	for _, s := range status.Shards {
		if s.Leader == 0 && s.Shard.PreferredLeader != 0 {
			return fmt.Errorf("a shard has no leader: %v", s)
		} else if s.Leader != s.Shard.PreferredLeader {
			away = fmt.Errorf("%w: %v", errLeaderAway, s)
		}
	}
	return away
}

// Await returns nil once a check has passed, or its last error after a timeout.
func Await(timeout, pause time.Duration, check func() error) error {
	began := time.Now()
	for deadline := began.Add(timeout); ; time.Sleep(pause) {
		err := check()
		if errors.Is(err, errLeaderAway) && time.Since(began) < longestReturn {
			deadline = time.Now().Add(timeout)
		}
		if err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

package durability

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// The other tests of brief stops raise --long-absence, and this one keeps the default. A starved machine can make any
// one restart long, but not every one.
func TestTwoThatRestartAtOnceServeBesideADeadThirdByDefault(t *testing.T) {
	const restarts = 3
	l := newLab(t, 3, 100)
	for range restarts {
		l.awaitStatus(healthy)
		for end := time.Now().Add(2 * time.Second); time.Now().Before(end); { // A shorter life does not count as being present.
			l.write(1)
		}
		l.kill(a, b, c)
		l.restart(a, b)
		led, deadline := false, time.Now().Add(2*api.LongAbsence)
		l.awaitStatus(func(status *api.StatusReply) error {
			led = len(status.Shards) > 0 && !slices.ContainsFunc(status.Shards, func(s *api.ShardStatus) bool { return s.Leader == 0 })
			if !led && time.Now().Before(deadline) {
				return errors.New("a shard has no leader")
			}
			return nil
		})
		if led {
			l.write(30)
			l.verify()
			return
		}
		t.Log("the two wait for the third")
		l.restart(c)
	}
	t.Errorf("the two waited for the third after each of %d quick restarts", restarts)
}

package localtest

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

func TestOnlyALeaderThatIsAwayGetsMoreTime(t *testing.T) {
	for name, c := range map[string]struct {
		leader        api.NodeID
		homeAt, takes time.Duration
	}{
		"no leader":              {0, time.Hour, time.Minute},
		"a leader that returns":  {2, 5 * time.Minute, 5 * time.Minute},
		"one that never returns": {2, time.Hour, longestReturn + time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, shard := time.Now(), &api.ShardStatus{Shard: &api.Shard{PreferredLeader: 1}, Leader: c.leader}
			err := Await(time.Minute, time.Second, func() error {
				if time.Since(began) >= c.homeAt {
					shard.Leader = 1
				}
				return LeadersHome(&api.StatusReply{Shards: []*api.ShardStatus{shard}})
			})
			if took := time.Since(began); (took-c.takes).Abs() > time.Second || (err == nil) != (c.takes == c.homeAt) {
				t.Errorf("%s: after %v it returns %v", name, took, err)
			}
		})
	}
}

package tablesize

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

func TestASizeIsNeverThatOfOnlySomeShards(t *testing.T) {
	var cache Cache
	now := time.Unix(1, 0)
	for i, step := range []struct {
		after      time.Duration
		leader     api.NodeID
		rows, want uint64
	}{{0, 0, 5, 0}, {time.Minute, 1, 5, 6}, {0, 1, 7, 6}, {time.Minute, 0, 0, 6}, {time.Minute, 1, 7, 8}} {
		now = now.Add(step.after)
		size := cache.Of(1, func() time.Time { return now }, func() ([]*api.Table, []*api.ShardStatus) {
			return []*api.Table{{Id: 1, Ranges: []*api.Range{{Shard: 2}, {Shard: 3}}}}, []*api.ShardStatus{
				{Shard: &api.Shard{Id: 2}, Leader: 1, Rows: 1}, {Shard: &api.Shard{Id: 3}, Leader: step.leader, Rows: step.rows},
			}
		})
		if (size == nil) != (step.want == 0) || size != nil && size.Records != step.want {
			t.Errorf("step %d got %v, want %d records", i, size, step.want)
		}
	}
}

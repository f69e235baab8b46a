package changefeed

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// The table is resharded while a watch's calls are under way, and those end in any order.
func TestAWatchGetsTheLaterCommitsOfEachNewShardWhole(t *testing.T) {
	const before, after = 5, 10
	for seed := range uint64(300) {
		random, all := rand.New(rand.NewPCG(seed, 0)), make(commits, before+after)
		for i := range all {
			for range 8 {
				all[i] = append(all[i], &api.Change{Key: binary.BigEndian.AppendUint64(nil, random.Uint64()), TimeUs: int64(i + 2)})
			}
		}
		view, next := viewOfShards(1+random.Uint32N(12)), viewOfShards(1+random.Uint32N(4))
		for _, r := range next.Table(1).Ranges {
			r.Shard += 100
		}
		r, err := NewReader(&api.ChangesRequest{Table: "t", Limit: 1 + random.Uint32N(20)})
		if err != nil || r.Bind(view) != nil {
			t.Fatal("the reader does not start")
		}
		type unit struct {
			timeUs int64
			shard  api.ShardID
		}
		var open []*Call
		now, made, reshardAt := time.Unix(1, 0), all[:before], random.IntN(40)
		pageOf, seen := map[unit]*api.ChangesReply{}, map[*api.Change]bool{}
		r.BeginPage(now, 0, 0)
		for step := 0; len(seen) < 8*len(all); step++ {
			if step == reshardAt {
				view, made = next, all
			}
			if open = append(open, r.Calls(view, now)...); step > 10_000 {
				t.Fatalf("seed %d: the watch stands still after %d changes", seed, len(seen))
			} else if len(open) > 0 {
				at := random.IntN(len(open))
				c := open[at]
				open = slices.Delete(open, at, at+1)
				if shard, whole := schema.SpanShard(view.Table(1), Span(c.Request.From)); !whole || shard != c.Shard {
					r.Withdraw(c)
				} else {
					reply := made.answer(c.Request)
					reply.To.Timeline = uint64(shard) + uint64(step/50*1000) // There are elections too.
					r.Answer(c, reply, now)
				}
			}
			page := r.Page(now)
			for _, c := range page.GetChanges() {
				hash := binary.BigEndian.Uint64(c.Key)
				shard, _ := schema.SpanShard(next.Table(1), &api.HashSpan{First: hash, Last: hash})
				u := unit{c.TimeUs, shard}
				if seen[c] || c.TimeUs > before+1 && pageOf[u] != nil && pageOf[u] != page {
					t.Fatalf("seed %d: a change of time %d has come twice, or apart from the others of its shard", seed, c.TimeUs)
				}
				seen[c], pageOf[u] = true, page
			}
			if page != nil {
				r.BeginPage(now, 0, WatchWait)
			}
		}
	}
}

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

func TestABuildSlowsDownForAStrainedNodeThatOnlyFollows(t *testing.T) {
	t.Parallel()
	took := map[bool]time.Duration{}
	for _, strained := range []bool{false, true} {
		w := plainWorld(t, 1, func(s *settings) { s.chunkRows = 1 })
		load := newWorkload(w)
		load.byEmail.definition.Shards = 1
		create := &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: users, Key: []string{"id"}, Shards: 1}}
		w.operator.alter(&api.AlterRequest{Change: create}, func() {})
		w.await("the table", func() bool { return w.altering == 0 })
		w.rest()
		c := w.newClient("client")
		c.timeout = 2 * time.Second
		for id := range int64(100) {
			ended := false
			put := load.newWrite(api.WriteRequest_PUT, users, fields{"id": id}, fields{"email": fmt.Sprint(id)})
			c.write(put, func(*api.WriteReply) { ended = true })
			w.await("a sign-up", func() bool { return ended })
		}

		load.createIndex(load.byEmail)
		index := func() *api.Index { return append(slices.Clip(w.view.TableNamed(users).Indexes), nil)[0] }
		leaderOf := func(id api.ShardID) *machine {
			if truth := w.truths[id]; truth != nil && truth.leader() != nil {
				return truth.leader().machine
			}
			return nil
		}
		var leader *machine
		w.await("the index to have a leader", func() bool {
			if ranges := index().GetRanges(); len(ranges) > 0 {
				leader = leaderOf(ranges[0].Shard)
			}
			return leader != nil
		})
		source, began := leaderOf(w.view.TableNamed(users).Ranges[0].Shard), w.now
		for _, m := range w.holders(index().Ranges[0].Shard) {
			m.strained = strained && m != leader && m != source
		}
		w.await("the index to be ready", func() bool { return index().State == api.Index_READY })
		took[strained] = w.now - began
	}
	if took[true] < 2*took[false] {
		t.Errorf("the build took %v of simulated time, and %v beside a strained follower", took[false], took[true])
	}
}

package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestANodeWhoseDiskHangsIsReplacedButStillGetsTheNews(t *testing.T) {
	w := worldWithOrders(t, 4)
	hung := w.nodes[1]
	hung.diskStuck = true
	w.run(downAfter + time.Second)
	w.hasProblem("Down: node n2.")
	w.until("away", func() bool { return w.view().Node(2).State == api.Node_AWAY })
	w.rest()
	w.holds(2, 0, 0)

	hung.diskStuck = false
	w.rest()
	w.holds(2, 9, 10)
}

// Each copy to the small node fills its disk, which has room again as soon as the copy is called off.
func TestCopiesThatFillADiskGoElsewhere(t *testing.T) {
	w := worldWithOrders(t, 5)
	small, copies := w.nodes[4], map[api.ReplicaID]bool{}
	copyIn := func(s *api.Shard) api.ReplicaID {
		if m := member(s, small.node.Id); m != nil && slices.Contains(s.Joining, m.Replica) {
			return m.Replica
		}
		return 0
	}
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if replica := copyIn(s); replica != 0 {
			copies[replica], r.SettledVersion = true, 0
		} else if m := member(s, small.node.Id); m.GetLeaving() {
			r.Removed, r.SettledVersion = append(r.Removed, m.Replica), 0
		}
	}
	run := func(d time.Duration) {
		for end := w.now + d; w.now < end; w.run(time.Second / 4) {
			small.disk = &api.Disk{SizeBytes: 1 << 30}
			if slices.ContainsFunc(w.view().Shards(), func(s *api.Shard) bool { return copyIn(s) != 0 }) {
				small.disk.State = api.Disk_FULL
			}
		}
	}
	w.nodes[1].stop()
	run(awayAfter + time.Minute)
	w.holds(2, 0, 0)
	if len(copies) == 0 {
		t.Fatal("nothing was copied to the small node")
	}

	run(17 * time.Minute)
	clear(copies)
	if run(2 * time.Minute); len(copies) > len(w.view().Shards())/2 {
		t.Errorf("the disk is filled again and again: %d copies in two minutes", len(copies))
	}

	before := w.view().CountOn(small.node.Id)
	w.tamper, small.disk = func(*api.Shard, *wire.Report) {}, &api.Disk{SizeBytes: 2 << 30}
	w.rest()
	w.holds(small.node.Id, before+1, len(w.view().Shards()))
}

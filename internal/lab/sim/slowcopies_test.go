package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestACopyEarnsTimeOnlyForItself(t *testing.T) {
	const parent, first, second = 1, 2, 3
	table := &api.Table{Steps: []*api.ReshardStep{{Parents: []*api.Range{{Shard: parent}}, Children: []*api.Range{{Shard: first}, {Shard: second}}}}}
	upTo := func(cursor byte) *wire.Pulled {
		return &wire.Pulled{To: &wire.Copy{Parent: parent, Cursor: []byte{cursor}}}
	}
	for name, c := range map[string]struct {
		pull    func(round byte) *wire.Pulled
		excused bool
	}{
		"advances":         {upTo, true},
		"stands still":     {func(byte) *wire.Pulled { return upTo(1) }, false},
		"goes in a circle": {func(round byte) *wire.Pulled { return upTo(round % 10) }, false},
		"begins again":     {func(byte) *wire.Pulled { return &wire.Pulled{} }, false},
	} {
		w := newWorld(1, Trace{})
		w.resharding = &resharding{pullRows: tinyPulls}
		copies := w.watchCopies()
		for round := range byte(50) {
			w.now += time.Second
			copies.notePull(first, upTo(round))
			copies.notePull(second, c.pull(round))
		}
		if copies.excuses(table) != c.excused {
			t.Errorf("one copy advances and the other %s, and excused is %v", name, !c.excused)
		}
	}
}

// Rounds that mostly wait for the network once earned rests so long that a merge beside clients made under three pulls a second.
func TestAMergeBetweenDistantNodesKeepsItsPace(t *testing.T) {
	t.Parallel()
	const records, writers, pullRows = 600, 40, 8
	w := plainWorld(t, 1, func(s *settings) {
		s.aim, s.networkDelay, s.diskDelay = aimAt(3), 30*time.Millisecond, 10*time.Millisecond
	})
	w.resharding = &resharding{pullRows: pullRows}
	alter := func(req *api.AlterRequest) {
		w.operator.alter(req, nil)
		w.await("the change", func() bool { return w.altering == 0 && w.view.Version >= w.altered })
	}
	alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: orders, Key: []string{"id"}, Shards: 2}}})
	// Reads of this table give every lane clients, the child's too.
	alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: users, Key: []string{"id"}, Shards: 12}}})
	written := 0
	for range writers {
		c := w.newClient("client")
		var next func()
		next = func() {
			if written < records {
				written++
				c.write(&api.WriteRequest{Table: orders, Fields: fields{"id": int64(written)}.Encode()}, func(*api.WriteReply) { next() })
			} else {
				c.get(&api.GetRequest{Table: users, Key: fields{"id": w.rand.Int64()}.Encode()}, func(*api.GetReply) { next() })
			}
		}
		next()
	}
	w.await("the records", func() bool { return written == records })
	alter(&api.AlterRequest{Change: &api.AlterRequest_Reshard{Reshard: &api.Reshard{Table: orders, Shards: 1}}})
	began := w.now
	for len(w.view.TableNamed(orders).Ranges) > 1 && w.err == nil {
		w.sleep(pollInterval)
	}
	if pace := records / pullRows / (w.now - began).Seconds(); pace < leastPace {
		t.Errorf("the merge took %v, which is %.1f full pulls a second", w.now-began, pace)
	}
}

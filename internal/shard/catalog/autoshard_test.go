package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard/catalog/sizing"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// impatientWorld has a table of 12 shards with an index of 8, both by a user's choice. Change is given each index shard's report.
func impatientWorld(t *testing.T, change func(*api.Shard, *wire.Report)) *world {
	w := worldWithOrders(t, 4)
	w.do(w.createIndex(false))
	w.settlesAt("READY")
	w.machine.options.Sizing = sizing.Limits{SplitAfter: 4 * time.Second, MergeAfter: 10 * time.Second}.WithDefaults()
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if r.Bytes, r.Load = 1, new(uint32(0)); s.Kind == api.Shard_INDEX {
			change(s, r)
		}
	}
	return w
}

func (w *world) reaches(shards int) {
	w.Helper()
	w.until("other shards", func() bool { return len(w.named().Ranges) == shards && w.states() == "READY" })
}

func TestAnIndexGrowsOnlyWhileAllIsWellAndShrinksToItsUsersNumber(t *testing.T) {
	var w *world
	bytes := uint64(300 << 30)
	w = impatientWorld(t, func(s *api.Shard, r *wire.Report) {
		r.Bytes = max(bytes/uint64(len(topology.Build(w.orders(), s.Build).GetRanges())+1), 1)
	})
	w.nodes[3].stop()
	if w.run(awayAfter - time.Second); w.named().Build != 1 || w.named().WantedShards != 0 {
		t.Fatal("it was resharded while a node was down")
	}
	w.nodes[3].restart()
	w.reaches(16)
	bytes = 0
	w.reaches(8)
	build := w.named().Build
	if w.run(30 * time.Second); w.named().Build != build || len(w.orders().Ranges) != 12 || w.orders().WantedShards != 0 {
		t.Errorf("it went on to %v", w.orders())
	}
}

func TestABusyValueHasAShardOfItsOwnUntilItCools(t *testing.T) {
	var w *world
	value, busy := []byte("open"), true
	w = impatientWorld(t, func(s *api.Shard, r *wire.Report) {
		if ranges := topology.Build(w.orders(), s.Build).GetRanges(); busy && len(ranges) > 0 && s.Id == schema.BucketShard(ranges, value, 0) {
			*r.Load, r.Index.Busiest, r.Index.BusiestShare = 30_000, value, 0.5
		}
	})
	w.reaches(10)
	ranges, hash := w.named().Ranges, schema.Hash(value)
	if at := topology.Locate(ranges, hash); ranges[at].Start != hash || ranges[at+1].Start != hash+1 {
		t.Fatalf("%x is not alone in %v", hash, ranges)
	}
	busy = false
	w.reaches(8)
}

func TestACoolSpreadEndsUnlessItWasDeclared(t *testing.T) {
	spreads := []*api.Spread{{Value: []byte("cool"), Width: 4}, {Value: []byte("hot"), Width: 4}}
	w := impatientWorld(t, func(s *api.Shard, r *wire.Report) {
		if s.Build == 1 {
			r.Index.Spreads, r.Index.Cool = spreads, spreads[:1]
		}
	})
	w.until("a new build", func() bool { return w.named().Build == 2 })
	if frozen := w.named().Frozen; len(frozen) != 1 || !frozen[0].EqualVT(spreads[1]) {
		t.Errorf("it has the spreads %v", frozen)
	}
	if values := narrowable(&api.Index{CreatedShards: 8, Declared: spreads[:1]}, &wire.IndexReport{Cool: spreads}); len(values) != 1 || values[0] != "hot" {
		t.Errorf("%q would be narrowed", values)
	}
}

// Data format 3 did not record who chose a number of shards, so it is taken to have been a user.
func TestATableAndAnIndexFromFormat3NeverShrinkBelowTheirFirstShards(t *testing.T) {
	bytes := uint64(0)
	var w *world
	w = impatientWorld(t, func(s *api.Shard, r *wire.Report) {
		r.Bytes = max(bytes/uint64(len(topology.Build(w.orders(), s.Build).GetRanges())+1), 1)
	})
	w.leader.(*leader).change(func(e *edit) {
		old := e.table(w.orders().Id)
		old.CreatedShards, old.MinShards, old.Indexes[0].CreatedShards, old.Indexes[0].MinShards = 0, 0, 0, 0
	})
	if w.run(30 * time.Second); w.named().Build != 1 || len(w.orders().Ranges) != 12 || w.orders().WantedShards != 0 {
		t.Fatalf("it went on to %v", w.orders())
	}
	bytes = 300 << 30
	w.reaches(16)
	bytes = 0
	w.reaches(8)
	if w.run(30 * time.Second); len(w.named().Ranges) != 8 {
		t.Errorf("it went on to %v", w.named())
	}
}

func TestBusyValuesGetShardsOfTheirOwnOnlyWhileTheirBytesFit(t *testing.T) {
	w := worldWithIndex(t, false)
	var values [][]byte
	for i := range byte(16) {
		values = append(values, slices.Repeat([]byte{i}, 1000))
	}
	l := w.leader.(*leader)
	l.change(func(e *edit) { l.addShadow(e, w.orders(), w.named(), 64, nil, values) })
	w.reaches(64)
	if kept := len(w.named().Isolated); kept != 8 {
		t.Errorf("%d values of 1,000 bytes are kept", kept)
	}
}

func TestTheSpreadsOfAnIndexFromFormat3CountAsDeclared(t *testing.T) {
	var spreads []*api.Spread
	w := impatientWorld(t, func(s *api.Shard, r *wire.Report) {
		if s.Build != 0 {
			r.Index.Spreads, r.Index.Cool = spreads, spreads
		}
	})
	l := w.leader.(*leader)
	l.change(func(e *edit) { e.index(w.orders().Id, 1).CreatedShards = 0 })
	spreads = []*api.Spread{{Value: []byte("cool"), Width: 4}}
	if w.run(30 * time.Second); w.named().Build != 1 {
		t.Fatalf("it was built again as %v", w.named())
	}
	l.change(func(e *edit) { l.wantIndexShards(e, w.orders(), w.named(), 16) })
	w.reaches(16)
	if w.run(time.Minute); len(w.named().Frozen) != 1 {
		t.Errorf("after a resharding it is %v", w.named())
	}
}

func TestAnIndexShowsItsSpreadsDuringAChangeOfLeaders(t *testing.T) {
	var w *world
	var startsAt time.Duration
	w = impatientWorld(t, func(_ *api.Shard, r *wire.Report) {
		if r.Index.Spreads = []*api.Spread{{Value: []byte("hot"), Width: 4}}; startsAt > 0 {
			r.Term++
		}
		if w.now < startsAt {
			r.Index = nil
		}
	})
	shows := func(when string) {
		reply := w.ask(&wire.CatalogRequest{Op: &wire.CatalogRequest_IndexStatus{IndexStatus: byStatus}})
		if len(reply.GetCatalog().GetIndexStatus().GetSpreads()) != 1 {
			t.Errorf("%s, the spread is not shown", when)
		}
	}
	w.run(time.Second)
	startsAt = w.now + time.Hour
	w.until("a new leader's report", func() bool {
		return w.leader.(*leader).roll.heard.reports(w.view(), w.named().Ranges)[0].GetIndex() == nil
	})
	startsAt = w.now + time.Second/4
	shows("while the shards' new leaders start")
	w.failOver()
	shows("at the catalog's new leader")
}

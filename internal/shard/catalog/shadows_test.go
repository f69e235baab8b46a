package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

func (w *world) reshard(index string, shards uint32) *wire.CatalogRequest {
	return w.request(&api.AlterRequest{Change: &api.AlterRequest_Reshard{Reshard: &api.Reshard{Table: "orders", Index: index, Shards: shards}}})
}

func (w *world) named() *api.Index { return topology.IndexNamed(w.orders(), byStatus.Index) }

// endsWith checks that the index is left with one build, of so many shards.
func (w *world) endsWith(shards int) {
	w.Helper()
	w.until("the end of the reshard", func() bool { return w.named().WantedShards == 0 })
	w.settlesAt("READY")
	if got := len(w.named().Ranges); got != shards || len(w.view().Shards()) != 1+len(w.orders().Ranges)+shards {
		w.Fatalf("the index has %d shards, and the cluster %d", got, len(w.view().Shards()))
	}
}

// worldWithShadow has a unique index whose shadow, build 2 of 5 shards, is ready and not yet warm.
func worldWithShadow(t *testing.T) *world {
	w := worldWithOrders(t, 5)
	w.do(w.createIndex(true))
	w.settlesAt("READY")
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if s.Build == 2 {
			r.Index.Warm = false
		}
	}
	w.do(w.reshard(byStatus.Index, 5))
	w.settlesAt("READY READY")
	return w
}

func TestShadowTakesTheNameOnceItIsWarm(t *testing.T) {
	w := worldWithShadow(t)
	if s := w.status(); w.named().Build != 1 || len(s.Indexes) != 1 || s.Indexes[0].ReshardProgress != 0.99 {
		t.Fatalf("build %d has the name, and status shows %v", w.named().Build, s.Indexes)
	}
	created := w.createIndex(true)
	created.GetAlter().GetCreateIndex().Definition.Shards = w.named().Definition.Shards
	w.holdIndex(w.named().Ranges[0].Shard)
	w.settlesAt("RETIRING READY")
	if w.named().Build != 2 || w.named().WantedShards != 5 || len(w.status().Problems) > 0 {
		t.Fatalf("%v has the name, with problems %q", w.named(), w.status().Problems)
	}
	w.release()
	w.endsWith(5)
	w.do(created)
}

func TestWhateverGoesWrongCancelsAShadow(t *testing.T) {
	report := func(w *world, build api.BuildID, change func(*wire.IndexReport)) {
		cold := w.tamper
		w.tamper = func(s *api.Shard, r *wire.Report) {
			if cold(s, r); s.Build == build {
				change(r.Index)
			}
		}
	}
	for name, cause := range map[string]func(*world) (shards int){
		"another number": func(w *world) int { w.do(w.reshard(byStatus.Index, 3)); return 3 },
		"the old number": func(w *world) int {
			w.do(w.reshard(byStatus.Index, w.named().Definition.Shards))
			return len(w.named().Ranges)
		},
		"it is lost":            func(w *world) int { report(w, 2, func(r *wire.IndexReport) { r.Lost = true }); return 5 },
		"the old build is lost": func(w *world) int { report(w, 1, func(r *wire.IndexReport) { r.Lost = true }); return 5 },
		"it finds duplicates": func(w *world) int {
			report(w, 2, func(r *wire.IndexReport) { r.Duplicates = []*api.Duplicate{{}} })
			w.until("the failure", func() bool { return w.named().Failure != "" })
			w.hasProblem("could not be resharded")
			return len(w.named().Ranges)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := worldWithShadow(t)
			w.endsWith(cause(w))
		})
	}
	t.Run("the index is dropped", func(t *testing.T) {
		w := worldWithShadow(t)
		w.do(w.dropIndex())
		w.settlesAt("")
	})
}

func TestPauseAndDeclaredSpreadsReachAShadow(t *testing.T) {
	w := worldWithOrders(t, 5)
	w.do(w.createIndex(false))
	w.settlesAt("READY")
	w.serve = func(api.ShardID, *wire.Request) *wire.Reply { return &wire.Reply{} }
	spread := &api.DeclareSpread{Name: byStatus, Match: record.Doc(nil).With("status", record.Text("open")), Width: 2}
	w.do(w.request(&api.AlterRequest{Change: &api.AlterRequest_Spread{Spread: spread}}))
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if s.Build == 2 {
			r.Index.Covered = false
		}
	}
	w.do(w.reshard(byStatus.Index, 5))
	w.settlesAt("READY BUILDING")
	w.do(w.request(&api.AlterRequest{Change: &api.AlterRequest_PauseBuild{PauseBuild: byStatus}}))
	if w.run(time.Second); !w.status().Indexes[0].ReshardPaused {
		t.Error("the shadow is not paused")
	}
	w.release()
	w.endsWith(5)
	if x := w.named(); len(x.Frozen) != 1 || !slices.EqualFunc(x.Frozen, x.Declared, (*api.Spread).EqualVT) {
		t.Errorf("the new build has spreads %v, and has recorded %v", x.Frozen, x.Declared)
	}
}

func TestBadReshardsAreRefused(t *testing.T) {
	w := worldWithOrders(t, 3)
	w.do(w.createIndex(false))
	w.refused(w.ask(w.reshard("", 0)).Error, api.Error_INVALID)
	w.refused(w.ask(w.reshard("other", 2)).Error, api.Error_NOT_FOUND)
	for _, n := range w.nodes {
		n.memoryBytes = 1 << 30
		n.restart()
	}
	w.run(2 * time.Second)
	w.refused(w.ask(w.reshard("", 4096)).Error, api.Error_INVALID)
	w.refused(w.ask(w.reshard(byStatus.Index, 4096)).Error, api.Error_INVALID)
}

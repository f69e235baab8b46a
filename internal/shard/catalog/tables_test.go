package catalog

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

var byStatus = &api.IndexName{Table: "orders", Index: "by_status"}

func (w *world) request(req *api.AlterRequest) *wire.CatalogRequest {
	req.RequestId = w.rng.Uint64()
	return &wire.CatalogRequest{Op: &wire.CatalogRequest_Alter{Alter: req}}
}

func (w *world) createTable(name string, shards uint32) *wire.CatalogRequest {
	return w.request(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: name, Key: []string{"id"}, Shards: shards}}})
}

func (w *world) dropTable(name string) *wire.CatalogRequest {
	return w.request(&api.AlterRequest{Change: &api.AlterRequest_DropTable{DropTable: name}})
}

func (w *world) createIndex(unique bool) *wire.CatalogRequest {
	definition := &api.IndexDefinition{Partition: []string{"status"}, Unique: unique, Shards: 8}
	return w.request(&api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: &api.CreateIndex{Name: byStatus, Definition: definition}}})
}

func (w *world) dropIndex() *wire.CatalogRequest {
	return w.request(&api.AlterRequest{Change: &api.AlterRequest_DropIndex{DropIndex: byStatus}})
}

func (w *world) do(req *wire.CatalogRequest) {
	w.Helper()
	w.must(w.ask(req).Error)
}

func (w *world) orders() *api.Table { return w.view().TableNamed("orders") }

// states lists the states of the builds of table orders.
func (w *world) states() string {
	var states []string
	for _, x := range w.orders().Indexes {
		states = append(states, x.State.String())
	}
	return strings.Join(states, " ")
}

// settlesAt checks that the builds reach some states, and stay there through a failover.
func (w *world) settlesAt(states string) {
	w.Helper()
	w.until(states, func() bool { return w.states() == states })
	w.failOver()
	if w.run(10 * time.Second); w.states() != states {
		w.Fatalf("went on from %q to %q", states, w.states())
	}
}

func (w *world) status() *api.StatusReply {
	return w.ask(&wire.CatalogRequest{Op: &wire.CatalogRequest_Status{Status: &api.StatusRequest{}}}).GetCatalog().Status
}

func (w *world) hasProblem(part string) {
	w.Helper()
	if all := strings.Join(w.status().Problems, "\n"); !strings.Contains(all, part) {
		w.Errorf("no problem says %q:\n%s", part, all)
	}
}

func worldWithOrders(t *testing.T, nodes int) *world {
	w := newWorld(t, nodes)
	w.do(w.createTable("orders", 12))
	return w
}

// holdBase keeps one base shard from logging any later version of its table.
func (w *world) holdBase() {
	id, version := w.orders().Ranges[0].Shard, w.orders().Version
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if s.Id == id {
			r.Base.TableVersion = version
		}
	}
}

func (w *world) release() { w.tamper = func(*api.Shard, *wire.Report) {} }

func TestCreateTableReturnsOnceItServes(t *testing.T) {
	w := newWorld(t, 5)
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if s.Id == 5 {
			r.Base.TableVersion = 0
		}
	}
	reply := w.send(w.createTable("orders", 0))
	if w.run(5 * time.Second); *reply != nil {
		t.Fatal("answered while a shard had not logged the table")
	}
	w.release()
	if took := w.until("a reply", func() bool { return *reply != nil }); took > 3*shard.TickInterval {
		t.Errorf("the report waited %v for a heartbeat", took)
	}
	if ranges := w.orders().Ranges; len(ranges) != 4 || ranges[0].Start != 0 || ranges[2].Start != 1<<63 {
		t.Errorf("ranges: %v", ranges)
	}
	w.do(w.createTable("orders", 4))
	w.do(w.createTable("orders", 0))
	w.refused(w.ask(w.createTable("orders", 17)).Error, api.Error_INVALID)
	w.refused(w.ask(w.createTable("", 1)).Error, api.Error_INVALID)
	if problems := w.status().Problems; len(problems) > 0 {
		t.Errorf("problems: %q", problems)
	}
}

func TestLateRepeatsUndoNothing(t *testing.T) {
	w := newWorld(t, 3)
	create, again, clash, drop := w.createTable("orders", 4), w.createTable("orders", 4), w.createTable("orders", 5), w.dropTable("orders")
	twin := w.send(create)
	w.do(create)
	w.must((*twin).Error)
	first := w.orders()
	w.do(again)
	w.refused(w.ask(clash).Error, api.Error_INVALID)
	w.do(drop)
	w.failOver()
	w.do(create)
	w.do(again)
	w.refused(w.ask(clash).Error, api.Error_INVALID)
	if len(w.view().Tables()) != 0 || len(w.view().Shards()) != 1 {
		t.Fatal("a late create brought the table back")
	}
	w.refused(w.ask(w.dropTable("orders")).Error, api.Error_NOT_FOUND)
	w.do(w.createTable("orders", 4))
	w.do(drop)
	if next := w.orders(); next == nil || next.Id == first.Id || next.Ranges[0].Shard <= first.Ranges[3].Shard {
		t.Fatalf("the second table is %v", next)
	}
}

func TestOutcomesAreBounded(t *testing.T) {
	w := newWorld(t, 1)
	for range maxOutcomes + 10 {
		w.send(w.dropTable("none"))
	}
	w.run(time.Second)
	before := len(w.machine.outcomes)
	if w.failOver(); before != maxOutcomes || len(w.machine.outcomes) != maxOutcomes {
		t.Errorf("%d outcomes, and %d after a restart", before, len(w.machine.outcomes))
	}
}

func TestIndexIsReadyOnlyWhenEveryShardIsCovered(t *testing.T) {
	w := worldWithOrders(t, 5)
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if s.Kind == api.Shard_BASE {
			r.Base.Scans = []*wire.ScanReport{{Build: 1, Rows: 50}}
		} else if s.Id == 15 {
			r.Index.Covered = false
		}
	}
	w.do(w.createIndex(false))
	w.settlesAt("BUILDING")
	w.do(w.createIndex(false))
	w.refused(w.ask(w.createIndex(true)).Error, api.Error_INVALID)
	if s := w.status().Indexes[0]; s.RowsScanned != 600 || s.RowsTotal != 1200 || s.Progress != 0.495 || s.GetLagMs() != 10 {
		t.Errorf("status: %v", s)
	}
	pause := w.request(&api.AlterRequest{Change: &api.AlterRequest_PauseBuild{PauseBuild: byStatus}})
	if w.do(pause); !w.orders().Indexes[0].Paused {
		t.Error("not paused")
	}
	w.do(w.request(&api.AlterRequest{Change: &api.AlterRequest_ResumeBuild{ResumeBuild: byStatus}}))
	if w.do(pause); w.orders().Indexes[0].Paused {
		t.Error("a late pause undid the resume")
	}
	w.release()
	w.settlesAt("READY")
}

func TestIndexShardsOutliveTheBaseShardsUseOfThem(t *testing.T) {
	w := worldWithOrders(t, 5)
	w.do(w.createIndex(true))
	w.settlesAt("READY")
	w.holdBase()
	w.pending(w.dropIndex(), "shard 2 ")
	w.settlesAt("RETIRING")
	w.holdBase() // It logs that the build is retiring, and no more.
	w.settlesAt("DROPPING")
	if shards := len(w.view().Shards()); shards != 1+12+8 {
		t.Errorf("%d shards", shards)
	}
	w.release()
	if w.settlesAt(""); len(w.view().Shards()) != 1+12 {
		t.Error("the index's shards are still there")
	}
}

func TestABuildFailsOnlyOnceEveryShardHasCountedItsDuplicates(t *testing.T) {
	w := worldWithOrders(t, 5)
	counted, late := map[api.ShardID]bool{}, true
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if s.Build != 1 {
			return
		}
		if r.Index.Covered = false; !late || len(counted) == 0 || counted[s.Id] {
			counted[s.Id] = true
			r.Index.Duplicates, r.Index.DuplicateCount = []*api.Duplicate{{}}, 100
		}
	}
	w.do(w.createIndex(true))
	w.settlesAt("BUILDING")
	late = false
	w.settlesAt("FAILED")
	if got := w.orders().Indexes[0].DuplicateCount; len(counted) < 2 || got != uint64(100*len(counted)) {
		t.Errorf("%d shards have counted %d", len(counted), got)
	}
}

func TestDuplicatesFailABuild(t *testing.T) {
	w := worldWithOrders(t, 5)
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if s.Build == 1 {
			r.Index.Covered, r.Index.Duplicates = false, slices.Repeat([]*api.Duplicate{{Match: []byte("v")}}, 30)
		}
	}
	w.do(w.createIndex(true))
	w.settlesAt("FAILED")
	if x := w.orders().Indexes[0]; len(x.Duplicates) != api.MaxListed || len(x.Ranges) != 0 || len(w.view().Shards()) != 1+12 {
		t.Errorf("the failed build is %v", x)
	}
	w.hasProblem("orders/by_status has failed")
	w.do(w.createIndex(true))
	w.settlesAt("READY")
}

func TestUniqueRebuildWaitsForTheOldBuildToRetire(t *testing.T) {
	w := worldWithOrders(t, 5)
	w.do(w.createIndex(true))
	w.settlesAt("READY")
	old := w.orders().Indexes[0].Ranges
	w.tamper = func(s *api.Shard, r *wire.Report) {
		switch s.Id {
		case old[0].Shard:
			r.Index.Lost = true
		case old[1].Shard:
			r.Index.Retired = false
		}
	}
	w.settlesAt("DROPPING BUILDING")
	if !w.orders().Indexes[1].Rebuild {
		t.Error("the new build would grant claims")
	}
	w.hasProblem("until it is rebuilt")
	w.release()
	w.settlesAt("READY")
}

func TestHotValuesAreFrozenAndSurviveARebuild(t *testing.T) {
	w := worldWithOrders(t, 5)
	w.serve = func(id api.ShardID, _ *wire.Request) *wire.Reply {
		if id%2 == 0 {
			return unavailable()
		}
		return &wire.Reply{Result: &wire.Reply_Sample{Sample: &wire.SampleReply{
			Rows: 1e6, Sampled: 1000, Entries: 1000, Values: [][]byte{[]byte("closed"), []byte("open"), []byte("rare")}, Counts: []uint32{600, 300, 100},
		}}}
	}
	w.do(w.createIndex(false))
	w.settlesAt("READY")
	frozen := func(want ...*api.Spread) {
		t.Helper()
		if got := topology.IndexNamed(w.orders(), "by_status").Frozen; !slices.EqualFunc(got, want, (*api.Spread).EqualVT) {
			t.Errorf("frozen: %v", got)
		}
	}
	closed, wider := &api.Spread{Value: []byte("closed"), Width: 8}, &api.Spread{Value: []byte("open"), Width: 7}
	frozen(closed, &api.Spread{Value: []byte("open"), Width: 5})
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if s.Build == 1 {
			r.Index.Lost, r.Index.Spreads = true, []*api.Spread{wider}
		}
	}
	w.until("a new build", func() bool { return w.orders().Indexes[0].Build == 2 })
	frozen(closed, wider)
}

func TestDeclaredSpreadGoesToTheFirstBucket(t *testing.T) {
	w := worldWithOrders(t, 3)
	w.do(w.createIndex(false))
	w.settlesAt("READY")
	declare := func(width uint32) *api.Error {
		spread := &api.DeclareSpread{Name: byStatus, Match: record.Doc(nil).With("status", record.Text("open")), Width: width}
		return w.ask(w.request(&api.AlterRequest{Change: &api.AlterRequest_Spread{Spread: spread}})).Error
	}
	w.refused(declare(9), api.Error_INVALID)
	w.refused(declare(4), api.Error_UNAVAILABLE)
	w.serve = func(id api.ShardID, req *wire.Request) *wire.Reply {
		if s := req.GetSpread(); s.Width != 4 || id != schema.BucketShard(w.orders().Indexes[0].Ranges, s.Value, 0) {
			t.Errorf("shard %d was sent %v", id, req)
		}
		return &wire.Reply{}
	}
	w.must(declare(4))
}

func TestUnindexableRecordsFailABuildOnceTheirListIsWhole(t *testing.T) {
	for name, found := range map[string]int{"every scan has ended": 1, "the list is full": 2} {
		t.Run(name, func(t *testing.T) {
			w, done := worldWithOrders(t, 5), false
			w.tamper = func(s *api.Shard, r *wire.Report) {
				switch s.Kind {
				case api.Shard_INDEX:
					r.Index.Covered = false
				case api.Shard_BASE:
					r.Base.Scans = []*wire.ScanReport{{Build: 1, Done: done, Unindexable: slices.Repeat([]*api.Unindexable{{Reason: "a list"}}, found)}}
				default:
				}
			}
			w.do(w.createIndex(false))
			if 12*found < api.MaxListed {
				w.settlesAt("BUILDING")
				done = true
			}
			w.settlesAt("FAILED")
			if x := w.orders().Indexes[0]; len(x.Unindexable) != min(12*found, api.MaxListed) {
				t.Errorf("the failed build is %v", x)
			}
			w.hasProblem("cannot be indexed")
		})
	}
}

func TestABuildFailsOnlyOnceEveryScanHasListedItsUnindexableRecords(t *testing.T) {
	w := worldWithOrders(t, 5)
	first, othersDone := w.orders().Ranges[0].Shard, false
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if r.Index != nil {
			r.Index.Covered = false
		} else if s.Id == first {
			r.Base.Scans = []*wire.ScanReport{{Build: 1, Done: true, Unindexable: []*api.Unindexable{{}}}}
		} else if r.Base != nil {
			r.Base.Scans = []*wire.ScanReport{{Build: 1, Done: othersDone}}
		}
	}
	w.do(w.createIndex(false))
	w.settlesAt("BUILDING")
	othersDone = true
	w.settlesAt("FAILED")
}

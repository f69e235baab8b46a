package catalog

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// pending checks that a change is told to wait, and for what.
func (w *world) pending(req *wire.CatalogRequest, reason string) {
	w.Helper()
	err := w.ask(req).Error
	if err.GetCode() != api.Error_UNAVAILABLE || err.RetryAfterMs == 0 || !strings.Contains(err.Message, reason) {
		w.Fatalf("got %v, want to be told to wait for %q", err, reason)
	}
}

// holdIndex keeps one index shard from logging its seal, and names it.
func (w *world) holdIndex(id api.ShardID) string {
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if s.Id == id {
			r.Index.Retired = false
		}
	}
	return fmt.Sprint("shard ", id, " ")
}

func worldWithIndex(t *testing.T, unique bool) *world {
	w := worldWithOrders(t, 5)
	w.do(w.createIndex(unique))
	w.settlesAt("READY")
	return w
}

func TestATableKeepsItsNameUntilEveryShardIsSealed(t *testing.T) {
	for name, hold := range map[string]func(*world) string{
		"a base shard":   func(w *world) string { w.holdBase(); return "shard 2 " },
		"an index shard": func(w *world) string { return w.holdIndex(w.orders().Indexes[0].Ranges[3].Shard) },
	} {
		t.Run(name, func(t *testing.T) {
			w := worldWithIndex(t, false)
			old, awaited := w.orders(), hold(w)
			drop, create := w.dropTable("orders"), w.createTable("orders", 12)
			w.pending(drop, awaited)
			w.failOver()
			w.run(time.Hour)
			for _, req := range []*wire.CatalogRequest{drop, w.dropTable("orders"), w.dropIndex(), create, w.createIndex(true)} {
				w.pending(req, awaited)
			}
			w.hasProblem(awaited)
			_, refusal := w.view().ServingTable("orders")
			w.refused(refusal, api.Error_UNAVAILABLE)

			w.release()
			w.until("the drop ends unaided", func() bool { return len(w.view().Shards()) == 1 })
			w.do(create)
			w.do(drop)
			if next := w.orders(); next.GetId() <= old.Id || next.Dropping {
				t.Errorf("the second table is %v", next)
			}
		})
	}
}

func TestAChangeOfExpiryIsAnsweredOnlyOnceEveryShardHasIt(t *testing.T) {
	w := worldWithIndex(t, false)
	expireBy := func(field string) *wire.CatalogRequest {
		return w.request(&api.AlterRequest{Change: &api.AlterRequest_SetExpiry{SetExpiry: &api.SetExpiry{Table: "orders", Field: field}}})
	}
	w.do(expireBy("until"))
	w.holdBase()
	end := expireBy("")
	w.pending(end, "shard 2 ")
	w.release()
	w.do(end)
}

func TestAnIndexKeepsItsNameUntilEveryShardIsSealed(t *testing.T) {
	w := worldWithIndex(t, true)
	drop, create := w.dropIndex(), w.createIndex(false)
	allWait := func(states, awaited string) {
		t.Helper()
		for _, req := range []*wire.CatalogRequest{drop, w.dropIndex(), create} {
			w.pending(req, awaited)
		}
		w.settlesAt(states)
		w.hasProblem(awaited)
	}
	allWait("RETIRING", w.holdIndex(w.orders().Indexes[0].Ranges[0].Shard))
	// A base shard that has not logged that the build is retiring confirms its hits.
	retiring := w.orders().Version
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if s.Id == 2 {
			r.Base.TableVersion = retiring - 1
		}
	}
	allWait("RETIRING", "shard 2 ")
	// One that still keeps the build refuses duplicates.
	w.holdBase()
	allWait("DROPPING", "shard 2 ")
	w.release()
	w.do(create)
	w.do(drop)
	w.settlesAt("READY")
}

func TestAFailedIndexIsMadeAgainOnlyOnceNoBaseShardKeepsIt(t *testing.T) {
	w := worldWithOrders(t, 5)
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if s.Build == 1 {
			r.Index.Covered, r.Index.Duplicates = false, []*api.Duplicate{{}}
		}
	}
	w.do(w.createIndex(true))
	w.until("the failure", func() bool { return w.states() == "FAILED" })
	version := w.orders().Version - 1
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if s.Id == 2 {
			r.Base.TableVersion = version
		}
	}
	w.pending(w.createIndex(false), "shard 2 ")
	w.release()
	w.do(w.createIndex(false))
	w.settlesAt("READY")
}

// rebuildBehind loses one shard of the first build, while another never hears of that.
func (w *world) rebuildBehind(next func(*wire.IndexReport)) (awaited string) {
	old := w.orders().Indexes[0].Ranges
	w.tamper = func(s *api.Shard, r *wire.Report) {
		switch {
		case s.Id == old[0].Shard:
			r.Index.Lost = true
		case s.Id == old[1].Shard:
			r.Index.Retired = false
		case s.Build == 2:
			next(r.Index)
		}
	}
	return fmt.Sprint("shard ", old[1].Shard, " ")
}

func TestADropWaitsForTheBuildThatARebuildReplaced(t *testing.T) {
	w := worldWithIndex(t, false)
	awaited := w.rebuildBehind(func(*wire.IndexReport) {})
	w.settlesAt("DROPPING READY")
	w.hasProblem(awaited)
	w.pending(w.dropIndex(), awaited)
	w.settlesAt("DROPPING RETIRING")
	w.release()
	w.settlesAt("")
}

// A catalog that was restored, or went on from its last copy, may have forgotten a drop that the shards have logged.
func TestAnIndexWhoseShardHasRetiredUnaskedIsRebuilt(t *testing.T) {
	w := worldWithIndex(t, false)
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if s.Build == 1 {
			r.Index.Retired = true
		}
	}
	w.run(time.Minute)
	if x := w.view().TableNamed("orders").Indexes; len(x) != 1 || x[0].Build == 1 || x[0].State != api.Index_READY {
		t.Errorf("the builds are %v", x)
	}
}

// Its failure would let records gain values that the old build denies, and afterwards values that others have.
func TestAUniqueRebuildThatServesListsItsDuplicatesUntilTheyAreMended(t *testing.T) {
	w := worldWithIndex(t, true)
	shared := func(r *wire.IndexReport) { r.Duplicates = []*api.Duplicate{{Match: []byte("v")}} }
	w.rebuildBehind(shared)
	w.settlesAt("DROPPING BUILDING")
	w.tamper = func(_ *api.Shard, r *wire.Report) {
		if r.Index != nil {
			shared(r.Index)
		}
	}
	w.run(5 * time.Second)
	w.settlesAt("READY")
	w.hasProblem("refuses lookups of some values")
	w.release()
	if w.run(5 * time.Second); len(w.orders().Indexes[0].Duplicates) > 0 {
		t.Errorf("the mended index is %v", w.orders().Indexes[0])
	}
}

func TestAUniqueRebuildNeverFails(t *testing.T) {
	w := worldWithIndex(t, true)
	shared := func(r *wire.IndexReport) { r.Covered, r.Duplicates = false, []*api.Duplicate{{Match: []byte("v")}} }
	w.rebuildBehind(shared)
	w.settlesAt("DROPPING BUILDING")

	for _, obstacle := range []func(*wire.Report){
		func(r *wire.Report) {
			if r.Index != nil {
				shared(r.Index)
			}
		},
		func(r *wire.Report) {
			if r.Index != nil {
				r.Index.Covered = false
			} else if r.Base != nil {
				r.Base.Scans = []*wire.ScanReport{{Build: 2, Done: true, Unindexable: []*api.Unindexable{{Reason: "a list"}}}}
			}
		},
	} {
		w.tamper = func(_ *api.Shard, r *wire.Report) { obstacle(r) }
		w.run(5 * time.Second)
		w.settlesAt("BUILDING")
		w.hasProblem("refuses queries and new values")
	}
	w.release()
	w.settlesAt("READY")
	if x := w.orders().Indexes[0]; len(x.Duplicates)+len(x.Unindexable) > 0 {
		t.Errorf("the ready index is %v", x)
	}
}

func TestARevocationNamesTheNodesThatMayStillAcceptTheKey(t *testing.T) {
	w := newWorld(t, 5)
	key := &api.APIKey{Name: "shop", Hash: auth.Hash("secret"), Grants: []*api.Grant{{Table: "orders", Right: api.Grant_READ}}}
	w.do(w.request(&api.AlterRequest{Change: &api.AlterRequest_CreateApiKey{CreateApiKey: key}}))
	revoke := func() *wire.CatalogRequest {
		return w.request(&api.AlterRequest{Change: &api.AlterRequest_RevokeApiKey{RevokeApiKey: "shop"}})
	}
	absent, first := w.nodes[4], revoke()
	absent.stop()
	w.pending(first, "node n5 may accept")
	w.run(time.Minute)
	w.pending(revoke(), "node n5 may accept")
	absent.restart()
	w.run(5 * time.Second)
	w.do(first)
	if len(absent.saved.ApiKeys) > 0 {
		t.Error("the key would be accepted after a restart")
	}
	w.refused(w.ask(revoke()).Error, api.Error_NOT_FOUND)
}

func TestAShardThatIsGivenUpNoLongerHoldsUpADrop(t *testing.T) {
	w := worldWithOrders(t, 5)
	w.holdBase()
	drop := w.dropTable("orders")
	giveUp := func(members []*api.Member) {
		w.pending(drop, "shard 2 ")
		lost := &wire.Lost{}
		for _, m := range members {
			lost.Replicas = append(lost.Replicas, m.Replica)
		}
		w.do(&wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: lost}})
	}
	giveUp(w.view().Shard(2).Members[:1])
	w.run(time.Minute)
	giveUp(w.view().Shard(2).Members)
	w.do(drop)
}

// Its rebuild cannot end either, so a unique index would refuse the whole table's new values for good.
func TestAnIndexCanBeDroppedThoughAShardOfItsTableHasNoCopyLeft(t *testing.T) {
	w := worldWithOrders(t, 6)
	w.do(w.createIndex(true))
	w.settlesAt("READY")
	lost := &wire.Lost{}
	for _, m := range w.view().Shard(2).Members {
		w.nodes[m.Node-1].stop()
		lost.Nodes = append(lost.Nodes, m.Node)
	}
	w.run(downAfter + time.Second)
	drop := w.dropIndex()
	giveUp := func(nodes []api.NodeID) {
		w.pending(drop, "2")
		w.do(&wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: &wire.Lost{Nodes: nodes}}})
		w.run(time.Minute)
	}
	giveUp(lost.Nodes[:1])
	giveUp(lost.Nodes)
	w.do(drop)
	if s := w.view().Shard(2); topology.Abandoned(s) {
		t.Errorf("its last copies are no longer kept: %v", s)
	}
}

// A shard that has not heard of its build's end tells clients that the index is not ready, and they believe it.
func TestAnIndexIsNotReadyWhileAShardOfAnUnfinishedBuildMayDenyIt(t *testing.T) {
	for name, end := range map[string]func(*wire.IndexReport){
		"FAILED":            func(r *wire.IndexReport) { r.Duplicates = []*api.Duplicate{{}} },
		"DROPPING BUILDING": func(r *wire.IndexReport) { r.Lost = true },
	} {
		t.Run(name, func(t *testing.T) {
			w := worldWithOrders(t, 5)
			w.tamper = func(s *api.Shard, r *wire.Report) {
				if s.Build == 1 {
					r.Index.Covered, r.Index.Retired = false, false
					end(r.Index)
				}
			}
			w.do(w.createIndex(true))
			w.until("the build's end", func() bool { return w.states() == name })
			w.run(time.Minute)
			w.ask(w.createIndex(true))
			w.run(time.Minute)
			if w.states() != name {
				t.Fatalf("the builds are %s", w.states())
			}
			w.release()
			w.do(w.createIndex(true))
			w.settlesAt("READY")
		})
	}
}

package catalog

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func (w *world) createTypedIndex() {
	req := w.createIndex(false)
	def := req.GetAlter().GetCreateIndex().Definition
	def.Types, req.GetAlter().StrictBuild = []*api.FieldType{{Field: def.Partition[0], Kind: api.FieldType_TEXT}}, true
	w.do(req)
}

func TestATypedIndexIsReadyOnlyOnceItCanNameWhatItHasLeftOut(t *testing.T) {
	w, done := worldWithOrders(t, 5), false
	w.tamper = func(_ *api.Shard, r *wire.Report) {
		if r.Base != nil {
			r.Base.Scans = []*wire.ScanReport{{Build: 1, Done: done, Mistyped: &api.Mistyped{Count: 5, First: []*api.Unindexable{{}, {}}}}}
		}
	}
	w.createTypedIndex()
	w.settlesAt("BUILDING")
	done = true
	w.settlesAt("READY")
	if m := w.named().Mistyped; m.GetCount() != 5*12 || len(m.GetFirst()) != api.MaxListed {
		t.Errorf("it has left out %v", m)
	}
}

func TestABuildIsStrictOnlyUntilItsIndexHasBeenReady(t *testing.T) {
	w, lost, done := worldWithOrders(t, 5), api.BuildID(1), false
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if r.Base != nil {
			r.Base.Scans = []*wire.ScanReport{{Build: 2, Done: done}}
		} else if r.Index != nil {
			r.Index.Lost = s.Build == lost
		}
	}
	w.createTypedIndex()
	w.until("a second build", func() bool { return w.named().GetBuild() == 2 })
	if !w.named().Strict {
		t.Error("a first build that began again is lenient")
	}
	done = true
	w.settlesAt("READY")
	lost = 2
	w.until("a third build", func() bool { return w.named().GetBuild() == 3 })
	if w.named().Strict {
		t.Error("the rebuild of a ready index is strict")
	}
}

func TestAnOfflineTableIsNotTakenForARestoredOne(t *testing.T) {
	w := worldWithOrders(t, 5)
	create := func(sort string) *api.Error {
		req := w.createTable("rooms", 1)
		c := req.GetAlter().GetCreateTable()
		c.Key, c.PartitionFields, c.Origin = []string{"room", "sent"}, 1, &api.Origin{From: topology.OfflineOrigin}
		c.Labels = []*api.Label{{Name: schema.ProtectionLabel, Value: "true"}}
		c.Indexes = []*api.CreateIndex{{
			Name: &api.IndexName{Index: "local"}, Definition: &api.IndexDefinition{Partition: []string{"room"}, Sort: []string{sort}, Local: true},
		}}
		return w.ask(req).Error
	}
	w.refused(create("-likes"), api.Error_INVALID)
	w.must(create("likes"))
	w.refused(w.ask(w.dropTable("rooms")).Error, api.Error_INVALID)
}

package catalog

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

func TestAChangeForOneTableNeverReachesTheNextOfItsName(t *testing.T) {
	w := newWorld(t, 3)
	w.do(w.createTable("orders", 2))
	named, stamped := w.dropTable("orders"), drawnAt(w.wall(), w.dropTable("orders"))
	named.GetAlter().IfTable, stamped.GetAlter().Stamped = w.orders().Id, true
	w.do(w.dropTable("orders"))
	w.do(w.createTable("orders", 2))
	fresh := drawnAt(w.wall().Truncate(time.Second), w.dropTable("orders"))
	fresh.GetAlter().Stamped, fresh.GetAlter().IfTable, fresh.GetAlter().SeenVersion = true, w.orders().Id, w.view().Version

	w.refused(w.ask(named).Error, api.Error_NOT_FOUND)
	w.refused(w.ask(stamped).Error, api.Error_INVALID)
	w.do(fresh) // It shares neither refusal.
}

func TestAChangeThatRestsOnAnOldVersionMayBeWorkedOutAgain(t *testing.T) {
	w := newWorld(t, 3)
	w.do(w.createTable("orders", 2))
	drop := w.dropTable("orders")
	drop.GetAlter().IfTable, drop.GetAlter().IfTableVersion = w.orders().Id, w.orders().Version
	labels := &api.SetLabels{Table: "orders", Set: []*api.Label{{Name: "protected"}}}
	w.do(w.request(&api.AlterRequest{Change: &api.AlterRequest_SetLabels{SetLabels: labels}}))
	w.refused(w.ask(drop).Error, api.Error_CONDITION_FAILED)
	drop.GetAlter().IfTableVersion = w.orders().Version
	w.do(drop)
}

func TestOnlyTheIndexesThatComeWithATableAreMarkedSo(t *testing.T) {
	w := newWorld(t, 3)
	create, first := w.createTable("orders", 2), w.createIndex(false).GetAlter().GetCreateIndex().CloneVT()
	first.Name.Index = "first"
	create.GetAlter().GetCreateTable().Indexes = []*api.CreateIndex{first}
	w.do(create)
	w.do(w.createIndex(false))
	for _, x := range w.orders().Indexes {
		if x.WithTable != (x.Name == "first") {
			t.Errorf("whether %s came with its table is given as %v", x.Name, x.WithTable)
		}
	}
}

func TestAProtectedTableIsNotDropped(t *testing.T) {
	w := newWorld(t, 3)
	w.do(w.createTable("orders", 2))
	protect := func(value string) {
		labels := &api.SetLabels{Table: "orders", Set: []*api.Label{{Name: schema.ProtectionLabel, Value: value}}}
		w.do(w.request(&api.AlterRequest{Change: &api.AlterRequest_SetLabels{SetLabels: labels}}))
	}
	protect("true")
	w.refused(w.ask(w.dropTable("orders")).Error, api.Error_INVALID)
	protect("false")
	w.do(w.dropTable("orders"))
}

func TestOnlyAnIndexOfPlainNamesMayLookLikeOneOnAListsItem(t *testing.T) {
	w := newWorld(t, 3)
	create := w.createTable("orders", 2)
	create.GetAlter().GetCreateTable().NarrowNumbers = true
	w.do(create)
	for _, plain := range []bool{false, true} {
		index := w.createIndex(false)
		index.GetAlter().GetCreateIndex().Definition = &api.IndexDefinition{Partition: []string{"emails[0]"}, PlainNames: plain, Shards: 1}
		if err := w.ask(index).Error; (err == nil) != plain {
			t.Errorf("with plain names %v it got %v", plain, err)
		}
	}
}

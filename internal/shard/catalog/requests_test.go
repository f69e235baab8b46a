package catalog

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestADifferentChangeUnderAUsedIDIsRefused(t *testing.T) {
	w := newWorld(t, 3)
	create, drop := w.createTable("orders", 2), w.dropTable("orders")
	drop.GetAlter().RequestId = create.GetAlter().RequestId
	w.do(create)
	if err := w.ask(drop).Error; err.GetCode() != api.Error_INVALID || w.orders() == nil {
		t.Fatalf("the drop got %v", err)
	}
	w.do(create)
}

func TestAChangeWithAnUnknownFieldNeverReachesTheLog(t *testing.T) {
	w := newWorld(t, 3)
	w.do(w.createTable("orders", 2))
	create := w.createIndex(false)
	create.GetAlter().GetCreateIndex().Definition.ProtoReflect().SetUnknown([]byte{0xC0, 0x3E, 1})
	if err := w.ask(create).Error; err.GetCode() != api.Error_INVALID {
		t.Fatalf("it got %v", err)
	}
}

func TestATableRefusesTheRequestIDsOfAllThatHadItsNameAndNoLaterOnes(t *testing.T) {
	w := worldWithOrders(t, 5)
	wall := func() time.Time { return time.Unix(1e9, 0).Add(w.now) }
	last := wall().Add(3 * time.Second).UnixMilli()
	first := w.orders().Ranges[1].Shard
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if s.Id == first && r.Base != nil {
			r.Base.LastRequestMs = last
		}
	}
	for range 2 {
		w.do(w.dropTable("orders"))
		w.do(w.createTable("orders", 12))
		if got := w.orders().RequestsAfterMs; got != last || got >= wall().UnixMilli() {
			t.Errorf("at %d it refuses ids up to %d, want %d", wall().UnixMilli(), got, last)
		}
		w.failOver()
	}
}

func TestADropWhoseIDHasBeenForgottenTakesNoLaterTable(t *testing.T) {
	w := newWorld(t, 3)
	var ms int64
	drawn := func(req *wire.CatalogRequest) *wire.CatalogRequest {
		ms++
		req.GetAlter().RequestMs = ms
		return req
	}
	w.do(drawn(w.createTable("orders", 2)))
	drop := drawn(w.dropTable("orders"))
	w.do(drop)
	w.do(drawn(w.createTable("orders", 2)))
	for range maxOutcomes {
		if err := w.ask(drawn(w.dropTable("missing"))).Error; err.GetCode() != api.Error_NOT_FOUND {
			t.Fatalf("a new change got %v", err)
		}
	}
	if err := w.ask(drop).Error; err.GetCode() != api.Error_INVALID || w.orders() == nil {
		t.Fatalf("the late drop got %v", err)
	}
}

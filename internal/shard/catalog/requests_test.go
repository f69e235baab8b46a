package catalog

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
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

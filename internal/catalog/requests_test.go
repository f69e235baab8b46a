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

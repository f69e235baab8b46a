package catalog

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

func TestAnIndexKeepsItsRuleForTextUntilItIsMadeAgain(t *testing.T) {
	w := worldWithOrders(t, 5)
	create := func(restoredFrom string) (normalized bool) {
		definition := &api.IndexDefinition{Partition: []string{"status"}, CaseInsensitive: true, Shards: 8}
		index := &api.CreateIndex{Name: byStatus, Definition: definition, RestoredFrom: restoredFrom}
		w.do(w.request(&api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: index}}))
		w.settlesAt("READY")
		return topology.IndexNamed(w.orders(), byStatus.Index).Definition.Normalized
	}
	if create("a backup") {
		t.Error("the restore of an older index has changed its rule")
	}
	if create("") {
		t.Error("repeating its creation has changed its rule")
	}
	w.do(w.dropIndex())
	if !create("") {
		t.Error("a new index is not normalized")
	}
	if !create("") {
		t.Error("repeating the new one's creation has changed its rule")
	}
}

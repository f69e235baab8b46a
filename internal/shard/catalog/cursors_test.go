package catalog

import (
	"testing"
)

func TestAnIndexThatFollowsADropNamesItsFirstBuildInEveryLaterOne(t *testing.T) {
	w := worldWithOrders(t, 5)
	w.do(w.createIndex(false))
	w.settlesAt("READY")
	if w.named().FirstBuild != 0 || w.orders().HasLostAnIndex {
		t.Fatalf("before any drop, the table is %v", w.orders())
	}
	w.do(w.dropIndex())
	w.do(w.createIndex(false))
	w.settlesAt("READY")
	first := w.named().Build
	w.do(w.reshard(byStatus.Index, 7))
	w.endsWith(7)
	if x := w.named(); x.Build == first || x.FirstBuild != first {
		t.Errorf("after build %d comes %v", first, x)
	}
}

package catalog

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/meta/version"
)

func TestADrainedNodeHoldsTheFormatUntilItHasLongBeenSilent(t *testing.T) {
	w := newWorld(t, 4)
	w.do(w.drain("n4"))
	w.until("the drain", func() bool { return w.view().CountOn(w.nodes[3].node.Id) == 0 })
	format := w.view().Format
	for _, n := range w.nodes[:3] {
		n.node.NewestFormat++
		n.restart()
	}
	w.run(5 * time.Second)
	w.nodes[3].stop()
	w.failOver()
	if w.run(awayAfter - time.Second); w.view().Format != format {
		t.Fatal("the format rose though the drained node may only have been late")
	}
	w.until("the format's rise", func() bool { return w.view().Format > format })
}

func TestTheCatalogKeepsWhenTrailsBegan(t *testing.T) {
	for _, hadTable := range []bool{false, true} {
		w := newWorldAt(t, 3, version.Format4)
		if hadTable {
			w.do(w.createTable("orders", 2))
		}
		for _, n := range w.nodes {
			n.node.NewestFormat = version.Format5
			n.restart()
		}
		w.until("the format's rise", func() bool { return w.view().Format == version.Format5 })
		w.do(w.createTable("later", 1))
		w.failOver()
		w.run(5 * time.Second)
		kept, told := w.view().TrailsSinceMs, w.nodes[1].view.TrailsSinceMs
		if (kept != 0) != hadTable || told != kept {
			t.Errorf("with a table before the rise (%t), the catalog has %d, and a node %d", hadTable, kept, told)
		}
	}
}

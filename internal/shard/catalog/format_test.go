package catalog

import (
	"testing"
	"time"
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

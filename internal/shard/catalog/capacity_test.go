package catalog

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// sized returns a world whose nodes have one lane, and so much memory.
func sized(t *testing.T, nodes, mebibytes int) *world {
	w := newWorld(t, nodes)
	for _, n := range w.nodes {
		n.memoryBytes = mebibytes << 20
		n.restart()
	}
	w.run(2 * time.Second)
	return w
}

func (w *world) indexOrders(name string, shards uint32) *api.Error {
	definition := &api.IndexDefinition{Partition: []string{"status"}, Shards: shards}
	create := &api.CreateIndex{Name: &api.IndexName{Table: "orders", Index: name}, Definition: definition}
	return w.ask(w.request(&api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: create}})).Error
}

func TestTheUsualLayoutsFitSmallNodes(t *testing.T) {
	for _, c := range []struct {
		nodes, mebibytes int
		base, index      uint32
	}{{1, 512, 300, 112}, {3, 256, 300, 112}, {9, 128, 300, 112}, {9, 512, 600, 224}, {300, 64, 1200, 256}} {
		w := sized(t, c.nodes, c.mebibytes)
		w.must(w.ask(w.createTable("orders", c.base)).Error)
		w.must(w.indexOrders("x", c.index))
	}
}

func TestASchemaThatTheNodesCannotCarryIsRefused(t *testing.T) {
	refused := func(w *world, err *api.Error, advice string) {
		t.Helper()
		if w.refused(err, api.Error_INVALID); !strings.Contains(err.Message, advice) {
			t.Errorf("it says %q", err.Message)
		}
	}
	w := sized(t, 1, 512)
	refused(w, w.ask(w.createTable("orders", 1024)).Error, "--memory")
	if shards := len(w.view().Shards()); shards != 1 {
		t.Errorf("the refusal left %d shards", shards)
	}

	// However much memory there is, pairs cost time, and those of all indexes add up.
	w = sized(t, 1, 64<<10)
	w.must(w.ask(w.createTable("orders", 300)).Error)
	w.must(w.indexOrders("x", 100))
	refused(w, w.indexOrders("y", 100), "--cores")
	w.must(w.indexOrders("x", 100)) // It exists, so it costs nothing more.
}

func TestATableThatTakesAllItCanLeavesRoomForAnother(t *testing.T) {
	w := sized(t, 1, 128)
	for shards := uint32(400); w.ask(w.createTable("greedy", shards)).Error != nil; {
		shards--
	}
	w.must(w.ask(w.createTable("orders", 16)).Error)
	w.must(w.indexOrders("x", 8))
}

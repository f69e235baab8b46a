package catalog

import (
	"fmt"
	"math/rand/v2"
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

func TestEveryPartOfADefinitionIsCharged(t *testing.T) {
	large := make([]byte, 4000)
	spreads := []*api.Spread{{Value: large}}
	for name, change := range map[string]func(*api.Table, *api.Index){
		"labels":          func(t *api.Table, _ *api.Index) { t.Labels = []*api.Label{{Value: string(large)}} },
		"a local index":   func(t *api.Table, x *api.Index) { t.LocalIndexes = []*api.Index{x} },
		"sampled":         func(_ *api.Table, x *api.Index) { x.Sampled = spreads },
		"declared":        func(_ *api.Table, x *api.Index) { x.Declared = spreads },
		"isolated":        func(_ *api.Table, x *api.Index) { x.Isolated = [][]byte{large} },
		"a coming shadow": func(_ *api.Table, x *api.Index) { x.WantedShards = 1 },
	} {
		x := &api.Index{State: api.Index_READY, Build: 1, Definition: &api.IndexDefinition{Shards: 2, Where: large}}
		table := &api.Table{Ranges: make([]*api.Range, 4), Indexes: []*api.Index{x}}
		before := new(leader).layoutOf(table)
		change(table, x)
		if after := new(leader).layoutOf(table); min(after.atBaseShard-before.atBaseShard, after.inCatalog-before.inCatalog) < len(large) {
			t.Errorf("%s: %+v became %+v", name, before, after)
		}
	}
}

func TestNoAmountOfMemoryAdmitsReplicasWithoutEnd(t *testing.T) {
	const shards = 1000
	w := sized(t, 1, 1<<20)
	for n := range replicasPerLane/shards + 1 {
		if err := w.ask(w.createTable(fmt.Sprint("tenant", n), shards)).Error; err != nil {
			if n*shards < 20_000 || !strings.Contains(err.Message, "power cut") {
				t.Errorf("after %d shards: %v", n*shards, err)
			}
			return
		}
	}
	t.Error("every table was admitted")
}

func TestDroppedTablesThatABackupKeepsCountAgainstTheirName(t *testing.T) {
	w := sized(t, 1, 128)
	hold := &api.SetChanges{NewTables: true, Backup: 1, Retention: &api.ChangeRetention{KeepS: 86400}}
	w.must(w.ask(w.request(&api.AlterRequest{Change: &api.AlterRequest_SetChanges{SetChanges: hold}})).Error)
	for shards := uint32(400); shards > 0; {
		if w.ask(w.createTable("greedy", shards)).Error != nil {
			shards /= 2
		} else {
			w.must(w.ask(w.dropTable("greedy")).Error)
		}
	}
	w.must(w.ask(w.createTable("orders", 16)).Error)
}

// Each table has taken nearly all that it could. A restore makes them in any order, and gives them their indexes later.
func TestTablesThatFittedAreRestoredInAnyOrder(t *testing.T) {
	const capacity = 1 << 20
	cost := func(y layout) int { return y.indexShards }
	for seed := range uint64(200) {
		random, free := rand.New(rand.NewPCG(seed, 0)), capacity
		tables := make([]layout, 2+random.IntN(4))
		for i := range tables {
			tables[i].indexShards = share(free, nil, cost) * (100 - random.IntN(3)*20) / 100
			free -= tables[i].indexShards
		}
		random.Shuffle(len(tables), func(i, j int) { tables[i], tables[j] = tables[j], tables[i] })
		free = capacity
		for i, y := range tables {
			if room := share(free, tables[:i], cost); room < cost(y) || room >= free {
				t.Fatalf("seed %d: table %d of %v has room for %d of %d", seed, i, tables, room, free)
			}
			free -= cost(y)
		}
	}
}

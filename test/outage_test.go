package test

import (
	"errors"
	"flag"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/chaos"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/workload"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

var outageTime = flag.Duration("outage", 5*time.Second, "how long an index shard is down; try 3m")

// outageOrders are enough to overflow a change log of 16 KiB.
const outageOrders = 500

func TestAnIndexShardThatIsDownStopsNoWriteAndCatchesUp(t *testing.T) { playOutage(t, "256MiB", false) }

func TestAnIndexShardThatFallsOffTheChangeLogIsRebuilt(t *testing.T) { playOutage(t, "16KiB", true) }

func playOutage(t *testing.T, changeLog string, rebuilt bool) {
	sideBySide(t)
	cfg := chaos.Config{
		Workload: workload.Config{Seed: 1, Shards: 24}, Nodes: 5, NodeFlags: []string{"--change-log-limit", changeLog},
		Dir: t.TempDir(), Binary: localtest.PlainBinary(t), Out: t.Output(),
	}
	err := chaos.Script(t.Context(), cfg, func(lab *chaos.Lab) error {
		t.Run("outage", func(t *testing.T) {
			outage(&stage{T: t, lab: lab, Caller: lab.Caller("outage")}, rebuilt)
		})
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// outage opens and closes a merchant's orders while its index shard has no majority.
func outage(s *stage, rebuilt bool) {
	merchant := fields{"merchant_id": int64(1)}
	table, before := s.openOrders()
	value, err := schema.NewIndex(table, before.Definition).Value(merchant.Encode())
	s.must(err)
	down := s.lab.Replicas(schema.BucketShard(before.Ranges, value, 0))[:2]
	spared := slices.IndexFunc(table.Ranges, func(r *api.Range) bool {
		return !slices.Contains(s.lab.Replicas(r.Shard), down[0]) || !slices.Contains(s.lab.Replicas(r.Shard), down[1])
	})
	var open []int64
	write := func(id int64, status string) string {
		order := fields{"id": id, "merchant_id": int64(1), "created_at": id, "status": status}
		return s.expect(s.Write(s.put(table.Name, order)), "").Token
	}
	create := func() string {
		for {
			id := s.id()
			if key, _ := schema.ExactKey(table, fields{"id": id}.Encode()); schema.RecordShard(table, key) == table.Ranges[spared].Shard {
				open = append(open, id)
				return write(id, "open")
			}
		}
	}
	query := &api.QueryRequest{Table: table.Name, Index: workload.OpenByMerchant, Match: merchant.Encode(), Tokens: []string{create()}}
	s.ask(query)

	s.lab.Kill(down...)
	for range outageOrders {
		create()
		query.Tokens[0], open = write(open[0], "closed"), open[1:]
		time.Sleep(*outageTime / outageOrders)
	}
	s.lab.Revive(down...)

	s.await(func() error {
		switch page := s.Query(query); {
		case page.Answered() && (len(page.Rows) != 1 || page.Rows[0].Record["id"] != open[0]):
			s.Fatalf("the page has %v, and only order %d is open", page.Rows, open[0])
		case page.Failure == history.IndexNotReady && !rebuilt:
			s.Fatal(page.Message)
		case !page.Answered():
			return errors.New(page.Message)
		}
		return nil
	})
	if _, after := s.openOrders(); (after.Build != before.Build) != rebuilt {
		s.Fatalf("build %d became build %d", before.Build, after.Build)
	}
}

func (s *stage) openOrders() (table *api.Table, index *api.Index) {
	s.await(func() error {
		catalog, err := s.lab.Admin().Catalog(s.Context())
		if err == nil {
			table = (&topology.View{}).Apply(catalog).TableNamed(s.lab.Orders)
			index = topology.IndexNamed(table, workload.OpenByMerchant)
		}
		return err
	})
	return table, index
}

// Two machines die, so that some base shards lose their majority. A merchant's orders are closed meanwhile, where they can be.
func TestPagesGoOnBesideABaseShardThatIsDown(t *testing.T) {
	sideBySide(t)
	cfg := chaos.Config{Workload: workload.Config{Seed: 1, Shards: 12}, Nodes: 9, Dir: t.TempDir(), Binary: localtest.PlainBinary(t), Out: t.Output()}
	err := chaos.Script(t.Context(), cfg, func(lab *chaos.Lab) error {
		t.Run("stall", func(t *testing.T) { stall(&stage{T: t, lab: lab, Caller: lab.Caller("stall")}) })
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func stall(s *stage) {
	const orders = 100
	merchant := fields{"merchant_id": int64(1)}
	var table *api.Table
	var index *api.Index
	s.await(func() error {
		status, err := s.lab.Admin().Status(s.Context(), &api.StatusRequest{})
		unready := func(sh *api.ShardStatus) bool {
			return len(sh.Shard.Members) != sh.Shard.WantedReplicas() || sh.Shard.Kind == api.Shard_BASE && sh.Shard.LeasesEnded == 0
		}
		if table, index = s.openOrders(); err == nil && slices.ContainsFunc(status.Shards, unready) {
			return errors.New("replicas are moving, or some leases cannot be extended yet")
		}
		return err
	})
	write := func(id int64, status string) {
		s.expect(s.Write(s.put(table.Name, fields{"id": id, "merchant_id": int64(1), "created_at": id, "status": status})), "")
	}
	homes := map[int64][]int{}
	for range orders {
		id := s.id()
		key, _ := schema.ExactKey(table, fields{"id": id}.Encode())
		homes[id] = s.lab.Replicas(schema.RecordShard(table, key))
		write(id, "open")
	}
	value, err := schema.NewIndex(table, index.Definition).Value(merchant.Encode())
	s.must(err)
	ofIndex := s.lab.Replicas(schema.BucketShard(index.Ranges, value, 0))
	var down []int
	for _, id := range slices.Sorted(maps.Keys(homes)) {
		if apart := slices.DeleteFunc(slices.Clone(homes[id]), func(node int) bool { return slices.Contains(ofIndex, node) }); len(apart) >= 2 {
			down = apart[:2]
		}
	}
	if down == nil {
		s.Fatal("no order's shard is apart from the index's")
	}
	query := &api.QueryRequest{Table: table.Name, Index: workload.OpenByMerchant, Match: merchant.Encode(), Limit: orders}
	time.Sleep(wire.SourceLeaseTime) // Each source has then granted a lease that can be extended.

	s.lab.Kill(down...)
	open := orders
	for id, home := range homes {
		if !slices.Contains(home, down[0]) || !slices.Contains(home, down[1]) {
			write(id, "closed")
			open--
		}
		if page := s.expect(s.Query(query), ""); len(page.Rows) != open {
			s.Fatalf("the page has %d rows, and %d orders are open", len(page.Rows), open)
		}
		time.Sleep(*outageTime / orders)
	}
	s.lab.Revive(down...)
}

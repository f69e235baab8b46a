package test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/chaos"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/network"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/workload"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

// cutTime outlasts a lease, and the time after which a silent link is given up.
const cutTime = 7 * time.Second

// Every shard keeps its majority, so nobody is deposed, and no call may fail.
// The first node of each cut leads the catalog, and its share of all else.
func TestEveryCallSucceedsWhileALinkIsCut(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]struct {
		nodes          int
		clients, other bool
	}{
		"between the clients and a node": {nodes: 4, clients: true},
		"between two nodes of three":     {nodes: 3, other: true},
		"between two nodes of five":      {nodes: 5, other: true},
		"both":                           {nodes: 4, clients: true, other: true},
	} {
		t.Run(name, func(t *testing.T) {
			sideBySide(t)
			cfg := chaos.Config{
				Workload: workload.Config{Seed: 1, Shards: 40}, Nodes: scene.nodes, ProxyClients: true,
				Dir: t.TempDir(), Binary: localtest.PlainBinary(t), Out: t.Output(),
			}
			err := chaos.Script(t.Context(), cfg, func(lab *chaos.Lab) error {
				t.Run("cut", func(t *testing.T) {
					whileCut(&stage{T: t, lab: lab, Caller: lab.Caller("operator")}, scene.clients, scene.other)
				})
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

func whileCut(s *stage, fromClients, fromOther bool) {
	var node int
	s.await(func() (err error) {
		node, err = s.lab.Leader(s.Context(), api.CatalogShard)
		return err
	})
	other := (node + 1) % s.lab.Size()
	if fromClients {
		defer s.lab.CutBetween(node, network.Clients)()
	}
	if fromOther {
		defer s.lab.CutBetween(node, other)()
	}

	var shoppers sync.WaitGroup
	defer shoppers.Wait()
	end := time.Now().Add(cutTime)
	for i, store := range slices.Repeat([]workload.Store{s.Store, s.Store, s.lab.Through(node), s.lab.Through(other)}, 2) {
		shoppers.Go(func() {
			s.Run(fmt.Sprint("shopper ", i), func(t *testing.T) {
				shopper := &stage{T: t, lab: s.lab, Caller: s.lab.Caller(fmt.Sprint(i)), last: int64(i+1) * 1e6}
				shopper.Store = store
				for round := 0; round < 5 || time.Now().Before(end); round++ {
					shopper.signUpAndLogIn()
					shopper.openAndClose()
				}
				shopper.expect(shopper.Scan(s.lab.Orders, 50), "")
			})
		})
	}

	name := &api.IndexName{Table: s.lab.Orders, Index: "by_stamp"}
	create := &api.CreateIndex{Name: name, Definition: &api.IndexDefinition{Partition: []string{"stamp"}, Shards: 6}}
	s.must(s.lab.Alter(s.Context(), &api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: create}}))
	_, err := s.lab.AwaitBuild(s.Context(), name)
	s.must(err)
	s.must(s.lab.Alter(s.Context(), &api.AlterRequest{Change: &api.AlterRequest_DropIndex{DropIndex: name}}))
}

func (s *stage) signUpAndLogIn() {
	id, email := s.id(), s.email()
	login := &api.QueryRequest{Table: s.lab.Accounts, Index: workload.ByEmail, Match: fields{"email": email}.Encode()}
	s.expectRows(s.Query(login), 0)
	s.expect(s.Write(s.signUp(id, email)), "")
	s.expect(s.Write(s.signUp(s.id(), email)), history.Duplicate)
	s.expectRows(s.Query(login), 1)
	s.expectRows(s.Get(s.lab.Accounts, fields{"id": id}), 1)
	s.expect(s.Write(&api.WriteRequest{Table: s.lab.Accounts, Op: api.WriteRequest_DELETE, Key: fields{"id": id}.Encode(), RequestId: client.NewRequestID()}), "")
}

func (s *stage) openAndClose() {
	id := s.id()
	write := func(status string) []string {
		order := fields{"id": id, "merchant_id": id, "buyer_id": id, "tag": "", "created_at": id, "status": status}
		return []string{s.expect(s.Write(s.put(s.lab.Orders, order)), "").Token}
	}
	page := func(index, field string, tokens []string) *history.Op {
		return s.Query(&api.QueryRequest{Table: s.lab.Orders, Index: index, Match: fields{field: id}.Encode(), Tokens: tokens})
	}
	opened := write("open")
	s.expectRows(page(workload.OpenByMerchant, "merchant_id", opened), 1)
	s.expectRows(page(workload.ByBuyer, "buyer_id", opened), 1)
	write("closed")
	s.expectRows(page(workload.OpenByMerchant, "merchant_id", nil), 0)
}

func (s *stage) expectRows(op *history.Op, want int) {
	s.Helper()
	if len(s.expect(op, "").Rows) != want {
		s.Fatalf("%s %s gave %v, and not %d rows", op.Kind, op.Index, op.Rows, want)
	}
}

// The nodes make a chain, so its ends have three between them, and no node has a link to a majority of the others.
func TestAChainOfNodesServesAndSaysWhichLinksAreBroken(t *testing.T) {
	sideBySide(t)
	cfg := chaos.Config{Workload: workload.Config{Seed: 1, Shards: 12}, Nodes: 5, Dir: t.TempDir(), Binary: localtest.PlainBinary(t), Out: t.Output()}
	err := chaos.Script(t.Context(), cfg, func(lab *chaos.Lab) error {
		defer lab.Network.Apply(func(from, to int) (bool, time.Duration) { return from > to+1 || to > from+1, 0 })()
		if err := lab.MustServe(lab.All()); err != nil {
			return err
		}
		if _, err := lab.AdminAt(0).GiveUp(t.Context(), &api.GiveUpRequest{Nodes: []string{"n5"}}); !strings.Contains(fmt.Sprint(err), "is not lost") {
			t.Errorf("giving up the far end gave %v", err)
		}
		return workload.Await(t.Context(), func(ctx context.Context) error {
			status, _ := lab.AdminAt(0).Status(ctx, &api.StatusRequest{})
			if problems := fmt.Sprint(status.GetProblems()); !strings.Contains(problems, "n1 - n3") {
				return fmt.Errorf("status says %s", problems)
			}
			return nil
		})
	})
	if err != nil {
		t.Fatal(err)
	}
}

// onFive runs a scene on five nodes, whose links to each other and to the clients can be cut.
func onFive(t *testing.T, scene func(*stage)) {
	sideBySide(t)
	cfg := chaos.Config{
		Workload: workload.Config{Seed: 1, Shards: 12}, Nodes: 5, ProxyClients: true,
		Dir: t.TempDir(), Binary: localtest.PlainBinary(t), Out: t.Output(),
	}
	err := chaos.Script(t.Context(), cfg, func(lab *chaos.Lab) error {
		t.Run("scene", func(t *testing.T) { scene(&stage{T: t, lab: lab, Caller: lab.Caller("operator")}) })
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// A scan goes through every shard of its table.
func TestAClientIsServedByAShardNoneOfWhoseReplicasItReaches(t *testing.T) {
	onFive(t, func(s *stage) {
		status, err := s.lab.AdminAt(0).Status(s.Context(), &api.StatusRequest{})
		s.must(err)
		first := slices.IndexFunc(status.Shards, func(listed *api.ShardStatus) bool { return listed.Shard.Kind == api.Shard_BASE })
		for _, node := range s.lab.Replicas(status.Shards[first].Shard.Id) {
			defer s.lab.CutBetween(node, network.Clients)()
		}
		for _, table := range []string{s.lab.Accounts, s.lab.Orders} {
			s.await(func() error {
				if op := s.Scan(table, 1000); op.Failure != "" {
					return fmt.Errorf("a scan of %s is %s: %s", table, op.Failure, op.Message)
				}
				return nil
			})
		}
	})
}

func TestStatusWithoutTheCatalogHearsANodeBehindABrokenLink(t *testing.T) {
	onFive(t, func(s *stage) {
		dead := s.lab.Replicas(api.CatalogShard)[:2]
		left := slices.DeleteFunc(s.lab.All(), func(node int) bool { return slices.Contains(dead, node) })
		defer s.lab.CutBetween(left[0], left[1])()
		s.lab.Kill(dead...)
		defer s.lab.Revive(dead...)
		s.await(func() error {
			status, err := s.lab.AdminAt(left[0]).Status(s.Context(), &api.StatusRequest{})
			heard := slices.DeleteFunc(status.GetNodes(), func(n *api.NodeStatus) bool { return !n.Up || n.Disk == nil })
			if err == nil && (status.CatalogUp || len(heard) != len(left)) {
				return fmt.Errorf("status says %q", status.Problems)
			}
			return err
		})
	})
}

package query

import (
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

func defined() *state.Machine {
	m := state.Open(1, memkv.New().Space(1), nil, nil)
	m.Apply(wire.Encode(&wire.IndexCommand{Define: &api.Table{
		Key: []string{"id"}, Ranges: []*api.Range{{Shard: 2}},
		Indexes: []*api.Index{{Definition: &api.IndexDefinition{Partition: []string{"v"}}, Ranges: []*api.Range{{Shard: 1}}}},
	}}))
	return m
}

// judge has a query name a write to a table, after a restore that has passed over the ids from 6 to 69,999.
func judge(table api.TableID) *api.Error {
	catalog := &api.Shard{Id: api.CatalogShard, Eras: []*api.Era{{Id: 1, TablesAfter: 5, FirstTable: 70_000}}}
	view := new(topology.View).Apply(&api.Delta{Version: 1, Shards: []*api.Shard{catalog}})
	q := &api.QueryRequest{Match: record.Doc{}.With("v", record.Int(1)), Tokens: []string{token.Encode(0, table, 9, 0, 1)}}
	_, err := newPlan(defined().State, view, q)
	return err
}

func TestTheTokenOfATableThatARestoreHasLostIsRefused(t *testing.T) {
	for table, lost := range map[api.TableID]bool{5: false, 6: true, 70_000: false} {
		if err := judge(table); (err.GetCode() == api.Error_INVALID) != lost {
			t.Errorf("table %d: got %v", table, err)
		}
	}
}

// Each position becomes a waiter, and only open requests are counted against a bound.
func TestAQueryWaitsForEachSourceOnceHoweverManyPositionsItsTokensHave(t *testing.T) {
	m := defined()
	many := token.Token{}
	for lsn := range api.LSN(30_000) {
		many.Positions = append(many.Positions, token.Position{Shard: 2, LSN: 30_000 - lsn})
	}
	q := &api.QueryRequest{Match: record.Doc{}.With("v", record.Int(1)), Tokens: []string{token.Encode(0, 0, 2, 0, 5), many.String()}}
	p, err := newPlan(m.State, &topology.View{}, q)
	if err != nil || !slices.Equal(p.positions, many.Positions[:1]) {
		t.Errorf("%d positions, error %v", len(p.positions), err)
	}

	// Many more than that are refused unparsed.
	for lsn := range api.LSN(70_000) {
		many.Positions = append(many.Positions, token.Position{Shard: 2, LSN: 100_000 - lsn})
	}
	q.Tokens[1] = many.String()
	if _, err := newPlan(m.State, &topology.View{}, q); err.GetCode() != api.Error_INVALID {
		t.Errorf("100,000 positions: got %v", err)
	}
}

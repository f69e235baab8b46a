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

// Each position becomes a waiter, and only open requests are counted against a bound.
func TestAQueryWaitsForEachSourceOnceHoweverManyPositionsItsTokensHave(t *testing.T) {
	m := state.Open(1, memkv.New().Space(1), nil, nil)
	m.Apply(wire.Encode(&wire.IndexCommand{Define: &api.Table{
		Key: []string{"id"}, Ranges: []*api.Range{{Shard: 2}},
		Indexes: []*api.Index{{Definition: &api.IndexDefinition{Partition: []string{"v"}}, Ranges: []*api.Range{{Shard: 1}}}},
	}}))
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

package index

import (
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/record"
)

// Each position becomes a waiter, and only open requests are counted against a bound.
func TestAQueryWaitsForEachSourceOnceHoweverManyPositionsItsTokensHave(t *testing.T) {
	many := token.Token{}
	for lsn := range uint64(30_000) {
		many.Positions = append(many.Positions, token.Position{Shard: 2, LSN: 30_000 - lsn})
	}
	q := &api.QueryRequest{Match: record.Doc{}.With("v", record.Int(1)), Tokens: []string{token.Encode(0, 0, 2, 5), many.String()}}
	p, err := covered().plan(&topology.View{}, q)
	if err != nil || !slices.Equal(p.positions, many.Positions[:1]) {
		t.Errorf("%d positions, error %v", len(p.positions), err)
	}
}

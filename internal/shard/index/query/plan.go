package query

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/sys/contain"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// plan is a checked query, with the positions that its tokens name in this table.
type plan struct {
	*schema.Plan
	// They are in the order of their shards, and there is at most one for each era of a source.
	positions  []token.Position
	laterTable bool // see token.Demand
	// Past these sizes a page, and a round of checks, take no further row.
	pageBytes, roundBytes int
	// One bucket's part of a spread value's total has either a watch, or a salt for its digests.
	watch *watch
	salt  uint64
	// kept says that the total is read from those that the index keeps.
	kept bool
	// movesPassed is how many of the value's moves in this bucket came before the cursor's page.
	movesPassed uint64
	// hedges says that the query has another way to its answer, so that a base shard's failure does not end it.
	hedges bool
	// endTurn is nil unless the page has waited in the line of inner pages.
	endTurn func()
}

func newPlan(s *state.State, catalog *topology.View, q *api.QueryRequest) (_ plan, refusal *api.Error) {
	defer contain.Panic(func(bug error) { refusal = shard.AsError(bug) })
	checked, err := s.Schema.Plan(q)
	if err != nil {
		return plan{}, shard.AsError(err)
	}
	return withTokens(s, catalog, checked, q.Tokens)
}

func withTokens(s *state.State, catalog *topology.View, checked *schema.Plan, tokens []string) (plan, *api.Error) {
	checked.SetFormat(catalog.Format, s.RecordsMoves())
	demand, err := token.DemandOf(tokens, catalog, s.Table)
	if err != nil {
		return plan{}, shard.AsError(err)
	}
	return plan{
		Plan: checked, positions: demand.Positions, laterTable: demand.LaterTable,
		pageBytes: checked.MaxBytes, roundBytes: MaxPageBytes, movesPassed: checked.MovesPassed(0),
	}, nil
}

// demandsWrites reports whether the query is not_current if it cannot reflect some writes in time.
func (p plan) demandsWrites() bool { return len(p.positions) > 0 || p.Consistent }

// nameWrites has a read of some records name the tokens' writes that its base shard must have: its own, and those of
// the shards that had the records before it. This shard may have such a write, and not yet know that the table has lost it.
func (s *Server) nameWrites(read *wire.Read, p plan, to api.ShardID) {
	named := p.latestOf(to)
	read.TokenEra, read.TokenLsn, read.TokenAncestors = named.Era, named.LSN, nil
	if _, isSource := s.state.Source(to); len(p.positions) == 0 || isSource && !s.state.Resharded() {
		return
	}
	hashes := make([]uint64, len(read.Keys))
	for i, key := range read.Keys {
		hashes[i] = schema.RecordHash(s.state.Table, key)
	}
	for _, at := range p.positions {
		if at.Shard != to && slices.ContainsFunc(hashes, func(hash uint64) bool { return s.state.Had(at.Shard, hash) }) {
			read.TokenAncestors = append(read.TokenAncestors, &wire.Written{Shard: at.Shard, Era: at.Era, Lsn: at.LSN})
		}
	}
}

// latestOf returns the highest position that the tokens name in a source, or a zero one.
func (p plan) latestOf(source api.ShardID) (latest token.Position) {
	i, _ := slices.BinarySearchFunc(p.positions, token.Position{Shard: source}, token.Compare)
	for ; i < len(p.positions) && p.positions[i].Shard == source; i++ {
		if p.positions[i].LSN > latest.LSN {
			latest = p.positions[i]
		}
	}
	return latest
}

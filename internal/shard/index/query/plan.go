package query

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/sys/contain"
)

// maxTokenBytes bounds the time that a query's tokens take on the lane. A token for every shard of the largest table has about 50 KB.
const maxTokenBytes = 256 << 10

// plan is a checked query, with the positions that its tokens name in this table.
type plan struct {
	*schema.Plan
	// They are in the order of their shards, and there is at most one for each era of a source.
	positions []token.Position
	// Past these sizes a page, and a round of checks, take no further row.
	pageBytes, roundBytes int
}

func newPlan(s *state.State, catalog *topology.View, q *api.QueryRequest) (_ plan, refusal *api.Error) {
	defer contain.Panic(func(bug error) { refusal = shard.AsError(bug) })
	checked, err := s.Schema.Plan(q)
	if err != nil {
		return plan{}, shard.AsError(err)
	}
	p := plan{Plan: checked, pageBytes: checked.MaxBytes, roundBytes: MaxPageBytes}
	size := 0
	for _, text := range q.Tokens {
		size += len(text)
		if size > maxTokenBytes {
			return plan{}, api.Errorf(api.Error_INVALID, "a query's tokens may have %d KB in all: keep only the latest, as a client's session does", maxTokenBytes>>10)
		}
		t, err := token.Parse(text)
		if err != nil {
			return plan{}, shard.AsError(err)
		}
		if t.Cluster != catalog.Cluster {
			return plan{}, api.Errorf(api.Error_INVALID, "a token is from another cluster")
		}
		replaced := catalog.Table(s.Table.Id).GetOrigin().GetReplaces()
		for _, at := range t.Positions {
			if slices.Contains(replaced, at.Table) {
				return plan{}, api.Errorf(api.Error_INVALID, "a token is from before table %q was restored, and its write may have been undone; begin a new session", s.Table.Name)
			}
			if at.Table != s.Table.Id {
				if catalog.History().SkippedTable(at.Table) { // It may have had this table's name.
					return plan{}, token.NoSuchWrite(at.Shard)
				}
				continue
			}
			// A shard that the catalog does not list may have been split or merged, or be newer than this copy.
			if listed := catalog.Shard(at.Shard); listed != nil && (listed.Kind != api.Shard_BASE || listed.Table != at.Table) {
				return plan{}, api.Errorf(api.Error_INVALID, "a token names a shard that table %q does not have", s.Table.Name)
			}
			p.positions = append(p.positions, at)
		}
	}
	// Only the highest position of each era counts.
	slices.SortFunc(p.positions, func(a, b token.Position) int { return cmp.Or(token.Compare(a, b), cmp.Compare(b.LSN, a.LSN)) })
	p.positions = slices.CompactFunc(p.positions, func(a, b token.Position) bool { return token.Compare(a, b) == 0 })
	return p, nil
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

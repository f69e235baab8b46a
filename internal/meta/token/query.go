package token

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// maxQueryBytes bounds the time that a query's tokens take on a lane.
// A token for every shard of the largest table has about 50 KB.
const maxQueryBytes = 256 << 10

// Demand is what a query's tokens ask of one table.
type Demand struct {
	// Positions are in the order of their shards, and there is at most one for each era of a shard.
	Positions []Position
	// LaterTable says that a token is from a later table of the same name. Either this table has been dropped, or a restore
	// has lost that one. So a shard that still serves after a barrier must refuse the query with [LostTable].
	LaterTable bool
}

// DemandOf reads a query's tokens. It refuses those that are bad whatever the table's shards have.
func DemandOf(texts []string, view *topology.View, table *api.Table) (d Demand, _ error) {
	size := 0
	for _, text := range texts {
		if size += len(text); size > maxQueryBytes {
			return Demand{}, api.Errorf(api.Error_INVALID,
				"a query's tokens may have %d KB in all: keep only the latest, as a client's session does", maxQueryBytes>>10)
		}
		t, err := Parse(text)
		if err == nil {
			err = d.add(t, view, table)
		}
		if err != nil {
			return Demand{}, err
		}
	}
	// Only the highest position of each era counts.
	slices.SortFunc(d.Positions, func(a, b Position) int { return cmp.Or(Compare(a, b), cmp.Compare(b.LSN, a.LSN)) })
	d.Positions = slices.CompactFunc(d.Positions, func(a, b Position) bool { return Compare(a, b) == 0 })
	return d, nil
}

func (d *Demand) add(t Token, view *topology.View, table *api.Table) error {
	if t.Cluster != view.Cluster {
		return api.Errorf(api.Error_INVALID, "a token is from another cluster")
	}
	own := NameOf(table)
	d.LaterTable = d.LaterTable || slices.ContainsFunc(t.Names, func(n Name) bool { return n.Follows(own) })
	origin := view.Table(table.Id).GetOrigin()
	if topology.Restored(view.Table(table.Id)) && slices.ContainsFunc(t.Names, own.Follows) {
		return beforeRestore(table)
	}
	for _, at := range t.Positions {
		// A shard that the catalog does not list may have been split or merged, or be newer than this copy.
		listed := view.Shard(at.Shard)
		switch {
		case slices.Contains(origin.GetReplaces(), at.Table): // A token of data format 3 has no names.
			return beforeRestore(table)
		case at.Table != table.Id && view.History().SkippedTable(at.Table): // It may have had this table's name.
			return NoSuchWrite(at.Shard)
		case at.Table != table.Id:
		case listed != nil && (listed.Kind != api.Shard_BASE || listed.Table != at.Table):
			return api.Errorf(api.Error_INVALID, "a token names a shard that table %q does not have", table.Name)
		default:
			d.Positions = append(d.Positions, at)
		}
	}
	return nil
}

func beforeRestore(table *api.Table) error {
	return api.Errorf(api.Error_INVALID,
		"a token is from before table %q was restored, and its write may have been undone; begin a new session", table.Name)
}

// LostTable is the refusal of a token from a later table of the same name.
func LostTable(name string) *api.Error {
	return api.Errorf(api.Error_INVALID, "a token is from a later table named %q, which a restore has lost; begin a new session", name)
}

package token

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// Obsolete returns those of some positions that a token can do without, so that a session does not grow with every split and merge.
//
// The catalog removes a parent only once every index shard has all its changes, so no query waits for such a position. Each table
// keeps one of them all the same. That has a page watch for records that move while it is being made (query/scan.go).
func Obsolete(view *topology.View, positions []Position) (obsolete []Position) {
	kept := map[api.TableID]bool{}
	for _, p := range positions {
		// A copy of the catalog that has a later shard is not merely too old to know of this one.
		later := func(r *api.Range) bool { return r.Shard > p.Shard }
		if view.Shard(p.Shard) != nil || !slices.ContainsFunc(view.Table(p.Table).GetRanges(), later) {
			continue
		}
		if kept[p.Table] {
			obsolete = append(obsolete, p)
		}
		kept[p.Table] = true
	}
	return obsolete
}

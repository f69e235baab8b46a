package token

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// Add makes a token stand for another's writes too. Both must be of one cluster, unless this one is empty.
// Its positions must be in the order of Compare, and stay so.
func (t *Token) Add(other Token) {
	t.Cluster = other.Cluster
	for _, p := range other.Positions {
		i, found := slices.BinarySearchFunc(t.Positions, p, Compare)
		if !found {
			t.Positions = slices.Insert(t.Positions, i, p)
		} else if p.LSN > t.Positions[i].LSN {
			t.Positions[i] = p
		}
	}
	for _, name := range other.Names {
		if !slices.Contains(t.Names, name) {
			t.Names = append(t.Names, name)
		}
	}
}

// DropSuperseded keeps, of the tables that have one name, only the last and a trace of the first. The positions of an earlier one
// are never looked at, since its queries are refused for the later name. The first shows a restored table that the token is older than it.
func (t *Token) DropSuperseded(hash uint64) {
	tables := make([]api.TableID, 0, 4)
	for _, name := range t.Names {
		if name.Hash == hash {
			tables = append(tables, name.Table)
		}
	}
	if slices.Sort(tables); len(tables) < 2 {
		return
	}
	earlier, traced := tables[:len(tables)-1], false
	t.Names = slices.DeleteFunc(t.Names, func(n Name) bool { return slices.Contains(earlier[1:], n.Table) })
	t.Positions = slices.DeleteFunc(t.Positions, func(p Position) bool {
		if p.Table == earlier[0] && !traced {
			traced = true
			return false
		}
		return slices.Contains(earlier, p.Table)
	})
}

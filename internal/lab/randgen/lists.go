package randgen

import (
	"math/rand/v2"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// A rich table's records have two lists whose elements are indexed. Many records share a label.
// Aliases are drawn from more values, and a unique index keeps each to one record.
const labels, aliases = "p.labels", "aliases"

// addLists gives the table its lists' values, and returns the indexes over them that it is created with.
func (t *Table) addLists(rng *rand.Rand) (byLabel, byAlias *api.IndexDefinition) {
	t.pools[labels], t.pools[aliases] = drawPool(rng, oneOf(rng, 2, 4, 6)), drawPool(rng, 30)
	byLabel = &api.IndexDefinition{
		Partition: []string{labels}, Each: labels, Sort: shuffled(rng, paths)[:rng.IntN(2)],
		CaseInsensitive: chance(rng, 40), CheckOnRead: chance(rng, 15), Shards: 1 + rng.Uint32N(3),
	}
	byAlias = &api.IndexDefinition{
		Partition: []string{aliases}, Each: aliases, Unique: true,
		CaseInsensitive: chance(rng, 40), CheckOnRead: chance(rng, 15), Shards: 1 + rng.Uint32N(3),
	}
	return byLabel, byAlias
}

// drawLists gives most records their lists.
func (t *Table) drawLists(rng *rand.Rand, r record) {
	for _, path := range []string{labels, aliases} {
		var items []any
		for range rng.IntN(4) {
			items = append(items, t.value(rng, path))
		}
		switch n := rng.IntN(100); {
		case n < 15:
			continue
		case n < 25:
			nest(rng, r, path, oneOf(rng, t.value(rng, path), oneOf(rng, sets...)))
			continue
		case n < 30:
			items = append(items, oneOf(rng, nil, nil, oneOf(rng, compounds...)))
		case n < 40 && len(items) > 0:
			items = append(items, respell(rng, items[0], true))
		}
		nest(rng, r, path, history.NewList(items...))
	}
}

// overElements turns a definition into one with an entry for each element of some field.
func overElements(rng *rand.Rand, def *api.IndexDefinition) {
	def.Each = oneOf(rng, labels, aliases, tags)
	def.Partition[rng.IntN(len(def.Partition))] = def.Each
}

// elementsAt returns the elements of the list at a path, or a single nil if there are none.
func elementsAt(r record, path string) []any {
	if elements := history.Elements(r.Get(path)); len(elements) > 0 {
		return elements
	}
	return []any{nil}
}

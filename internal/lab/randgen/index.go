package randgen

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// Definition draws an index of the table. The checker cannot follow the build of a unique one over records that expire.
func (t *Table) Definition(rng *rand.Rand) *api.IndexDefinition {
	def := &api.IndexDefinition{
		Unique: chance(rng, 35) && t.Expires == "", CaseInsensitive: chance(rng, 40), CheckOnRead: chance(rng, 25), NoSpreading: chance(rng, 10), Shards: 1 + rng.Uint32N(3),
	}
	unused := shuffled(rng, slices.Concat(paths, t.Key))
	take := func(n int) (taken []string) {
		taken, unused = unused[:n:n], unused[n:]
		return taken
	}
	if !def.Unique && chance(rng, 50) {
		// Pages have many rows only if the partition has few values.
		slices.SortStableFunc(unused[:4], func(a, b string) int { return len(t.pools[a]) - len(t.pools[b]) })
	}
	def.Partition = take(oneOf(rng, 1, 1, 1, 1, 2, 3))
	if !def.Unique {
		def.Sort = take(oneOf(rng, 0, 1, 1, 2, 3))
	}
	where := record{}
	for _, path := range shuffled(rng, paths)[:oneOf(rng, 0, 0, 0, 0, 0, 1, 1, 2)] {
		where[path] = t.value(rng, path)
		if slices.Contains(unused, path) && chance(rng, 20) {
			where[path] = nil
		}
	}
	def.Where = where.Encode()
	def.Include = shuffled(rng, slices.Concat(paths, t.Key, []string{"p", "p.q", "stamp", "absent"}))[:rng.IntN(4)]
	if t.Rich && chance(rng, 40) {
		overElements(rng, def)
	}
	return def
}

// Query draws a query. It looks for the values that some record has, as far as a query can name those.
func (t *Table) Query(rng *rand.Rand, x *api.CreateIndex, like record) *api.QueryRequest {
	def := x.Definition
	near := func(path string, percent int) any {
		v := like.Get(path)
		if path == def.Each {
			v = oneOf(rng, elementsAt(like, path)...)
		}
		if isScalar(v) && chance(rng, percent) {
			return respell(rng, v, def.CaseInsensitive)
		}
		return t.value(rng, path)
	}
	values := func(paths []string, percent int) []byte {
		r := record{}
		for _, path := range paths {
			nest(rng, r, path, near(path, percent))
		}
		return r.Encode()
	}
	bound := func() *api.Bound {
		if len(def.Sort) == 0 || chance(rng, 70) {
			return nil
		}
		return &api.Bound{Fields: values(def.Sort[:1+rng.IntN(len(def.Sort))], 50), Exclusive: chance(rng, 50)}
	}
	req := &api.QueryRequest{
		Table: t.Name, Index: x.Name.Index, Match: values(def.Partition, 95), Lower: bound(), Upper: bound(),
		Limit: oneOf[uint32](rng, 0, 1, 2, 3), Descending: chance(rng, 50), Full: chance(rng, 20),
	}
	for range oneOf(rng, 0, 0, 0, 0, 0, 1, 1, 2) {
		path := oneOf(rng, paths...)
		c := history.Compare(path, api.Condition_Op(rng.IntN(int(api.Condition_GE)+1)), near(path, 50))
		if chance(rng, 15) {
			c = history.Compare(path, oneOf(rng, api.Condition_EQ, api.Condition_NE), nil)
		}
		req.Filter = append(req.Filter, c)
	}
	if t.Rich && chance(rng, 20) {
		req.Filter = t.Condition(rng, 2).Conjuncts()
	}
	return req
}

// Audit returns the queries that read all of an index's values that rows have, whether or not
// they meet its where, and a value that one of them may have had and left.
func (t *Table) Audit(rng *rand.Rand, x *api.CreateIndex, rows []history.Row) (queries []*api.QueryRequest) {
	matches := map[string]bool{}
	for _, row := range append(slices.Clone(rows), history.Row{}) {
		for _, element := range elementsAt(row.Record, x.Definition.Each) {
			match := record{}
			for _, path := range x.Definition.Partition {
				if match[path] = row.Record.Get(path); path == x.Definition.Each {
					match[path] = element
				}
				if !isScalar(match[path]) {
					match[path] = t.value(rng, path)
				}
			}
			matches[string(match.Encode())] = true
		}
	}
	for _, match := range slices.Sorted(maps.Keys(matches)) {
		queries = append(queries, &api.QueryRequest{Table: t.Name, Index: x.Name.Index, Match: []byte(match), Limit: 5})
	}
	return queries
}

// Index names a definition. It also describes it for a history, as an index that is built while writes go on.
func (t *Table) Index(name string, def *api.IndexDefinition) (*api.CreateIndex, history.Index) {
	described := history.Definition(t.Name, name, def)
	described.Online = true
	return &api.CreateIndex{Name: &api.IndexName{Table: t.Name, Index: name}, Definition: def}, described
}

// Package randgen draws tables, indexes, records and queries at random, for the
// simulation and for chaos. A workload that is written by hand sends only what its
// author thought of, which is what the code's author thought of too.
//
// A table has few keys and each field few values, so that writes meet and pages have
// rows. Every definition and every key is valid. A record may be one that some index
// cannot hold, and the checker decides whether the store was right to take or refuse it.
//
// It knows only the public API, and nothing here changes once it is drawn.
package randgen

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

type record = history.Record

// The API's limits on a record's key and an entry's.
const maxKeyBytes, maxEntryKeyBytes = 2048, 4096

var (
	keyFields = []string{"id", "région", "k.1"}
	paths     = []string{"a", "b", "c c", "p.x", "p.y", "p.q.z"}
)

// Table is a table's definition, and the values that its records are drawn from.
type Table struct {
	*api.CreateTable
	Rich  bool
	keys  []record
	pools map[string][]spellings // by path, the key's fields included
	// So many values in a hundred at each path are a list or a map, or are reached in an odd way.
	oddness map[string]int
}

// NewTable draws a table.
func NewTable(rng *rand.Rand, name string) *Table {
	t := &Table{
		CreateTable: &api.CreateTable{Name: name, Key: shuffled(rng, keyFields)[:oneOf(rng, 1, 1, 2, 3)], Shards: 1 + rng.Uint32N(3)},
		pools:       map[string][]spellings{}, oddness: map[string]int{},
	}
	for _, field := range t.Key {
		t.pools[field] = drawPool(rng, 2+rng.IntN(8))
	}
	if first := t.Key[0]; chance(rng, 20) {
		t.pools[first] = append(t.pools[first], spellings{long(rng, maxKeyBytes-24*(len(t.Key)-1))})
	}
	for range 4 + rng.IntN(9) {
		key := record{}
		for _, field := range t.Key {
			key[field] = t.value(rng, field)
		}
		t.keys = append(t.keys, key)
	}
	for _, path := range paths {
		t.pools[path], t.oddness[path] = drawPool(rng, oneOf(rng, 1, 2, 3, 6, 20)), oneOf(rng, 0, 0, 3, 15)
		if chance(rng, 15) {
			size := oneOf(rng, maxEntryKeyBytes/2, maxEntryKeyBytes) + 8 - rng.IntN(32)
			t.pools[path] = append(t.pools[path], spellings{long(rng, size)})
		}
	}
	return t
}

// History describes the table for a history.
func (t *Table) History() history.Table {
	described := history.Table{Name: t.Name, Key: t.Key, Random: true}
	if t.Expires != "" {
		described.Expiry = &history.Expiry{Field: t.Expires, Late: expiryLate}
	}
	return described
}

func (t *Table) value(rng *rand.Rand, path string) any {
	if t.pools[path] == nil { // An index may name any field.
		path = paths[0]
	}
	return oneOf(rng, oneOf(rng, t.pools[path]...)...)
}

// AnyKey draws one of the table's keys, in any of its spellings.
func (t *Table) AnyKey(rng *rand.Rand) record {
	key := maps.Clone(oneOf(rng, t.keys...))
	for _, field := range t.Key {
		key[field] = respell(rng, key[field], false)
	}
	return key
}

// fields draws a record without its key.
func (t *Table) fields(rng *rand.Rand) record {
	r := record{}
	for _, path := range paths {
		v := t.value(rng, path)
		outer, _, isNested := strings.Cut(path, ".")
		switch odd := chance(rng, t.oddness[path]); {
		case chance(rng, 8):
		case chance(rng, 4):
			nest(rng, r, path, nil)
		case !odd:
			nest(rng, r, path, v)
		case !isNested || chance(rng, 40):
			nest(rng, r, path, oneOf(rng, compounds...))
		case chance(rng, 50):
			nest(rng, r, path, v)
			r[path] = t.value(rng, path)
		default:
			r[outer] = oneOf(rng, v, oneOf(rng, compounds...))
		}
	}
	if t.Rich {
		t.drawLists(rng, r)
	}
	return r
}

// nest puts a value at a path, where most dots stand for a map and some are part of a name.
func nest(rng *rand.Rand, r record, path string, v any) {
	outer, rest, isNested := strings.Cut(path, ".")
	m, isMap := r[outer].(history.Map)
	if _, taken := r[outer]; !isNested || taken && !isMap || chance(rng, 15) {
		r[path] = v
		return
	}
	inner := m.Record()
	nest(rng, inner, rest, v)
	r[outer] = history.NewMap(inner)
}

// Write draws a write, without a request id. By the stamp the checker tells which write made a version.
func (t *Table) Write(rng *rand.Rand, key record, stamp any) *api.WriteRequest {
	fields := t.fields(rng)
	req := &api.WriteRequest{Table: t.Name, Key: key.Encode(), ReturnRecord: true}
	switch n := rng.IntN(100); {
	case n < 50:
		maps.Copy(fields, key)
		req.Op, req.Key, req.IfAbsent = api.WriteRequest_PUT, nil, chance(rng, 10)
	case n < 88:
		names := shuffled(rng, append([]string{"p"}, paths...))
		if t.Rich {
			names = slices.Insert(names, rng.IntN(len(names)), aliases)
		}
		req.Op, req.Remove = api.WriteRequest_UPDATE, names[:oneOf(rng, 0, 0, 1)]
		fields = fields.Pick(names[1:4]...)
	default:
		return t.Delete(key)
	}
	fields["stamp"] = stamp
	req.Fields = fields.Encode()
	return req
}

// Delete returns a delete, without a request id.
func (t *Table) Delete(key record) *api.WriteRequest {
	return &api.WriteRequest{Table: t.Name, Op: api.WriteRequest_DELETE, Key: key.Encode()}
}

// Mend draws a write that does away with a record's values in an index.
func (t *Table) Mend(rng *rand.Rand, key record, stamp any) *api.WriteRequest {
	if chance(rng, 50) {
		return t.Delete(key)
	}
	remove := slices.Concat([]string{"p"}, slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return strings.Contains(path, ".") }))
	if t.Rich {
		remove = append(remove, aliases, tags)
	}
	return &api.WriteRequest{
		Table: t.Name, Op: api.WriteRequest_UPDATE, Key: key.Encode(), Fields: record{"stamp": stamp}.Encode(), Remove: remove, ReturnRecord: true,
	}
}

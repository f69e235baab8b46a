package randgen

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// A rich table has a partition, and is created with local indexes, a unique one, and two over lists. Most let
// their records expire. Its writes have conditions and actions, and its queries whole trees for filters.

const expires = "until"

// ExpiryTime is how long after it is drawn a write's record is gone from a healthy cluster, unless it is to stay for years.
const ExpiryTime = 2*time.Second + expiryLate

const expiryLate = 4 * time.Second

// NewRichTable draws one.
func NewRichTable(rng *rand.Rand, name string) *Table {
	t := NewTable(rng, name)
	for len(t.Key) == 1 && chance(rng, 85) {
		t = NewTable(rng, name)
	}
	t.Rich, t.PartitionFields = true, rng.Uint32N(uint32(len(t.Key)))
	for _, pool := range t.pools {
		addForms(pool)
	}
	if len(t.Key) > 1 {
		t.PartitionFields = max(t.PartitionFields, 1)
		for _, key := range t.keys[3:] { // So that a partition's pages have rows.
			maps.Copy(key, t.keys[rng.IntN(3)].Pick(t.partition()...))
		}
	}
	if chance(rng, 75) {
		t.Expires = expires
	}
	add := func(name string, def *api.IndexDefinition) {
		t.Indexes = append(t.Indexes, &api.CreateIndex{Name: &api.IndexName{Table: t.Name, Index: name}, Definition: def})
	}
	for n := range 1 + rng.IntN(2) {
		add(fmt.Sprint("local", n), &api.IndexDefinition{
			Local: true, Partition: t.partition(), Sort: shuffled(rng, paths)[:oneOf(rng, 1, 1, 2)],
			Include: shuffled(rng, []string{"stamp", counter, tags, expires})[:rng.IntN(4)],
		})
	}
	// The field with the most values lets the most records in.
	most := slices.MaxFunc(paths, func(a, b string) int { return len(t.pools[a]) - len(t.pools[b]) })
	add("unique", &api.IndexDefinition{Unique: true, Partition: []string{most}, Shards: 1 + rng.Uint32N(2)})
	byLabel, byAlias := t.addLists(rng)
	add("labels", byLabel)
	add("aliases", byAlias)
	return t
}

func (t *Table) partition() []string { return t.Key[:max(t.PartitionFields, 1)] }

// Born returns the indexes that the table is created with. Among them, without a name, is the table's own order.
func (t *Table) Born() (indexes []*api.CreateIndex, described []history.Index) {
	if !t.Rich {
		return nil, nil
	}
	own := &api.IndexDefinition{Local: true, Partition: t.partition(), Sort: t.Key[len(t.partition()):]}
	for _, x := range t.Indexes {
		described = append(described, history.Definition(t.Name, x.Name.Index, x.Definition))
	}
	return append(slices.Clone(t.Indexes), &api.CreateIndex{Name: &api.IndexName{Table: t.Name}, Definition: own}),
		append(described, history.Definition(t.Name, history.Primary, own))
}

// AnyWrite draws a write of the kind that the table takes. By the wall clock it gives some records a time, which is mostly near.
func (t *Table) AnyWrite(rng *rand.Rand, key record, stamp any, wall time.Time) *api.WriteRequest {
	if !t.Rich {
		return t.Write(rng, key, stamp)
	}
	if t.Expires != "" && chance(rng, 5) {
		// No other write has this key, so none will hide it if the record fails to expire.
		fields := t.fields(rng)
		maps.Copy(fields, key)
		maps.Copy(fields, record{t.Key[len(t.Key)-1]: fmt.Sprint("once", stamp), "stamp": stamp, expires: wall.Unix() + 2})
		return &api.WriteRequest{Table: t.Name, Fields: fields.Encode()}
	}
	req := t.RichWrite(rng, key, stamp)
	if req.Op != api.WriteRequest_DELETE && chance(rng, 50) {
		near := wall.Unix() - 1 + rng.Int64N(4)
		fields := history.Decode(req.Fields)
		maps.Copy(fields, record{expires: oneOf[any](rng, near, near, near, near, wall.AddDate(3, 0, 0).Unix(), wall.AddDate(-6, 0, 0).Unix(), fmt.Sprint(near))})
		req.Fields = fields.Encode()
	}
	return req
}

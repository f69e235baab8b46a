package client_test

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

// message is a record of a table with a partition, room, and a sort key, id. One without a tag has no entries.
type message struct {
	room    int
	id, tag string
	stars   int
}

func (m message) key() record.Doc {
	return record.Doc{}.With("room", record.Int(int64(m.room))).With("id", record.Text(m.id))
}

func (m message) doc() record.Doc {
	doc := m.key().With("stars", record.Int(int64(m.stars)))
	if m.tag != "" {
		doc = doc.With("tag", record.Text(m.tag))
	}
	return doc
}

func (r *rig) must(_ any, err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func starsAtLeast(n int) *api.Condition {
	return expr.Test(api.Condition_GE, expr.At(expr.ParsePath("stars")), expr.Value(record.Int(int64(n))))
}

func TestQueriesAndScansAgreeWithAModel(t *testing.T) {
	r, rng := newRig(t, 3, 1), rand.New(rand.NewPCG(3, 4))
	ctx, c := t.Context(), r.client
	typed := []*api.FieldType{{Field: "tag", MaxBytes: 8}}
	create := &api.CreateTable{Name: "m", Key: []string{"room", "id"}, PartitionFields: 1, Shards: 3, IfAbsent: true, Indexes: []*api.CreateIndex{
		{Name: &api.IndexName{Index: "local"}, Definition: &api.IndexDefinition{Partition: []string{"room"}, Sort: []string{"tag"}, Local: true, IncludeAll: true, Types: typed}},
		{Name: &api.IndexName{Index: "global"}, Definition: &api.IndexDefinition{Partition: []string{"room"}, Sort: []string{"tag"}, Shards: 3, IncludeAll: true}},
	}}
	r.must(c.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: create}}))
	if _, err := c.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: create}}); !errors.Is(err, client.ErrConditionFailed) {
		t.Errorf("a second create got %v", err)
	}
	room := func(n int) record.Doc { return record.Doc{}.With("room", record.Int(int64(n))) }
	r.must(c.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_Spread{Spread: &api.DeclareSpread{
		Name: &api.IndexName{Table: "m", Index: "global"}, Match: room(0), Width: 3,
	}}}))
	for _, tag := range []record.Value{record.Null(), record.Int(1), record.Text(""), record.Text("123456789")} {
		if _, err := c.Write(ctx, &api.WriteRequest{Table: "m", Fields: message{}.key().With("tag", tag)}); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("a tag of %v got %v", tag, err)
		}
	}

	word := func(least int) (w string) {
		for range least + rng.IntN(3) {
			w += []string{"a", "b", "\x00"}[rng.IntN(3)]
		}
		return w
	}
	model := map[string]message{}
	var tokens []string
	for range 500 {
		m := message{room: rng.IntN(5), id: word(1), tag: word(0), stars: rng.IntN(10)}
		write := &api.WriteRequest{Table: "m", Fields: m.doc()}
		if _, exists := model[string(m.key())]; exists && rng.IntN(4) == 0 {
			write = &api.WriteRequest{Table: "m", Op: api.WriteRequest_DELETE, Key: m.key()}
			delete(model, string(m.key()))
		} else {
			model[string(m.key())] = m
		}
		reply, err := c.Write(ctx, write)
		r.must(reply, err)
		tokens = append(tokens, reply.Token)
	}

	// expect returns the rows of an index that pass a test, in order.
	expect := func(index string, passes func(message) bool) (rows []string) {
		for _, m := range slices.SortedFunc(maps.Values(model), func(a, b message) int {
			if index == "" {
				return cmp.Compare(a.id, b.id)
			}
			return cmp.Or(cmp.Compare(a.tag, b.tag), cmp.Compare(a.id, b.id))
		}) {
			if (index == "" || m.tag != "") && passes(m) {
				rows = append(rows, m.doc().String())
			}
		}
		return rows
	}
	place := func(index string, row record.Doc) record.Doc {
		return record.Update(row, nil, map[bool][]string{true: {"stars", "tag"}, false: {"stars"}}[index == ""])
	}
	for trial := range 150 {
		index, in, stars, prefix := []string{"", "local", "global"}[trial%3], rng.IntN(5), rng.IntN(12)-4, word(0)
		q := &api.QueryRequest{Table: "m", Index: index, Match: room(in), Descending: rng.IntN(2) == 0, Limit: 1 + rng.Uint32N(9), Tokens: tokens}
		sortField := map[bool]string{true: "id", false: "tag"}[index == ""]
		q.Prefix = record.Doc{}.With(sortField, record.Text(prefix))
		if stars > 0 {
			q.Filter = starsAtLeast(stars).Conjuncts()
		}
		want := expect(index, func(m message) bool {
			return m.room == in && m.stars >= stars && strings.HasPrefix(map[string]string{"id": m.id, "tag": m.tag}[sortField], prefix)
		})
		if q.Descending {
			slices.Reverse(want)
		}
		counting := q.CloneVT()
		counting.Count, counting.Limit = true, 0
		if page, err := c.Query(ctx, counting); err != nil || page.Count != uint64(len(want)) || len(page.Records) > 0 {
			t.Fatalf("a count in %q got %v, %v, and not %d", index, page, err, len(want))
		}
		var got []string
		for more := true; more; {
			page, err := c.Query(ctx, q)
			r.must(page, err)
			for _, row := range page.Records {
				got = append(got, record.Doc(row).String())
			}
			q.Cursor, q.After, more = page.Cursor, nil, page.Cursor != ""
			if n := len(page.Records); n > 0 && rng.IntN(2) == 0 {
				q.Cursor, q.After = "", place(index, page.Records[n-1])
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("room %d of %q with prefix %q has %v, and not %v", in, index, prefix, got, want)
		}
	}

	// A scan takes no tokens. This query reaches every shard of the index with them.
	r.must(c.Query(ctx, &api.QueryRequest{Table: "m", Index: "global", Match: room(0), Tokens: tokens}))
	for trial := range 18 {
		index, segments, stars := []string{"", "local", "global"}[trial%3], 1+rng.Uint32N(4), rng.IntN(8)
		var got []string
		counted := 0
		for segment := range segments {
			s := &api.ScanRequest{Table: "m", Index: index, Segment: segment, Segments: segments, Filter: starsAtLeast(stars), Count: true}
			for more := true; more; {
				page, err := c.Scan(ctx, s)
				r.must(page, err)
				counted, s.Cursor, more = counted+int(page.Count), page.Cursor, len(page.Cursor) > 0
			}
			s.Count, s.Limit, s.MaxBytes = false, 1+rng.Uint32N(20), 1+rng.Uint32N(600)
			for more := true; more; {
				page, err := c.Scan(ctx, s)
				r.must(page, err)
				for _, row := range page.Records {
					got = append(got, record.Doc(row).String())
				}
				s.Cursor, s.After, more = page.Cursor, nil, len(page.Cursor) > 0
				if n := len(page.Records); n > 0 && rng.IntN(2) == 0 {
					s.Cursor, s.After = nil, place(index, page.Records[n-1])
				}
			}
		}
		want := expect(index, func(m message) bool { return m.stars >= stars })
		if slices.Sort(got); counted != len(want) || !slices.Equal(got, slices.Sorted(slices.Values(want))) {
			t.Fatalf("%d segments of %q count %d and have %v, and not %v", segments, index, counted, got, want)
		}
	}

	page, err := c.Query(ctx, &api.QueryRequest{Table: "m", Match: room(1), Limit: 1, Project: []string{"room"}})
	if err != nil || fmt.Sprint(record.Doc(page.Records[0])) != `{"room":1}` {
		t.Errorf("a projection got %v, %v", page, err)
	}
}

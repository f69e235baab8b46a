package client_test

import (
	"maps"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// A segment begins at the shards of its own values, and must find the buckets that those have elsewhere.
func TestTheSegmentsOfAnIndexHaveEachRowOfASpreadValueOnce(t *testing.T) {
	const shards, rooms, rows = 8, 12, 360
	r := newRig(t, 3, 1)
	ctx, c, name := t.Context(), r.client, &api.IndexName{Table: "m", Index: "by_room"}
	r.must(c.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{
		Name: "m", Key: []string{"id"}, Shards: 2, Indexes: []*api.CreateIndex{
			{Name: &api.IndexName{Index: name.Index}, Definition: &api.IndexDefinition{Partition: []string{"room"}, Shards: shards}},
		},
	}}}))
	room := func(n int) record.Doc { return record.Doc{}.With("room", record.Int(int64(n))) }
	want := map[string]int{}
	var tokens []string
	for id := range rows {
		// Some values are spread before they have rows, and some when they have half of them.
		if width, spreads := map[int]uint32{0: 2, 1: shards, rows/2 + 5: 3, rows/2 + 11: 5}[id]; spreads {
			r.must(c.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_Spread{Spread: &api.DeclareSpread{Name: name, Match: room(id % rooms), Width: width}}}))
		}
		key := record.Doc{}.With("id", record.Int(int64(id)))
		want[key.String()] = 1
		reply, err := c.Write(ctx, &api.WriteRequest{Table: "m", Fields: key.With("room", record.Int(int64(id%rooms)))})
		r.must(reply, err)
		tokens = append(tokens, reply.Token)
	}

	for _, segments := range []uint32{3, shards, 20} {
		for _, limit := range []uint32{7, 1000} {
			found := map[string]int{}
			for segment := range segments {
				req := &api.ScanRequest{
					Table: "m", Index: name.Index, Inexact: true, Segment: segment, Segments: segments, Limit: limit,
					Project: []string{"id"}, Tokens: tokens[rows-50:],
				}
				for more := true; more; more = len(req.Cursor) > 0 {
					page, err := c.Scan(ctx, req)
					r.must(page, err)
					for _, row := range page.Records {
						found[record.Doc(row).String()]++
					}
					req.Cursor = page.Cursor
				}
			}
			if !maps.Equal(found, want) {
				t.Errorf("%d segments in pages of %d have %d rows of %d, or one twice", segments, limit, len(found), rows)
			}
		}
	}
}

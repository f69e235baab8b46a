package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// A Go client of data format 3 names no span, and takes whichever shard now has the first hash of its last one.
func TestAScanByShardGoesOnInItsOwnShardAndIsRefusedInAnother(t *testing.T) {
	s := begin(t)
	s.openAll(append(s.neighbours("ann", 30), "ann"))
	scan := func(cursor []byte) *call {
		return s.submit(s.home("ann"), &wire.Request{Op: &wire.Request_Scan{Scan: &api.ScanRequest{Limit: 4, Cursor: cursor}}})
	}
	before := scan(nil).succeeds().reply.GetScan().Cursor
	page := scan(nil).succeeds().reply.GetScan()
	found := len(page.Records)
	for page.Cursor != nil {
		page = scan(page.Cursor).succeeds().reply.GetScan()
		found += len(page.Records)
	}
	s.expect(found == 31, "a scan of the shard found %d records", found)

	s.mergeAll().completes()
	scan(before).gets(api.Error_INVALID)
	scan(nil).gets(api.Error_INVALID) // The client sends this after each of the former shards, too.
}

func TestAQueryOfAPartitionSaysWhenItHasStoppedEarly(t *testing.T) {
	s := begin(t, func(s *scenario) { s.table.Key, s.table.PartitionFields = []string{"id", "n"}, 1 })
	const rows = 2500
	for n := range rows {
		s.put("ann", `"n":%d`, n).succeeds()
	}
	query := func(q *api.QueryRequest) *api.QueryReply {
		q.Match = keyOf("ann")
		return s.submit(s.home("ann"), &wire.Request{Op: &wire.Request_Query{Query: q}}).succeeds().reply.GetQuery()
	}
	full := query(&api.QueryRequest{Limit: 3})
	s.expect(len(full.Records) == 3 && !full.StoppedEarly, "a full page is %v", full)

	onlyLast := []*api.Condition{{Field: "n", Value: record.Int(rows - 1)}}
	first := query(&api.QueryRequest{Filter: onlyLast})
	s.expect(len(first.Records) == 0 && first.StoppedEarly, "the first page is %v", first)
	second := query(&api.QueryRequest{Filter: onlyLast, Cursor: first.Cursor})
	s.expect(len(second.Records) == 1 && !second.StoppedEarly && second.Cursor == "", "the second page is %v", second)
}

func TestAScanThatAssumesAnIndexIsRefusedUnlessTheTableHasIt(t *testing.T) {
	s := begin(t)
	s.open("ann", 1).succeeds()
	orders := s.ready(openOrders())
	rows := schema.NewIndex(s.table, orders.Definition).RowsIdentity()
	scan := func(name string, rows uint64) *call {
		return s.submit(s.home("ann"), &wire.Request{Op: &wire.Request_Scan{Scan: &api.ScanRequest{Assumes: &api.AssumedIndex{Name: name, Rows: rows}}}})
	}
	s.expect(len(scan(orders.Name, rows).succeeds().reply.GetScan().Records) == 1, "the scan lacks the record")
	scan(orders.Name, rows+2).gets(api.Error_SHARD_GONE)
	orders.becomes(api.Index_DROPPING)
	s.Run(5 * time.Second)
	scan(orders.Name, rows).gets(api.Error_SHARD_GONE)
}

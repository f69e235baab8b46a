package dispatch

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/sys/bubble"
	"github.com/ledgerline/ledgerline/record"
)

const tableShard = 10

// shop is a node that leads the only shard of a table, which has one open order, and both shards of its index.
// It hears nothing of the catalog unless it asks.
type shop struct {
	forwardingNode
	*Dispatcher
	catalog atomic.Pointer[topology.View]
	// indexPage is the answer of each index shard.
	indexPage *api.ScanReply
	lastQuery *api.QueryRequest
	// goesOn is the cursor of the table's pages.
	goesOn []byte
}

func (s *shop) View() *topology.View { return s.view }

func ordersWith(status string) *api.Table {
	t := &api.Table{Id: 1, Name: "orders", Key: []string{"id"}, Ranges: []*api.Range{{Shard: tableShard}}}
	if status != "" {
		t.Indexes = []*api.Index{{
			Name: "pending", Build: api.BuildID(len(status)), State: api.Index_READY,
			Ranges:     []*api.Range{{Shard: 11}, {Shard: 12, Start: math.MaxUint64 / 2}},
			Definition: &api.IndexDefinition{Partition: []string{"id"}, Where: record.Doc{}.With("status", record.Text(status))},
		}}
	}
	return t
}

func newShop(t *testing.T, format uint32) *shop {
	s := &shop{indexPage: &api.ScanReply{LagMs: new(uint32)}}
	first := &api.Delta{Version: 1, Format: format, Nodes: []*api.Node{{Id: 1}}, Tables: []*api.Table{ordersWith("open")}}
	for id := range api.ShardID(3) {
		first.Shards = append(first.Shards, &api.Shard{Id: tableShard + id, PreferredLeader: 1, Members: []*api.Member{{Node: 1}}})
	}
	s.view = new(topology.View).Apply(first)
	s.catalog.Store(s.view)
	s.Dispatcher = New(Config{Local: s, ReadCatalog: func(context.Context, *topology.View) (*topology.View, error) { return s.catalog.Load(), nil }})
	bubble.EmptyPools()
	t.Cleanup(bubble.EmptyPools)
	t.Cleanup(s.Close)
	return s
}

func (s *shop) change(format uint32, status string) {
	s.catalog.Store(s.view.Apply(&api.Delta{Since: 1, Version: 2, Format: format, Tables: []*api.Table{ordersWith(status)}}))
}

func (s *shop) Submit(req *api.NativeRequest, _ func() bool, respond func(*api.NativeReply)) {
	table, assumed := s.catalog.Load().Table(1), req.Scan.GetAssumes()
	switch {
	case req.Query != nil:
		s.lastQuery = req.Query.CloneVT()
		respond(&api.NativeReply{Query: &api.QueryReply{}})
	case req.Shard != tableShard:
		respond(&api.NativeReply{Scan: s.indexPage.CloneVT()})
	case assumed != nil && (len(table.Indexes) == 0 || schema.NewIndex(table, table.Indexes[0].Definition).RowsIdentity() != assumed.Rows):
		respond(&api.NativeReply{Error: api.Errorf(api.Error_SHARD_GONE, "the index has been dropped or replaced")})
	default:
		order := record.Doc{}.With("id", record.Int(1)).With("status", record.Text("open"))
		respond(&api.NativeReply{Scan: &api.ScanReply{Records: [][]byte{order}, LagMs: new(uint32), Cursor: s.goesOn}})
	}
}

// The index's shards have no rows, as if the order had left one and were on its way to the other.
func TestAScanThatCouldNotLookBackFarEnoughIsNeverExact(t *testing.T) {
	for name, c := range map[string]struct {
		page       *api.ScanReply
		fallsShort bool
	}{
		"a new leader":             {&api.ScanReply{LagMs: new(uint32(5000)), ForgottenMs: 60_000}, true},
		"a long partition":         {&api.ScanReply{LagMs: new(uint32(70_000))}, true},
		"an unknown lag":           {&api.ScanReply{}, true},
		"a lag within memory":      {&api.ScanReply{LagMs: new(uint32(5000))}, false},
		"a standby, itself behind": {&api.ScanReply{LagMs: new(uint32(70_000)), StandbyMs: 69_990}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShop(t, version.Known.Newest)
			s.indexPage = c.page
			exact, err := s.Scan(t.Context(), &api.ScanRequest{Table: "orders", Index: "pending"})
			if err != nil || len(exact.Records) == 1 != c.fallsShort || exact.Inexact {
				t.Errorf("an exact scan gave %v, %v", exact, err)
			}
			inexact, err := s.Scan(t.Context(), &api.ScanRequest{Table: "orders", Index: "pending", Inexact: true})
			if err != nil || inexact.Inexact != c.fallsShort {
				t.Errorf("an inexact scan gave %v, %v", inexact, err)
			}
		})
	}
}

func TestACountGoesByNoDefinitionThatHasBeenDropped(t *testing.T) {
	for _, format := range []uint32{version.Format6, version.Format7} {
		for status, want := range map[string]uint64{"open": 1, "closed": 0, "": 0} {
			s := newShop(t, format)
			s.change(format, status)
			page, err := s.Scan(t.Context(), &api.ScanRequest{Table: "orders", Index: "pending", Count: true, Inexact: true})
			gone := errors.Is(err, &api.Error{Code: api.Error_NOT_FOUND})
			if page.GetCount() != want || gone != (status == "") || err != nil && !gone {
				t.Errorf("at format %d, an index of %q orders counts %v, %v", format, status, page, err)
			}
		}
	}
}

func TestACopyFromBeforeAnUpgradeMakesNoScanInexact(t *testing.T) {
	s := newShop(t, version.Format5)
	s.change(version.Format6, "open")
	// Only the table has the order, and the scan of a segment never takes the index's page for its own.
	if page, err := s.Scan(t.Context(), &api.ScanRequest{Table: "orders", Index: "pending", Segments: 2}); len(page.GetRecords()) != 1 {
		t.Errorf("the scan has read the index: %v, %v", page, err)
	}
}

func TestACopyFromBeforeAnUpgradeLeavesAQueryInexact(t *testing.T) {
	req := &api.QueryRequest{Table: "orders", Index: "pending", Match: record.Doc{}.With("id", record.Int(1)), Cursor: "c", Inexact: true}
	for _, async := range []bool{false, true} {
		s, ended := newShop(t, version.Format5), make(chan error, 1)
		if s.change(version.Format6, "open"); !async {
			_, err := s.Query(t.Context(), req)
			ended <- err
		} else if err := s.StartQuery(Caller{Context: t.Context()}, req, func(_ *api.QueryReply, err error) { ended <- err }); err != nil {
			t.Fatal(err)
		}
		if err := <-ended; err != nil || !s.lastQuery.GetInexact() {
			t.Errorf("async=%v: the shard was asked %v: %v", async, s.lastQuery, err)
		}
	}
}

func TestAScansCursorEndsWithItsRowsShape(t *testing.T) {
	for include, want := range map[string]api.Error_Code{"status": 0, "note": api.Error_INVALID} {
		s := newShop(t, version.Format7)
		s.goesOn = []byte{1}
		req := &api.ScanRequest{Table: "orders", Index: "pending", Segments: 2, Limit: 1}
		first, err := s.Scan(t.Context(), req)
		if err != nil || len(first.Cursor) == 0 {
			t.Fatal(first, err)
		}
		again := ordersWith("open")
		again.Indexes[0].Build, again.Indexes[0].Definition.Include, req.Cursor = 99, []string{include}, first.Cursor
		s.catalog.Store(s.view.Apply(&api.Delta{Since: 1, Version: 2, Format: version.Format7, Tables: []*api.Table{again}}))
		s.Adopt(s.catalog.Load())
		_, err = s.Scan(t.Context(), req)
		if refusal, _ := errors.AsType[*api.Error](err); refusal.GetCode() != want {
			t.Errorf("with %s included: %v", include, err)
		}
	}
}

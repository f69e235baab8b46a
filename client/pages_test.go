package client

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/sys/bubble"
	"github.com/ledgerline/ledgerline/record"
)

func TestALookupGoesOnFromAPageThatStoppedEarly(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.answer = func(_ api.NodeID, req *api.NativeRequest) *api.NativeReply {
			if req.Query.Cursor == "" {
				return &api.NativeReply{Query: &api.QueryReply{Cursor: "further", StoppedEarly: true}}
			}
			return &api.NativeReply{Query: &api.QueryReply{Records: [][]byte{record.Doc{}.With("id", record.Int(1))}, Versions: []api.LSN{7}}}
		}
		version, err := f.dial(patient).Table("t").Index("x").Lookup(t.Context(), Fields{"id": 1}, &map[string]any{})
		if wantError(t, err, nil); version != 7 {
			t.Errorf("got version %d", version)
		}
	})
}

// The session's record may move from ahead of the cursor to behind it, and then no page has it.
func TestASessionsLookupDeniesNoRecordThatMovesBetweenPages(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.answer = func(_ api.NodeID, req *api.NativeRequest) *api.NativeReply {
			if req.Query.Cursor == "" {
				return &api.NativeReply{Query: &api.QueryReply{Cursor: "further", StoppedEarly: true}}
			}
			return &api.NativeReply{Query: &api.QueryReply{}}
		}
		c := f.dial(patient)
		session := c.Session()
		wantError(t, session.Add(token.Encode(c.view().Cluster, f.catalog.Tables[0].Id, 2, 0, 7)), nil)
		_, err := session.Table("t").Index("x").Lookup(t.Context(), Fields{"id": 1}, &map[string]any{})
		wantError(t, err, ErrNotCurrent)
		_, err = c.Table("t").Index("x").Lookup(t.Context(), Fields{"id": 1}, &map[string]any{})
		wantError(t, err, ErrNotCurrent)
	})
}

const scanTimeout = 3 * time.Second

func scanWithin(t *testing.T, c *Client, cursor []byte) (*api.ScanReply, error) {
	ctx, cancel := context.WithTimeout(t.Context(), scanTimeout)
	defer cancel()
	return c.Scan(ctx, &api.ScanRequest{Table: "t", Cursor: cursor})
}

// sparseTable has one record, in the last of its shards.
func sparseTable(t *testing.T, shards int, answers func(api.ShardID) bool) *fake {
	f := newFake(t)
	table := f.catalog.Tables[0]
	table.Ranges = nil
	for i := range api.ShardID(shards) {
		table.Ranges = append(table.Ranges, &api.Range{Shard: 100 + i, Start: uint64(i)})
		f.catalog.Shards = append(f.catalog.Shards, &api.Shard{Id: 100 + i, PreferredLeader: 1, Members: []*api.Member{{Node: 1}}})
	}
	f.answer = func(_ api.NodeID, req *api.NativeRequest) *api.NativeReply {
		switch {
		case !answers(req.Shard - 100):
			return nil
		case int(req.Shard) == 100+shards-1:
			return &api.NativeReply{Scan: &api.ScanReply{Records: [][]byte{[]byte("last")}}}
		}
		return &api.NativeReply{Scan: &api.ScanReply{}}
	}
	return f
}

func TestAScanOfMoreShardsThanOneCallHasTimeForEnds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const distance = 10 * time.Millisecond
		f := sparseTable(t, int(scanTimeout/distance)+1, func(api.ShardID) bool {
			time.Sleep(distance)
			return true
		})
		c, found := f.dial(patient), []string{}
		for page := new(api.ScanReply); ; {
			var err error
			page, err = scanWithin(t, c, page.Cursor)
			wantError(t, err, nil)
			for _, doc := range page.Records {
				found = append(found, string(doc))
			}
			if page.Cursor == nil {
				break
			}
		}
		if !slices.Equal(found, []string{"last"}) {
			t.Errorf("found %q", found)
		}
	})
}

func TestAScanStopsBeforeAShardThatFailsAndDoesNotPassIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := sparseTable(t, 3, func(shard api.ShardID) bool { return shard != 1 }).dial(patient)
		page, err := scanWithin(t, c, nil)
		if wantError(t, err, nil); !page.GetStoppedEarly() {
			t.Fatalf("got %v", page)
		}
		_, err = scanWithin(t, c, page.Cursor)
		wantError(t, err, ErrUnavailable)
	})
}

func TestACountAnswersWithWhatItHasIfALaterPageFails(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.answer = func(_ api.NodeID, req *api.NativeRequest) *api.NativeReply {
			if req.Query.Cursor == "" {
				return &api.NativeReply{Query: &api.QueryReply{Count: 1000, Cursor: "further"}}
			}
			return &api.NativeReply{Error: api.Errorf(api.Error_INVALID, "too much work")}
		}
		c, req := f.dial(patient), &api.QueryRequest{Table: "t", Count: true}
		req.Match = record.Doc{}.With("id", record.Int(1))
		page, err := c.Query(t.Context(), req)
		if wantError(t, err, nil); page.Count != 1000 || !page.StoppedEarly {
			t.Fatalf("got %v", page)
		}
		req.Cursor = page.Cursor
		_, err = c.Query(t.Context(), req)
		wantError(t, err, ErrInvalid)
	})
}

// The index cannot count so many at one instant, so the table's pages are counted, and the second of those fails.
func TestACountOfAnIndexAnswersWithWhatItHasIfALaterPageFails(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, match := newFake(t), record.Doc{}.With("id", record.Int(1))
		f.catalog.Format = version.Format5
		f.answer = func(_ api.NodeID, req *api.NativeRequest) *api.NativeReply {
			switch {
			case req.Query != nil:
				return &api.NativeReply{Query: &api.QueryReply{Count: 1000, StoppedEarly: true}}
			case req.Shard == 2:
				return &api.NativeReply{Scan: &api.ScanReply{Records: [][]byte{match}}}
			}
			return &api.NativeReply{Error: api.Errorf(api.Error_INVALID, "too much work")}
		}
		f.catalog.Tables[0].Ranges = append(f.catalog.Tables[0].Ranges, &api.Range{Shard: 9, Start: 1})
		c, req := f.dial(patient), &api.QueryRequest{Table: "t", Index: "x", Match: match, Count: true}
		page, err := c.Query(t.Context(), req)
		if wantError(t, err, nil); page.Count != 1 || !page.StoppedEarly {
			t.Fatalf("got %v", page)
		}
		req.Cursor = page.Cursor
		_, err = c.Query(t.Context(), req)
		wantError(t, err, ErrInvalid)
	})
}

// The index is slow, or has too many rows for one reading.
func TestACallerWhoMayNotScanCountsByWalkingTheIndex(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, failing := newFake(t), false
		f.catalog.Format = version.Format7
		f.answer = func(_ api.NodeID, req *api.NativeRequest) *api.NativeReply {
			switch {
			case req.Query == nil:
				return &api.NativeReply{Error: api.Errorf(api.Error_FORBIDDEN, "no scans")}
			case req.Query.Total:
				return &api.NativeReply{Query: &api.QueryReply{Count: 300, StoppedEarly: true}}
			case failing:
				return &api.NativeReply{Error: api.Errorf(api.Error_INVALID, "too much work")}
			case req.Query.Cursor == "":
				return &api.NativeReply{Query: &api.QueryReply{Count: 1000, Cursor: "further"}}
			}
			return &api.NativeReply{Query: &api.QueryReply{Count: 7}}
		}
		x, query := f.dial(patient).Table("t").Index("x"), Query{Match: record.Doc{}.With("id", record.Int(1))}
		count, err := x.Count(t.Context(), query)
		if wantError(t, err, nil); count != 1007 {
			t.Errorf("it counts %d", count)
		}
		f.with(func() { failing = true })
		_, err = x.Count(t.Context(), query)
		wantError(t, err, ErrInvalid)
	})
}

// The first call has no time left to scan, and so hands out the cursor of a census before any shard has refused that.
func TestACallerWhoMayNotScanWalksTheIndexFromACensusThatNeverBegan(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, scans := newFake(t), 0
		f.catalog.Format = version.Format7
		f.answer = func(_ api.NodeID, req *api.NativeRequest) *api.NativeReply {
			switch {
			case req.Query == nil && scans == 0:
				scans++
				return &api.NativeReply{Error: api.Errorf(api.Error_INVALID, "too much work")}
			case req.Query == nil:
				return &api.NativeReply{Error: api.Errorf(api.Error_FORBIDDEN, "no scans")}
			case req.Query.Total:
				return &api.NativeReply{Query: &api.QueryReply{Count: 300, StoppedEarly: true}}
			case req.Query.Cursor == "":
				return &api.NativeReply{Query: &api.QueryReply{Count: 1000, Cursor: "further"}}
			}
			return &api.NativeReply{Query: &api.QueryReply{Count: 7}}
		}
		x, query := f.dial(patient).Table("t").Index("x"), Query{Match: record.Doc{}.With("id", record.Int(1))}
		count, err := x.Count(t.Context(), query)
		if wantError(t, err, nil); count != 1007 {
			t.Errorf("it counts %d", count)
		}

		// The walk's later calls begin at a cursor. Here that is not an exact one, since the index has no sort fields.
		table := f.catalog.Tables[0]
		plan, err := schema.NewIndex(table, table.Indexes[1].Definition).Plan(&api.QueryRequest{Match: query.Match.(record.Doc)})
		wantError(t, err, nil)
		query.Cursor = plan.Cursor(append(plan.Value, 1))
		f.with(func() { scans = 0 })
		count, err = x.Count(t.Context(), query)
		if wantError(t, err, nil); count != 7 {
			t.Errorf("from a cursor it counts %d", count)
		}
	})
}

func TestACallerWhoMayNotScanCountsAfterARowFromACensusThatNeverBegan(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, scans := newFake(t), 0
		f.catalog.Format = version.Format7
		f.answer = func(_ api.NodeID, req *api.NativeRequest) *api.NativeReply {
			switch {
			case req.Query == nil && scans == 0:
				scans++
				return &api.NativeReply{Error: api.Errorf(api.Error_INVALID, "too much work")}
			case req.Query == nil:
				return &api.NativeReply{Error: api.Errorf(api.Error_FORBIDDEN, "no scans")}
			case req.Query.Total:
				return &api.NativeReply{Query: &api.QueryReply{Count: 300, StoppedEarly: true}}
			case len(req.Query.After) > 0 && req.Query.Cursor == "":
				return &api.NativeReply{Query: &api.QueryReply{Count: 500, Cursor: "further"}}
			case req.Query.Cursor != "":
				return &api.NativeReply{Query: &api.QueryReply{Count: 7}}
			}
			return &api.NativeReply{Error: api.Errorf(api.Error_INVALID, "the page has lost its place")}
		}
		row := record.Doc{}.With("id", record.Int(1))
		count, err := f.dial(patient).Table("t").Index("x").Count(t.Context(), Query{Match: row, After: row})
		if wantError(t, err, nil); count != 507 {
			t.Errorf("it counts %d", count)
		}
	})
}

// The census of the table does not end in its first call, and an old node could not go on with it.
func TestALongCountDuringAnUpgradeSaysThatItIsInexact(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.catalog.Format = version.Format5 - 1
		f.answer = func(_ api.NodeID, req *api.NativeRequest) *api.NativeReply {
			switch {
			case req.Query != nil && req.Query.Cursor == "":
				return &api.NativeReply{Query: &api.QueryReply{Count: 1000, Cursor: "further"}}
			case req.Query != nil:
				return &api.NativeReply{Query: &api.QueryReply{Count: 7}}
			case req.Shard == 2:
				return &api.NativeReply{Scan: &api.ScanReply{}}
			}
			return &api.NativeReply{Error: api.Errorf(api.Error_INVALID, "too much work")}
		}
		f.catalog.Tables[0].Ranges = append(f.catalog.Tables[0].Ranges, &api.Range{Shard: 9, Start: 1})
		c := f.dial(patient)
		count, err := c.Table("t").Index("x").Count(t.Context(), Query{Match: record.Doc{}.With("id", record.Int(1))})
		if wantError(t, err, ErrInexact); count != 1007 {
			t.Errorf("it counts %d", count)
		}
		if page, err := c.Scan(t.Context(), &api.ScanRequest{Table: "t", Index: "x", Count: true}); !page.GetInexact() {
			t.Errorf("a scan gets %v and %v", page, err)
		}
	})
}

func TestAWatchEndsOnceAnotherClusterHasTakenThePlaceOfItsOwn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.catalog.Tables[0].Changes = &api.ChangeRetention{KeepS: 60}
		c, err := Dial(t.Context(), Config{Addresses: []string{f.catalog.Nodes[0].Address}, Dialer: f.dialer, Timeout: 2 * time.Second})
		wantError(t, err, nil)
		defer c.Close()
		f.alter(func(d *api.Delta) { d.Cluster++ })
		f.with(func() {
			f.copied = f.catalog
			f.welcome = func(*api.NativeHello) *api.NativeReply {
				return &api.NativeReply{Error: api.Errorf(api.Error_UNAVAILABLE, "this node belongs to another cluster")}
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		for _, err := range c.Table("t").Watch(ctx, Watch{}) {
			wantError(t, err, ErrCursorExpired)
		}
	})
}

// The nodes answer nothing, as on a link that the first groups have filled.
func TestABulkWriteBeginsWithFewGroupsAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.answer = func(api.NodeID, *api.NativeRequest) *api.NativeReply { return nil }
		for shard := api.ShardID(5); shard <= 9; shard++ {
			f.catalog.Tables[0].Ranges = append(f.catalog.Tables[0].Ranges, &api.Range{Shard: shard, Start: uint64(shard-4) << 61})
		}
		var writes []*api.WriteRequest
		for id := range int64(4000) {
			writes = append(writes, &api.WriteRequest{Table: "t", Fields: record.Doc{}.With("id", record.Int(id))})
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer time.AfterFunc(500*time.Millisecond, cancel).Stop()
		began := time.Now()
		f.dial(patient).BulkWrite(ctx, writes, ctx.Done())
		took := time.Since(began)
		groups, bytes := map[string]bool{}, 0
		for _, req := range f.requests() {
			if first := string(req.BulkWrite.Writes[0].Fields); !groups[first] {
				groups[first] = true
				for _, w := range req.BulkWrite.Writes {
					bytes += w.SizeVT()
				}
			}
		}
		if bytes > (1+int(took/time.Second))*32<<10 {
			t.Errorf("%d groups with %d bytes were sent in %v", len(groups), bytes, took)
		}
	})
}

// The shard's answers take longer than the client's timeout, as on a slow link.
func TestAWatchGivesSlowAnswersMoreTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.answer = func(_ api.NodeID, req *api.NativeRequest) *api.NativeReply {
			if req.TimeoutMs <= 2000 {
				return nil
			}
			to := req.Changes.From.CloneVT()
			to.TimeUs = 1
			return &api.NativeReply{Changes: &api.ShardChangesReply{To: to}}
		}
		c, err := Dial(t.Context(), Config{Addresses: []string{f.catalog.Nodes[0].Address}, Dialer: f.dialer, Timeout: 2 * time.Second})
		wantError(t, err, nil)
		defer c.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		for _, err := range c.Table("t").Watch(ctx, Watch{}) {
			wantError(t, err, nil)
			break
		}
	})
}

func TestMoreDuplicatesThanOneCallHasTimeToConfirmAreListed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const distance = 10 * time.Millisecond
		const pairs = int64(scanTimeout/distance) + 1
		f := newFake(t)
		table := f.catalog.Tables[0]
		table.Indexes[1].Definition.Partition = []string{"pair"}
		recordOf := func(id int64) record.Doc { return key(id).With("pair", record.Int(id/2)) }
		index := schema.NewIndex(table, table.Indexes[1].Definition)
		f.answer = func(_ api.NodeID, req *api.NativeRequest) *api.NativeReply {
			time.Sleep(distance)
			reply := &api.NativeReply{Scan: &api.ScanReply{}, TransactGet: &api.TransactGetReply{}}
			for _, get := range req.TransactGet.GetGets() {
				v, _ := record.Doc(get.Key).Get("id")
				id, _ := v.Int()
				reply.TransactGet.Results = append(reply.TransactGet.Results, &api.GetResult{Reply: &api.GetReply{Record: recordOf(id)}})
			}
			for id := int64(0); req.Scan != nil && id < 2*pairs; id++ {
				if entry, _ := index.KeyOf(recordOf(id)); slices.Compare(entry, req.Scan.Cursor) > 0 {
					reply.Scan.Keys = append(reply.Scan.Keys, entry)
				}
			}
			return reply
		}
		c, listed := f.dial(patient), 0
		for cursor, more := []byte(nil), true; more; more = len(cursor) > 0 {
			page, err := c.Scan(within(t, scanTimeout), &api.ScanRequest{Table: "t", Index: "x", Duplicates: true, Limit: 1000, Cursor: cursor})
			if err != nil {
				t.Fatal(err)
			}
			cursor, listed = page.Cursor, listed+len(page.Duplicates)
		}
		if listed != int(pairs) {
			t.Errorf("%d of %d values were listed", listed, pairs)
		}
	})
}

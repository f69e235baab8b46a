package sample

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// fakeTable has records whose newest tenth is open. Each page takes a second, and examines so many records.
type fakeTable struct {
	records, examined int
	shards            uint32
	down              func(shard uint32) bool
	now               time.Time
}

func (f *fakeTable) scan(_ context.Context, req *api.ScanRequest) (*api.ScanReply, error) {
	f.now = f.now.Add(time.Second)
	if f.down != nil && f.down(req.Segment*f.shards/req.Segments) {
		return nil, api.Errorf(api.Error_UNAVAILABLE, "no leader")
	}
	from, _ := strconv.Atoi(string(req.Cursor))
	page, id := &api.ScanReply{}, from
	for ; id < min(f.records, from+f.examined) && len(page.Records) < int(req.Limit); id++ {
		if uint32(id)%req.Segments == req.Segment {
			doc, err := record.FromJSON(fmt.Appendf(nil, `{"id":%d,"open":%t}`, id, id >= f.records/10*9))
			if err != nil {
				return nil, err
			}
			page.Records = append(page.Records, doc)
		}
	}
	if id < f.records {
		page.Cursor = []byte(strconv.Itoa(id))
	}
	return page, nil
}

func (f *fakeTable) take(t *testing.T, budget Budget) (*api.IndexSample, error) {
	open, _ := record.FromJSON([]byte(`{"open":true}`))
	table := &api.Table{Key: []string{"id"}, Ranges: make([]*api.Range, f.shards)}
	from := Source{Table: table, Records: uint64(f.records), Scan: f.scan, Now: func() time.Time { return f.now }}
	return Take(t.Context(), from, &api.IndexDefinition{Partition: []string{"id"}, Where: open}, budget)
}

func TestASampleHasOldAndNewRecordsAlike(t *testing.T) {
	s, err := (&fakeTable{records: 1_000_000, examined: 1 << 30, shards: 4}).take(t, Budget{Records: 2000, Time: time.Minute})
	if share := float64(s.GetEntries()) / float64(s.GetRecords()); err != nil || s.Whole || !s.Even || s.Records > 3000 || math.Abs(share-0.1) > 0.04 {
		t.Fatalf("%v, %v", s, err)
	}
}

func TestASampleThatRunsOutOfTimeSaysThatItIsUneven(t *testing.T) {
	s, err := (&fakeTable{records: 1_000_000, examined: 10_000, shards: 4}).take(t, Quick)
	if err != nil || s.Even || s.Whole || s.Records == 0 || s.TableRecords != 1_000_000 {
		t.Fatalf("%v, %v", s, err)
	}
}

func TestASampleDoesNotPassForATableOfUnknownSize(t *testing.T) {
	f := &fakeTable{records: 100_000, examined: 1 << 30, shards: 4}
	from := Source{Table: &api.Table{Key: []string{"id"}, Ranges: make([]*api.Range, f.shards)}, Scan: f.scan, Now: time.Now}
	s, err := Take(t.Context(), from, &api.IndexDefinition{Partition: []string{"id"}}, Quick)
	if err != nil || s.Whole || s.Records == 0 || s.TableRecords != 0 {
		t.Fatalf("%v, %v", s, err)
	}
}

func TestASamplePassesOverAShardThatIsDown(t *testing.T) {
	table := &fakeTable{records: 100_000, examined: 1 << 30, shards: 4, down: func(shard uint32) bool { return shard == 0 }}
	if s, err := table.take(t, Quick); err != nil || s.Whole || s.Records == 0 {
		t.Fatalf("%v, %v", s, err)
	}
	table.down = func(uint32) bool { return true }
	if s, err := table.take(t, Quick); !errors.Is(err, &api.Error{Code: api.Error_UNAVAILABLE}) {
		t.Fatalf("with no record read: %v, %v", s, err)
	}
}

func TestAnEmptyTableIsSampledWhole(t *testing.T) {
	if s, err := (&fakeTable{shards: 2}).take(t, Quick); err != nil || !s.Whole || Refusal(s) != nil {
		t.Fatalf("%v, %v", s, err)
	}
}

// fakeRooms has rooms of so many messages, all in the last segment. The newest tenth of each is open.
type fakeRooms struct{ rooms, each int }

func (f fakeRooms) message(place int) record.Doc {
	sent := place % f.each
	return record.Doc{}.With("room", record.Int(int64(place/f.each))).With("sent", record.Int(int64(sent))).With("open", record.Bool(sent >= f.each/10*9))
}

func numberIn(doc record.Doc, name string) int {
	v, _ := doc.Get(name)
	n, _ := v.Int()
	return int(n)
}

func (f fakeRooms) scan(_ context.Context, req *api.ScanRequest) (*api.ScanReply, error) {
	page := &api.ScanReply{}
	place, _ := strconv.Atoi(string(req.Cursor))
	if req.After != nil {
		place = numberIn(req.After, "room")*f.each + numberIn(req.After, "sent") + 1
	}
	for ; req.Segment == req.Segments-1 && place < f.rooms*f.each; place++ {
		if len(page.Records) == int(req.Limit) {
			page.Cursor = []byte(strconv.Itoa(place))
			break
		}
		page.Records = append(page.Records, f.message(place))
	}
	return page, nil
}

func (f fakeRooms) query(_ context.Context, req *api.QueryRequest) (*api.QueryReply, error) {
	page := &api.QueryReply{}
	back, _ := strconv.Atoi(req.Cursor)
	for ; back < f.each && len(page.Records) < int(req.Limit); back++ {
		page.Records = append(page.Records, f.message((numberIn(req.Match, "room")+1)*f.each-1-back))
	}
	if back < f.each {
		page.Cursor = strconv.Itoa(back)
	}
	return page, nil
}

func (f fakeRooms) take(t *testing.T, budget Budget) *api.IndexSample {
	table := &api.Table{Key: []string{"room", "sent"}, PartitionFields: 1, Ranges: make([]*api.Range, 3)}
	from := Source{Table: table, Records: uint64(f.rooms * f.each), Scan: f.scan, Query: f.query, Now: func() time.Time { return time.Time{} }}
	s, err := Take(t.Context(), from, &api.IndexDefinition{Partition: []string{"sent"}, Where: record.Doc{}.With("open", record.Bool(true))}, budget)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestASampleOfALargePartitionHasItsNewestRecordsAndSaysThatItIsUneven(t *testing.T) {
	for _, budget := range []Budget{Quick, Thorough} {
		if s := (fakeRooms{rooms: 1, each: 150_000}).take(t, budget); s.Entries == 0 || s.Even || s.Whole || s.Records > budget.Records {
			t.Errorf("of %d: %v", budget.Records, s)
		}
	}
}

func TestASampleHasEachRecordOnceWhereTheEndsOfAPartitionMeet(t *testing.T) {
	for _, each := range []int{10, 500, 600} {
		if s := (fakeRooms{rooms: 3, each: each}).take(t, Quick); s.Records != uint64(3*each) || s.Entries != s.Records/10 || !s.Even || !s.Whole {
			t.Errorf("of rooms of %d: %v", each, s)
		}
	}
}

func TestASampleEndsWhereItCouldMissADuplicate(t *testing.T) {
	f := &fakeTable{records: 2000, examined: 1 << 30, shards: 1}
	from := Source{Table: &api.Table{Key: []string{"id"}}, Scan: f.scan, Now: time.Now}
	budget := Budget{Records: 10_000, Time: time.Minute, ValueBytes: 1000 * hashBytes}
	s, err := Take(t.Context(), from, &api.IndexDefinition{Partition: []string{"open"}, Unique: true}, budget)
	if err != nil || s.Whole || s.Records < 500 || s.Duplicates != s.Records-1 {
		t.Fatalf("%v, %v", s, err)
	}
}

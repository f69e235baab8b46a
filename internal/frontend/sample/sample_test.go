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

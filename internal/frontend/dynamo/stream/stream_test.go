package stream

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/record"
)

var table = &api.Table{Name: "t", Key: []string{"id"}}

// skewed is a feed of four shards whose clocks disagree, and any of which may be left out of a page.
type skewed struct {
	*rand.Rand
	times   [4]int64
	changes [4][]*api.Change
}

// write changes some keys at one time, as a transaction does.
func (f *skewed) write(t *testing.T) (made []Sequence) {
	var timeUs int64
	byShard := map[uint64][]*api.Change{}
	for _, id := range f.Perm(30)[:1+f.IntN(4)] {
		doc := record.Doc(nil).With("id", record.Int(int64(id)))
		key, err := schema.Key(table, doc)
		if err != nil {
			t.Fatal(err)
		}
		shard := schema.RecordHash(table, key) >> 62
		byShard[shard] = append(byShard[shard], &api.Change{Key: doc, Record: doc})
		timeUs = max(timeUs, f.times[shard]+1+f.Int64N(1+20*int64(shard)))
	}
	for shard, changes := range byShard {
		f.times[shard], f.changes[shard] = timeUs, append(f.changes[shard], changes...)
		for _, c := range changes {
			c.TimeUs = timeUs
			made = append(made, sequenceOf(c))
		}
	}
	return made
}

func cursorAt(times [4]int64) string {
	var c changefeed.Cursor
	for i, at := range times {
		span := schema.Segment(uint32(i), 4)
		p := &api.FeedPosition{First: span.First, Last: span.Last, TimeUs: at, Timeline: uint64(i)}
		c.Positions = append(c.Positions, p)
	}
	return c.String()
}

func (f *skewed) Changes(_ context.Context, req *api.ChangesRequest) (*api.ChangesReply, error) {
	if req.Cursor == "" {
		return &api.ChangesReply{Cursor: cursorAt(f.times)}, nil
	}
	cursor, err := changefeed.ParseCursor(req.Cursor)
	reply, to := &api.ChangesReply{}, f.times
	for i, p := range cursor.Positions {
		if f.IntN(4) == 0 {
			to[i], reply.More = min(to[i], p.TimeUs+f.Int64N(9)), true
		}
		for _, c := range f.changes[i] {
			if p.TimeUs < c.TimeUs && c.TimeUs <= to[i] {
				reply.Changes = append(reply.Changes, c)
			}
		}
	}
	reply.Cursor = cursorAt(to)
	return reply, err
}

func (f *skewed) Cut(_ context.Context, _ *api.ChangesRequest, untilUs int64) (string, error) {
	for i := range f.times {
		f.times[i] = max(f.times[i], untilUs)
	}
	return cursorAt([4]int64{1, 1, 1, 1}), nil
}

func TestAReaderThatKeepsOnlyASequenceNumberGetsEveryChangeOnceAndInOrder(t *testing.T) {
	for seed := range uint64(50) {
		f := &skewed{Rand: rand.New(rand.NewPCG(seed, 0)), times: [4]int64{1, 1, 1, 1}}
		shard := Shard{Feed: f, Table: table}
		var want, got []Sequence
		place, err := shard.Oldest(t.Context())
		for step := 0; step < 300 && err == nil; step++ {
			if step < 60 {
				want = append(want, f.write(t)...)
			}
			var records []Record
			records, place, err = shard.Read(t.Context(), place, 1+f.IntN(5))
			for _, r := range records {
				got = append(got, r.Sequence)
			}
			if err == nil && got != nil && f.IntN(3) == 0 {
				saved, _ := shard.ParseSequence(got[len(got)-1].String())
				place, err = shard.Resume(t.Context(), saved, false)
			}
		}
		if slices.SortFunc(want, Sequence.compare); err != nil || !slices.Equal(got, want) {
			t.Fatalf("seed %d: %v\n got %v\nwant %v", seed, err, got, want)
		}
	}
}

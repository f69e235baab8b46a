// Package stream puts a segment of a change feed into one order, which is what DynamoDB calls a shard of a stream.
//
// The feed orders only the changes of each key, and its cursor has a time for each of the table's shards. A reader of
// a stream keeps a single sequence number. So changes are given out in the order of their commit times, and only up to
// a time that every shard has reached, since no earlier change can appear after that. A shard that is idle stays
// behind, and is moved on by a cut, as it is for a backup. None of this depends on how the table is split or merged.
package stream

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/record"
)

const (
	pageBytes = 1 << 20
	// One read takes at most maxRounds pages of the feed. Each has room for at least minRows changes, so that a reader
	// with a small limit still hears from many shards at once.
	maxRounds, minRows = 4, 100
)

// Feed is a table's change feed.
type Feed interface {
	Changes(context.Context, *api.ChangesRequest) (*api.ChangesReply, error)
	// Cut moves the time of the request's shards on to untilUs, where it is earlier. It returns a cursor that has moved
	// no further than that time. The time must be one that a shard has named, and never a caller's.
	Cut(ctx context.Context, req *api.ChangesRequest, untilUs int64) (cursor string, _ error)
}

// CutRequest returns the read that makes a Feed's cut.
func CutRequest(req *api.ChangesRequest, untilUs int64) *api.ChangesRequest {
	req = req.CloneVT()
	req.Backup, req.Limit = &api.BackupRead{UntilUs: untilUs}, 1
	return req
}

// Shard is one of so many equal segments of a table's feed.
type Shard struct {
	Feed              Feed
	Table             *api.Table
	Segment, Segments uint32
}

// Place is how far a reader has come. The changes beyond the cursor that are no later than After have been read.
type Place struct {
	Cursor string
	After  Sequence
}

// Record is a change with its place in the order.
type Record struct {
	*api.Change
	Sequence Sequence
}

func (s Shard) request(start api.ChangesRequest_Start) *api.ChangesRequest {
	return &api.ChangesRequest{Table: s.Table.Name, Start: start, Segment: s.Segment, Segments: s.Segments}
}

// times returns those of a cursor's earliest and latest positions.
func times(c changefeed.Cursor) (earliest, latest int64) {
	earliest = math.MaxInt64
	for _, p := range c.Positions {
		earliest, latest = min(earliest, p.TimeUs), max(latest, p.TimeUs)
	}
	return earliest, latest
}

func (s Shard) now(ctx context.Context) (changefeed.Cursor, error) {
	reply, err := s.Feed.Changes(ctx, s.request(api.ChangesRequest_NOW))
	if err != nil {
		return changefeed.Cursor{}, err
	}
	return changefeed.ParseCursor(reply.Cursor)
}

// floor returns the time after which every shard still has all its changes.
func (s Shard) floor(ctx context.Context) (int64, error) {
	// A cut at the first microsecond moves nothing, so its cursor stays where the feed begins.
	text, err := s.Feed.Cut(ctx, s.request(api.ChangesRequest_OLDEST), 1)
	if err != nil {
		return 0, err
	}
	cursor, err := changefeed.ParseCursor(text)
	_, latest := times(cursor)
	return latest, err
}

func (s Shard) cut(ctx context.Context, cursor string, untilUs int64) error {
	_, err := s.Feed.Cut(ctx, &api.ChangesRequest{Table: s.Table.Name, Cursor: cursor}, untilUs)
	return err
}

// Oldest returns the earliest place from which no change is missing.
func (s Shard) Oldest(ctx context.Context) (Place, error) {
	floor, err := s.floor(ctx)
	if err != nil {
		return Place{}, err
	}
	now, err := s.now(ctx)
	if err != nil {
		return Place{}, err
	}
	return s.placeAfter(ctx, now, floor)
}

// Latest returns a place after every acknowledged write, and before every write that has yet to begin.
func (s Shard) Latest(ctx context.Context) (Place, error) {
	now, err := s.now(ctx)
	if err != nil {
		return Place{}, err
	}
	_, latest := times(now)
	return s.placeAfter(ctx, now, latest)
}

// Resume returns the place just after a record that has been read, or with inclusive the place just before it.
func (s Shard) Resume(ctx context.Context, at Sequence, inclusive bool) (Place, error) {
	floor, err := s.floor(ctx)
	if err != nil {
		return Place{}, err
	}
	if at.TimeUs <= floor {
		return Place{}, api.Errorf(api.Error_CURSOR_EXPIRED, "The sequence number %v has been trimmed", at)
	}
	now, err := s.now(ctx)
	if err != nil {
		return Place{}, err
	}
	if earliest, _ := times(now); at.TimeUs > earliest {
		return Place{}, api.Errorf(api.Error_INVALID, "Invalid SequenceNumber: the shard has not reached %v", at)
	}
	place, err := s.placeAfter(ctx, now, at.TimeUs-1)
	if place.After = at; inclusive {
		place.After = at.previous()
	}
	return place, err
}

// placeAfter returns the place after a time, given a cursor of the present, which supplies the shards' timelines.
func (s Shard) placeAfter(ctx context.Context, now changefeed.Cursor, timeUs int64) (_ Place, err error) {
	if earliest, _ := times(now); earliest < timeUs {
		if err := s.cut(ctx, now.String(), timeUs); err != nil {
			return Place{}, err
		}
		if now, err = s.now(ctx); err != nil {
			return Place{}, err
		}
	}
	for _, p := range now.Positions {
		p.TimeUs = timeUs
	}
	return Place{now.String(), Sequence{timeUs, math.MaxUint64}}, nil
}

// Read returns the next records, up to a limit and about a megabyte, and the place after them.
// The place knows its segment, so the shard need not name one.
func (s Shard) Read(ctx context.Context, from Place, limit int) ([]Record, Place, error) {
	pg := page{place: from, rows: limit, bytes: pageBytes}
	for round := range maxRounds {
		ask := &api.ChangesRequest{Table: s.Table.Name, Cursor: pg.place.Cursor, Limit: uint32(max(pg.rows, minRows))}
		reply, err := s.Feed.Changes(ctx, ask)
		if err != nil {
			return nil, from, err
		}
		heldUs, err := pg.take(s.Table, reply)
		if err != nil {
			return nil, from, err
		}
		if pg.full() || heldUs == 0 && !reply.More || round > 0 && len(pg.records) > 0 {
			break
		}
		if heldUs != 0 {
			if err := s.cut(ctx, reply.Cursor, heldUs); err != nil {
				return nil, from, err
			}
		}
	}
	return pg.records, pg.place, nil
}

// page is a page in the making. Its rows and bytes are what it still has room for.
type page struct {
	records     []Record
	place       Place
	rows, bytes int
}

func (pg *page) full() bool { return pg.rows <= 0 || pg.bytes <= 0 }

// take adds the changes that fit and that every shard has passed. It holds the others back, by leaving the cursor
// before them, and returns the time of the latest of those, or 0.
func (pg *page) take(table *api.Table, reply *api.ChangesReply) (heldUs int64, _ error) {
	cursor, err := changefeed.ParseCursor(reply.Cursor)
	if err != nil {
		return 0, err
	}
	records := make([]Record, len(reply.Changes))
	for i, c := range reply.Changes {
		records[i] = Record{c, sequenceOf(c)}
	}
	slices.SortFunc(records, func(a, b Record) int { return a.Sequence.compare(b.Sequence) })
	through, _ := times(cursor)
	for _, r := range records {
		switch {
		case r.Sequence.compare(pg.place.After) <= 0 || r.changesNothing():
		case r.TimeUs <= through && !pg.full():
			pg.records, pg.place.After = append(pg.records, r), r.Sequence
			pg.rows, pg.bytes = pg.rows-1, pg.bytes-r.SizeVT()
		default:
			key, err := schema.Key(table, r.Key)
			if err != nil {
				return 0, err
			}
			at, _ := slices.BinarySearchFunc(cursor.Positions, schema.RecordHash(table, key),
				func(p *api.FeedPosition, hash uint64) int { return cmp.Compare(p.Last, hash) })
			p := cursor.Positions[at]
			p.TimeUs, heldUs = min(p.TimeUs, r.TimeUs-1), r.TimeUs
		}
	}
	pg.place.Cursor = cursor.String()
	return heldUs, nil
}

// changesNothing reports whether the write left its item as it was. DynamoDB's streams have no record of such a write.
func (r Record) changesNothing() bool { return record.Equal(record.Map(r.Old), record.Map(r.Record)) }

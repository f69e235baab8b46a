// Package stream puts a segment of a change feed into one order, which is what DynamoDB calls a shard of a stream.
//
// The feed orders only the changes of each key, and its cursor has a time for each of the table's shards. A reader of
// a stream keeps a single sequence number. So changes are given out in the order of their commit times, and only up to
// a time that every shard has reached, since no earlier change can appear after that. A shard that is idle stays
// behind, and is moved on by a cut, as it is for a backup. None of this depends on how the table is split or merged.
package stream

import (
	"context"
	"errors"
	"math"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
)

// resumeTries is how often a sequence number is checked before it is refused.
const resumeTries = 3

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

// Privileged is the Feed of a caller whose reads may be a backup's.
type Privileged func(context.Context, *api.ChangesRequest) (*api.ChangesReply, error)

// Changes is as in Feed.
func (read Privileged) Changes(ctx context.Context, req *api.ChangesRequest) (*api.ChangesReply, error) {
	return read(ctx, req)
}

// Cut is as in Feed.
func (read Privileged) Cut(ctx context.Context, req *api.ChangesRequest, untilUs int64) (string, error) {
	reply, err := read(ctx, CutRequest(req, untilUs))
	return reply.GetCursor(), err
}

// Shard is one of so many equal segments of a table's feed.
type Shard struct {
	Feed              Feed
	Table             *api.Table
	Segment, Segments uint32
	// Past is the kind of digest in its sequence numbers, or 0 if they have none. A stream keeps the kind that it began with,
	// or a record that is read again would have two numbers.
	Past changefeed.Modulus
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

// requestAt returns a read from a cursor. A stream that names pasts began at data format 5, so all nodes know the field.
func (s Shard) requestAt(cursor string) *api.ChangesRequest {
	return &api.ChangesRequest{Table: s.Table.Name, Cursor: cursor, IgnoresUnchanged: s.Past != 0}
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

// oldest returns the time after which every shard has all its changes and keeps them for a while, and the sequence
// number after which none has deleted any.
func (s Shard) oldest(ctx context.Context) (timeUs int64, trimmed Sequence, _ error) {
	req := s.request(api.ChangesRequest_OLDEST)
	req.UntilUs = 1 // So the cursor stays where the feed begins.
	reply, err := s.Feed.Changes(ctx, req)
	if err != nil {
		return 0, trimmed, err
	}
	cursor, err := changefeed.ParseCursor(reply.Cursor)
	_, latest := times(cursor)
	return latest, sequenceOfRank(reply.Trimmed), err
}

// floors returns the earliest positions that the shards take.
func (s Shard) floors(ctx context.Context) (changefeed.Cursor, error) {
	text, err := s.Feed.Cut(ctx, s.request(api.ChangesRequest_OLDEST), 1) // A cut at this time moves nothing.
	if err != nil {
		return changefeed.Cursor{}, err
	}
	return changefeed.ParseCursor(text)
}

func (s Shard) cut(ctx context.Context, cursor string, untilUs int64) error {
	_, err := s.Feed.Cut(ctx, s.requestAt(cursor), untilUs)
	return err
}

// Oldest returns the earliest place from which no change is missing.
func (s Shard) Oldest(ctx context.Context) (Place, error) {
	floor, _, err := s.oldest(ctx)
	if err != nil {
		return Place{}, err
	}
	now, err := s.now(ctx)
	if err != nil {
		return Place{}, err
	}
	return s.placeAfter(ctx, now, floor)
}

// Align is called once a feed has been switched on, before anybody is told so. Each shard has begun it at its own time,
// and a stream begins at the latest of those, as does a shard that is merged from them. A shard whose clock is slower
// would give its next changes earlier times, so all are moved on to there.
func Align(ctx context.Context, feed Feed, table *api.Table) error {
	_, err := Shard{Feed: feed, Table: table}.Oldest(ctx)
	return err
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
// The record must be in the stream, or be the last that was trimmed. Any other is from a history that has been lost,
// or from another table, and its reader has changes that the table lacks.
func (s Shard) Resume(ctx context.Context, at Sequence, inclusive bool) (place Place, err error) {
	// A try takes several calls, and the floors that the first has found may rise or merge before the last. That need not
	// have cost the reader a record, and the next try tells.
	for range resumeTries {
		place, err = s.tryResume(ctx, at, inclusive)
		if refusal, _ := errors.AsType[*api.Error](err); refusal.GetCode() != api.Error_CURSOR_EXPIRED {
			break
		}
	}
	return place, err
}

func (s Shard) tryResume(ctx context.Context, at Sequence, inclusive bool) (Place, error) {
	floors, err := s.floors(ctx)
	if err != nil {
		return Place{}, err
	}
	_, trimmed, err := s.oldest(ctx) // This comes second, so that it covers all that lies below those floors.
	if err != nil {
		return Place{}, err
	}
	now, err := s.now(ctx)
	if err != nil {
		return Place{}, err
	}
	if earliest, _ := times(now); at.TimeUs > earliest {
		return Place{}, api.Errorf(api.Error_INVALID, "Invalid SequenceNumber: the shard has not reached %v", at)
	}
	// A shard forgets only the timelines that ended before the last change that it has trimmed.
	if s.Past != 0 && at.TimeUs >= trimmed.TimeUs {
		if at, err = s.checkPast(ctx, now.String(), at); err != nil {
			return Place{}, err
		}
	}
	if order := at.compare(trimmed); order < 0 || order == 0 && inclusive {
		return Place{}, api.Errorf(api.Error_CURSOR_EXPIRED, "The sequence number %v has been trimmed", at)
	}
	for _, p := range now.Positions {
		p.TimeUs = at.TimeUs - 1
	}
	if s.Past != 0 { // Only writes that changed nothing are gone since then, and shards let this reader pass those.
		for _, p := range floors.Positions {
			p.TimeUs = min(p.TimeUs, trimmed.TimeUs)
		}
	}
	now = raised(now, floors)
	// A read proves that the floors still hold, and leads to a place that outlasts the record itself.
	if at.compare(trimmed) == 0 {
		_, beyond, err := s.read(ctx, Place{now.String(), at}, 0, at.TimeUs)
		return beyond, err
	}
	before := Place{now.String(), at.previous()}
	beyond, err := s.expect(ctx, before, at)
	if inclusive {
		return before, err
	}
	return beyond, err
}

// raised returns a cursor in which no hash is earlier than in another. That one may be divided otherwise, since a merged
// shard has a floor for each parent, and shards may have been split or merged between the two.
func raised(c, floors changefeed.Cursor) changefeed.Cursor {
	var positions []*api.FeedPosition
	for _, p := range c.Positions {
		for first, done := p.First, false; !done; {
			floor, piece := positionAt(floors, first), p.CloneVT()
			piece.First, piece.Last, piece.TimeUs = first, min(p.Last, floor.Last), max(p.TimeUs, floor.TimeUs)
			positions, first, done = append(positions, piece), piece.Last+1, piece.Last == p.Last
		}
	}
	c.Positions = positions
	return c
}

// expect refuses a sequence number unless it is that of the next record, and returns the place after that.
func (s Shard) expect(ctx context.Context, from Place, at Sequence) (Place, error) {
	records, beyond, err := s.read(ctx, from, 1, at.TimeUs)
	if err == nil && (len(records) == 0 || records[0].Sequence.compare(at) != 0) {
		const text = "The stream has no record with the sequence number %v. " +
			"If the table has been restored or has lost changes, rebuild what you keep from the stream"
		return Place{}, api.Errorf(api.Error_CURSOR_EXPIRED, text, at)
	}
	return beyond, err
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
	return Place{now.String(), Sequence{TimeUs: timeUs, Tie: math.MaxUint64}}, nil
}

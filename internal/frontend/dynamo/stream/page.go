package stream

import (
	"cmp"
	"context"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// A record can be given out only once every shard has been read up to its time, and the changes of that one time may
// fill many pages of the feed. So a read goes through as many as that takes, and keeps only the earliest records.

const (
	pageBytes = 1 << 20
	// A read that has moved on ends after maxRounds pages of the feed. Each has room for at least minRows changes, so
	// that a reader with a small limit still hears from many shards at once.
	maxRounds, minRows = 4, 100
)

// Read returns the next records, up to a limit and about a megabyte, and the place after them.
// The place knows its segment, so the shard need not name one.
func (s Shard) Read(ctx context.Context, from Place, limit int) ([]Record, Place, error) {
	return s.read(ctx, from, limit, 0)
}

// read takes a time that every shard has reached, or 0. With a time, it reads all the changes up to that, and no others.
func (s Shard) read(ctx context.Context, from Place, limit int, throughUs int64) ([]Record, Place, error) {
	began, err := changefeed.ParseCursor(from.Cursor)
	if err != nil {
		return nil, from, err
	}
	pg := page{table: s.Table, after: from.After, limit: limit, began: began}
	ask := s.requestAt(from.Cursor)
	ask.Limit, ask.UntilUs = uint32(max(limit, minRows)), throughUs
	for round, cutUs := 1, throughUs; ; round++ {
		reply, err := s.Feed.Changes(ctx, ask)
		if err == nil {
			err = pg.take(reply)
		}
		if err != nil {
			return nil, from, err
		}
		if pg.throughUs() >= throughUs && pg.done(round, reply.More) {
			records, place := pg.finish()
			return records, place, s.addPasts(ctx, reply.Cursor, records)
		}
		ask = ask.CloneVT()
		if ask.Cursor = reply.Cursor; len(pg.kept) > 0 {
			ask.UntilUs = pg.kept[len(pg.kept)-1].TimeUs
		}
		if ask.UntilUs > cutUs {
			if cutUs, err = ask.UntilUs, s.cut(ctx, reply.Cursor, ask.UntilUs); err != nil {
				return nil, from, err
			}
		}
	}
}

// page is a page in the making.
type page struct {
	table *api.Table
	after Sequence
	limit int
	// The feed has been read from began up to cursor.
	began, cursor changefeed.Cursor
	// kept has the earliest of the records that were found, in order, as far as they fit. found has a note of them all.
	kept  []Record
	found []note
	// leftOut, unless nil, is the earliest that did not fit. No later one may take the room that has become free since.
	leftOut *Sequence
}

type note struct {
	Sequence
	hash uint64
}

func (pg *page) throughUs() int64 {
	earliest, _ := times(pg.cursor)
	return earliest
}

func (pg *page) take(reply *api.ChangesReply) (err error) {
	if pg.cursor, err = changefeed.ParseCursor(reply.Cursor); err != nil {
		return err
	}
	for _, c := range reply.Changes {
		at := sequenceOf(c)
		if at.compare(pg.after) <= 0 || changefeed.ChangesNothing(c) {
			continue
		}
		key, err := schema.Key(pg.table, c.Key)
		if err != nil {
			return err
		}
		pg.found = append(pg.found, note{at, schema.RecordHash(pg.table, key)})
		if pg.leftOut == nil || at.compare(*pg.leftOut) < 0 {
			pg.kept = append(pg.kept, Record{c, at})
		}
	}
	slices.SortFunc(pg.kept, func(a, b Record) int { return a.Sequence.compare(b.Sequence) })
	bytes := 0
	for i, r := range pg.kept {
		if i == pg.limit || bytes >= pageBytes {
			pg.kept, pg.leftOut = slices.Delete(pg.kept, i, len(pg.kept)), new(r.Sequence)
			break
		}
		bytes += r.SizeVT()
	}
	return nil
}

// done reports whether the read is to end after some round.
func (pg *page) done(round int, more bool) bool {
	if len(pg.kept) == 0 {
		return !more || round >= maxRounds
	}
	switch through, first := pg.throughUs(), pg.kept[0].TimeUs; {
	case through >= pg.kept[len(pg.kept)-1].TimeUs:
		return true
	case through >= first:
		return round > 1
	default:
		// Once every shard stands just before the first record, a read that ended would leave the next to do just the same.
		return round >= maxRounds && through < first-1
	}
}

// finish returns the records that every shard has passed. It holds the others back, by leaving the cursor before them.
func (pg *page) finish() ([]Record, Place) {
	through, after := pg.throughUs(), pg.after
	records := slices.DeleteFunc(pg.kept, func(r Record) bool { return r.TimeUs > through })
	if len(records) > 0 {
		after = records[len(records)-1].Sequence
	}
	for _, n := range pg.found {
		if n.compare(after) > 0 {
			p := positionAt(pg.cursor, n.hash)
			p.TimeUs = min(p.TimeUs, n.TimeUs-1)
		}
	}
	// Positions may have been joined on the way, and some of their hashes may have nothing earlier than where they began.
	return records, Place{raised(pg.cursor, pg.began).String(), after}
}

func positionAt(c changefeed.Cursor, hash uint64) *api.FeedPosition {
	at, _ := slices.BinarySearchFunc(c.Positions, hash, func(p *api.FeedPosition, hash uint64) int {
		return cmp.Compare(p.Last, hash)
	})
	return c.Positions[at]
}

package stream

import (
	"context"
	"fmt"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
)

// A record may outlast an earlier one that another of the table's shards has lost. Its reader must not go on, so a
// sequence number ends with a digest of the timelines in which all the shards reached its time (changefeed/past.go).

// pastsAt takes a cursor that has reached the times. The shards refuse that if they have been rolled back since.
func (s Shard) pastsAt(ctx context.Context, cursor string, timesUs ...int64) (pasts []string, _ error) {
	ask := s.requestAt(cursor)
	ask.UntilUs, ask.PastsAtUs, ask.LongPasts = 1, timesUs, s.Past == changefeed.LongPast
	reply, err := s.Feed.Changes(ctx, ask)
	if err != nil {
		return nil, err
	} else if len(reply.Pasts) != len(timesUs) {
		return nil, api.Errorf(api.Error_UNAVAILABLE, "a shard of table %q has not told its past", s.Table.Name)
	}
	for _, past := range reply.Pasts {
		pasts = append(pasts, fmt.Sprintf("%0*d", s.pastDigits(), past))
	}
	return pasts, nil
}

// addPasts completes the numbers of the records that were read up to a cursor.
func (s Shard) addPasts(ctx context.Context, cursor string, records []Record) error {
	if s.Past == 0 || len(records) == 0 {
		return nil
	}
	timesUs := make([]int64, len(records))
	for i, r := range records {
		timesUs[i] = r.TimeUs
	}
	pasts, err := s.pastsAt(ctx, cursor, timesUs...)
	for i, past := range pasts {
		records[i].Sequence.Past = past
	}
	return err
}

// checkPast takes a cursor of the present. It returns the same number, with the tie that it has in this history.
// Another history's number that passes here gets a tie which no record has.
func (s Shard) checkPast(ctx context.Context, now string, at Sequence) (Sequence, error) {
	pasts, err := s.pastsAt(ctx, now, at.TimeUs)
	if err != nil {
		return at, err
	}
	found, ok := at.withPast(pasts[0])
	if !ok {
		const text = "The sequence number %v is not from this stream's history. " +
			"If the table has lost changes, rebuild what you keep from the stream"
		return at, api.Errorf(api.Error_CURSOR_EXPIRED, text, at)
	}
	return found, nil
}

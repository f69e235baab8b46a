package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/stream"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
)

// streamReader reads the accounts as one shard of a DynamoDB stream. It runs the code by which a node orders a stream,
// but not over HTTP, since the checker needs the versions that DynamoDB's records lack.
type streamReader struct {
	history.Feed
	now   func() time.Duration
	shard stream.Shard
	place stream.Place
	err   error
}

// openStream must be called before the first write.
func (w *Workload) openStream(ctx context.Context) (*streamReader, error) {
	r := &streamReader{Feed: history.Feed{Table: w.Accounts, Reader: "a stream", Stream: true}, now: w.now}
	return r, Await(ctx, func(ctx context.Context) (err error) {
		r.shard = stream.Shard{Feed: stream.Privileged(w.Admin().Changes), Table: w.listed(ctx, w.Accounts), Segments: 1}
		if r.shard.Table == nil {
			return errors.New("the catalog could not be read")
		}
		r.place, err = r.shard.Oldest(ctx)
		return err
	})
}

// follow begins every third page from its last sequence number, as a consumer does after a restart.
func (r *streamReader) follow(ctx context.Context) {
	for n := 0; r.err == nil && Sleep(ctx, 200*time.Millisecond); n++ {
		call, cancel := context.WithTimeout(ctx, 2*time.Second)
		err := r.read(call, n%3 == 0 && len(r.Changes) > 0)
		cancel()
		refusal, refused := errors.AsType[*api.Error](err)
		if refused && refusal.Code != api.Error_UNAVAILABLE && refusal.Code != api.Error_OVERLOADED {
			r.err = refusal
		}
	}
}

func (r *streamReader) read(ctx context.Context, resume bool) (err error) {
	from := r.place
	if resume {
		if from, err = r.shard.Resume(ctx, from.After, false); err != nil {
			return err
		}
	}
	records, next, err := r.shard.Read(ctx, from, 500)
	for _, record := range records {
		r.Add([]*api.Change{record.Change}, r.now())
	}
	r.place = next
	return err
}

// finish reads up to the present.
func (r *streamReader) finish(ctx context.Context) error {
	asked := r.now()
	end, err := r.shard.Latest(ctx)
	isBehind := func(p *api.FeedPosition) bool { return p.TimeUs < end.After.TimeUs }
	for err = errors.Join(r.err, err); err == nil; err = r.read(ctx, false) {
		cursor, _ := changefeed.ParseCursor(r.place.Cursor) // The stream has made it.
		if !slices.ContainsFunc(cursor.Positions, isBehind) {
			r.Ended = asked
			return nil
		}
	}
	return fmt.Errorf("the stream: %w", err)
}

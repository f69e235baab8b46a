// Package lookback makes one reply of the pages of several index shards, such that it lacks no record which moves from
// one of them to another.
//
// Take the moment that lies the greatest lag before the first call. Every page reflects all that had committed by then.
// So a record is either still in the page of the shard that had it at that moment, or has left that shard since. If each
// shard looks back so far, and checks the records that have left it (index/query/departures.go), some page has the record.
// Several may, and the caller must keep it once.
package lookback

import (
	"context"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

const (
	// first is far more than a healthy index lags and its pages take, so one try nearly always does.
	first = 500 * time.Millisecond
	// healthyLag is the bound of P5.
	healthyLag = 2 * time.Second
	// firstPause lets a new leader's memory grow.
	firstPause = 10 * time.Millisecond
)

// Try is one reading of all the pages.
type Try struct {
	window, lag, forgotten time.Duration
	lagUnknown             bool
}

// Ms is the look_back_ms of its requests.
func (t *Try) Ms() uint32 { return uint32(t.window.Milliseconds()) }

// Note must be told of each reply.
func (t *Try) Note(lagMs *uint32, forgottenMs uint32) {
	if lagMs == nil {
		t.lagUnknown = true
		return
	}
	t.lag = max(t.lag, time.Duration(*lagMs)*time.Millisecond)
	t.forgotten = max(t.forgotten, time.Duration(forgottenMs)*time.Millisecond)
}

// Read makes tries until one has looked back far enough. Only that one's pages are to be used.
//
// A shard that is not healthy must not stop the reply, so a lag that is unknown, or both unhealthy and beyond the
// shards' memory, ends the tries too. The reply reports that lag, which covers any row that a move has yet to bring.
func Read(ctx context.Context, read func(*Try) error) error {
	for window, pause := first, firstPause; ; {
		try, began := Try{window: window}, time.Now()
		if err := read(&try); err != nil {
			return err
		}
		needed := time.Since(began) + try.lag
		switch {
		case needed < window-try.forgotten, try.lagUnknown:
			return nil
		case needed >= window && window < schema.MaxLookBack:
			window = min(2*needed, schema.MaxLookBack).Truncate(time.Millisecond)
			continue
		case try.lag > healthyLag:
			return nil
		}
		select {
		case <-time.After(pause):
			pause = min(2*pause, first)
		case <-ctx.Done():
			return api.Errorf(api.Error_UNAVAILABLE, "records change their indexed values faster than a page can follow; "+
				"try again, or with a smaller limit")
		}
	}
}

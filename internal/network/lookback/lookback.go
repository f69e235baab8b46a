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
	"math"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

const (
	// Quick is far more than a healthy index lags and one of its pages takes, so one try nearly always does.
	Quick = 500 * time.Millisecond
	// Slow is the same for a page that may check thousands of rows.
	Slow = 5 * Quick
	// healthyLag is the bound of P5.
	healthyLag = 2 * time.Second
	// firstPause lets a new leader's memory grow.
	firstPause = 10 * time.Millisecond
)

// Try is one reading of all the pages.
type Try struct {
	began       time.Time
	margin, lag time.Duration
	// asked is how far before the try began every shard was asked to look, and covered how far every one did.
	asked, covered time.Duration
	lagUnknown     bool
}

// Ms is the look_back_ms of a request that is sent now. It grows, so that a try of many calls in turn is not in vain.
// A nil Try does not look back.
func (t *Try) Ms() uint32 {
	if t == nil {
		return 0
	}
	return uint32(min(t.margin+2*time.Since(t.began), schema.MaxLookBack).Milliseconds())
}

// Note must be told of each reply, with the Ms of its request.
func (t *Try) Note(askedMs uint32, lagMs *uint32, forgottenMs uint32) {
	switch {
	case t == nil:
	case lagMs == nil:
		t.lagUnknown = true
	default:
		reach := time.Duration(askedMs)*time.Millisecond - time.Since(t.began)
		t.asked, t.covered = min(t.asked, reach), min(t.covered, reach-time.Duration(forgottenMs)*time.Millisecond)
		t.lag = max(t.lag, time.Duration(*lagMs)*time.Millisecond)
	}
}

// Read makes tries until one has looked back far enough. Only that one's pages are to be used.
// The first looks back by a margin, Quick or Slow.
//
// A shard that is not healthy must not stop the reply, so a lag that is unknown, or both unhealthy and beyond the
// shards' memory, ends the tries too. The reply reports that lag, which covers any row that a move has yet to bring.
func Read(ctx context.Context, margin time.Duration, read func(*Try) error) error {
	for pause := firstPause; ; {
		try := Try{began: time.Now(), margin: margin, asked: math.MaxInt64, covered: math.MaxInt64}
		if err := read(&try); err != nil {
			return err
		}
		switch {
		case try.lag < try.covered, try.lagUnknown:
			return nil
		case try.lag >= try.asked && margin < schema.MaxLookBack:
			margin = min(2*(margin+try.lag-try.asked), schema.MaxLookBack)
			continue
		case try.lag > healthyLag:
			return nil
		}
		select {
		case <-time.After(pause):
			pause = min(2*pause, Quick)
		case <-ctx.Done():
			return api.Errorf(api.Error_UNAVAILABLE, "records change their indexed values faster than a page can follow; "+
				"try again, or with a smaller limit")
		}
	}
}

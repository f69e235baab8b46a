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
	"errors"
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

// Reply is an index shard's answer to a query or a scan.
type Reply interface {
	// ShardLagMs is how far the shard is behind its own table, or nil if that is unknown.
	ShardLagMs() *uint32
	GetForgottenMs() uint32
}

// Note must be told of each reply, with the Ms of its request.
func (t *Try) Note(askedMs uint32, reply Reply) {
	lagMs, forgottenMs := reply.ShardLagMs(), reply.GetForgottenMs()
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

// ErrFellShort says that the last try may lack a row that has left one shard, and has yet to reach another.
var ErrFellShort = api.Errorf(api.Error_UNAVAILABLE, "a shard of the index is too far behind to tell where the rows are "+
	"whose indexed values have changed; try again later, or read the table")

// Read makes tries until one has looked back far enough. Only that one's pages are to be used.
// The first looks back by a margin, Quick or Slow.
//
// A lag that is unknown, or both unhealthy and beyond the shards' memory, may last. Read then returns ErrFellShort at once,
// since its caller may have another way: to read the table, or to call the last try's pages inexact. One that has none can Insist.
func Read(ctx context.Context, margin time.Duration, read func(*Try) error) error {
	for pause := firstPause; ; {
		try := Try{began: time.Now(), margin: margin, asked: math.MaxInt64, covered: math.MaxInt64}
		if err := read(&try); err != nil {
			return err
		}
		switch {
		case try.lagUnknown:
			return ErrFellShort
		case try.lag < try.covered:
			return nil
		case try.lag >= try.asked && margin < schema.MaxLookBack:
			margin = min(2*(margin+try.lag-try.asked), schema.MaxLookBack)
			continue
		case try.lag > healthyLag:
			return ErrFellShort
		}
		if !wait(ctx, &pause) {
			return api.Errorf(api.Error_UNAVAILABLE, "records change their indexed values faster than a page can follow; "+
				"try again, or with a smaller limit")
		}
	}
}

// Insist repeats a reading for as long as it falls short, and there is time.
func Insist(ctx context.Context, read func() error) error {
	for pause := firstPause; ; {
		if err := read(); !FellShort(err) || !wait(ctx, &pause) {
			return err
		}
	}
}

// FellShort tells ErrFellShort from other errors of its code, which errors.Is would not.
func FellShort(err error) bool {
	refusal, _ := errors.AsType[*api.Error](err)
	return refusal == ErrFellShort
}

// wait makes the next pause longer. It reports whether there is time left.
func wait(ctx context.Context, pause *time.Duration) bool {
	select {
	case <-time.After(*pause):
		*pause = min(2**pause, Quick)
		return true
	case <-ctx.Done():
		return false
	}
}

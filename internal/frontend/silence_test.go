package frontend

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// A stall shows as a jump of the clock. The last ones come during the last checks.
func TestAGiveUpIsRefusedIfItsNodeStallsAtAnyMomentOfTheWatch(t *testing.T) {
	const watch, checks = 3 * time.Second, time.Second + watchInterval/2
	for stall, refused := range map[time.Duration]bool{
		0: false, 500 * time.Millisecond: false, 800 * time.Millisecond: true, 1600 * time.Millisecond: true, time.Hour: true,
	} {
		for at := 25 * time.Millisecond; at <= watch+checks; at += 25 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				clock := func() time.Duration {
					if time.Since(began) < at {
						return time.Since(began)
					}
					return time.Since(began) + stall
				}
				lastChecks := func(context.Context) error { time.Sleep(checks); return nil }
				err := keepWatch(t.Context(), clock, watch, lastChecks, func(context.Context) error { return nil })
				if (err != nil) != refused || refused && !strings.Contains(err.Error(), "stalled") {
					t.Fatalf("a stall of %v after %v gives %v", stall, at, err)
				}
			})
		}
	}
}

// None of its partners hears it either, since they are stalled too. A restarted node leads no shard in so short a life.
func TestAGiveUpNoticesANodeThatRunsOnlyBetweenTwoProbes(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		const stallAt, stall = time.Second, 500 * time.Millisecond
		clock := func() time.Duration {
			if time.Since(began) < stallAt {
				return time.Since(began)
			}
			return time.Since(began) + stall
		}
		probe := func(context.Context) error {
			if clock() > stallAt && clock() < stallAt+stall {
				return notLost("n2")
			}
			return nil
		}
		if keepWatch(t.Context(), clock, 3*time.Second, func(context.Context) error { return nil }, probe) == nil {
			broken = errors.New("the watch passes")
		}
	})
	xfail.Known(t, "a give-up misses a node that runs for an instant", broken)
}

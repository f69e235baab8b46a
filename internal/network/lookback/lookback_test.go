package lookback

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

func TestATryIsRepeatedOnlyIfSomeShardDidNotLookBackToItsStart(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		margin, call       time.Duration
		lagMs, forgottenMs uint32
		tries              int
	}{{Quick, 100 * ms, 50, 0, 1}, {Quick, 600 * ms, 0, 0, 2}, {Slow, 600 * ms, 0, 0, 1}, {Quick, 100 * ms, 450, 0, 2}, {Quick, 100 * ms, 50, 360, 2}} {
		synctest.Test(t, func(t *testing.T) {
			tries, forgottenMs := 0, c.forgottenMs
			err := Read(t.Context(), c.margin, func(try *Try) error {
				for range 20 {
					asked := try.Ms()
					time.Sleep(c.call)
					try.Note(asked, &api.ScanReply{LagMs: &c.lagMs, ForgottenMs: forgottenMs})
					forgottenMs = 0
				}
				tries++
				return nil
			})
			if err != nil || tries != c.tries {
				t.Errorf("%+v took %d tries, and got %v", c, tries, err)
			}
		})
	}
}

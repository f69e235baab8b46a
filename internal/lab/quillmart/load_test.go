package quillmart

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

func TestALoadEndsOnlyWhenNothingGetsThrough(t *testing.T) {
	for refusedFor, succeeds := range map[time.Duration]bool{90 * time.Second: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			err := Each(t.Context(), 2, func(_ context.Context, n int64) error {
				if n == 1 {
					time.Sleep(30 * time.Second)
				} else if time.Since(began) < refusedFor {
					return api.Errorf(api.Error_OVERLOADED, "refused")
				}
				return nil
			}, nil)
			if (err == nil) != succeeds {
				t.Errorf("with one record refused for %v: %v", refusedFor, err)
			}
		})
	}
}

package limits

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

func TestOnlyTheAccountThatWastesIsMadeToWait(t *testing.T) {
	bucket, now := Throttle{}, time.Now()
	began, refusals := now, 0
	for ; now.Sub(began) < time.Second; refusals++ {
		now = now.Add(bucket.Charge(1, refusalCost, now))
	}
	if want := int((time.Second + burst) / refusalCost); refusals != want || bucket.Charge(2, refusalCost, now) != 0 {
		t.Errorf("%d refusals in a second, want %d", refusals, want)
	}
	bucket.Tick(now.Add(time.Second))
	if len(bucket.emptyAt) != 0 {
		t.Error("idle accounts are kept")
	}
}

func TestLargePagesCostSomethingOnlyWhileAnotherKeyUsesTheNode(t *testing.T) {
	var bucket Throttle
	page := Outcome{Full: true, Page: &api.QueryReply{Records: [][]byte{make([]byte, 2<<20)}}}
	if bucket.CostOf(1, page)+bucket.CostOf(quota.OfAddress(netip.MustParseAddr("127.0.0.1")), Outcome{})+bucket.CostOf(1, page) != 0 {
		t.Error("a key that is alone is held back")
	}
	if bucket.CostOf(2, Outcome{}) != 0 || bucket.CostOf(1, page) == 0 {
		t.Error("it is not the large page that has a cost")
	}
	for range sharedTicks {
		bucket.Tick(time.Now())
	}
	if bucket.CostOf(1, page) != 0 {
		t.Error("it is still held back after the other has gone")
	}
}

func TestLargeLookupsArePaidForOnceAndRefusedIfTooManyWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 2 << 20
		var throttle Throttle
		began := time.Now()
		paid, err := throttle.Prepay(t.Context(), size)
		if waited := time.Since(began); err != nil || waited != RefusalCost(size)-burst {
			t.Fatalf("it waited %v, and got %v", waited, err)
		}
		began = time.Now()
		if _, err := throttle.Prepay(paid, size); err != nil || time.Since(began) != 0 {
			t.Fatalf("paid for, it waited %v, and got %v", time.Since(began), err)
		}

		var calls sync.WaitGroup
		var admitted atomic.Int32
		for range 100 {
			calls.Go(func() {
				if _, err := throttle.Prepay(t.Context(), size); err == nil {
					admitted.Add(1)
				}
			})
		}
		calls.Wait()
		if want := int32(maxWait / RefusalCost(size)); admitted.Load() != want {
			t.Errorf("%d of 100 were let in, want %d", admitted.Load(), want)
		}
	})
}

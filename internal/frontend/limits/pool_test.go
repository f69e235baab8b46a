package limits

import (
	"testing"

	"github.com/ledgerline/ledgerline/internal/sys/memory"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

func TestKeysThatTakeAllTheyCanInTurnLeaveRoomForAnother(t *testing.T) {
	capacity := memory.Requests(memory.MinMemory)
	pool := NewPool(capacity)
	hoard := func(key uint32) {
		held := new(pool.For(quota.OfKey(key)))
		for held.Grow(RequestBytes) {
		}
	}
	for key := range uint32(64) {
		hoard(key + 2)
		ctx, err := Begin(t.Context(), pool, quota.OfKey(1))
		if err != nil || !ReservationOf(ctx).Grow(CallBytes) {
			t.Fatalf("%d keys leave no room for an ordinary call", key+1)
		}
		ReservationOf(ctx).Release()
	}
	for key := range uint32(4096) {
		hoard(key + 2)
	}
	if pool.Used() > capacity*3/2 {
		t.Errorf("all keys together hold %d bytes of %d", pool.Used(), capacity)
	}
}

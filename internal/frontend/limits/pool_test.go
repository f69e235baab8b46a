package limits

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ledgerline/ledgerline/internal/sys/memory"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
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

// Each key takes all that it can whenever it can, and gives back only when it is made to.
func TestKeysThatHoardLeaveRoomForTheLargestRecordWithinSeconds(t *testing.T) {
	const largestWrite = CallBytes + (Copies+3)*400<<10
	for keys := range uint32(14) {
		pool := NewPool(memory.Requests(256 << 20))
		held := map[quota.Account]*quota.Reservation{}
		for tick := range 200 {
			for key := range keys + 1 {
				a := quota.OfKey(key + 2)
				if held[a] == nil {
					held[a] = new(pool.For(a))
				}
				for held[a].Grow(CallBytes) {
				}
			}
			write := pool.For(quota.OfKey(1))
			if !write.Grow(largestWrite) && tick > 40 {
				t.Fatalf("%d keys leave no room at tick %d", keys+1, tick)
			}
			write.Release()
			for _, a := range pool.Tick() {
				held[a].Release()
				delete(held, a)
			}
		}
	}
}

// What one hoarder gives back must not make the next, or the wait would grow with their number.
func TestManyKeysThatHoardAreHeldToTheirSharesInOneRound(t *testing.T) {
	capacity := memory.Requests(1 << 30)
	for keys := 8; keys <= 64; keys++ {
		pool := NewPool(capacity)
		held := map[quota.Account]*quota.Reservation{}
		for tick := range 40 {
			for key := range uint32(keys) {
				a := quota.OfKey(key + 2)
				if held[a] == nil {
					held[a] = new(pool.For(a))
				}
				for held[a].Grow(CallBytes) {
				}
			}
			share := pool.For(quota.OfKey(1))
			if !share.Grow(capacity/(keys+1)) && tick > 10 {
				t.Fatalf("%d keys leave no equal share at tick %d", keys, tick)
			}
			share.Release()
			for _, a := range pool.Tick() {
				held[a].Release()
				delete(held, a)
			}
		}
	}
}

// The minute for which a pool is crowded must not end while it holds somebody back.
func TestHoardersDoNotGetThePoolBackWhenItsCrowdedMinuteEnds(t *testing.T) {
	const largestWrite = CallBytes + (Copies+3)*400<<10
	capacity := memory.Requests(256 << 20)
	pool := NewPool(capacity)
	held := map[quota.Account]*quota.Reservation{}
	for tick := range 1000 {
		for key := range uint32(5) {
			a := quota.OfKey(key + 2)
			if held[a] == nil {
				held[a] = new(pool.For(a))
			}
			for held[a].Grow(CallBytes) {
			}
		}
		write := pool.For(quota.OfKey(1))
		if !write.Grow(largestWrite) && tick > 40 {
			t.Fatalf("no room at tick %d", tick)
		}
		write.Release()
		for _, a := range pool.Tick() {
			held[a].Release()
			delete(held, a)
		}
	}
	for _, memory := range held {
		memory.Release()
	}
	for range 250 {
		pool.Tick()
	}
	if alone := pool.For(quota.OfKey(1)); !alone.Grow(quota.Most(capacity)) {
		t.Error("the pool stays crowded though nobody is refused")
	}
}

// A shard charges an update eight times the record, and cannot wait for that.
func TestALargeUpdateHasRoomBesideAHundredKeysThatHoldTheirShares(t *testing.T) {
	pool := NewPool(memory.Requests(256 << 20))
	held := map[quota.Account]*quota.Reservation{}
	for tick := range 60 {
		for key := range uint32(100) {
			a := quota.OfKey(key + 2)
			if held[a] == nil {
				held[a] = new(pool.For(a))
			}
			for held[a].Grow(CallBytes) {
			}
		}
		update := pool.For(quota.OfKey(1))
		if !update.GrowWork(8*MaxRecordBytes) && tick > 40 {
			t.Fatal("the update is refused after ten seconds")
		}
		update.Release()
		for _, a := range pool.Tick() {
			held[a].Release()
			delete(held, a)
		}
	}
}

// So it is when many application servers wait for one shard.
func TestEqualAccountsThatFillThePoolDoNotHoard(t *testing.T) {
	pool := NewPool(memory.Requests(256 << 20))
	var all []*quota.Reservation
	for key := range uint32(30) {
		all = append(all, new(pool.For(quota.OfKey(key+1))))
	}
	for range 100 {
		for _, held := range all {
			held.Grow(CallBytes)
		}
		if hoarders := pool.Tick(); len(hoarders) > 0 {
			t.Fatalf("%v hoard", hoarders)
		}
	}
}

func TestNobodyHoardsWhileModestCallersAreServed(t *testing.T) {
	capacity := memory.Requests(256 << 20)
	pool := NewPool(capacity)
	first, second := pool.For(quota.OfKey(1)), pool.For(quota.OfKey(2))
	for range 100 {
		for first.Grow(CallBytes) || second.Grow(CallBytes) {
		}
		if hoarders := pool.Tick(); len(hoarders) > 0 || pool.Used() < capacity*9/10 {
			t.Fatalf("%v hoard, and %d bytes are used", hoarders, pool.Used())
		}
	}
}

func TestAFullPoolFitsBesideTheNodesOtherBudgets(t *testing.T) {
	const whole, message = 256 << 20, 400 << 10
	pool := NewPool(memory.Requests(whole))
	for key := range uint32(200) {
		small, large := new(pool.For(quota.OfKey(2*key+1))), new(pool.For(quota.OfKey(2*key+2)))
		for small.Grow(CallBytes) {
		}
		large.GrowLarge(0, Copies*message, message)
	}
	others := memory.Engine(whole) + int64(memory.Intake(whole)+memory.Chunks(whole)+memory.IndexQueues(whole)+memory.Connections(whole))
	var over error
	if sum := others + int64(pool.Used()); sum > whole {
		over = fmt.Errorf("they come to %d MiB of %d", sum>>20, whole>>20)
	}
	xfail.Known(t, "a node passes its memory if its pools are full at once", over)
}

// The hundred hold their shares until the pool has settled. Then each asks for room for a large update.
func TestALargeUpdateHasRoomAtItsFirstTryBesideAHundredKeysThatBorrow(t *testing.T) {
	const work = 8 * MaxRecordBytes
	pool := NewPool(memory.Requests(256 << 20))
	held := map[quota.Account]*quota.Reservation{}
	for range 60 {
		for _, a := range pool.Tick() {
			held[a].Release()
			delete(held, a)
		}
		for key := range uint32(100) {
			a := quota.OfKey(key + 2)
			if held[a] == nil {
				held[a] = new(pool.For(a))
			}
			for held[a].Grow(CallBytes) {
			}
		}
	}
	update := pool.For(quota.OfKey(1))
	if !update.HasRoomForWork(work) {
		t.Fatal("the update has no room even before the others borrow")
	}
	for key := range uint32(100) {
		held[quota.OfKey(key+2)].GrowWork(work)
	}
	var refused error
	if !update.GrowWork(work) {
		refused = errors.New("the only call of another key has no room")
	}
	xfail.Known(t, "a hundred busy keys can have one try of another refused", refused)
}

package dispatch

import (
	"fmt"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

func TestAHomeIsAtTheKeyThatStandsOutOrElseTheSameInAnyOrder(t *testing.T) {
	place := func(shard api.ShardID, key any) schema.Place {
		return schema.Place{Table: &api.Table{}, Key: fmt.Append(nil, key), Shard: shard}
	}
	var b busyKeys
	low, high := place(2, "low"), place(3, "high")
	expect := func(want schema.Place, wantBusy bool) {
		t.Helper()
		for _, places := range [][]schema.Place{{low, high}, {high, low}} {
			if at, busy := b.home(places); places[at].Shard != want.Shard || busy != wantBusy {
				t.Errorf("the home is shard %d, and busy is %t", places[at].Shard, busy)
			}
		}
	}
	expect(low, false)
	for n := range 3 * maxBusyKeys {
		b.add(1, high, place(1, n))
	}
	expect(high, true)
	for range 3 * maxBusyKeys {
		b.add(1, high, low)
	}
	expect(low, true)
	if len(b.scores) > 2 {
		t.Errorf("%d keys still have a score", len(b.scores))
	}
}

func TestRefusalsAtTheFirstLatchMoveAHomeOnlyToAKeyThatStandsOut(t *testing.T) {
	place := func(shard api.ShardID, key any) schema.Place {
		return schema.Place{Table: &api.Table{}, Key: fmt.Append(nil, key), Shard: shard}
	}
	var pair, item busyKeys
	for n := range 100 {
		transfer, checkout := []schema.Place{place(2, "low"), place(3, "high")}, []schema.Place{place(2, n), place(3, "item")}
		if at := pair.refused(transfer, 1); at != 0 && n > 0 {
			t.Fatalf("after %d refusals, a transfer between the same two records takes its latches out of order", n)
		}
		if at := item.refused(checkout, 1); at != 1 {
			t.Fatalf("after %d refusals, a checkout's home is not at its busy item", n)
		}
	}
}

package idtime

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func TestNoCallIsLostHoweverManyAreHandedOn(t *testing.T) {
	random, all, stamps := rand.New(rand.NewPCG(1, 1)), &api.TakenCalls{}, map[string]int64{}
	for now := int64(1e12); len(stamps) < 4*MaxCalls; now += random.Int64N(5000) {
		var calls [][]byte
		for range random.IntN(MaxCalls / 2) {
			call := fmt.Sprint(len(stamps))
			calls, stamps[call] = append(calls, []byte(call)), now
		}
		all = JoinCalls(all, ListCalls(calls, Spans{}.Add(OfStamp(now), OfStamp(now))))
		for call, stamp := range stamps {
			if !MayHoldCall(all, []byte(call), stamp) {
				t.Fatalf("call %s is lost", call)
			}
		}
		if len(all.Calls) > MaxCalls || MayHoldCall(all, []byte("new"), now+1000) {
			t.Fatalf("it lists %d calls, or holds a new one", len(all.Calls))
		}
	}
}

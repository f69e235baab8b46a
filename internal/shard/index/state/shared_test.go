package state

import (
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestAWalkFindsEachSharedValueOnceWhereverItsStepsEnd(t *testing.T) {
	s := newUniqueShard(1 << 20)
	var want []string
	for n, holders := range []int{2, 1, 1, 9, 2, 1, 3, 1, 1, 1, 2} {
		for holder := range holders {
			s.mutate(0, &wire.Mutation{Key: append(valueAt(n), byte(holder)), RecordAt: uint32(len(valueAt(n))), Version: 1}, fed, false)
		}
		if holders > 1 {
			want = append(want, string(valueAt(n)))
		}
	}
	for step := 1; step < 30; step++ {
		var got []string
		for next := []byte{}; next != nil; {
			var shared [][]byte
			shared, next = SharedValues(s.space.Space, next, nil, step)
			for _, value := range shared {
				got = append(got, string(value))
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("steps of %d entries found %q", step, got)
		}
	}
}

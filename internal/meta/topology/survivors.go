package topology

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// Survivors returns how many of a shard's voters are left, and whether every majority has one of them. The catalog hears of
// each step of a move late, so the voters may be those that stay and any of those that leave, join or have been recalled.
// It hears of no demotion, and beside one half of an even number are a majority. Only a give-up leaves one of two voters demoted.
func Survivors(s *api.Shard, isLost func(*api.Member) bool) (left int, meetsEveryMajority bool) {
	var staying, lostStaying, lostMoving int
	for _, m := range s.GetMembers() {
		joining, gone := slices.Contains(s.Joining, m.Replica), m.GivenUp || isLost(m)
		if !joining && !gone {
			left++
		}
		switch moving := joining || m.Leaving || m.Recalled; {
		case moving && gone:
			lostMoving++
		case !moving && gone:
			staying, lostStaying = staying+1, lostStaying+1
		case !moving:
			staying++
		}
	}
	for n := staying; n <= len(s.GetMembers()); n++ {
		voting := n
		if n > 2 || len(s.GetWrittenOff()) > 0 {
			voting--
		}
		if lostStaying+min(lostMoving, n-staying) > voting/2 {
			return left, false
		}
	}
	return left, true
}

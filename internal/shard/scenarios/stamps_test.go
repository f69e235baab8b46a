package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

func TestNoStampedTryOfADroppedTablesWriteReachesTheNext(t *testing.T) {
	for answered, name := range []string{"the first try was answered", "the retry was"} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.Run(time.Second)
			tries := []*api.WriteRequest{s.stamped(1, false)}
			s.Run(90 * time.Second)
			tries = append(tries, s.stamped(1, true))
			s.write("ann", tries[answered].CloneVT()).succeeds()
			s.createAgain("id")
			s.Run(time.Second) // The catalog would wait so long.
			for _, late := range tries {
				s.isUntimely(s.write("ann", late), "created again")
			}
			s.write("ann", s.stamped(2, true)).succeeds()
		})
	}
}

func TestTheOrdinaryIDsOfClocksThatWereAheadHaveNoStampRefused(t *testing.T) {
	s := begin(t, shortRetention)
	s.ClockError = time.Hour
	id := s.newID(time.Hour)
	s.write("ann", under(id, putOf("ann", `"n":1`), false)).succeeds()
	late := s.stamped(1, false)
	copy(late.RequestId, id[:6])
	s.Run(expiry)
	s.isUntimely(s.write("ann", under(id, putOf("ann", `"n":1`), false)), "too old")
	s.write("ann", late).succeeds()
}

func TestTheStampOfAFastClockExpiresWithoutHavingFreshOnesRefused(t *testing.T) {
	s := begin(t, shortRetention)
	ahead := s.stamped(0, false)
	copy(ahead.RequestId, s.newID(10 * time.Second)[:6])
	s.write("ann", ahead).succeeds()
	for call := range byte(200) {
		fresh := s.stamped(call+1, false)
		s.Run(100 * time.Millisecond)
		s.write("ann", fresh).succeeds()
	}
}

// If it were taken, the next table of the name would refuse the stamps of right clocks until its time had come.
func TestAStampFromFarAheadIsRefused(t *testing.T) {
	s := begin(t)
	ahead := s.stamped(1, false)
	copy(ahead.RequestId, s.newID(time.Minute)[:6])
	s.isUntimely(s.write("ann", ahead), "is ahead")
}

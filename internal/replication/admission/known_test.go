package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// answeredInAFlood returns the percent of its capacity that a lane answers in the last second of a flood of lookups.
// Each caller calls again as soon as it has a reply, so a call waits for one of each other caller's.
// A refusal takes so many percent of a lookup's time. A lane that refused nothing would answer all of its capacity, a tick late.
func answeredInAFlood(refusalCost int) int {
	const capacity, callers, lookupCost, second = 5000, 5000, 100, int(time.Second / shard.TickInterval)
	s := &server{Controller: New(DefaultShedAfter, 1), capacity: capacity}
	for range 3 * second {
		s.tick(lookup, capacity/2)
	}
	answered := 0
	for tick := range 4 * second {
		replies := 0
		for spent := 0; spent < capacity*lookupCost; replies++ {
			if admitted, _ := s.Admit(Arrival{Light: func() bool { return false }}); admitted {
				spent += lookupCost
			} else {
				spent += refusalCost
			}
		}
		if tick >= 3*second {
			answered += s.Open()
		}
		for range s.Open() {
			s.Done()
		}
		s.now += shard.TickInterval
		s.Tick(s.now, shard.TickInterval*callers/time.Duration(replies))
	}
	return 100 * answered / (second * capacity)
}

// A refusal of a login costs nearly what the login does, since both are mostly system calls. So no cut ends the delay.
func TestTheQuotaIsNotCutForADelayThatRefusalsMake(t *testing.T) {
	const enough = 80
	if percent := answeredInAFlood(10); percent < enough {
		t.Fatalf("with cheap refusals, %d%% of the capacity is answered", percent)
	}
	var collapse error
	if percent := answeredInAFlood(80); percent < enough {
		collapse = fmt.Errorf("%d%% of the capacity is answered", percent)
	}
	xfail.Known(t, "a flood of lookups has the quota cut for nothing", collapse)
}

package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// The stage's clock starts at 0, so these times are seconds from the start.

func (s *scenario) expireBy(field string) {
	s.table.Expires = field
	s.Publish(s.table)
	s.Run(tick)
}

func (s *scenario) runTo(second int) { s.Run(time.Duration(second)*time.Second + 2*tick - s.Now()) }

func TestAnExpiredRecordLeavesItsIndexesAndFreesItsValues(t *testing.T) {
	s := begin(t)
	emails, orders := s.ready(unique("email")), s.ready(openOrders())
	s.put("ann", `"email":"a","merchant":1,"open":true,"at":1,"until":20`).succeeds()
	s.expireBy("until")
	s.put("bob", `"merchant":1,"open":true,"at":2,"until":29.5`).succeeds()
	for i, never := range []string{`"20"`, `0`, `-5`, `[20]`, `null`, `1e30`} {
		s.put(fmt.Sprint(i), `"until":%s`, never).succeeds()
	}
	s.runTo(19)
	s.signUp("cat", "a").gets(api.Error_DUPLICATE)
	s.runTo(20)
	s.get("ann").gets(api.Error_NOT_FOUND)
	emails.lookUp("a").shows()
	s.signUp("cat", "a").succeeds()
	s.runTo(29)
	orders.list().shows("bob")
	s.runTo(30)
	orders.list().shows()
	for i := range 6 {
		s.get(fmt.Sprint(i)).succeeds()
	}
}

func TestAWriteMovesAnExpiryEitherWay(t *testing.T) {
	s := begin(t)
	s.expireBy("until")
	for id, times := range map[string][]int{"ann": {5, 10}, "bob": {10, 5}, "cat": {5, 0, 10}} {
		for _, until := range times {
			s.put(id, `"until":%d`, until).succeeds()
		}
	}
	s.runTo(5)
	s.get("bob").gets(api.Error_NOT_FOUND)
	s.home("cat").FailOver()
	s.runTo(9)
	s.get("ann").succeeds()
	s.get("cat").succeeds()
	s.runTo(10)
	s.get("ann").gets(api.Error_NOT_FOUND)
	s.get("cat").gets(api.Error_NOT_FOUND)
}

func TestAWriteThatIsAheadOfTheExpirySavesItsRecord(t *testing.T) {
	s := begin(t)
	s.expireBy("until")
	s.put("ann", `"until":2`).succeeds()
	s.runTo(1)
	held := s.Hold(commits(s.home("ann")))
	renewal := s.put("ann", `"until":4`)
	s.runTo(2)
	held.Release()
	renewal.succeeds()
	s.runTo(3)
	s.get("ann").succeeds()
	s.runTo(4)
	s.get("ann").gets(api.Error_NOT_FOUND)
}

func TestRecordsBeyondALeadersTimersExpireOnTime(t *testing.T) {
	s := begin(t, func(s *scenario) { s.baseOptions.Timers = 2 })
	s.expireBy("until")
	ids := s.neighbours("ann", 60)
	until := func(i int) int { return 10 + i*7%4 }
	for i, id := range ids {
		s.put(id, `"until":%d`, until(i)).succeeds()
	}
	for now := 9; now < 14; now++ {
		s.runTo(now)
		left := s.home("ann").Report().Base.Rows
		s.expect(int(left) == 15*(13-now), "%d records are left after %d s", left, now)
	}
}

func TestExpiryStopsOrTakesAnotherField(t *testing.T) {
	s := begin(t)
	s.expireBy("a")
	s.put("ann", `"a":3,"b":6`).succeeds()
	s.runTo(2)
	s.expireBy("")
	s.runTo(4)
	s.expireBy("b")
	s.runTo(5)
	s.get("ann").succeeds()
	s.runTo(6)
	s.get("ann").gets(api.Error_NOT_FOUND)
}

func TestAnExpiryThatWaitsBehindAWriteEndsWithItsField(t *testing.T) {
	s := begin(t)
	s.expireBy("until")
	s.put("ann", `"until":2`).succeeds()
	s.runTo(1)
	held := s.Hold(commits(s.home("ann")))
	ahead := s.put("ann", `"until":2,"n":1`)
	s.runTo(2)
	s.expireBy("")
	held.Release()
	ahead.succeeds()
	s.runTo(3)
	s.get("ann").succeeds()
}

func TestExpiryGoesOnInTheChildrenAndASealedParentDeletesNothing(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	s.expireBy("until")
	ids, start := s.neighbours("ann", 4), int(s.Now()/time.Second)
	for i, after := range []int{2, 4, 5, 12} {
		s.put(ids[i], `"email":"e%d","until":%d`, i, start+after).succeeds()
	}
	parent, r := s.home(ids[0]), s.split(ids[2]).catchesUp()
	s.runTo(start + 3) // The first expires at the parent, after it was copied.

	// The next two fall due behind the seal, before the children have heard of it.
	pulls := s.Hold(answered(pull))
	r.cutsOver()
	s.runTo(start + 6)
	s.expect(parent.Report().Base.Sealed && parent.Report().Base.Rows == 3, "the parent is not as it was at its seal: %v", parent.Report().Base)
	pulls.Release()
	r.ends()
	s.runTo(start + 11)
	for i, id := range ids[:3] {
		s.get(id).gets(api.Error_NOT_FOUND)
		emails.lookUp(fmt.Sprint("e", i)).shows()
	}
	s.get(ids[3]).succeeds()
	s.mergeAll().completes()
	s.runTo(start + 14)
	s.get(ids[3]).gets(api.Error_NOT_FOUND)
	s.signUp("bob", "e3").succeeds()
}

func TestNoRecordExpiresByATimeThatIsNotAgreed(t *testing.T) {
	s := begin(t)
	s.expireBy("until")
	s.put("ann", `"until":60`).succeeds()
	s.ClockError, s.Disputed = time.Hour, time.Hour
	s.Run(10 * time.Second)
	s.get("ann").succeeds()
	s.Disputed = 0
	s.Run(10 * time.Second)
	s.get("ann").gets(api.Error_NOT_FOUND)
}

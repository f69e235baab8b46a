package sched

import (
	"slices"
	"testing"
	"time"
)

// page returns an entrant that notes what becomes of it, and adds its hold to some.
func (d *diary) page(account uint64, name string, holds *[]Hold) Entrant {
	enter := func(h Hold) {
		d.note(name)()
		*holds = append(*holds, h)
	}
	return Entrant{Account: account, Request: &request{}, Rows: gateRows / 2, Enter: enter, Refuse: d.note(name + " is refused")}
}

func TestCostlyPagesWaitForTheRowsOfEarlierOnesAndAccountsTakeTurns(t *testing.T) {
	d := newDiary()
	var holds []Hold
	for range 100 {
		d.Gate.Join(d.page(1, "crowd", &holds))
	}
	d.Gate.Join(d.page(2, "other", &holds))
	if len(holds) != 2 {
		t.Fatalf("%d pages have begun, and two fill the gate", len(holds))
	}
	for i, next := range []string{"crowd", "other", "crowd", "crowd"} {
		d.Gate.Release(holds[i])
		d.turn(t, next, "flush")
	}
}

func TestAGateIsNotClosedForGoodByCallsThatGetNoAnswer(t *testing.T) {
	d := newDiary()
	var holds []Hold
	stuck := d.Gate.Hold(gateRows)
	d.Gate.Join(d.page(1, "page", &holds))
	for ; len(holds) == 0; d.clock.now += 50 * time.Millisecond {
		if d.Gate.Tick(); d.clock.now > 2*holdPeriod {
			t.Fatal("the page still waits")
		}
		d.Turn()
	}
	d.Gate.Release(stuck)
	for range 3 {
		d.Gate.Join(d.page(1, "page", &holds))
	}
	if len(holds) != 2 {
		t.Errorf("%d pages have begun, so a hold that had lapsed has made room again", len(holds))
	}
}

func TestAGateRefusesWhatItCannotTakeInTimeAndKeepsNothingThatHasEnded(t *testing.T) {
	d := newDiary()
	d.Gate.Limit = 0
	ended := d.page(1, "ended", nil)
	d.Gate.Join(d.page(1, "first", nil))
	d.Gate.Join(ended)
	ended.Request.(*request).answered = true
	d.Gate.Tick()
	d.clock.now = refuseAfter
	d.Gate.Join(d.page(1, "late", nil))
	d.Gate.Join(d.page(2, "other", nil))
	d.clock.now = 2 * refuseAfter
	d.Gate.Tick()
	if want := []string{"ended is refused", "late is refused", "first is refused"}; !slices.Equal(d.entries, want) || len(d.Gate.lines) != 1 {
		t.Errorf("%q, and %d accounts wait", d.entries, len(d.Gate.lines))
	}
}

func TestAGateNarrowsWhileItsLaneIsBehindAndIsWiderOnASlowNetwork(t *testing.T) {
	gate := newDiary().Gate
	for _, lane := range []struct {
		trip   time.Duration
		behind bool
		want   int
	}{{0, true, gateRows / narrowest}, {0, false, gateRows}, {3 * gateRoundTrip, false, 4 * gateRows}} {
		for range widenSteps {
			gate.Fit(lane.trip, lane.behind)
		}
		if gate.Limit != lane.want {
			t.Errorf("%+v: the limit is %d", lane, gate.Limit)
		}
	}
}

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
	gate := d.Gates.Of(1)
	var holds []Hold
	for range 100 {
		gate.Join(d.page(1, "crowd", &holds))
	}
	gate.Join(d.page(2, "other", &holds))
	if len(holds) != 2 {
		t.Fatalf("%d pages have begun, and two fill the gate", len(holds))
	}
	for i, next := range []string{"crowd", "other", "crowd", "crowd"} {
		gate.Release(holds[i])
		d.turn(t, next, "flush")
	}
}

func TestAGateIsNotClosedForGoodByCallsThatGetNoAnswer(t *testing.T) {
	d := newDiary()
	gate := d.Gates.Of(1)
	var holds []Hold
	stuck := gate.Hold(gateRows)
	gate.Join(d.page(1, "page", &holds))
	for ; len(holds) == 0; d.clock.now += 50 * time.Millisecond {
		if gate.Tick(); d.clock.now > 2*holdPeriod {
			t.Fatal("the page still waits")
		}
		d.Turn()
	}
	gate.Release(stuck)
	for range 3 {
		gate.Join(d.page(1, "page", &holds))
	}
	if len(holds) != 2 {
		t.Errorf("%d pages have begun, so a hold that had lapsed has made room again", len(holds))
	}
}

func TestAGateRefusesWhatItCannotTakeInTimeAndKeepsNothingThatHasEnded(t *testing.T) {
	d := newDiary()
	gate := d.Gates.Of(1)
	gate.Limit = 0
	ended := d.page(1, "ended", nil)
	gate.Join(d.page(1, "first", nil))
	gate.Join(ended)
	ended.Request.(*request).answered = true
	gate.Tick()
	d.clock.now = refuseAfter
	gate.Join(d.page(1, "late", nil))
	gate.Join(d.page(2, "other", nil))
	d.clock.now = 2 * refuseAfter
	gate.Tick()
	if want := []string{"ended is refused", "late is refused", "first is refused"}; !slices.Equal(d.entries, want) || len(gate.lines) != 1 {
		t.Errorf("%q, and %d accounts wait", d.entries, len(gate.lines))
	}
}

func TestAGateNarrowsWhileItsLaneIsBehindAndIsWiderOnASlowNetwork(t *testing.T) {
	gates := &newDiary().Gates
	for _, lane := range []struct {
		trip   time.Duration
		behind bool
		want   int
	}{{0, true, gateRows / narrowest}, {0, false, gateRows}, {3 * gateRoundTrip, false, 4 * gateRows}} {
		for range widenSteps {
			gates.Tick(lane.trip, lane.behind)
		}
		if gate := gates.Of(1); gate.Limit != lane.want {
			t.Errorf("%+v: the limit is %d", lane, gate.Limit)
		}
	}
}

func TestReadsThatAreStuckHoldUpNoOtherTablesPages(t *testing.T) {
	d := newDiary()
	var stuck, others []Hold
	for range 10 {
		d.Gates.Of(1).Join(d.page(1, "stuck", &stuck))
		d.Gates.Tick(0, false)
	}
	if d.Gates.Of(2).Join(d.page(1, "other", &others)); len(stuck) != 2 || len(others) != 1 {
		t.Fatalf("%d stuck pages have begun, and %d of the other table", len(stuck), len(others))
	}
	d.Gates.Of(2).Release(others[0])
	if d.Gates.Tick(0, false); len(d.Gates.inUse) != 1 {
		t.Errorf("%d gates are kept, of which one is in use", len(d.Gates.inUse))
	}
}

// The gate lets in one page every 10 ms, which then takes 20, and three come in that time.
func TestACrowdWithAShortTimeoutGetsAsManyPagesAsTheGateLetsIn(t *testing.T) {
	const step, timeout, rounds = 10 * time.Millisecond, 400 * time.Millisecond, 500
	d := newDiary()
	gate := d.Gates.Of(1)
	var holds []Hold
	inTime := 0
	for range rounds {
		for range 3 {
			deadline := d.clock.now + timeout
			gate.Join(Entrant{Request: &request{}, Deadline: deadline, Rows: gateRows / 2, Refuse: func() {}, Enter: func(h Hold) {
				if holds = append(holds, h); d.clock.now+2*step <= deadline {
					inTime++
				}
			}})
		}
		d.clock.now += step
		gate.Release(holds[0])
		holds = holds[1:]
		d.Turn()
	}
	if inTime < rounds {
		t.Errorf("%d pages are made in time, of a capacity of %d", inTime, rounds)
	}
}

package sched

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/cause"
)

var jobClasses = []cause.Class{cause.Lookup, cause.Write, cause.Copy, cause.Bulk, cause.Export, cause.Maintenance}

// sharesUnder has every class want the lane all the time for 10 s, and returns the part of that which each has had.
func sharesUnder(load Load) map[cause.Class]float64 {
	const took, length, tick = 10 * time.Millisecond, 10 * time.Second, 50 * time.Millisecond
	d, shares := newDiary(), map[cause.Class]float64{}
	for _, class := range jobClasses {
		var job func(finish func())
		job = func(finish func()) {
			shares[class] += float64(took) / float64(length)
			d.After(took, finish)
			d.Schedule(class, 1, nil, job)
		}
		d.Schedule(class, 1, nil, job)
	}
	for ; d.clock.now < length; d.clock.now += time.Millisecond {
		if d.clock.now%tick == 0 {
			for range load.Open {
				d.Foreground(2)
			}
			d.SetLoad(load)
		}
		for d.Turn() {
		}
	}
	return shares
}

func TestEveryClassKeepsItsLeastShareWhateverIsShort(t *testing.T) {
	for _, load := range []Load{
		{Open: 1000, Behind: true},
		{Open: 1000, Behind: true, Refused: 1},
		{Open: 1000, LinksFull: true},
		{Open: 1000, Behind: true, Refused: 1, EngineBehind: true, LinksFull: true},
	} {
		shares := sharesUnder(load)
		for _, class := range jobClasses {
			most := LeastShare
			if class == cause.Copy {
				most = OverloadedShare
			}
			if shares[class] < 0.99*LeastShare || shares[class] > 1.01*most {
				t.Errorf("under %+v, %v has %.3f of the time", load, class, shares[class])
			}
		}
	}
}

func TestAnEngineThatIsBehindSlowsOnlyTheClassesThatFillIt(t *testing.T) {
	shares := sharesUnder(Load{EngineBehind: true})
	for class, want := range map[cause.Class]float64{
		cause.Copy: LeastShare, cause.Bulk: IdleShare * LeastShare, cause.Maintenance: IdleShare * LeastShare, cause.Export: IdleShare,
	} {
		if shares[class] < 0.99*want || shares[class] > 1.01*want {
			t.Errorf("%v has %.3f of the time, want %.3f", class, shares[class], want)
		}
	}
}

type answered bool

func (a *answered) Answered() bool { return bool(*a) }

func TestAnAccountsJobsTakeTurnsAndHoldUpNoOtherAccounts(t *testing.T) {
	d, ended := newDiary(), new(answered)
	var began []string
	schedule := func(name string, account uint64, request Request) {
		d.Schedule(cause.Lookup, account, request, func(func()) { began = append(began, name) })
	}
	expect := func(want ...string) {
		t.Helper()
		for d.Turn() {
		}
		if !slices.Equal(began, want) {
			t.Fatalf("%q have begun, want %q", began, want)
		}
	}
	schedule("first", 1, nil)
	schedule("second", 1, nil)
	schedule("ended", 1, ended)
	schedule("other", 2, nil)
	expect("first", "other")
	*ended = true
	d.SetLoad(Load{})
	expect("first", "other", "ended")
	d.clock.now += classes[cause.Lookup].patience
	expect("first", "other", "ended", "second")
	d.clock.now += classes[cause.Lookup].patience
	expect("first", "other", "ended", "second")
	if d.SetLoad(Load{}); len(d.jobs) > 0 {
		t.Errorf("%d queues are kept", len(d.jobs))
	}
}

// In a crowd, requests time out faster than the lane takes turns.
func TestJobsWhoseRequestsHaveEndedTakeNoTurnFromTheNext(t *testing.T) {
	d, ended, began := newDiary(), answered(true), false
	d.Schedule(cause.Lookup, 1, nil, func(func()) {})
	for range 10 {
		d.Schedule(cause.Lookup, 1, &ended, func(finish func()) { finish() })
	}
	d.Schedule(cause.Lookup, 1, nil, func(func()) { began = true })
	d.Turn()
	d.clock.now += classes[cause.Lookup].patience
	d.Turn() // This ends the first job.
	if d.Turn(); !began {
		t.Error("the last job still waits")
	}
}

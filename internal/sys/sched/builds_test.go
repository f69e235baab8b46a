package sched

import (
	"testing"
	"time"
)

func TestABuildGoesByHowLongRequestsTakeAndNotByHowManyThereAre(t *testing.T) {
	const perSecond = 20_000
	for wait, want := range map[time.Duration]float64{easyWait / 2: 1, 2 * easyWait: 0.25, time.Second: leastShare} {
		d := newDiary()
		for range 100 {
			for range perSecond / 100 {
				d.Foreground(1)
			}
			d.clock.now += time.Second / 100
			d.CountClients(int(wait.Seconds() * perSecond))
		}
		if got := d.Spare(); got < 0.99*want || got > 1.01*want {
			t.Errorf("while requests take %v, %v is spare, want %v", wait, got, want)
		}
	}
}

func TestABuildAdvancesInOverloadButWaitsForAnEngineThatIsBehind(t *testing.T) {
	const took = 10 * time.Millisecond
	d := newDiary()
	d.CountClients(5)
	d.HoldBackground(true)
	d.HoldSteady(true)
	var starts []time.Duration
	for range 2 {
		d.Build(func(finish func()) {
			starts = append(starts, d.Now())
			d.After(took, finish)
		})
	}
	for ; d.clock.now < 2*time.Second; d.clock.now += time.Millisecond {
		for d.HoldSteady(d.clock.now < time.Second); d.Turn(); {
		}
	}
	if len(starts) != 2 || starts[0] != time.Second || starts[1]-starts[0] != took+restFactor*took {
		t.Errorf("the jobs started at %v", starts)
	}
}

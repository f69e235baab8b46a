package dispatch

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestFalseAlarmsStayRareOnASlowNetwork(t *testing.T) {
	p, rng := &patience{least: defaultSilence / 2}, rand.New(rand.NewPCG(1, 1))
	// For ten seconds there is a ping in each millisecond, and over half take longer than the least patience.
	alarms, now := 0, time.Duration(0)
	for ; now < 10*time.Second; now += time.Millisecond {
		if roundTrip := time.Duration(rng.Int64N(int64(40 * time.Millisecond))); roundTrip > p.at(now) {
			p.falseAlarm(now)
			alarms++
		}
	}
	if alarms > 30 {
		t.Errorf("%d false alarms", alarms)
	}
	for range 1000 {
		p.falseAlarm(now)
	}
	if most, later := p.at(now), p.at(now+5*time.Second); most > 2*defaultSilence || later != p.least {
		t.Errorf("after a burst of alarms the patience is %v, and five seconds later %v", most, later)
	}
}

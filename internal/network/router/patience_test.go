package router

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestFalseAlarmsStayRareOnASlowNetwork(t *testing.T) {
	p := &Patience{Least: 15 * time.Millisecond, PerAlarm: 5 * time.Millisecond, MaxExtra: 45 * time.Millisecond}
	rng := rand.New(rand.NewPCG(1, 1))
	// For ten seconds there is a ping in each millisecond, and over half take longer than the least patience.
	alarms, now := 0, time.Duration(0)
	for ; now < 10*time.Second; now += time.Millisecond {
		if roundTrip := time.Duration(rng.Int64N(int64(40 * time.Millisecond))); roundTrip > p.At(now) {
			p.FalseAlarm(now)
			alarms++
		}
	}
	if alarms > 30 {
		t.Errorf("%d false alarms", alarms)
	}
	for range 1000 {
		p.FalseAlarm(now)
	}
	if most, later := p.At(now), p.At(now+5*time.Second); most > p.Least+p.MaxExtra || later != p.Least {
		t.Errorf("after a burst of alarms the patience is %v, and five seconds later %v", most, later)
	}
}

func TestALeaderThatIsAlwaysSlowIsSeldomDoubted(t *testing.T) {
	d, probes := newDriver(t), 0
	for range 200 {
		d.start(Call{})
		try, answerAt := d.expect(1)[0], d.now+250*time.Millisecond
		for d.Next() < answerAt {
			d.tick()
		}
		for _, probe := range d.take() {
			d.answer(probe, notLeader(1))
			probes++
		}
		d.now = answerAt
		d.answer(try, nil)
	}
	if probes > 60 {
		t.Errorf("200 calls caused %d tries at followers", probes)
	}
}

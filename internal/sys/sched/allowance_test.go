package sched

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/cause"
)

// serve has a lane count 20,000 requests a second for 20 s. They take longer by a cost for each whole job of a build.
// It returns the least and the most that was spare in the second half.
func (d *diary) serve(calm, cost time.Duration, building bool) (least, most float64) {
	const perSecond, ticks, tick = 20_000, 400, 50 * time.Millisecond
	least = 1
	for i, spare := 0, 0.0; i < ticks; i++ {
		for range perSecond / int(time.Second/tick) {
			d.Foreground(1)
		}
		d.clock.now += tick
		d.SetLoad(Load{Open: int((calm.Seconds() + spare*cost.Seconds()) * perSecond)})
		if building {
			spare = d.Allowance(cause.Bulk, 0)
		}
		if i >= ticks/2 {
			least, most = min(least, spare), max(most, spare)
		}
	}
	return least, most
}

func TestABuildSettlesAtWhatClientsCanBear(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		calm, cost, delay time.Duration
		want              float64
	}{
		"it costs them nothing":     {2 * ms, 0, 0, 1},
		"they are quick anyway":     {ms, 4 * ms, 0, 0.5},
		"the replicas are far away": {20 * ms, 40 * ms, 0, 0.25},
		"any of it hurts":           {2 * ms, time.Second, 0, LeastShare},
		"the lane has a queue":      {2 * ms, 0, 2 * mostCalmDelay, IdleShare / 40.0},
		"it always has a short one": {2 * ms, 0, 2 * easyDelay, 1},
	} {
		d := newDiary()
		d.last.Store(int64(c.delay))
		d.serve(c.calm, c.cost, false)
		if least, most := d.serve(c.calm, c.cost, true); least < 0.9*c.want || most > 1.1*c.want {
			t.Errorf("where %s, %.2f to %.2f is spare, want %.2f", name, least, most, c.want)
		}
	}
}

func TestABuildGivesWayToAQueueThatCameWithIt(t *testing.T) {
	d := newDiary()
	d.serve(2*time.Millisecond, 0, false)
	d.last.Store(int64(2 * easyDelay))
	d.Allowance(cause.Bulk, 0)
	for range 10 {
		d.clock.now += 50 * time.Millisecond
		d.adjustAllowance()
	}
	if d.allowance.share > firstAllowance/4 {
		t.Errorf("the build still has %.2f", d.allowance.share)
	}
}

func TestABuildWhoseJobsWaitForASlowNetworkStillAdvances(t *testing.T) {
	d, jobs := newDiary(), 0
	d.SetLoad(Load{Open: 5, Refused: 1})
	for range 100 {
		d.Schedule(cause.Bulk, 0, nil, func(finish func()) {
			jobs++
			d.After(200*time.Millisecond, finish)
		})
	}
	for ; d.clock.now < 12*time.Second; d.clock.now += 10 * time.Millisecond {
		for d.Turn() {
		}
	}
	if jobs < 10 {
		t.Errorf("%d jobs ran in 12 s", jobs)
	}
}

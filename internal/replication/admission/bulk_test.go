package admission

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
)

// workClock moves only by the work that a lane does, or while that is idle.
type workClock struct{ now time.Duration }

func (c *workClock) Now() time.Duration { return c.now }
func (c *workClock) Wall() time.Time    { return time.Unix(0, int64(c.now)) }
func (*workClock) Flush()               {}
func (*workClock) FlushUrgent()         {}

// refusalsBeside has writes take a part of a real lane's time for 30 s. From the tenth second on, bulk work of some
// kind always has another job for it. The lane and its controller are joined as in a worker of the host.
func refusalsBeside(load float64, bulk cause.Class) (refused, jobs int) {
	const writeTakes, jobTakes = 50 * time.Microsecond, 5 * time.Millisecond
	clock := &workClock{}
	lane := sched.NewLoop(clock).NewLane(1, func(work func()) { work() }, clock)
	c := New(DefaultShedAfter, 1)
	lane.Every(shard.TickInterval, func() {
		c.Tick(clock.now, c.Delay(lane.MeasureDelay()))
		lane.SetLoad(c.Load())
	})
	var nextWrite time.Duration
	var spend func(time.Duration)
	write := func() {
		lane.Foreground(1)
		spend(writeTakes)
		c.Done()
	}
	heavy := func() bool { return false }
	spend = func(d time.Duration) {
		end := clock.now + d
		for ; nextWrite <= end; nextWrite += time.Duration(float64(writeTakes) / load) {
			clock.now = nextWrite
			if admitted, _ := c.Admit(Arrival{Light: heavy}); admitted { // A lookup comes with each, and costs nothing.
				c.Done()
			}
			if admitted, _ := c.Admit(Arrival{Write: true, Backlog: lane.Backlog(), Light: heavy}); admitted {
				lane.Post(write)
			} else {
				refused++
			}
		}
		clock.now = end
	}
	var job func(finish func())
	job = func(finish func()) {
		jobs++
		spend(jobTakes)
		finish()
		lane.Schedule(bulk, 0, nil, job)
	}
	if bulk != cause.Unknown {
		lane.After(10*time.Second, func() { lane.Schedule(bulk, 0, nil, job) })
	}
	for clock.now < 30*time.Second {
		if !lane.Turn() {
			spend(nextWrite - clock.now)
		}
	}
	return refused, jobs
}

func TestBulkWorkHasNoWriteRefusedThatTheLaneCouldCarry(t *testing.T) {
	const easy, busy = 0.7, 0.94
	if refused, _ := refusalsBeside(busy, cause.Unknown); refused > 0 {
		t.Fatalf("%d writes were refused without any bulk work", refused)
	}
	for name, bulk := range map[string]cause.Class{"a build": cause.Bulk, "resharding": cause.Copy} {
		for _, load := range []float64{easy, busy} {
			if refused, jobs := refusalsBeside(load, bulk); refused > 0 || jobs == 0 {
				t.Errorf("at a load of %v, %s ran %d jobs, and had %d writes refused", load, name, jobs, refused)
			}
		}
	}
}

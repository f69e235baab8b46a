package traffic

import (
	"context"
	"iter"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
)

// The kernel adds about 50 µs to a nap.
const busyNap = 60 * time.Microsecond

// Loop is the event loop of some clients.
type Loop interface {
	// Enter is called first by the goroutine that will turn the loop.
	Enter()
	// Turn waits for a reply, for some time at most, and runs the callbacks of the calls that have ended.
	Turn(wait time.Duration)
}

// Task is a worker that runs as a coroutine of its dispatcher. Its code reads like that of any worker, but while it waits
// for a reply the same thread goes on with the schedule. So an operation wakes no other thread.
type Task struct {
	// Kept is whatever the store keeps from one of the task's calls to the next.
	Kept any

	job    job
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	stop   func()
}

type taskKey struct{}

// TaskOf returns the task that makes a call, or nil. A task's call must not block: it starts, and then suspends the task.
func TaskOf(ctx context.Context) *Task {
	t, _ := ctx.Value(taskKey{}).(*Task)
	return t
}

// Suspend returns once a callback on the task's loop has called Resume.
func (t *Task) Suspend() { t.yield(struct{}{}) }

// Resume runs the task until it is suspended again, or has finished its job.
func (t *Task) Resume() { t.resume() }

// tasks are those of one dispatcher.
type tasks struct {
	busyTasks int
	idleTasks []*Task
}

// blocks reports whether a job sleeps or starts a goroutine, which a task cannot. Such jobs are rare.
func (j job) blocks() bool { return j.kind >= report.Operations || j.races }

func (d *dispatcher) giveToTask(j job) {
	if d.busyTasks*d.count >= d.MaxInFlight {
		d.finish(j.kind, j.due, j.due, errNoWorker)
		return
	}
	var t *Task
	if last := len(d.idleTasks) - 1; last >= 0 {
		t, d.idleTasks = d.idleTasks[last], d.idleTasks[:last]
	} else {
		t = d.newTask()
	}
	d.busyTasks++
	t.job = j
	t.Resume()
}

func (d *dispatcher) newTask() *Task {
	t := &Task{}
	w := d.newWorker(context.WithValue(background, taskKey{}, t))
	t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		for t.yield = yield; ; {
			w.do(t.job)
			d.busyTasks--
			if len(d.idleTasks) == maxIdle {
				return
			}
			d.idleTasks = append(d.idleTasks, t)
			if !yield(struct{}{}) {
				return
			}
		}
	})
	return t
}

// wait returns after about some time, or sooner. A loop's replies are taken meanwhile, even if there is no time.
// A busy loop naps and then polls, since a reply that wakes it costs both it and the node more than the reading does.
func (d *dispatcher) wait(length time.Duration, busy bool) {
	switch {
	case d.loop == nil && length > 0:
		sleep(length)
	case d.loop == nil:
	case busy:
		began := time.Now()
		if d.loop.Turn(0); time.Since(began) < length {
			sched.Nap(busyNap)
		}
	default:
		d.loop.Turn(length)
	}
}

// drain follows the schedule, and turns the loop until all workers have their replies.
func (d *dispatcher) drain() {
	for d.loop != nil && (d.busyTasks > 0 || d.workers.Load() > 0) {
		d.loop.Turn(time.Millisecond)
	}
	for _, t := range d.idleTasks {
		t.stop()
	}
}

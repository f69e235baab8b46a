package sched

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/fifo"
)

// Request is what a job is done for.
type Request interface{ Answered() bool }

// jobQueue is the jobs of one class, or of one account in it. It exists until the rest after its last job is over.
type jobQueue struct {
	class   cause.Class
	account uint64
	// Open requests bound these. Besides, each shard queues at most a few for itself and one for each build.
	waiting []pacedJob
	running int
}

type pacedJob struct {
	request Request
	run     func(finish func())
}

func (j pacedJob) ended() bool { return j.request != nil && j.request.Answered() }

// Schedule runs a job in a later event, when its class has the time (classes.go). The job must call finish, and further
// calls do nothing. The request may be nil. Once that is answered the job need not wait, and must cost next to nothing.
func (l *Lane) Schedule(class cause.Class, account uint64, request Request, job func(finish func())) {
	if !classes[class].perAccount {
		account = 0
	}
	at := slices.IndexFunc(l.jobs, func(q *jobQueue) bool { return q.class == class && q.account == account })
	if at < 0 {
		at, l.jobs = len(l.jobs), append(l.jobs, &jobQueue{class: class, account: account})
	}
	q := l.jobs[at]
	q.waiting = append(q.waiting, pacedJob{request, job})
	l.After(0, func() { l.startJobs(q) })
}

func (l *Lane) startJobs(q *jobQueue) {
	atOnce := 1
	if l.open < noClients {
		atOnce = classes[q.class].idleJobs
	}
	for len(q.waiting) > 0 && q.running < atOnce {
		if job := fifo.Pop(&q.waiting); job.ended() {
			job.run(func() {}) // If each of these took a turn, a crowd's would leave none for the others.
		} else {
			l.startJob(q, job)
		}
	}
}

// startJob has the job keep its place for a while after it has finished, so that the place is in use for only its class's share of the time.
func (l *Lane) startJob(q *jobQueue, job pacedJob) {
	c, began, finished := &classes[q.class], l.Now(), false
	finish := func() {
		if finished {
			return
		}
		finished = true
		rest := time.Duration(float64(l.Now()-began) * max(1/l.Allowance(q.class, q.account)-1, 0))
		l.After(min(rest, c.longestRest), func() {
			q.running--
			l.startJobs(q)
		})
	}
	q.running++
	if c.patience > 0 {
		l.After(c.patience, finish)
	}
	job.run(finish)
}

// tickJobs counts the jobs' waits while they last, and ends those of requests that have been answered, whose memory
// nobody is charged for any more.
func (l *Lane) tickJobs(passed time.Duration) {
	l.jobs = slices.DeleteFunc(l.jobs, func(q *jobQueue) bool { return len(q.waiting) == 0 && q.running == 0 })
	for _, q := range l.jobs { // A queue that a job adds meanwhile has its own timer.
		var ended []pacedJob
		q.waiting = slices.DeleteFunc(q.waiting, func(job pacedJob) bool {
			answered := job.ended()
			if answered {
				ended = append(ended, job)
			}
			return answered
		})
		for _, job := range ended {
			job.run(func() {})
		}
		_, why := l.shareOf(q.class, q.account)
		l.causes.Waits(q.class, why, len(q.waiting), passed)
		l.startJobs(q)
	}
}

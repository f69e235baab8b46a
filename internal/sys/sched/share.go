package sched

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/fifo"
)

// One request can cost a lane a thousand times what another does, so a count of requests bounds nothing: a
// burst of scans would keep it for seconds, and its replicas would lose their leaderships. So the work for requests
// is timed. It runs at once until it has had its time, and from then on waits in a fair queue, in which the account
// that has had the least time goes first. A lane that keeps up never has such a queue.

const (
	// Reads have their class's time whenever urgent events run, and writes theirs in each turn. In long turns writes may have up to this.
	mostWriteTime = 24 * time.Millisecond
	// blockedPause is how often a queue looks whether its links have room again.
	blockedPause = time.Millisecond
)

// Job is a piece of the work for one request.
type Job struct {
	Account uint64
	// Link is the way that its answer takes, or 0.
	Link uint32
	// Once Request is answered the job need not wait, and Run must cost next to nothing.
	Request Request
	Run     func()
}

// Share is a lane's time for one kind of job. Open requests bound its queue, with those that have ended since the last Sweep.
type Share struct {
	// Blocked, unless nil, reports whether the jobs for a link must wait for room on it.
	Blocked func(link uint32) bool

	Held func() bool
	lane         *Lane
	class        cause.Class
	post         func(func())
	limit, spent time.Duration
	// A job has been running since began. One that it starts is part of it.
	running bool
	began   time.Duration

	flows []*flow
	// clock is what the flow that ran last had used before that. A flow that has been idle begins there.
	clock           time.Duration
	posted, pausing bool
	// held keeps all jobs waiting, as a blocked link does its own.
	held bool
}

// flow is the jobs of one account for one link, in order.
type flow struct {
	account uint64
	link    uint32
	jobs    []waitingJob
	used    time.Duration
	// behind says that it has had a turn, and that was not enough.
	behind bool
}

type waitingJob struct {
	Job
	since time.Duration
}

// Do runs a job exactly once: now if it can, and otherwise in an event of its own.
func (s *Share) Do(job Job) {
	if !s.Try(job.Link, job.Run) {
		s.Queue(job)
	}
}

// Try is the first half of Do: it runs a job's work now if it can, and reports whether it has. It keeps nothing, so
// its caller need not allocate.
func (s *Share) Try(link uint32, work func()) bool {
	postpone := s.lane.loop.Postpone
	free := len(s.flows) == 0 && s.hasTime() && !s.blocked(link) && (postpone == nil || !postpone())
	if free {
		s.run(work)
	}
	return free
}

// Queue is the second half, for a job that Try has not run.
func (s *Share) Queue(job Job) {
	i := slices.IndexFunc(s.flows, func(f *flow) bool { return f.account == job.Account && f.link == job.Link })
	if i < 0 {
		i, s.flows = len(s.flows), append(s.flows, &flow{account: job.Account, link: job.Link})
	}
	f := s.flows[i]
	f.used, f.jobs = max(f.used, s.clock), append(f.jobs, waitingJob{job, s.lane.Now()})
	s.wake()
}

// fitWriteTime ends a turn that began at some time. While writes wait, the next turn gives them half as long as all else
// took in this one. Where turns are long, as on a slow machine, a fixed time would be too small a share to keep up.
func (l *Lane) fitWriteTime(began time.Duration) {
	writeTime := classes[cause.Write].turnTime
	l.Writes.limit = writeTime
	if len(l.Writes.flows) > 0 {
		l.Writes.limit = min(max((l.Now()-began-l.Writes.spent)/2, writeTime), mostWriteTime)
	}
}

func (s *Share) hasTime() bool {
	return s.spent < s.limit && (!s.running || s.spent+s.lane.Now()-s.began < s.limit)
}

func (s *Share) blocked(link uint32) bool {
	return s.Held != nil && s.Held() || s.held || link != 0 && s.Blocked != nil && s.Blocked(link)
}

// HoldWrites says whether writes that have yet to begin must wait, and the jobs of the classes that write. It is for moments
// only. Their wait is no sign of overload meanwhile.
func (l *Lane) HoldWrites(held bool) {
	if l.Writes.held = held; !held {
		for _, q := range l.jobs {
			l.startJobs(q)
		}
	}
}

func (s *Share) run(work func()) (took time.Duration) {
	if s.running {
		work()
		return 0
	}
	s.running, s.began = true, s.lane.Now()
	work()
	took = s.lane.Now() - s.began
	s.running, s.spent = false, s.spent+took
	return took
}

func (s *Share) wake() {
	if !s.posted {
		s.posted = true
		s.post(s.drain)
	}
}

// drain runs waiting jobs until the time is up.
func (s *Share) drain() {
	s.posted = false
	for f := s.next(); f != nil; f = s.next() {
		if !s.hasTime() {
			s.wake()
			return
		}
		job := fifo.Pop(&f.jobs)
		s.lane.causes.Wait(s.class, cause.FairShare, s.lane.Now()-job.since)
		s.clock, f.behind = max(s.clock, f.used), len(f.jobs) > 0
		f.used += s.run(job.Run)
	}
	// Nobody is waiting for time, so what anybody has used no longer matters.
	s.flows = slices.DeleteFunc(s.flows, func(f *flow) bool { return len(f.jobs) == 0 })
	if len(s.flows) > 0 && !s.pausing {
		s.pausing = true
		s.lane.After(blockedPause, func() {
			s.pausing = false
			s.wake()
		})
	}
}

// next returns the flow that has used least, of those that have a job to run.
func (s *Share) next() (least *flow) {
	for _, f := range s.flows {
		if len(f.jobs) > 0 && (least == nil || f.used < least.used) && !s.blocked(f.link) {
			least = f
		}
	}
	return least
}

// Sweep ends the jobs of requests that have been answered, whose memory nobody is charged for any more. Call it at a steady pace.
// It returns for how long jobs have waited for time, and the accounts that want more of it than they get.
func (s *Share) Sweep() (delay time.Duration, behind []uint64) {
	var ended []func()
	for _, f := range s.flows {
		f.jobs = slices.DeleteFunc(f.jobs, func(job waitingJob) bool {
			if job.Request.Answered() {
				ended = append(ended, job.Run)
			}
			return job.Request.Answered()
		})
		if f.behind = f.behind && len(f.jobs) > 0; f.behind && !s.blocked(f.link) {
			delay, behind = max(delay, s.lane.Now()-f.jobs[0].since), append(behind, f.account)
		}
	}
	s.flows = slices.DeleteFunc(s.flows, func(f *flow) bool { return len(f.jobs) == 0 && f.used <= s.clock })
	for _, end := range ended {
		end()
	}
	return delay, behind
}

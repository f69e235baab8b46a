package sched

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/fifo"
)

// A request's reads from the disk are made off the lane, many at once. Lookups have a queue of their own, so that they
// never wait behind writes.

// A read keeps its place until the lane has heard of its end. So a lane whose turns are long needs more places for the
// same rate of reads: as many again for each delayPerPlaces that its work waits, up to mostTimesPlaces in all.
const delayPerPlaces, mostTimesPlaces = 4 * time.Millisecond, 6

// readQueue is the reads of one class. Open requests bound it.
type readQueue struct {
	waiting []read
	running int
}

type read struct {
	request Request
	since   time.Duration
	begin   func() (work, done func())
}

// Read calls begin when a request's turn at the disk has come, unless that has been answered by then. It then runs work off
// the lane, and done on it. The class is cause.Lookup, whose done overtakes other events, or else cause.Write.
func (l *Lane) Read(class cause.Class, request Request, begin func() (work, done func())) {
	q := &l.diskReads[class]
	q.waiting = append(q.waiting, read{request, l.Now(), begin})
	l.startReads(class)
}

func (l *Lane) startReads(class cause.Class) {
	q, places := &l.diskReads[class], classes[class].readsAtOnce*min(1+int(l.Delay()/delayPerPlaces), mostTimesPlaces)
	for len(q.waiting) > 0 && q.running < places {
		next := fifo.Pop(&q.waiting)
		if next.request.Answered() {
			continue
		}
		q.running++
		work, done := next.begin()
		end := func() {
			q.running--
			done()
			l.startReads(class)
		}
		l.OffloadRead(func() {
			work()
			if class == cause.Lookup {
				l.PostUrgent(end)
			} else {
				l.Post(end)
			}
		})
	}
}

// DiskDelay returns how long reads now wait for their turn at the disk.
func (l *Lane) DiskDelay() (longest time.Duration) {
	for i := range l.diskReads {
		if waiting := l.diskReads[i].waiting; len(waiting) > 0 {
			longest = max(longest, l.Now()-waiting[0].since)
		}
	}
	return longest
}

// dropEndedReads forgets those of requests that have been answered, whose memory nobody is charged for any more.
func (l *Lane) dropEndedReads() {
	for i := range l.diskReads {
		q := &l.diskReads[i]
		q.waiting = slices.DeleteFunc(q.waiting, func(r read) bool { return r.request.Answered() })
	}
}

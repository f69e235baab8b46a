package sched

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/fifo"
)

// A lane never waits for a request's reads from the disk. It tries them, which sets the disk to work on what the page
// cache lacks, and tries again a little later. That wakes no thread. Only a read that cannot be tried, or that takes
// long, is made off the lane. Lookups have a queue of their own, so that they never wait behind writes.
// journal/storage/resident-tables.md has the measurements.

const (
	// A read keeps its place until the lane has seen its end. So a lane whose turns are long needs more places for the
	// same rate of reads: as many again for each delayPerPlaces that its work waits, up to mostTimesPlaces in all.
	delayPerPlaces, mostTimesPlaces = 4 * time.Millisecond, 6
	// The pause between tries begins at about what a quick disk takes, and doubles.
	firstPause, mostTries = 150 * time.Microsecond, 7
)

// A DiskRead is all that one request reads.
type DiskRead interface {
	// Try makes the read on the lane, unless that would wait. It then says whether another try may succeed.
	Try() (done, again bool)
	// Wait makes the read off the lane.
	Wait()
	// Done is called on the lane, once either has succeeded.
	Done()
}

// readQueue is the reads of one class. Open requests bound it.
type readQueue struct {
	waiting []read
	// putOff are to be tried again, the first of them at retryAt. They count among the running.
	putOff  []read
	retryAt time.Duration
	running int
}

type read struct {
	DiskRead
	request Request
	// at is when it began to wait for its turn, or else when its next try is due.
	at    time.Duration
	tries int
}

// Read makes a read when its turn at the disk has come, unless its request has been answered by then. If it succeeds at
// once, Read returns true instead of calling Done. The class is cause.Lookup, whose Done overtakes other events, or else cause.Write.
func (l *Lane) Read(class cause.Class, request Request, r DiskRead) (done bool) {
	q := &l.diskReads[class]
	if len(q.waiting) == 0 && q.running < l.readPlaces(class) {
		return l.try(class, read{DiskRead: r, request: request})
	}
	q.waiting = append(q.waiting, read{DiskRead: r, request: request, at: l.Now()})
	return false
}

func (l *Lane) readPlaces(class cause.Class) int {
	return classes[class].readsAtOnce * min(1+int(l.Delay()/delayPerPlaces), mostTimesPlaces)
}

func (l *Lane) startReads(class cause.Class) {
	for q := &l.diskReads[class]; len(q.waiting) > 0 && q.running < l.readPlaces(class); {
		if next := fifo.Pop(&q.waiting); !next.request.Answered() && l.try(class, next) {
			next.Done()
		}
	}
}

// try reports whether a read is done. Otherwise that takes a place.
func (l *Lane) try(class cause.Class, r read) bool {
	done, again := r.Try()
	if done {
		return true
	}
	l.diskReads[class].running++
	if r.tries++; again && r.tries < mostTries {
		r.at = l.Now() + firstPause<<(r.tries-1)
		l.putOff(class, r)
	} else {
		l.readOffLane(class, r.DiskRead)
	}
	return false
}

func (l *Lane) putOff(class cause.Class, r read) {
	q := &l.diskReads[class]
	if q.putOff = append(q.putOff, r); len(q.putOff) == 1 || r.at < q.retryAt {
		q.retryAt = r.at
		l.set(timer{at: r.at, f: func() { l.retryReads(class) }})
	}
}

func (l *Lane) retryIsDue(class cause.Class) bool {
	q := &l.diskReads[class]
	return len(q.putOff) > 0 && q.retryAt <= l.Now()
}

// hurryLookups makes their next try an urgent event, since a timer would wait for the end of a long turn.
func (l *Lane) hurryLookups() {
	if l.retryIsDue(cause.Lookup) {
		l.urgent.add(func() { l.retryReads(cause.Lookup) }, l.Clock)
	}
}

// retryReads also tries those that are nearly due, to spare the loop a wake-up for each.
func (l *Lane) retryReads(class cause.Class) {
	if !l.retryIsDue(class) {
		return
	}
	q, soon := &l.diskReads[class], l.Now()+firstPause/3
	reads := q.putOff
	q.putOff = nil
	for _, r := range reads {
		if r.at > soon {
			l.putOff(class, r)
		} else if q.running--; !r.request.Answered() && l.try(class, r) {
			r.Done()
		}
	}
	l.startReads(class)
}

func (l *Lane) readOffLane(class cause.Class, r DiskRead) {
	end := func() {
		l.diskReads[class].running--
		r.Done()
		l.startReads(class)
	}
	l.OffloadRead(func() {
		r.Wait()
		if class == cause.Lookup {
			l.PostUrgent(end)
		} else {
			l.Post(end)
		}
	})
}

// DiskDelay returns how long reads now wait for their turn at the disk.
func (l *Lane) DiskDelay() (longest time.Duration) {
	for i := range l.diskReads {
		if waiting := l.diskReads[i].waiting; len(waiting) > 0 {
			longest = max(longest, l.Now()-waiting[0].at)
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

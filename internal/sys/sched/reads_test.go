package sched

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/cause"
)

// A slowRead's tries fail so many times, or without a hope if that is 0.
type slowRead struct {
	failures, tries int
	done            func()
}

func (r *slowRead) Try() (done, again bool) {
	r.tries++
	return r.failures > 0 && r.tries > r.failures, r.failures > 0
}

func (r *slowRead) Wait() {}
func (r *slowRead) Done() { r.done() }

func TestAReadIsTriedAgainOnItsLaneUntilItHasTakenLong(t *testing.T) {
	d, open, ended := newDiary(), new(answered), new(answered)
	var offLane []func()
	d.OffloadRead = func(work func()) { offLane = append(offLane, work) }
	if !d.Read(cause.Write, open, &slowRead{failures: 1, tries: 1}) {
		t.Fatal("a read that needs no disk was put off")
	}
	forgotten := &slowRead{failures: 1}
	d.Read(cause.Write, open, &slowRead{failures: 1, done: d.note("write")})
	d.Read(cause.Write, ended, forgotten)
	d.Read(cause.Write, open, &slowRead{failures: 1000, done: d.note("hung")})
	d.Read(cause.Lookup, open, &slowRead{failures: 1, done: d.note("lookup")})
	d.Post(d.note("event"))
	*ended, d.clock.now = true, d.clock.now+firstPause
	d.turn(t, "lookup", "event", "write", "flush")
	for began := d.clock.now; len(offLane) == 0 && d.clock.now-began < 20*time.Millisecond; d.Turn() {
		d.clock.now += firstPause
	}
	if q := d.diskReads[cause.Write]; len(offLane) != 1 || q.running != 1 || len(q.putOff) != 0 || forgotten.tries != 1 {
		t.Fatalf("%d reads have left the lane, %d are running, and an ended one was tried %d times", len(offLane), q.running, forgotten.tries)
	}
}

func TestReadsOfLookupsNeverWaitBehindThoseOfWritesAndEndedOnesAreForgotten(t *testing.T) {
	d, open, ended := newDiary(), new(answered), new(answered)
	var underWay []func()
	d.OffloadRead = func(work func()) { underWay = append(underWay, work) }
	read := func(class cause.Class, request Request, name string) {
		d.Read(class, request, &slowRead{done: d.note(name)})
	}
	places := classes[cause.Write].readsAtOnce
	for range places + 1 {
		read(cause.Write, open, "write")
	}
	read(cause.Write, ended, "ended")
	read(cause.Lookup, open, "lookup")
	*ended, d.clock.now = true, time.Second
	d.SetLoad(Load{})
	if waiting := len(d.diskReads[cause.Write].waiting); len(underWay) != places+1 || waiting != 1 || d.DiskDelay() != time.Second {
		t.Fatalf("%d reads are under way, and %d have waited for %v", len(underWay), waiting, d.DiskDelay())
	}
	underWay[0]()
	underWay[places]()
	if d.turn(t, "lookup", "write", "flush"); len(underWay) != places+2 || d.DiskDelay() != 0 {
		t.Errorf("%d reads have begun, and the delay is %v", len(underWay), d.DiskDelay())
	}
}

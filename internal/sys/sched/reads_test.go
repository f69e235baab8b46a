package sched

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/cause"
)

func TestReadsOfLookupsNeverWaitBehindThoseOfWritesAndEndedOnesAreForgotten(t *testing.T) {
	d, open, ended := newDiary(), new(answered), new(answered)
	var underWay []func()
	d.OffloadRead = func(work func()) { underWay = append(underWay, work) }
	read := func(class cause.Class, request Request, name string) {
		d.Read(class, request, func() (work, done func()) { return func() {}, d.note(name) })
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

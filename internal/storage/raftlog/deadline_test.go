package raftlog

import (
	"path"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A datedDisk keeps change times as Linux does: it sets one just before it takes a write's bytes.
type datedDisk struct {
	cfg Config
	now time.Time
	// changed goes by a file's directory, since a segment is written under the name by which it was opened.
	changed map[string]time.Time
	// stall is how long each write waits before that. Then inWrite runs.
	stall   time.Duration
	inWrite func()
}

func newDatedDisk() *datedDisk {
	d := &datedDisk{now: time.Unix(1e9, 0), changed: map[string]time.Time{}, inWrite: func() {}}
	d.cfg = config(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpFileWrite {
			d.now = d.now.Add(d.stall)
			d.changed[path.Dir(op.Path)] = d.now
			d.inWrite()
		}
		return nil
	})))
	d.cfg.Now = func() time.Time { return d.now }
	return d
}

func (d *datedDisk) rewritten(t *testing.T) bool {
	rewritten, err := Rewritten(d.cfg, func(file string) (time.Time, error) { return d.changed[path.Dir(file)], nil })
	must(t, err)
	return rewritten
}

// rewrittenIfTouched is the verdict after another program has changed every file, a second later.
func (d *datedDisk) rewrittenIfTouched(t *testing.T) bool {
	rewritten, err := Rewritten(d.cfg, func(string) (time.Time, error) { return d.now.Add(time.Second), nil })
	must(t, err)
	return rewritten
}

// The process is killed, or a snapshot is taken, within each write and after each frame.
func TestOnlyAnotherProgramsWritesAreARewrite(t *testing.T) {
	d := newDatedDisk()
	l := fill(t, mustOpen(t, d.cfg), 1)
	d.inWrite = func() {
		if d.stall == 0 && d.rewritten(t) {
			t.Fatalf("a crash at entry %d passes for a restore", l.LastIndex())
		}
		if !d.rewrittenIfTouched(t) {
			t.Fatalf("a restore to entry %d passes for a crash", l.LastIndex())
		}
	}
	for i := range 40 {
		d.now, d.stall = d.now.Add(time.Minute), time.Duration(i%3/2)*50*time.Millisecond
		appendEntry(l, make([]byte, 1000))
		summarize(t, l)
		d.stall = 0
		d.inWrite()
	}
}

func TestFilesMayBeTouchedOnceTheDeadlineIsDropped(t *testing.T) {
	d := newDatedDisk()
	must(t, fill(t, mustOpen(t, d.cfg), 3).store.DropDeadline())
	if d.rewrittenIfTouched(t) || isSuspect(mustOpen(t, d.cfg)) {
		t.Error("a chown after a planned stop casts doubt on the log")
	}
}

// The last release writes only the extent, and so leaves the deadline of an earlier frame beside it.
func TestADeadlineCountsOnlyBeforeTheLastReleaseHasWritten(t *testing.T) {
	d := newDatedDisk()
	d.cfg.OneEndSlot = func() bool { return true }
	l := fill(t, mustOpen(t, d.cfg), 3)
	if !d.rewrittenIfTouched(t) {
		t.Error("before data format 6, a restore passes for a crash")
	}
	end := readFile(t, d.cfg.FS, endPath)
	summarize(t, l)
	copy(end, readFile(t, d.cfg.FS, endPath)[:extentBytes])
	writeFile(t, d.cfg.FS, endPath, end)
	if d.rewrittenIfTouched(t) {
		t.Error("the last release's own writes pass for a restore")
	}
}

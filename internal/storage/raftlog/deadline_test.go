package raftlog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A datedDisk keeps change times as Linux does: it sets one just before it takes a write's bytes.
type datedDisk struct {
	vfs.FS
	cfg Config
	now time.Time
	// changed has each file's time. It follows a file that is renamed while it is open, as a segment is.
	changed map[string]*time.Time
	// stall is how long each write waits before that. Then inWrite runs.
	stall   time.Duration
	inWrite func()
}

func newDatedDisk() *datedDisk {
	d := &datedDisk{FS: vfs.NewMem(), now: time.Unix(1e9, 0), changed: map[string]*time.Time{}, inWrite: func() {}}
	d.cfg = config(d)
	d.cfg.Now = func() time.Time { return d.now }
	return d
}

func (d *datedDisk) timeOf(name string) *time.Time {
	if d.changed[name] == nil {
		d.changed[name] = new(time.Time)
	}
	return d.changed[name]
}

// writer returns a file system whose writes all change one file's time.
func (d *datedDisk) writer(name string) vfs.FS {
	changed := d.timeOf(name)
	return errorfs.Wrap(d.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpFileWrite {
			d.now = d.now.Add(d.stall)
			*changed = d.now
			d.inWrite()
		}
		return nil
	}))
}

func (d *datedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.writer(name).Create(name, category)
}

func (d *datedDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return d.writer(name).OpenReadWrite(name, category, opts...)
}

func (d *datedDisk) Rename(from, to string) error {
	d.changed[to] = d.timeOf(from)
	delete(d.changed, from)
	return d.FS.Rename(from, to)
}

func (d *datedDisk) rewritten(t *testing.T) bool {
	rewritten, err := Rewritten(d.cfg, func(file string) (time.Time, error) { return *d.timeOf(file), nil })
	must(t, err)
	return rewritten
}

// rewrittenIfRestored is the verdict after another program has changed only the files that the log has just written.
func (d *datedDisk) rewrittenIfRestored(t *testing.T) bool {
	rewritten, err := Rewritten(d.cfg, func(file string) (time.Time, error) {
		if changed := *d.timeOf(file); d.now.Sub(changed) > time.Second {
			return changed, nil
		}
		return d.now.Add(time.Second), nil
	})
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
		if d.inWrite(); !d.rewrittenIfRestored(t) {
			t.Fatalf("a restore of the files that entry %d has changed passes for a crash", l.LastIndex())
		}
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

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
	// beforeOp runs before each write and sync.
	beforeOp func()
}

func newDatedDisk() *datedDisk {
	d := &datedDisk{FS: vfs.NewCrashableMem(), now: time.Unix(1e9, 0), changed: map[string]*time.Time{}, inWrite: func() {}, beforeOp: func() {}}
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
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			d.beforeOp()
		}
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
	rewritten, err := Rewritten(d.cfg, func(file string) (FileTimes, error) { return FileTimes{Changed: *d.timeOf(file)}, nil })
	must(t, err)
	return rewritten
}

// rewrittenIfRestored is the verdict after another program has changed only the files that the log has just written.
func (d *datedDisk) rewrittenIfRestored(t *testing.T) bool {
	rewritten, err := Rewritten(d.cfg, func(file string) (FileTimes, error) {
		if changed := *d.timeOf(file); d.now.Sub(changed) > time.Second {
			return FileTimes{Changed: changed}, nil
		}
		return FileTimes{Changed: d.now.Add(time.Second)}, nil
	})
	must(t, err)
	return rewritten
}

// rewrittenIfTouched is the verdict after another program has changed every file, a second later.
func (d *datedDisk) rewrittenIfTouched(t *testing.T) bool {
	rewritten, err := Rewritten(d.cfg, func(string) (FileTimes, error) { return FileTimes{Changed: d.now.Add(time.Second)}, nil })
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

// crashClone returns the disk after a power cut in which the file system had made every change time durable, and no unsynced bytes.
func (d *datedDisk) crashClone() *datedDisk {
	after := newDatedDisk()
	after.FS, after.now = d.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}), d.now.Add(time.Minute)
	for name, changed := range d.changed {
		after.changed[name] = new(*changed)
	}
	return after
}

// The power is cut at every operation of some commits and new segments. It is cut again at every operation of each start that follows.
// Frames come at once, after a pause, or after the clock has been set back. Some writes are slow.
func TestNoPowerCutPassesForARestore(t *testing.T) {
	t.Parallel()
	gaps := []time.Duration{0, time.Millisecond, time.Minute, 0, writeTime, writeTime + 1, -time.Hour, 0, 2 * time.Hour, 0}
	var run func(d *datedDisk, frames int, cutsAgain bool)
	cuts, syncedAtOnce := 0, 0
	run = func(d *datedDisk, frames int, cutsAgain bool) {
		d.beforeOp = func() {
			after := d.crashClone()
			if cuts++; after.rewritten(t) {
				t.Fatalf("power cut %d passes for a restore", cuts)
			}
			if cutsAgain {
				run(after, 1, false)
			}
		}
		d.cfg.VoidDeadline = true
		s := mustOpen(t, d.cfg)
		l := s.NewWriter().Create(uint64(1 + len(s.Logs())))
		for i := range frames {
			d.now, d.stall = d.now.Add(gaps[i%len(gaps)]), time.Microsecond+time.Duration(i%7/6)*2*writeTime
			appendEntry(l, make([]byte, 500))
			summarize(t, l)
			if _, copied := readCopy(s.end.buffer, s.end.latest, 0); copied {
				syncedAtOnce++
			}
			if !d.rewrittenIfTouched(t) && i%len(gaps) < 6 {
				t.Fatalf("a restore to frame %d passes for a crash", i)
			}
		}
	}
	run(newDatedDisk(), 2*len(gaps), true)
	if syncedAtOnce < 4 {
		t.Errorf("only %d frames were synced together with their records", syncedAtOnce)
	}
}

func TestARestoreUnderAClockThatIsBehindIsARewrite(t *testing.T) {
	d := newDatedDisk()
	born := d.now
	d.now = d.now.Add(time.Hour)
	fill(t, mustOpen(t, d.cfg), 3)
	behind, farBehind := d.now.Add(-time.Minute), born.Add(-time.Minute)
	for name, c := range map[string]struct {
		times FileTimes
		want  bool
	}{
		"a restore that keeps the time of writing":     {FileTimes{born, d.now, behind}, true},
		"one that does not, before the file was made":  {FileTimes{born, farBehind, farBehind}, true},
		"a power cut that has lost the latest times":   {FileTimes{born, behind, behind}, false},
		"writes after the clock was set back for good": {FileTimes{d.now.Add(time.Hour), d.now, d.now}, false},
	} {
		if got, err := Rewritten(d.cfg, func(string) (FileTimes, error) { return c.times, nil }); got != c.want || err != nil {
			t.Errorf("%s counts as a rewrite: %v, %v", name, got, err)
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

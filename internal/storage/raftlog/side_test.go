package raftlog

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// slowFile takes some time for each sync, and counts them.
type slowFile struct {
	vfs.File
	takes        time.Duration
	syncs, begun int
	begunAt      time.Time
	beginErr     error
}

func (f *slowFile) SyncData() error {
	time.Sleep(f.takes)
	f.syncs++
	return nil
}

func (f *slowFile) SyncTo(int64) (bool, error) {
	f.begun++
	f.begunAt = time.Now()
	return false, f.beginErr
}

type testBell chan struct{}

func (b testBell) Ring() { b <- struct{}{} }
func (b testBell) Wait() { <-b }

func TestOnlySlowSyncsGetASecondThread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		y := &sideSyncer{begin: make(testBell, 1), done: make(testBell, 1)}
		go y.run()
		defer y.stop()
		const commits = 2 * maxSyncsAside
		for _, takes := range []time.Duration{100 * time.Microsecond, time.Millisecond, 100 * time.Microsecond} {
			segment, end, began := &slowFile{takes: takes}, &slowFile{takes: takes}, time.Now()
			for range commits {
				if err := y.syncBoth(segment, end); err != nil {
					t.Fatal(err)
				}
			}
			if segment.syncs != commits || end.syncs != commits {
				t.Fatalf("%d commits have synced the files %d and %d times", commits, segment.syncs, end.syncs)
			}
			if each := time.Since(began) / commits; takes > slowSecondSync && each > takes*101/100 {
				t.Errorf("with syncs of %v a commit takes %v", takes, each)
			}
			if takes < slowSecondSync && end.begun < commits/2 {
				t.Errorf("only %d quick commits went without the thread", end.begun)
			}
		}
		// The kernel reports a failed write only once, and may do so here.
		lost := errors.New("lost")
		if err := y.syncBoth(&slowFile{}, &slowFile{beginErr: lost}); !errors.Is(err, lost) {
			t.Errorf("a failed write gives %v", err)
		}
	})
}

// TestASmallFrameAndItsRecordAreSyncedAtOnce meets only the thread, which takes a log's first syncs.
func TestWithoutTheThreadACopyIsOnItsWayBeforeItsFrameIsSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		segment, end := &slowFile{takes: 100 * time.Microsecond}, &slowFile{}
		began := time.Now()
		must(t, new(sideSyncer).syncBoth(segment, end))
		if !end.begunAt.Equal(began) || segment.syncs != 1 || end.syncs != 1 {
			t.Errorf("the copy's write begins after %v, and the files are synced %d and %d times", end.begunAt.Sub(began), segment.syncs, end.syncs)
		}
	})
}

package raftlog

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnlyABusyLaneSpacesSyncsOut(t *testing.T) {
	var p spacing
	began := time.Now()
	for _, c := range []struct {
		busy                bool
		at, sinceSync, want time.Duration
	}{
		{false, 0, 0, 0},
		{true, 0, busySyncGap / 4, busySyncGap * 3 / 4},
		{false, busyFor, 0, busySyncGap},
		{false, busyFor, 2 * busySyncGap, 0},
		{false, busyFor + 1, 0, 0},
	} {
		p.busy.Store(c.busy)
		p.lastSync = began.Add(c.at - c.sinceSync)
		if got := p.wait(began.Add(c.at)); got != c.want {
			t.Errorf("%+v: the sync waits for %v", c, got)
		}
	}
}

func TestSyncsThatAreSpacedOutConfirmEverything(t *testing.T) {
	const commits = 50
	cfg := config(vfs.NewCrashableMem())
	l := fill(t, mustOpen(t, cfg), 1)
	ctx, stop := context.WithCancel(t.Context())
	var syncer sync.WaitGroup
	syncer.Go(func() { must(t, l.store.Run(ctx)) })
	defer syncer.Wait()
	defer stop()
	began, durable := time.Now(), make(chan struct{}, 1)
	for range commits {
		appendEntry(l, []byte("small"))
		l.writer.NoteBusy()
		l.writer.Submit(func() { durable <- struct{}{} })
		<-durable
	}
	if took := time.Since(began); took < commits*busySyncGap/2 { // A signal may end a nap early.
		t.Errorf("%d syncs of a busy lane took only %v", commits, took)
	}
	cfg.FS = cfg.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	if last := mustOpen(t, cfg).Logs()[0].LastIndex(); last != 1+commits {
		t.Errorf("after a power cut the log ends at entry %d", last)
	}
}

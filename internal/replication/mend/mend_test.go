package mend

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
)

// logWithout returns a log of 100 entries that has lost those for which a function is true.
func logWithout(t *testing.T, lost func(index uint64) bool) *raftlog.Log {
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cfg := raftlog.Config{FS: vfs.NewMem(), Dir: "/log"}
	text := func(index uint64) []byte { return fmt.Appendf(nil, "entry %d.", index) }
	store, err := raftlog.Open(cfg)
	check(nil, err)
	writer := store.NewWriter()
	log := writer.Create(1)
	for index := uint64(1); index <= 100; index++ {
		log.Append([]*raftpb.Entry{{Index: new(index), Term: new(uint64(1)), Data: text(index)}})
		log.Summarize()
		writer.Submit(nil)
		check(store.Sync())
	}
	file, err := cfg.FS.OpenReadWrite(store.SegmentPath(1), vfs.WriteCategoryUnspecified)
	check(nil, err)
	content, err := io.ReadAll(file)
	check(nil, err)
	for index := uint64(2); index < 100; index++ {
		if lost(index) {
			check(file.WriteAt([]byte("rot"), int64(bytes.Index(content, text(index)))))
		}
	}
	store, err = raftlog.Open(cfg)
	check(nil, err)
	log = store.Logs()[0]
	store.NewWriter().Adopt(log)
	log.Align(0, 0)
	return log
}

// Each log has lost the anchor of every hole of the other's, but for the last.
func TestLogsMendEachOtherHoweverManyHolesInterlock(t *testing.T) {
	menders := []*Mender{
		{Log: logWithout(t, func(index uint64) bool { return index/2%2 == 0 })},
		{Log: logWithout(t, func(index uint64) bool { return index/2%2 == 1 })},
	}
	for turn := range 1000 {
		m, lender := menders[turn%2], menders[1-turn%2].Log
		for _, hole := range m.dueHoles() {
			if _, err := m.Log.Mend(lender.Lend(hole, answerBytes)); err != nil {
				t.Fatal(err)
			}
		}
	}
	if !menders[0].Log.Intact() || !menders[1].Log.Intact() {
		t.Error("the logs stay damaged")
	}
}

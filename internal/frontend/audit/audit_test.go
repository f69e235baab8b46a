package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

func read(t *testing.T, l *Log, req *api.AuditRequest) []*api.AuditEntry {
	t.Helper()
	entries, err := l.Read(req)
	if err != nil {
		t.Fatal(err)
	}
	return entries
}

func TestAChangeIsOnDiskBeforeItsOutcome(t *testing.T) {
	dir := t.TempDir()
	l := New(dir, "n1", slog.Default())
	l.Begin(Schemas, &api.AuditEntry{Action: "a"})(nil)
	l.Begin(Cluster, &api.AuditEntry{Action: "b"})(errors.New("refused"))
	l.Begin(Schemas, &api.AuditEntry{Action: "c"})
	// The node crashes in the middle of a line.
	file, _ := os.OpenFile(l.path(Schemas, 0), os.O_APPEND|os.O_WRONLY, 0)
	_, _ = file.WriteString(`{"time":"20`)
	_ = file.Close()
	l = New(dir, "n1", slog.Default())
	l.Note(Schemas, &api.AuditEntry{Action: "d"})
	got := map[string]string{}
	entries := read(t, l, &api.AuditRequest{})
	for _, e := range entries {
		got[e.Action] += e.Outcome
	}
	if fmt.Sprint(got) != "map[a:done b:refused c:requested d:done]" {
		t.Errorf("it has %v", got)
	}
	if older := read(t, l, &api.AuditRequest{Before: entries[3].Time, Limit: 1}); len(older) != 1 || older[0].Action != "c" {
		t.Errorf("the entry before the last is %v", older)
	}
}

func TestAFloodOfRefusalsIsCountedAndHidesNoKnownCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(t.TempDir(), "n1", slog.Default())
		ctx, stop := context.WithCancel(t.Context())
		go l.Run(ctx)
		const windows, each = 3, 10_000
		time.Sleep(window / 2)
		for range windows {
			for i := range each {
				l.Refused(&api.AuditEntry{Caller: fmt.Sprint("unknown key ", i), From: fmt.Sprintf("10.0.0.%d:%d", i%200, i)}, true)
			}
			l.Refused(&api.AuditEntry{Caller: "key shop"}, false)
			time.Sleep(window)
		}
		stop()
		synctest.Wait()
		entries := read(t, l, &api.AuditRequest{Refusals: true, Limit: maxLimit})
		var accounted, known uint64
		for _, e := range entries {
			accounted += max(e.Omitted, 1)
			if e.Caller == "key shop" {
				known++
			}
		}
		if len(entries) != windows*(perClass+2) || accounted != windows*(each+1) || known != windows {
			t.Errorf("%d entries account for %d refusals, %d of them the known caller's", len(entries), accounted, known)
		}
	})
}

func TestATopicIsBoundedAndPushesOutNoOther(t *testing.T) {
	l := New(t.TempDir(), "n1", slog.Default())
	l.Note(Cluster, &api.AuditEntry{Action: "create_api_key"})
	for range filesPerTopic + 2 {
		l.Note(Schemas, &api.AuditEntry{Detail: strings.Repeat("x", 1<<20)})
		info, _ := os.Stat(l.path(Schemas, 0))
		if info.Size() > 2*maxFieldBytes || info.Mode().Perm() != 0o600 {
			t.Errorf("after one entry, the file has %d bytes and mode %v", info.Size(), info.Mode())
		}
		_ = os.Truncate(l.path(Schemas, 0), maxFileBytes-1)
	}
	files, _ := os.ReadDir(l.dir)
	if entries := read(t, l, &api.AuditRequest{}); len(files) != filesPerTopic+1 || entries[0].Action != "create_api_key" {
		t.Errorf("it has %d files, and begins with %v", len(files), entries[0])
	}
}

func TestWhatTheDiskRefusesGoesToTheProcessLog(t *testing.T) {
	var process bytes.Buffer
	l := New(filepath.Join(os.DevNull, "audit"), "n1", slog.New(slog.NewTextHandler(&process, nil)))
	l.Note(Schemas, &api.AuditEntry{Caller: "key shop"})
	if _, unwritten := l.Counts(); unwritten != 1 || !strings.Contains(process.String(), "key shop") {
		t.Errorf("it counts %d, and logs %s", unwritten, &process)
	}
}

func TestOneCallersChangesDoNotPushOutAnothers(t *testing.T) {
	l := New(t.TempDir(), "n1", slog.Default())
	l.Note(Schemas, &api.AuditEntry{Caller: "key shop", Action: "drop_table"})
	began := Stamp(time.Now().Add(time.Second))
	flood := make([]*api.AuditEntry, 100)
	for i := range flood {
		flood[i] = &api.AuditEntry{Time: began, Caller: "key tenant", Detail: strings.Repeat("x", maxFileBytes/190)}
	}
	for range filesPerTopic + 2 { // Each batch begins a file.
		l.write(Schemas, flood...)
	}
	if entries := read(t, l, &api.AuditRequest{Before: began}); len(entries) != 1 || entries[0].Action != "drop_table" {
		t.Errorf("before the flood it has %d entries", len(entries))
	}
	files, _ := filepath.Glob(filepath.Join(l.dir, "*"))
	for _, file := range files {
		if info, err := os.Stat(file); err != nil || info.Size() > maxFileBytes || len(files) > filesPerTopic {
			t.Errorf("%s is too large, or one of too many: %v", file, files)
		}
	}
}

func TestAChangeThatTheDiskRefusedIsWrittenOnceThereIsRoom(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "audit")
	_ = os.WriteFile(dir, nil, 0o600) // It stands in the directory's way.
	l := New(dir, "n1", slog.New(slog.DiscardHandler))
	l.Begin(Schemas, &api.AuditEntry{Action: "drop_table"})(nil)
	_ = os.Remove(dir)
	l.flush(false)
	l.flush(false)
	if entries := read(t, l, &api.AuditRequest{}); len(entries) != 1 || entries[0].Outcome != Done {
		t.Errorf("it has %v", entries)
	}
}

func TestEveryRefusalOfAFloodIsRecorded(t *testing.T) {
	const refusals = 10 * perClass
	l := New(t.TempDir(), "n1", slog.Default())
	for i := range refusals {
		l.Refused(&api.AuditEntry{Caller: fmt.Sprint("unknown key ", i)}, true)
	}
	l.flush(true)
	var counted error
	for _, e := range read(t, l, &api.AuditRequest{Refusals: true, Limit: maxLimit}) {
		if e.Omitted > 0 {
			counted = fmt.Errorf("%d of %d have no entry of their own", e.Omitted, refusals)
		}
	}
	xfail.Known(t, "the audit log only counts most refusals of a flood", counted)
}

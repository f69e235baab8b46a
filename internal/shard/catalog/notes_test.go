package catalog

import (
	"bytes"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestABurstOfNotesOfProgressLeavesNoMoreThanTheirBound(t *testing.T) {
	w := newWorld(t, 3)
	for i := range 20 * maxNoted {
		w.send(&wire.CatalogRequest{Op: &wire.CatalogRequest_Progress{Progress: &api.Progress{Name: "place" + strconv.Itoa(i)}}})
		if (i+1)%(2*maxNoted) == 0 {
			w.run(time.Second)
		}
	}
	if kept := len(w.machine.progress); kept != maxNoted {
		t.Errorf("the catalog keeps %d notes, want %d", kept, maxNoted)
	}
}

func TestOneReaderCannotHideAnothersLag(t *testing.T) {
	w := worldWithOrders(t, 3)
	l := w.leader.(*leader)
	l.change(func(e *edit) { e.table(w.orders().Id).Changes = &api.ChangeRetention{} })
	l.change(func(e *edit) {
		for id, name := range map[uint32]string{1: "first", 2: "second"} {
			e.apiKeys[id] = &api.APIKey{Id: id, Name: name, Hash: bytes.Repeat([]byte{byte(id)}, 32)}
		}
	})
	note := func(account uint64, name string, lagMs uint64) {
		w.run(changefeed.NoteInterval)
		r := shard.NewRequest(&wire.Request{Account: account}, shard.Address{}, w.now+time.Minute, func(*wire.Reply) {})
		l.noteProgress(r, &api.Progress{Table: "orders", Name: name, LagMs: lagMs, Owner: 1})
		w.run(time.Second)
	}
	want := func(name string, lagMs uint64) {
		t.Helper()
		var got uint64
		for _, p := range changefeed.AsOf(w.machine.view, w.machine.progress, time.Time{}) {
			if p.Name == name {
				got = p.LagMs
			}
		}
		if got != lagMs {
			t.Errorf("%s is %d ms behind, want %d", name, got, lagMs)
		}
	}
	note(1, "billing", 900)
	note(2, "billing", 1)
	want("billing", 900)
	want("billing@second", 1)

	for i := range maxNoted + 1 {
		note(2, "other"+strconv.Itoa(i), 1)
	}
	if want("billing", 900); len(w.machine.progress) != maxNoted+1 {
		t.Errorf("the catalog keeps %d notes", len(w.machine.progress))
	}

	// A consumer whose key is replaced leaves no false alarm behind.
	note(2, "billing", 2)
	l.change(func(e *edit) { _ = l.revokeAPIKey(e, "first", &wire.AlterOutcome{}) })
	note(2, "billing", 3)
	want("billing", 3)
	want("billing@second", 0)

	// A job that reads a backlog and ends says both within a second.
	note(2, "nightly", 60_000)
	r := shard.NewRequest(&wire.Request{Account: 2}, shard.Address{}, w.now+time.Minute, func(*wire.Reply) {})
	l.noteProgress(r, &api.Progress{Table: "orders", Name: "nightly", LagMs: 5})
	w.run(time.Second)
	want("nightly", 5)
}

// A revocation waits for the notes of each backup that follows.
func TestBackupsToPlacesOfOneNameKeepTheirOwnNotes(t *testing.T) {
	w := newWorld(t, 3)
	note := func(backup, site uint64, want ...uint64) {
		t.Helper()
		w.run(time.Second)
		w.do(&wire.CatalogRequest{Op: &wire.CatalogRequest_Progress{Progress: &api.Progress{Name: "/backups", Backup: backup, Site: site}}})
		var kept []uint64
		for _, p := range w.status().Progress {
			kept = append(kept, p.Backup)
		}
		if shown := changefeed.OnePerName(w.status().Progress); !slices.Equal(kept, want) || len(shown) != 1 || shown[0].Backup != backup {
			t.Errorf("after backup %d the catalog keeps %v, and not %v, and shows %v", backup, kept, want, shown)
		}
	}
	note(0, 0, 0)
	note(1, 10, 1)
	note(3, 30, 1, 3)
	w.failOver()
	note(1, 10, 1, 3)
	t.Log("A place is emptied and used again. Then it is, from a new machine each time.")
	note(5, 10, 3, 5)
	note(7, 70, 3, 5, 7)
	note(9, 90, 3, 5, 7, 9)
	note(11, 110, 5, 7, 9, 11)
}

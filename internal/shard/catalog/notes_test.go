package catalog

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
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
	note := func(account, lagMs uint64) {
		w.run(changefeed.NoteInterval)
		r := shard.NewRequest(&wire.Request{Account: account}, shard.Address{}, w.now+time.Minute, func(*wire.Reply) {})
		l.noteProgress(r, &api.Progress{Table: "orders", Name: "billing", LagMs: lagMs})
		w.run(time.Second)
	}
	lags := func() bool {
		return slices.ContainsFunc(w.machine.progress, func(p *api.Progress) bool { return p.LagMs > 0 })
	}
	if note(1, 60_000); !lags() {
		t.Fatal("the lag was not noted")
	}
	var hidden error
	if note(2, 0); !lags() {
		hidden = errors.New("another key's note has replaced it")
	}
	xfail.Known(t, "any reader of a table can set a consumer's lag", hidden)
}

package catalog

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestLeadersFollowALastingShiftOfLoadAndNothingElse(t *testing.T) {
	w := newWorld(t, 3)
	w.do(w.createTable("orders", 30))
	w.rest()
	hot := w.orders().Ranges[0].Shard
	// Each report is off by up to a fifth.
	report := func(usual, ofHot int) {
		w.tamper = func(s *api.Shard, r *wire.Report) {
			load := usual
			if s.Id == hot {
				load = ofHot
			}
			r.Load = new(uint32(load * (80 + w.rng.IntN(41)) / 100))
		}
	}
	unmoved := func(by string, d time.Duration) {
		t.Helper()
		version := w.view().Version
		if w.run(d); w.view().Version != version {
			t.Fatalf("the catalog was changed by %s", by)
		}
	}
	besideHot := func() (count int) {
		for _, s := range w.view().Shards() {
			if s.Kind == api.Shard_BASE && s.Id != hot && s.PreferredLeader == w.view().Shard(hot).PreferredLeader {
				count++
			}
		}
		return count
	}

	report(500, 500)
	unmoved("an even load", 3*time.Minute)
	report(500, 10_000)
	unmoved("a key that is hot for a moment", 7*time.Second)
	report(500, 500)
	unmoved("a burst", 10*time.Second)

	report(500, 10_000)
	w.nodes[2].sick = true
	unmoved("a hot key beside a sick node", time.Minute)
	w.nodes[2].sick = false
	w.until("the hot shard has a node to itself", func() bool { return besideHot() == 0 })
	w.run(5 * time.Second)
	report(500, 500)
	unmoved("a second shift soon after the first", time.Minute)
	report(500, 10_000)
	unmoved("noise", 3*time.Minute)
	report(1500, 30_000)
	unmoved("more of the same traffic", 3*time.Minute)
	report(0, 3)
	unmoved("a quiet time", 3*time.Minute)
	w.failOver()
	unmoved("a new leader", 3*time.Minute)

	report(500, 500)
	w.until("the node takes leaderships again", func() bool { return besideHot() >= 7 })
}

func TestAnImportMovesLeadersOnlyIfItLasts(t *testing.T) {
	w := newWorld(t, 3)
	w.do(w.createTable("accounts", 30))
	w.do(w.createTable("orders", 4))
	w.rest()
	imported := w.orders().Id
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if r.Load = new(uint32(100)); s.Table == imported {
			*r.Load = 4000
		}
	}
	version := w.view().Version
	if w.run(time.Minute); w.view().Version != version {
		t.Fatal("the catalog was changed by a short import")
	}
	if w.run(2 * time.Minute); w.view().Version == version {
		t.Fatal("a load that lasts was not recorded")
	}
}

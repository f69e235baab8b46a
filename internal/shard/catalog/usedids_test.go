package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestATableInheritsTheRequestIDsOfAllThatHadItsName(t *testing.T) {
	w := worldWithOrders(t, 5)
	var (
		reported  []uint64
		inherited *wire.UsedIds
	)
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if r.GetBase().GetUsedIds() != nil {
			r.Base.UsedIds.Retried.Hashes, r.Base.UsedIds.UnlistedFor = []uint64{uint64(s.Id)}, int64(time.Minute)
		}
		if digest := w.orders().GetUsedIds(); digest != nil {
			inherited = decode[wire.UsedIds](digest)
		}
	}
	for _, pause := range []time.Duration{0, 2 * time.Minute} {
		for _, r := range w.orders().Ranges {
			reported = append(reported, uint64(r.Shard))
		}
		w.do(w.dropTable("orders"))
		w.failOver()
		w.run(pause)
		w.do(w.createTable("orders", 12))
		if got := slices.Sorted(slices.Values(inherited.GetRetried().GetHashes())); !slices.Equal(got, reported) {
			t.Errorf("it inherits %v, want %v", got, reported)
		}
		if doubts := inherited.GetUnlistedFor() > 0; doubts != (pause == 0) {
			t.Errorf("%v after the drop, doubt of unlisted ids is %v", pause, doubts)
		}
		w.until("the digest leaves the definition", func() bool { return w.orders().UsedIds == nil })
	}
}

func TestAFullDigestLosesNoTimestamp(t *testing.T) {
	all := &wire.IdSet{}
	for n := range uint64(3 * wire.MaxListedIDs) {
		all.Timestamps = append(all.Timestamps, n*uint64(time.Hour/time.Microsecond))
	}
	set := &wire.IdSet{}
	addIDs(set, all)
	for _, micros := range all.Timestamps {
		if len(set.Timestamps) > wire.MaxListedIDs || !wire.SpansHold(set.Spans, micros) && !slices.Contains(set.Timestamps, micros) {
			t.Fatalf("%d timestamps are listed, or %d is lost", len(set.Timestamps), micros)
		}
	}
}

package hotspot

import (
	"bytes"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// A spread value is cool if all its buckets together take less than this part of a hot rate. It was spread at about the whole.
	// So is one that is read twice as often as it is changed, if one shard can take those changes.
	coolUnder = 8
	// A value with a smaller part of a shard's load is not worth a report.
	leastShare = 0.25
)

// heat is what the last window tells the catalog, which alone can give a value other shards or fewer (package sizing).
type heat struct {
	busiest []byte
	share   float64
	cool    []*api.Spread
}

// Report fills in the detector's part.
func (d *Detector) Report(r *wire.IndexReport) {
	r.Busiest, r.BusiestShare, r.Cool = d.heat.busiest, float32(d.heat.share), d.heat.cool
}

func (d *Detector) countersForSpreads() (counters map[string]*int) {
	for _, s := range d.state.Spreads() {
		if counters == nil {
			counters = map[string]*int{}
		}
		counters[string(s.Value)] = new(int)
	}
	return counters
}

func (d *Detector) measureHeat(length time.Duration) (h heat) {
	w := &d.window
	// Each new entry will be deleted again.
	loadOf := func(value []byte) float64 { return float64(2*w.puts.countOf(value) + w.reads.countOf(value)) }
	for _, c := range append(w.puts[:], w.reads[:]...) {
		if share := min(loadOf(c.value)/float64(w.changes+w.queries), 1); c.count > 0 && share > max(h.share, leastShare) && d.state.IsFirstBucket(c.value) {
			h.busiest, h.share = bytes.Clone(c.value), share
		}
	}
	for _, s := range d.state.Spreads() {
		puts := w.spreadPuts[string(s.Value)]
		if puts == nil {
			continue
		}
		changes, hot := 2*float64(*puts)*float64(s.Width), float64(d.options.HotRate)*length.Seconds()
		if coolUnder*changes < hot || changes < 2*hot && 2*changes < float64(w.reads.countOf(s.Value)) {
			h.cool = append(h.cool, s)
		}
	}
	return h
}

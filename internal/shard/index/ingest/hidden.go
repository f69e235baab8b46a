package ingest

import (
	"bytes"
	"math"
	"slices"

	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A change may arrive while its source still hides it, because another index shard, the write's primary, may be trusting
// the entry that it removes there (base/primary.go). It becomes visible and is logged like any other. But a page that
// spans one of its entries, whether put or deleted, checks that record at the source, and so waits until it is revealed.
//
// None of this is logged. A new leader trusts no row of a source, and knows no lag, until that has answered a fetch,
// and every such answer lists all that is hidden.

// noteHidden takes a feed that leaves no gap, before its fresh mutations become visible.
func (in *Ingester) noteHidden(s *source, feed *wire.Feed, fresh []*wire.Mutation) {
	hidden := slices.DeleteFunc(s.hidden, func(e state.Entry) bool { return e.Version <= feed.Revealed })
	add := func(e *wire.Mutation) {
		hidden = append(hidden, state.Entry{Key: bytes.Clone(e.Key), RecordAt: int(e.RecordAt), Version: e.Version})
	}
	for _, e := range feed.Hidden {
		add(e)
	}
	for _, e := range fresh {
		if e.Hidden && e.Version > feed.Revealed { // A follower has sent it, and cannot tell.
			add(e)
		}
	}
	in.setHidden(s, hidden)
}

func (in *Ingester) setHidden(s *source, hidden []state.Entry) {
	switch had, has := len(s.hidden) > 0, len(hidden) > 0; {
	case has && !had:
		in.hiding = append(in.hiding, s)
	case had && !has:
		in.hiding = slices.DeleteFunc(in.hiding, func(other *source) bool { return other == s })
	}
	s.hidden = hidden
}

// passOnHidden gives a parent's hidden entries to its children, which have just become sources. A child answers no fetch
// until its parents hide nothing. So the entries lose their versions, and its first feed ends them.
func (in *Ingester) passOnHidden(parent *source) {
	for _, e := range parent.hidden {
		child := in.sources[in.state.SourceOf(e.RecordKey())]
		e.Version = 0
		in.setHidden(child, append(child.hidden, e))
	}
	in.setHidden(parent, nil)
}

// Hidden returns the entries in [lo, hi) that have been put or deleted by changes which may still be hidden.
func (in *Ingester) Hidden(lo, hi []byte) (entries []state.Entry) {
	for _, s := range in.hiding {
		for _, e := range s.hidden {
			if state.Within(e.Key, lo, hi) {
				entries = append(entries, e)
			}
		}
	}
	return entries
}

// traffic counts the rows that have lately been read, and the mutations. The sources choose a write's primary by those.
// Queries would be a worse measure, since each one of a spread value reaches all its buckets.
type traffic struct{ rows, mutations float64 }

const (
	// trafficDecay is what is left of the counts after a tick. So they cover about a second, and soon forget a bulk load.
	trafficDecay = 0.96
	// A shard counts as unread once less than this is left of its last row, which takes about 15 seconds.
	minRows = 5e-6
	// maxReadRate is reported by a shard that is read and hardly ever changed.
	maxReadRate = 1 << 20
)

func (t *traffic) tick() { t.rows, t.mutations = t.rows*trafficDecay, t.mutations*trafficDecay }

// readRate returns the rows that are read for a hundred mutations.
func (t *traffic) readRate() uint32 {
	if t.rows < minRows {
		return 0
	}
	return uint32(min(math.Ceil(100*t.rows/(t.mutations+1)), maxReadRate))
}

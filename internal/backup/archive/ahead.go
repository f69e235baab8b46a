package archive

import (
	"cmp"
	"fmt"
	"time"

	"github.com/ledgerline/ledgerline/internal/meta/clustertime"
)

// A shard's time never goes back. So once the clocks have been ahead, writes get commit times that have yet to come, until
// the true time has caught up. A restore of any moment in between would lack writes that were acknowledged before it.
//
// A cut that is beyond the agreed time shows nothing by itself, since that also stands still while all machines are off.
// So a cut counts as fast only if it is ahead of the backup's own clock too.

// NoteAhead must come before the manifest is extended to a cut. It takes that cut's AheadUs, and the time of this machine.
func (m *Manifest) NoteAhead(cutUs, aheadUs int64, now time.Time) {
	if m.ThroughUs != 0 && clustertime.Error(time.UnixMicro(aheadUs), time.UnixMicro(m.AheadUs)) > 0 {
		m.Jump = Span{AfterUs: m.ThroughUs, BeforeUs: cutUs}
	}
	fastUs := max(min(aheadUs, clustertime.Error(time.UnixMicro(cutUs), now).Microseconds()), 0)
	if fastUs > 0 || m.FastUs > 0 {
		span := Span{AfterUs: min(cutUs-fastUs, cmp.Or(m.ThroughUs, cutUs)-m.FastUs), BeforeUs: cutUs}
		if span.AfterUs < m.Jump.BeforeUs { // This machine's clock may have jumped too, and been set right only now.
			span.AfterUs = min(span.AfterUs, m.Jump.AfterUs)
		}
		for n := len(m.Fast); n > 0 && m.Fast[n-1].BeforeUs >= span.AfterUs; n-- {
			span.AfterUs, m.Fast = min(span.AfterUs, m.Fast[n-1].AfterUs), m.Fast[:n-1]
		}
		m.Fast = append(m.Fast, span)
	}
	m.AheadUs, m.FastUs = aheadUs, fastUs
}

func (m *Manifest) fastSpan(atUs int64) (_ Span, found bool) {
	for _, span := range m.Fast {
		if span.AfterUs < atUs && atUs < span.BeforeUs {
			return span, true
		}
	}
	return Span{}, false
}

// CheckAhead refuses a moment before which writes may have been acknowledged that have later commit times.
func (m *Manifest) CheckAhead(atUs int64) error {
	if span, found := m.fastSpan(atUs); found {
		return fmt.Errorf("between %s and %s the cluster's commit times were ahead, since its clocks had been, so this moment may lack "+
			"writes that were acknowledged before it; choose one of those moments, or add --accept-lost-writes", Moment(span.AfterUs), Moment(span.BeforeUs))
	}
	return nil
}

// MayBeAheadUs returns how far a commit time may be ahead of the true time up to which it has every write.
func (m *Manifest) MayBeAheadUs(atUs int64) int64 {
	if span, found := m.fastSpan(atUs); found {
		return atUs - span.AfterUs
	}
	if atUs == m.ThroughUs {
		return m.FastUs
	}
	return 0
}

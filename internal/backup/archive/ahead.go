package archive

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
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
		m.addFast(span)
	}
	m.AheadUs, m.FastUs = aheadUs, fastUs
}

// NoteSteps is like NoteAhead, for the jumps that the catalog has seen and that no cut may have. A step back shows that the clocks
// were ahead since some earlier step if it returns them to about where they were before that. Otherwise it may itself be the error.
func (m *Manifest) NoteSteps(cutUs int64, steps []*api.ClockStep) {
	for i, back := range steps {
		// A correction may overshoot, so the steps that follow it count as part of it too.
		toMs := back.FromMs
		for _, step := range steps[i:] {
			if toMs += step.ToMs - step.FromMs; toMs >= back.FromMs {
				break
			}
			for _, unsureMs := range slices.Compact([]int64{0, back.UnsureMs}) { // Doubt about its size only adds moments.
				fromMs, highestMs, found := undoneBy(&api.ClockStep{FromMs: back.FromMs, ToMs: toMs, UnsureMs: unsureMs}, steps[:i])
				if span := (Span{AfterUs: fromMs * 1000, BeforeUs: min(highestMs*1000, cutUs)}); found && m.hasMomentsIn(span) {
					m.addFast(span)
				}
			}
		}
	}
}

// NoteCorrections is for clocks that were fast without a jump, as from the cluster's first start. After their step back, commit times
// stand still until the true time has caught up. It takes how far the cluster's time is now behind this machine's, since
// the step is itself the error if that is about as much, or if later steps have undone it.
func (m *Manifest) NoteCorrections(cutUs int64, steps []*api.ClockStep, behind time.Duration) {
	for i, back := range steps {
		sizeMs := back.FromMs - back.ToMs
		wrong, leftMs := behind.Milliseconds() > max(sizeMs/2, leastSlack.Milliseconds()), int64(0)
		for j, step := range steps[i:] {
			leftMs += step.FromMs - step.ToMs
			wrong = wrong || j > 0 && max(leftMs, -leftMs) <= max(sizeMs/4, leastSlack.Milliseconds())
		}
		if span := (Span{AfterUs: back.ToMs * 1000, BeforeUs: min(back.FromMs*1000, cutUs)}); sizeMs > 0 && !wrong && m.hasMomentsIn(span) {
			m.addFast(span)
		}
	}
}

// NoteLateNodes follows those two. A step back is dated by the catalog's vote, and the nodes go on by the fast time until they hear
// of that. So commit times stand still at a later one, and a moment just after the step's would lack all the writes since.
func (m *Manifest) NoteLateNodes(cutUs int64, steps []*api.ClockStep) {
	for _, step := range steps {
		fromUs := step.FromMs * 1000
		if _, fast := m.fastSpan(fromUs - 1); fast && step.ToMs < step.FromMs {
			m.addFast(Span{AfterUs: fromUs - 1, BeforeUs: min(fromUs+lateNodesSlack.Microseconds(), cutUs)})
		}
	}
}

// undoneBy finds the last steps that add up most nearly to what a step back undoes. It returns the time before the first of
// them, and the highest that the clocks have shown since.
func undoneBy(back *api.ClockStep, earlier []*api.ClockStep) (fromMs, highestMs int64, found bool) {
	undone, gained, highest := back.FromMs-back.ToMs, int64(0), back.FromMs
	// A jump that came or went with a reboot of all machines is only known together with their time off.
	slack := max(undone/4, leastSlack.Milliseconds())
	for _, step := range slices.Backward(earlier) {
		gained, highest = gained+step.ToMs-step.FromMs, max(highest, step.FromMs)
		if miss := max(gained-undone, undone-back.UnsureMs-gained, 0); gained > 0 && miss <= slack {
			fromMs, highestMs, found, slack = step.FromMs, highest, true, miss
			if undone-gained <= leastSlack.Milliseconds() { // Nothing is left for an earlier step to explain.
				break
			}
		}
	}
	return fromMs, highestMs, found
}

const leastSlack = 5 * time.Second

// lateNodesSlack has as long again for a node's own lead, since one that is within 5 s of the cluster's time dates commits by its clock.
const lateNodesSlack = 2 * leastSlack

func (m *Manifest) hasMomentsIn(span Span) bool {
	began := func(c *Copy) bool { return c.FromUs != 0 && c.FromUs < span.BeforeUs }
	return span.BeforeUs > max(span.AfterUs, m.PrunedUs) && slices.ContainsFunc(m.Copies, began)
}

// addFast joins the spans that overlap.
func (m *Manifest) addFast(span Span) {
	m.Fast = slices.DeleteFunc(m.Fast, func(other Span) bool {
		overlaps := other.AfterUs <= span.BeforeUs && span.AfterUs <= other.BeforeUs
		if overlaps {
			span = Span{AfterUs: min(span.AfterUs, other.AfterUs), BeforeUs: max(span.BeforeUs, other.BeforeUs)}
		}
		return overlaps
	})
	m.Fast = append(m.Fast, span)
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

package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/clustertime"
)

// The last steps of the cluster's time are logged with its ceiling, for the backups that have made no cut meanwhile.

const (
	// keptSteps bounds them.
	keptSteps = 16
	// nearSteps is how far two steps may be apart, and yet be kept as one.
	nearSteps = time.Hour
	// logCreep bounds what a change of leader forgets of the small steps.
	logCreep = time.Second
)

// takeStep returns the step that the cluster's time has made since the ceiling was logged, or nil.
//
// A step forward shows against the ceiling, since the nodes forget the cluster's time when their clocks leap. A time for which all
// machines were off counts as one. A step back must show in the time itself: the ceiling may fall with it, or rise by itself.
func (k *timekeeper) takeStep() *api.ClockStep {
	before, shown, reached := k.before, k.origin.Add(k.last.Now), time.UnixMilli(k.logged.GetShownMs())
	unwatchedMs := max(k.ceilingMs()-cmp.Or(k.watchedMs, k.logged.GetMs()), 0)
	carried := k.carried
	if k.before, k.watchedMs, k.carried = k.origin, k.ceilingMs(), true; k.logged.GetShownMs() == 0 {
		return nil
	}
	// A step forward that came while the catalog had no leader is dated as early as it can have been.
	forward := func(by time.Duration) *api.ClockStep {
		return &api.ClockStep{FromMs: shown.Add(-by).UnixMilli() - unwatchedMs, ToMs: shown.UnixMilli() - unwatchedMs}
	}
	gained := shown.Sub(reached.Add(time.Duration(k.ceilingMs()-k.logged.Ms) * time.Millisecond))
	switch {
	case !before.IsZero() && clustertime.Error(k.origin, before) < 0:
		return &api.ClockStep{FromMs: before.Add(k.last.Now).UnixMilli(), ToMs: shown.UnixMilli()}
	case clustertime.Error(shown, reached) < 0: // No leader saw that, and the time may have gone on unlogged.
		return &api.ClockStep{FromMs: reached.Add(logCeilingEvery).UnixMilli(), ToMs: shown.UnixMilli(), UnsureMs: logCeilingEvery.Milliseconds()}
	case clustertime.Error(shown, shown.Add(-gained)) > 0:
		k.slipped = 0 // The gain includes that.
		return forward(gained)
	case before.IsZero():
		k.slipped = max(gained, 0)
	case !carried: // After a small leap the nodes tell the time that their clocks show.
		k.slipped = max(gained, k.origin.Sub(before))
	default:
		k.slipped += k.origin.Sub(before)
	}

	// Small steps count once they add up to a large one.
	logged := time.Duration(k.logged.CreptMs) * time.Millisecond
	crept := logged + k.slipped
	if clustertime.Error(shown, shown.Add(-crept)) == 0 {
		return nil
	}
	switch k.slipped = -logged; {
	case crept > 0:
		return forward(crept)
	case k.ceiling.Exceeded(k.origin.Add(-crept)):
		return &api.ClockStep{FromMs: shown.Add(-crept).UnixMilli(), ToMs: shown.UnixMilli()}
	}
	return nil // Clocks that were not ahead have drifted from the uptimes, which undoes no jump.
}

func (k *timekeeper) hasCrept() bool { return k.slipped.Abs() > logCreep }

// withStep makes room by joining the two nearest steps of one direction, so that a long creep keeps its beginning.
// If none are near, the oldest goes: joined to a later one, it would have all the time in between refused.
func withStep(steps []*api.ClockStep, step *api.ClockStep) []*api.ClockStep {
	if steps = append(slices.Clone(steps), step); len(steps) <= keptSteps {
		return steps
	}
	at, leastMs := -1, nearSteps.Milliseconds()
	for i, next := range steps[1:keptSteps] { // The newest stays as it is, since it says when a correction ended.
		gapMs := max(next.FromMs-steps[i].ToMs, steps[i].ToMs-next.FromMs)
		if (next.ToMs > next.FromMs) == (steps[i].ToMs > steps[i].FromMs) && gapMs < leastMs {
			at, leastMs = i, gapMs
		}
	}
	if at < 0 {
		return steps[1:]
	}
	joined := &api.ClockStep{FromMs: steps[at].FromMs, ToMs: steps[at].ToMs + steps[at+1].ToMs - steps[at+1].FromMs}
	joined.UnsureMs = steps[at].UnsureMs + steps[at+1].UnsureMs
	return slices.Replace(steps, at, at+2, joined)
}

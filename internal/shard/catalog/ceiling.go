package catalog

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/clustertime"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The leader keeps the clustertime.Ceiling, and tells it to every node. Those carry it forward for the next leader.
// It is also logged, for when all their machines reboot.

const (
	// logCeilingEvery is how far the ceiling moves before it is logged again.
	logCeilingEvery = time.Minute
	// logExpiringEvery takes its place where records expire, since a reboot of all machines loses whatever was not logged.
	logExpiringEvery = 5 * time.Second
	// keptSteps bounds the steps of the cluster's time that are logged with it.
	keptSteps = 16
	// maxAcceptedLead is how far the cluster's time may be ahead of the one that an operator accepts.
	maxAcceptedLead = time.Minute
)

// moveCeiling follows a vote that has decided the cluster's time.
func (k *timekeeper) moveCeiling(byMost bool) {
	var carried []time.Time
	for _, r := range k.readings {
		if !r.ceiling.IsZero() {
			carried = append(carried, r.ceiling)
		}
	}
	k.ceiling.Follow(k.origin, byMost, carried, originOf(k.logged.GetMs(), k.last.Now))
}

// originOf returns the origin of a clock that read some milliseconds at an instant, or the zero time for 0.
func originOf(ms int64, at time.Duration) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return time.UnixMilli(ms).Add(-at)
}

// ceilingMs returns 0 while the ceiling is unknown.
func (k *timekeeper) ceilingMs() int64 {
	if k.ceiling.Origin.IsZero() {
		return 0
	}
	return k.ceiling.Origin.Add(k.last.Now).UnixMilli()
}

// agreedMs returns the time to delete by, or 0 if there is none.
func (k *timekeeper) agreedMs() int64 {
	switch {
	case k.agreed.IsZero():
		return 0
	case k.capped:
		return min(k.agreed.UnixMilli(), k.ceilingMs())
	}
	return k.agreed.UnixMilli()
}

func (l *leader) logCeiling(accepted bool) {
	k := &l.roll.time
	ms, expires := k.ceilingMs(), func(t *api.Table) bool { return t.Expires != "" }
	if ms == 0 {
		return
	}
	moved, step := time.UnixMilli(ms).Sub(time.UnixMilli(k.logged.GetMs())).Abs(), k.takeStep()
	if !accepted && step == nil && moved < logCeilingEvery && (moved < logExpiringEvery || !slices.ContainsFunc(l.ahead.Tables(), expires)) {
		return
	}
	next := &wire.TimeCeiling{Ms: ms}
	if version.Has(l.ahead.Format, version.ClockSteps) {
		next.ShownMs, next.Steps = k.origin.Add(k.last.Now).UnixMilli(), k.logged.GetSteps()
	}
	if step != nil {
		next.Steps = append(slices.Clone(next.Steps[max(len(next.Steps)-keptSteps+1, 0):]), step)
	}
	k.logged = next
	l.propose(&wire.CatalogChange{Ceiling: next}, nil)
}

// takeStep returns the step that the cluster's time has made since the ceiling was logged, or nil.
//
// A step forward shows against the ceiling, since the nodes forget the cluster's time when their clocks leap. A time for which all
// machines were off counts as one. A step back must show in the time itself: the ceiling may fall with it, or rise by itself.
func (k *timekeeper) takeStep() *api.ClockStep {
	before, shown, reached := k.before, k.origin.Add(k.last.Now), time.UnixMilli(k.logged.GetShownMs())
	if k.before = k.origin; k.logged.GetShownMs() == 0 {
		return nil
	}
	expected := reached.Add(time.Duration(k.ceilingMs()-k.logged.Ms) * time.Millisecond)
	switch {
	case !before.IsZero() && clustertime.Error(k.origin, before) < 0:
		return &api.ClockStep{FromMs: before.Add(k.last.Now).UnixMilli(), ToMs: shown.UnixMilli()}
	case clustertime.Error(shown, reached) < 0: // No leader saw that, and the time may have gone on unlogged.
		return &api.ClockStep{FromMs: reached.Add(logCeilingEvery).UnixMilli(), ToMs: shown.UnixMilli()}
	case clustertime.Error(shown, expected) > 0:
		return &api.ClockStep{FromMs: expected.UnixMilli(), ToMs: shown.UnixMilli()}
	}
	return nil
}

func (l *leader) cannotAcceptTime(req *api.AlterRequest) *api.Error {
	if _, accepts := req.Change.(*api.AlterRequest_AcceptTimeMs); accepts && l.roll.time.ceilingMs() == 0 {
		return notYet("the catalog has yet to compare the nodes' clocks")
	}
	return nil
}

// acceptTime raises the ceiling to the clocks. The request names a time, so that a late try accepts no later jump.
func (l *leader) acceptTime(accepted time.Time) *api.Error {
	k := &l.roll.time
	if shown := k.origin.Add(k.last.Now); shown.Sub(accepted) > maxAcceptedLead {
		return api.Errorf(api.Error_INVALID, "the nodes' clocks show %s, and the caller's only %s: set those that are wrong", utc(shown), utc(accepted))
	}
	k.ceiling.Accept(k.origin)
	l.logCeiling(true)
	return nil
}

// addToStatus says what waits for the clocks.
func (k *timekeeper) addToStatus(status *api.StatusReply) {
	if k.capped {
		status.AgreedTimeMs, status.ClockSteps = k.agreedMs(), k.logged.GetSteps()
	}
	if k.ceiling.Exceeded(k.origin) {
		status.Notes = append(status.Notes, fmt.Sprintf("The nodes' clocks show %s, which is %v more than the cluster has seen pass: "+
			"they have jumped, or all machines were off. The expiry of records, the trimming of change feeds, and the lapse and pruning "+
			"of backups wait that much longer. If that time is wrong, set the clocks. If it is right, run `ledgerline accept-time`.",
			utc(k.origin.Add(k.last.Now)), k.origin.Sub(k.ceiling.Origin).Truncate(time.Second)+time.Second))
	}
}

func utc(t time.Time) string { return t.UTC().Format(time.RFC3339) }

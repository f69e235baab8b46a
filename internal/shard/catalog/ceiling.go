package catalog

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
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
	if !accepted && step == nil && !k.hasCrept() && moved < logCeilingEvery && (moved < logExpiringEvery || !slices.ContainsFunc(l.ahead.Tables(), expires)) {
		return
	}
	next := &wire.TimeCeiling{Ms: ms}
	if version.Has(l.ahead.Format, version.ClockSteps) {
		next.ShownMs, next.Steps = k.origin.Add(k.last.Now).UnixMilli(), k.logged.GetSteps()
		next.CreptMs = k.logged.GetCreptMs() + k.slipped.Milliseconds()
	}
	if step != nil {
		next.Steps = withStep(next.Steps, step)
	}
	k.logged, k.slipped = next, 0
	l.propose(&wire.CatalogChange{Ceiling: next}, nil)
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

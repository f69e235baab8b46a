package topology

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// Role returns nil unless the cluster has been a standby, or been demoted.
func (v *View) Role() *api.Role { return v.Shard(api.CatalogShard).GetRole() }

// WasPromoted reports whether a cluster takes writes by a promotion of either kind. No follower may begin there, whatever tables it has.
func WasPromoted(role *api.Role) bool {
	return role.GetEpoch() != 0 && role.Following == nil && role.Demotion == nil
}

// LastCutUs returns the latest cut that all of a standby's tables have, or 0 if there is none.
func LastCutUs(f *api.Following) int64 {
	if cuts := f.GetCuts(); len(cuts) > 0 {
		return cuts[len(cuts)-1].CutUs
	}
	return 0
}

// MayHavePartOfACut reports whether a standby is between two cuts, or its catalog may have been set back to before one was begun.
func MayHavePartOfACut(v *View) bool {
	f := v.Role().GetFollowing()
	return f != nil && (f.ApplyingUs != 0 || f.WholeInEra != v.History().CatalogEra())
}

// BehindSinceUs returns the time from which another cluster may have taken writes that a demoted one lacks.
func BehindSinceUs(d *api.Demotion) int64 { return cmp.Or(d.GetSucceededUs(), d.GetSinceUs()) }

// StandbyLag returns for how long before now the tables of a standby, or of a demoted cluster, may lack the other cluster's
// writes. An index that is itself behind its table has only the cuts which the table had reached by then.
// It always has the first, since it was built from that.
func StandbyLag(role *api.Role, now time.Time, indexLag time.Duration) (_ time.Duration, known bool) {
	if d := role.GetDemotion(); d != nil {
		return max(now.Sub(time.UnixMicro(BehindSinceUs(d))), indexLag, 0), true
	}
	for i, cut := range slices.Backward(role.GetFollowing().GetCuts()) {
		if i == 0 || indexLag == 0 || cut.ReachedUs <= now.Add(-indexLag).UnixMicro() {
			// Whatever the other cluster's clocks have said, it made the cut before that got here.
			return max(now.Sub(time.UnixMicro(min(cut.CutUs-cut.AheadUs, cut.ReachedUs))), indexLag, 0), true
		}
	}
	return 0, false
}

// ReadOnly refuses a write to a table that has a Standby.
func ReadOnly(t *api.Table) *api.Error {
	text := "table %q is on a standby, and takes no writes until `ledgerline promote`; write to the other cluster"
	if t.Standby.Follower == 0 {
		text = "table %q takes no writes, since its cluster has been demoted; write to the other cluster"
	}
	return api.Errorf(api.Error_INVALID, text, t.Name).Because(api.Error_STANDBY)
}

// NotCurrent refuses a read of such a table that must reflect the present, or one instant.
func NotCurrent(t *api.Table) *api.Error {
	const text = "table %q is on a standby, which is behind the cluster that takes the writes; make consistent reads and transactional gets there"
	return api.Errorf(api.Error_NOT_CURRENT, text, t.Name).Because(api.Error_STANDBY)
}

// absent takes the refusal of a name that the view lacks. A standby's follower drops a table or an index before it makes
// that again, so only a standby that has a whole cut knows that the other cluster lacks the name too.
func (v *View) absent(notFound *api.Error) *api.Error {
	if f := v.Role().GetFollowing(); f != nil && (len(f.Cuts) == 0 || MayHavePartOfACut(v)) {
		return api.Errorf(api.Error_UNAVAILABLE, "%s at present, but this standby is in the middle of a cut, and may be restoring that", notFound.Message)
	}
	return notFound
}

// WithLag adds a standby's lag to a refusal that has come from the view, if that says that something does not exist.
func (v *View) WithLag(refusal *api.Error, now time.Time) *api.Error {
	if lag, known := StandbyLag(v.Role(), now, 0); known && refusal.Code == api.Error_NOT_FOUND {
		refusal = refusal.CloneVT()
		refusal.LagMs = LagMs(lag)
	}
	return refusal
}

// LagMs returns a standby's lag as replies state it, which is never 0.
func LagMs(lag time.Duration) *uint32 { return new(uint32(min(lag.Milliseconds()+1, math.MaxUint32))) }

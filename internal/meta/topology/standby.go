package topology

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// Role returns nil unless the cluster has been a standby, or been demoted.
func (v *View) Role() *api.Role { return v.Shard(api.CatalogShard).GetRole() }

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

// StandbyLag returns for how long before now the tables of a standby, or of a demoted cluster, may lack the other cluster's
// writes. An index that is itself behind its table has only the cuts which the table had reached by then.
// It always has the first, since it was built from that.
func StandbyLag(role *api.Role, now time.Time, indexLag time.Duration) (_ time.Duration, known bool) {
	if d := role.GetDemotion(); d != nil {
		return max(now.Sub(time.UnixMicro(d.SinceUs)), indexLag, 0), true
	}
	for i, cut := range slices.Backward(role.GetFollowing().GetCuts()) {
		if i == 0 || indexLag == 0 || cut.ReachedUs <= now.Add(-indexLag).UnixMicro() {
			return max(now.Sub(time.UnixMicro(cut.CutUs)), indexLag, 0), true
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

package backup

import (
	"errors"
	"fmt"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// A follower drops the tables of a demoted cluster, or those of another backup's standby. It does so unasked only for a
// backup that has all their writes. Otherwise it takes an operator's consent, which names that one loss, since the flag
// may stay in a supervisor's command line for years. No consent lets a backup replace what has come after it.

// nameOfLoss returns what an operator gives to --replace. It begins with a digit, and so cannot pass for a flag or a word.
func nameOfLoss(parts ...uint64) string {
	return fmt.Sprintf("%010d", schema.Hash(fmt.Append(nil, parts))%1e10)
}

// mayBegin refuses to follow where that would cost writes or tables that the backup lacks.
func (f *follower) mayBegin(view *topology.View, m *archive.Manifest) error {
	following, demotion := view.Role().GetFollowing(), view.Role().GetDemotion()
	switch {
	case m.Cluster == view.Cluster:
		return fmt.Errorf("%v has a backup of this very cluster; give --addr of the cluster that is to be the standby", f.store)
	case topology.WasPromoted(view.Role()):
		return errors.New("this cluster has been promoted, and takes writes; to make it a standby again, run `ledgerline demote` there first")
	case following.GetPromoting() && !calledOffSince(following, m):
		return errors.New("this standby is being promoted; if that was interrupted, run `ledgerline promote` again")
	case demotion != nil && demotion.SavedAt == "":
		return errors.New("no backup is known to have this cluster's last writes; run `ledgerline demote` again")
	}
	if err := m.Complete(f.store); err != nil {
		return err
	}
	if _, err := f.copies(view, m); err != nil {
		return err
	}
	switch {
	case demotion != nil:
		return f.mayReplaceDemoted(view, m)
	case following != nil && following.Backup != m.ID:
		return f.mayReplaceFollowed(view, m)
	}
	return nil
}

func (f *follower) mayReplaceDemoted(view *topology.View, m *archive.Manifest) error {
	demotion, own, from := view.Role().Demotion, view.Role().Promotion, m.Promoted
	tookOver := from != nil && from.Cluster == view.Cluster
	if tookOver && from.DemotedUs == demotion.SinceUs {
		return nil
	}
	// The place may still have the backup from which this cluster was itself promoted, or that of a trial which was undone.
	// So unless the other cluster has taken over since this one last did, its backup must show that it takes writes now.
	ancestor := own.GetCluster() == m.Cluster && m.ThroughUs <= own.CutUs
	if ancestor || hasEnded(m) || !tookOverSince(view, m) && m.ThroughUs-m.FastUs <= demotion.SinceUs {
		return f.stale(m, "this cluster's demotion")
	}
	switch name := nameOfLoss(view.Cluster, uint64(demotion.SinceUs), m.ID); {
	case f.Replace == name:
		return nil
	case tookOver:
		return fmt.Errorf("the other cluster took over as of %s, and lacks any writes that this one took later; "+
			"save them with `ledgerline backup changes --from PLACE --after %[1]s`, where PLACE is %q, and then run this again with --replace=%s",
			archive.Moment(from.CutUs), demotion.SavedAt, name)
	default:
		return fmt.Errorf("the backup at %v is not of a cluster that took over from this one; "+
			"to drop this one's tables all the same, which the backup at %q has, run this again with --replace=%s", f.store, demotion.SavedAt, name)
	}
}

// tookOverSince reports whether a backup's cluster has taken over from this one since this one last did.
func tookOverSince(view *topology.View, m *archive.Manifest) bool {
	role := view.Role()
	return m.Promoted != nil && m.Promoted.Cluster == view.Cluster && m.Promoted.CutUs > max(role.GetPromotion().GetCutUs(), role.GetPromotedUs())
}

// undoesTrial reports whether a backup's cluster is known not to have had the API keys of one that was promoted. Keys go along with
// the writes. So it follows those back, promotion by promotion, and must come to where the two parted without passing that cluster.
// A cut only names a promotion here, since the clusters' clocks may differ.
func undoesTrial(self uint64, own *api.Promotion, m *archive.Manifest) bool {
	promoted, after := m.Cluster, own.GetAfter()
	for _, from := range m.Lineage() {
		if after != nil && promoted == own.Cluster && from.Cluster == after.Cluster && from.CutUs == after.CutUs {
			return true
		}
		if promoted = from.Cluster; promoted == self || promoted == 0 {
			break
		}
	}
	return false
}

func (f *follower) mayReplaceFollowed(view *topology.View, m *archive.Manifest) error {
	role := view.Role()
	following := role.Following
	if m.ThroughUs < topology.LastCutUs(following) && (m.Cluster == following.Cluster || hasEnded(m)) {
		return f.stale(m, "this standby's last cut")
	}
	if name := nameOfLoss(view.Cluster, role.Epoch, following.Backup, m.ID); f.Replace != name {
		return fmt.Errorf("this cluster is a standby of another backup, at %q; to drop its tables and follow this one, "+
			"stop its `ledgerline restore --follow`, and run this again with --replace=%s", following.Place, name)
	}
	return nil
}

// hasEnded reports whether a backup's cluster had stopped taking writes at its last cut, or should have.
func hasEnded(m *archive.Manifest) bool { return m.Stopped || m.DemotedUs != 0 || m.Successor != nil }

func (f *follower) stale(m *archive.Manifest, event string) error {
	return fmt.Errorf("the backup at %v ends at %s, and does not show that its cluster, %s, has taken the writes since %s; "+
		"once it does take them, back it up there, and run this again when that says that it is complete",
		f.store, archive.Moment(m.ThroughUs), api.ClusterName(m.Cluster), event)
}

package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// The two clusters never talk. All that they share is the manifest, which is replaced only by somebody who has read the
// one before. So that is where it is settled which of them takes the writes:
//
//   - A demotion names its place in the catalog before the manifest there may say that it has every write.
//   - A switch is called off in each such manifest first, and only then in the catalog. That fails if one has a successor.
//   - A standby notes itself as the successor before it is promoted. That fails if its switch has been called off.
//   - A backup that finds a successor demotes its cluster.
//
// A standby that cannot write to the backup is promoted all the same. model/switchover.pml checks these rules.

// successorTimeout bounds the wait for a place that can be read, but that does not answer a write.
const successorTimeout = 10 * time.Second

var errCalledOff = errors.New("`ledgerline promote` has called the switch off, or has begun to")

// updateManifest changes the latest manifest. If the backup saves another meanwhile, it begins again.
func updateManifest(ctx context.Context, s store.Store, change func(*archive.Manifest) error) error {
	for {
		m, err := archive.Load(ctx, s)
		if err == nil {
			err = change(m)
		}
		if err == nil {
			err = m.Save(ctx, s)
		}
		if !errors.Is(err, store.ErrChanged) || ctx.Err() != nil {
			return err
		}
	}
}

func demote(ctx context.Context, b *Backup, view *topology.View, savedAt string, succeeded bool) error {
	d := &api.Demote{Epoch: view.Role().GetEpoch(), SavedAt: savedAt}
	if savedAt == "" && version.Has(view.Format, version.CheckedStandbys) {
		d.Place, d.Succeeded = b.Place, succeeded
		if m := b.manifest; m.Successor != nil && !hasReturned(view.Role(), m) {
			d.SucceededUs = m.Successor.CutUs - m.MayBeAheadUs(m.Successor.CutUs)
		}
	}
	return alter(ctx, b.client, &api.AlterRequest{Change: &api.AlterRequest_Demote{Demote: d}})
}

func promotionOf(role *api.Role) *archive.Promotion {
	if p := role.GetPromotion(); p != nil {
		return &archive.Promotion{Cluster: p.Cluster, CutUs: p.CutUs, DemotedUs: p.DemotedUs}
	}
	return nil
}

// hasReturned reports whether a cluster has been a standby since a backup's last cut, and has been promoted.
func hasReturned(role *api.Role, m *archive.Manifest) bool {
	p := promotionOf(role)
	return p != nil && (m.Promoted == nil || *p != *m.Promoted)
}

// heedRole begins each round, since a first cut may take hours.
func (b *Backup) heedRole(ctx context.Context, view *topology.View) error {
	m, role := b.manifest, view.Role()
	if m.DemotedUs != 0 && m.DemotedUs != role.GetDemotion().GetSinceUs() {
		for _, c := range m.Copies { // As a standby the cluster has dropped these tables, which took no write after the last cut.
			if hasReturned(role, m) && c.ThroughUs == m.ThroughUs && c.GoneUs == 0 {
				c.DroppedUs = m.DemotedUs
			}
		}
		m.DemotedUs = 0
		if err := m.Save(ctx, b.store); err != nil {
			return err
		}
	}
	if m.Successor == nil || role.GetDemotion() != nil || hasReturned(role, m) {
		return nil
	}
	// The view may be from after a `promote` that has taken the successor out. If it is from before, its epoch is refused.
	stored, err := archive.Load(ctx, b.store)
	if err != nil || stored.Successor == nil {
		return cmp.Or(err, store.ErrChanged)
	}
	if err := demote(ctx, b, view, "", true); err != nil { // The writes that it goes on taking must still be saved.
		if time.Since(b.warnedOfSuccessor) >= repeatWarning {
			b.warnedOfSuccessor = time.Now()
			b.Warn(fmt.Errorf("%s, but this one could not be demoted: %w; trying again", describeSuccessor(stored), err))
		}
		return nil
	}
	b.Warn(fmt.Errorf("%s, so this one has been demoted and takes no more writes; run `ledgerline demote` to save the last of them, "+
		"or `ledgerline promote` here if that was only a trial", describeSuccessor(stored)))
	return nil
}

func describeSuccessor(m *archive.Manifest) string {
	return fmt.Sprintf("cluster %s has been promoted from the backup, as of %s", api.ClusterName(m.Successor.Cluster), archive.Moment(m.Successor.CutUs))
}

// noteRole takes the role as it was read after the cut was chosen.
func (b *Backup) noteRole(role *api.Role) error {
	m := b.manifest
	if b.demotedUs != 0 && m.CallOffs != b.callOffs {
		return errCalledOff
	}
	if sinceUs := role.GetDemotion().GetSinceUs(); sinceUs == b.demotedUs {
		m.DemotedUs = sinceUs
	} else if sinceUs != m.DemotedUs {
		m.DemotedUs = 0
	}
	m.Stopped, m.BehindUs = role.GetDemotion() != nil, topology.BehindSinceUs(role.GetDemotion())
	if hasReturned(role, m) {
		m.Promoted, m.Successor, m.Earlier = promotionOf(role), nil, nil
		for _, p := range role.Promotion.Earlier {
			m.Earlier = append(m.Earlier, archive.Promotion{Cluster: p.Cluster, CutUs: p.CutUs})
		}
	}
	return nil
}

// callOff takes a demotion out of its backups, before there are writes which those lack. No further cut may be coming to do so.
func callOff(ctx context.Context, view *topology.View, options PromoteOptions) error {
	demotion := view.Role().GetDemotion()
	places := slices.Clone(demotion.GetPlaces())
	if saved := demotion.GetSavedAt(); saved != "" && !slices.Contains(places, saved) {
		places = append(places, saved)
	}
	switch {
	case options.Place == "" && len(places) == 0:
		return errors.New("the cluster has not been told where its backup is")
	case options.Place == "", slices.Contains(places, options.Place):
	case len(places) > 1:
		places = append(places, options.Place)
	default:
		places = []string{options.Place}
	}
	var failures error
	for _, place := range places {
		s, err := options.Open(place)
		if err == nil {
			err = updateManifest(ctx, s, func(m *archive.Manifest) error { return takeBack(view, s, m, options.Replace) })
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// errSucceeded refuses to let a cluster take writes beside its successor.
var errSucceeded = errors.New("both clusters would take writes")

func takeBack(view *topology.View, s store.Store, m *archive.Manifest, consent string) error {
	if m.Cluster != view.Cluster {
		return fmt.Errorf("%v has a backup of another cluster, %s", s, api.ClusterName(m.Cluster))
	}
	if next := m.Successor; next != nil && !hasReturned(view.Role(), m) {
		if name := nameOfLoss(next.Cluster, next.Epoch, uint64(next.CutUs)); consent != name {
			return fmt.Errorf("%s, so %w. To go on there, make this one its standby. To do without the writes that it has taken, "+
				"as after a trial, run `ledgerline demote` there, and then this again with --replace=%s", describeSuccessor(m), errSucceeded, name)
		}
		m.Successor = nil
	}
	m.DemotedUs = 0
	m.CallOffs++
	return nil
}

// calledOffSince reports whether the other cluster has called a switch off since `promote` took over this standby.
func calledOffSince(following *api.Following, m *archive.Manifest) bool {
	return following.Promoting && following.ChecksEras && following.Backup == m.ID && uint32(m.CallOffs) > following.CallOffs &&
		m.DemotedUs == 0 && m.Successor == nil
}

// succeed notes the standby in its backup, just before it is promoted from the last cut of a manifest.
// It fails only if that cut was to have every write, and no longer has.
func (f *follower) succeed(ctx context.Context, view *topology.View, from *archive.Manifest) error {
	brief, cancel := context.WithTimeout(ctx, successorTimeout)
	defer cancel()
	err := updateManifest(brief, f.store, func(m *archive.Manifest) error {
		switch {
		case m.ID != from.ID:
			return errOtherBackup
		case from.DemotedUs != 0 && m.DemotedUs != from.DemotedUs:
			return errCalledOff
		case m.Successor != nil && m.Successor.Cluster != view.Cluster:
			f.Warn(fmt.Errorf("%s; see that it takes no writes", describeSuccessor(m)))
		}
		m.Successor = &archive.Successor{Cluster: view.Cluster, CutUs: from.ThroughUs, Epoch: view.Role().Epoch}
		return nil
	})
	if err == nil || errors.Is(err, errCalledOff) || ctx.Err() != nil {
		return err
	}
	f.Warn(fmt.Errorf("the other cluster will not learn of this promotion, so see yourself that it takes no writes: %w", err))
	return nil
}

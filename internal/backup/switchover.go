package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// Demote stops a cluster's writes, and returns once a backup has all that it took. It returns that backup's last cut.
// It may be run again after any failure, and beside a backup that follows. The place is as in FollowOptions.
func Demote(ctx context.Context, c *client.Client, s store.Store, place string, options Options) (time.Time, error) {
	options.Place = place
	b, err := Open(ctx, c, s, options) // A wrong place stops no writes.
	if err != nil {
		return time.Time{}, err
	}
	b.callOffs = b.manifest.CallOffs
	view, err := readCatalog(ctx, c)
	if err == nil {
		err = demote(ctx, b, view, "", false)
	}
	if err != nil && !errors.Is(err, client.ErrOutcomeUnknown) {
		return time.Time{}, err
	}
	unfinished := func(err error) (time.Time, error) {
		return time.Time{}, fmt.Errorf("%w\nThe cluster may take no writes. Run this again to go on, or `ledgerline promote` there to take writes again", err)
	}
	if err == nil {
		view, err = readCatalog(ctx, c)
	}
	if err != nil {
		return unfinished(err)
	}
	b.demotedUs, b.stale = view.Role().GetDemotion().GetSinceUs(), true
	if b.demotedUs == 0 {
		return time.Time{}, errors.New("the cluster has been promoted meanwhile")
	}
	for err = store.ErrChanged; errors.Is(err, store.ErrChanged) && ctx.Err() == nil; {
		err = b.Cut(ctx)
	}
	if err == nil {
		err = demote(ctx, b, view, place, false)
	}
	if err != nil {
		return unfinished(err)
	}
	cut := time.UnixMicro(b.manifest.ThroughUs).UTC()
	if err := b.Release(ctx); err != nil {
		b.Warn(fmt.Errorf("the cluster may go on keeping changes for the backup, until `ledgerline backup release` is run: %w", err))
	}
	return cut, nil
}

// PromoteOptions may be left zero, but for Open.
type PromoteOptions struct {
	// Its Place is the one that the standby follows, unless it is given. Its Replace lets a demoted cluster take writes
	// again though a standby has been promoted.
	FollowOptions
	// Open opens that place.
	Open func(place string) (store.Store, error)
	// WithoutBackup goes on from the cut that the standby has, and reads no backup.
	WithoutBackup bool
	// AcceptPartialCut does so even if the standby has a part of a later cut, or lacks a unique index.
	AcceptPartialCut bool
}

// Promoted says what a promotion has done.
type Promoted struct {
	// At is the cut from which the tables go on. It is zero if the cluster had only been demoted.
	At time.Time `json:"at,omitzero"`
	// Planned says that the other cluster was demoted, and that the cut has all its writes.
	Planned bool     `json:"planned"`
	Tables  []string `json:"tables"`
	// TokensFrom, unless zero, is until when some table refuses DynamoDB's transactions, at the default --request-retention.
	TokensFrom time.Time `json:"tokens_from,omitzero"`
}

// Promote takes a standby to its backup's last cut, and lets its tables take writes. It also undoes a demotion.
// It may be run again after any failure.
func Promote(ctx context.Context, c *client.Client, options PromoteOptions) (Promoted, error) {
	view, err := readCatalog(ctx, c)
	if err != nil {
		return Promoted{}, err
	}
	role := view.Role()
	promote := &api.Promote{Epoch: role.GetEpoch(), AcceptPartialCut: options.AcceptPartialCut}
	switch following := role.GetFollowing(); {
	case following == nil && role.GetDemotion() == nil:
		if options.Place != "" && options.Replace != "" { // Its backup was down during a trial, and would demote it yet.
			if err := callOff(ctx, view, options); err != nil {
				return Promoted{}, err
			}
			if role.GetEpoch() == 0 {
				return describePromotion(c, view), nil
			}
		}
		if role.GetEpoch() == 0 {
			return Promoted{}, errors.New("this cluster is no standby, and takes writes already; to promote its standby, give --addr of that")
		}
		promote.Epoch-- // An earlier run may not have waited for every shard.
	case following == nil && options.WithoutBackup:
	case following == nil:
		if err := callOff(ctx, view, options); errors.Is(err, errSucceeded) {
			return Promoted{}, err
		} else if err != nil {
			return Promoted{}, fmt.Errorf("%w\nThe backup may still say that it has every write. If it is elsewhere, give --from; "+
				"to take writes all the same, add --without-backup", err)
		}
	case options.WithoutBackup:
		if options.AcceptPartialCut {
			break
		}
		if err := checkWhole(ctx, c, view); err != nil {
			return Promoted{}, fmt.Errorf("%w; promote it with the backup, or add --accept-partial-cut", err)
		}
	default:
		if promote, err = catchUp(ctx, c, view, options); err != nil {
			return Promoted{}, err
		}
	}
	if err := alter(ctx, c, &api.AlterRequest{Change: &api.AlterRequest_Promote{Promote: promote}}); err != nil {
		return Promoted{}, err
	}
	if view, err = readCatalog(ctx, c); err != nil {
		return Promoted{}, err
	}
	// DynamoDB's writes of the second in which the other cluster took its last one are refused.
	for _, t := range view.Tables() {
		if wait := time.UnixMilli(t.NameFreedMs + 1).Sub(c.Now()); t.PromotedCutMs != 0 && wait <= time.Second {
			sleep(ctx, wait)
		}
	}
	promoted := describePromotion(c, view)
	if role.GetDemotion() != nil { // Before data format 7 the role does not say so.
		promoted.At, promoted.Planned = time.Time{}, false
	}
	return promoted, nil
}

func describePromotion(c *client.Client, view *topology.View) Promoted {
	promoted := Promoted{Tables: []string{}}
	if p := view.Role().GetPromotion(); p != nil && !view.Role().CalledOff {
		promoted.At, promoted.Planned = time.UnixMicro(p.CutUs).UTC(), p.DemotedUs != 0
	}
	for _, t := range view.Tables() {
		if !t.Restoring && !t.Dropping {
			promoted.Tables = append(promoted.Tables, t.Name)
		}
		unlistedMs := schema.WithoutReceipts(t).UnlistedUntilMs
		if from := schema.TokensFreeFrom(unlistedMs, schema.DefaultRequestRetention); from.After(c.Now()) && from.After(promoted.TokensFrom) {
			promoted.TokensFrom = from.UTC()
		}
	}
	return promoted
}

// checkWhole is for a standby whose backup cannot be read.
func checkWhole(ctx context.Context, c *client.Client, view *topology.View) error {
	following := view.Role().Following
	if following.ApplyingUs != 0 {
		return fmt.Errorf("the standby may have only a part of the changes up to %s, and so parts of transactions", archive.Moment(following.ApplyingUs))
	}
	if topology.MayHavePartOfACut(view) {
		return errors.New("the standby has had a power cut or a restore since its last cut, and may have a part of a later one")
	}
	tokens := newTableTokens(c)
	if err := tokens.load(ctx, view); err != nil {
		return err
	}
	for _, t := range view.Tables() {
		if t.Standby == nil || t.Dropping {
			continue
		}
		if err := tokens.check(ctx, t.Id, 0); err != nil {
			return fmt.Errorf("table %s: %w", t.Name, err)
		}
		for _, x := range t.Indexes {
			if x.Definition.Unique && topology.IndexNamed(t, x.Name) == x && x.State != api.Index_READY {
				return fmt.Errorf("the unique index %s/%s is not ready", t.Name, x.Name)
			}
		}
	}
	return nil
}

// catchUp takes over from the follower, and returns the request that promotes the standby.
func catchUp(ctx context.Context, c *client.Client, view *topology.View, options PromoteOptions) (*api.Promote, error) {
	following := view.Role().Following
	options.Place = cmp.Or(options.Place, following.Place)
	var m *archive.Manifest
	s, err := options.Open(options.Place)
	if err == nil {
		m, err = archive.Load(ctx, s)
	}
	if err == nil && m.ID != following.Backup {
		err = fmt.Errorf("%v: %w", s, errOtherBackup)
	}
	if errors.Is(err, archive.ErrEncrypted) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w\nIf the backup is elsewhere, give --from. If it is lost, --without-backup goes on from the cut that the standby has", err)
	}
	f := newFollower(c, s, m, options.FollowOptions)
	// A run that repeats one of a planned switch must not turn that into an unplanned one. It leaves the standby to a follower.
	calledOff := calledOffSince(following, m)
	f.promoting, f.Shards = !calledOff, cmp.Or(f.Shards, int(following.Shards))
	defer f.tokens.keepChecking(ctx)()
	for tries := 0; ; tries++ {
		if err = f.fence(ctx, view, m); !errors.Is(err, ErrTakenOver) || tries == maxRestarts {
			break
		}
		// The follower has just begun again.
		if view, err = readCatalog(ctx, c); err != nil || view.Role().GetFollowing().GetBackup() != m.ID {
			return nil, cmp.Or(err, ErrTakenOver)
		}
	}
	if calledOff {
		err = cmp.Or(err, errCalledOff)
	}
	var promote *api.Promote
	for tries := 0; err == nil; tries++ {
		if promote, err = f.lastStep(ctx); err == nil {
			return promote, nil
		}
		if !errors.Is(err, ErrTakenOver) && !errors.Is(err, errCalledOff) && ctx.Err() == nil && tries < maxPromoteRetries {
			f.Warn(fmt.Errorf("%w; trying again", err))
			err = nil
		}
	}
	// So that `restore --follow` may begin again.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	if view, failure := readCatalog(ctx, c); failure == nil && !f.takenOver(view) {
		f.promoting = false
		_ = f.fence(ctx, view, m) // Otherwise that says what to do.
	}
	if errors.Is(err, errCalledOff) {
		return nil, fmt.Errorf("the standby is not promoted, since in the other cluster %w\n"+
			"Run `ledgerline restore --follow` again, or this if that cluster has been lost since", err)
	}
	return nil, fmt.Errorf("the standby is not promoted, and follows no more: %w\nRun this again, or `ledgerline restore --follow`", err)
}

// maxPromoteRetries covers a prune under its feet, and a unique index that has met the passing duplicates of an earlier cut.
const maxPromoteRetries = 2

// lastStep waits for the unique indexes, since one that is still being built would let a value in twice. Other indexes
// refuse queries until they are ready, as always.
func (f *follower) lastStep(ctx context.Context) (*api.Promote, error) {
	m, err := f.load(ctx)
	if err == nil {
		err = f.step(ctx, m)
	}
	if err != nil {
		return nil, err
	}
	view, err := readCatalog(ctx, f.client)
	if err != nil {
		return nil, err
	}
	if f.takenOver(view) {
		return nil, ErrTakenOver
	}
	copies, err := f.copies(view, m)
	if err != nil {
		return nil, err
	}
	tables, _ := f.pair(view, copies)
	for _, t := range tables {
		wanted := t.copy.SchemaAt(m.ThroughUs)
		for _, x := range wanted.Indexes {
			if x.Definition.Unique && x.State == api.Index_READY {
				err = cmp.Or(err, f.client.Table(t.Name).Index(x.Name).AwaitReady(ctx, func(status *api.IndexStatusReply) {
					f.Progress("Building "+t.Name+"/"+x.Name, int64(status.RowsScanned), int64(status.RowsTotal))
				}))
			}
		}
		if err = cmp.Or(err, f.createIndexes(ctx, t.Table, wanted, api.Index_BUILDING)); err != nil {
			return nil, err
		}
	}
	if len(tables) != len(copies) {
		return nil, errors.New("a table of the standby has lost writes or been dropped since it got the last cut")
	}
	var lastStampMs int64
	for _, t := range tables { // The builds may have taken long.
		if err := f.checkTokens(ctx, t.Id); err != nil {
			return nil, fmt.Errorf("table %s: %w", t.Name, err)
		}
		lastStampMs = max(lastStampMs, t.copy.LastStampMs)
	}
	promote := &api.Promote{Epoch: view.Role().Epoch, DemotedUs: m.DemotedUs}
	if f.checksEras {
		promote.LastStampMs = &lastStampMs
		for _, p := range m.Lineage() {
			promote.Earlier = append(promote.Earlier, &api.Promotion{Cluster: p.Cluster, CutUs: p.CutUs})
		}
	}
	return promote, f.succeed(ctx, view, m)
}

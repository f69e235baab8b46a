package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// A standby is a cluster whose tables a follower takes from one cut of a backup to the next. The follower keeps nothing that
// the catalog lacks, so any other can take its place at any moment:
//
//  1. It has the tables refuse all writes but its own. So none that an earlier follower has sent can arrive late.
//  2. It notes the backup's last cut as being applied, and gives each key that has changed since the last whole cut its
//     last record. That is right whatever part of an earlier attempt the tables have.
//  3. It notes that cut as whole, and goes back to 2. If a write is left in doubt, it goes back to 1.
//
// Promote is such a follower, which stops after 3. model/standby.pml checks these rules.

const (
	// pollInterval is how often a follower that has caught up reads the manifest.
	pollInterval = 100 * time.Millisecond
	// With no new cut it still takes a step after idleStep, which finds out about a takeover, and mends an index.
	idleStep = time.Second
	// failurePause follows a step that has failed, and the same failure is told again after repeatWarning.
	failurePause, repeatWarning = time.Second, time.Minute
)

// ErrTakenOver ends a follower whose standby has got another, or has been promoted.
var ErrTakenOver = errors.New("`ledgerline promote` or another `ledgerline restore --follow` has taken over the standby")

// errOtherBackup is no reason to try again.
var errOtherBackup = errors.New("the place now has another backup than the one that the standby follows")

// FollowOptions may be left zero, but for Place.
type FollowOptions struct {
	// Place is where the backup is, for `ledgerline promote` to open. Every client of the standby can read it.
	Place string
	// Replace allows the dropping of tables that are another backup's, or that have writes which the backup lacks.
	// It names that one loss, as a refusal has told it.
	Replace string
	// These are as in RestoreOptions.
	Shards, Workers int
	MemoryBytes     int64
	Progress        func(step string, done, total int64)
	// Reached is told of each cut that all tables have.
	Reached func(cut time.Time)
	// Warn is told of what goes wrong without stopping the follower.
	Warn func(error)
}

// follower's methods are for one goroutine, but where they say otherwise.
type follower struct {
	FollowOptions
	client    *client.Client
	store     store.Store
	backup    uint64
	promoting bool
	// secret is what its writes bear, and digest is what the catalog has of that. proposed is the digest that it last asked for.
	secret, digest, proposed uint64
	// fenced says that every shard has logged the digest, and that no write under it is in doubt.
	fenced bool
	// checksEras is as it last asked for in api.Following. With that it may send the other fields of data format 7 too.
	checksEras bool
	// keys are the API keys that it last gave the standby, unless it has yet to.
	keys *[]archive.Key
	// keysOfUs is the latest cut whose keys it or an earlier follower has taken.
	keysOfUs int64
	// idsAhead is from the manifest of its present step.
	idsAhead []*api.TimeSpan
	// hasTokens says that it has loaded the catalog's tokens.
	tokens    *tableTokens
	hasTokens bool
	// gaveReceipts has the ids of the tables for which giveEarlierReceipts has succeeded.
	gaveReceipts sync.Map
	// warnedOfSuccessor is when it last said that another standby has been promoted.
	warnedOfSuccessor time.Time
}

func newFollower(c *client.Client, s store.Store, m *archive.Manifest, options FollowOptions) *follower {
	options.Workers, options.MemoryBytes = cmp.Or(options.Workers, DefaultWorkers), cmp.Or(options.MemoryBytes, defaultMemoryBytes)
	if options.Progress == nil {
		options.Progress = func(string, int64, int64) {}
	}
	if options.Reached == nil {
		options.Reached = func(time.Time) {}
	}
	if options.Warn == nil {
		options.Warn = func(error) {}
	}
	return &follower{FollowOptions: options, client: c, store: s, backup: m.ID, tokens: newTableTokens(c)}
}

// Follow restores a backup, and then keeps up with it until the context ends or it is taken over.
func Follow(ctx context.Context, c *client.Client, s store.Store, options FollowOptions) error {
	m, err := archive.Load(ctx, s)
	if err != nil {
		return err
	}
	view, err := readCatalog(ctx, c)
	if err != nil {
		return err
	}
	f := newFollower(c, s, m, options)
	if err := f.mayBegin(view, m); err != nil {
		return err
	}
	if err := version.Require(view.Format, version.Standbys, "a standby"); err != nil {
		return err
	}
	if view.Role().GetDemotion() != nil { // Its own backup would keep the dropped tables on its disks.
		if _, err := ReleaseAll(ctx, c); err != nil {
			return err
		}
	}
	if err := f.fence(ctx, view, m); err != nil {
		return err
	}
	defer f.tokens.keepChecking(ctx)()
	return f.run(ctx)
}

// run goes on through any failure that an operator or time can mend.
func (f *follower) run(ctx context.Context) error {
	var (
		reachedUs           int64
		warned              string
		steppedAt, warnedAt time.Time
	)
	for ctx.Err() == nil {
		m, err := f.load(ctx)
		if err == nil && m.ThroughUs == reachedUs && time.Since(steppedAt) < idleStep {
			sleep(ctx, pollInterval)
			continue
		}
		if err == nil {
			err = f.step(ctx, m)
		}
		switch {
		case err == nil:
			reachedUs, steppedAt, warned = m.ThroughUs, time.Now(), ""
			continue
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, ErrTakenOver), errors.Is(err, errOtherBackup), errors.Is(err, client.ErrForbidden), errors.Is(err, client.ErrUnauthenticated):
			return err
		}
		if view, err := readCatalog(ctx, f.client); err == nil && f.takenOver(view) { // That may be why it has failed.
			return ErrTakenOver
		}
		if err.Error() != warned || time.Since(warnedAt) >= repeatWarning {
			warned, warnedAt = err.Error(), time.Now()
			f.Warn(fmt.Errorf("%w; trying again", err))
		}
		sleep(ctx, failurePause)
	}
	return nil
}

// copies returns those of the last cut, unless the cluster has a table of its own in the place of one.
func (f *follower) copies(view *topology.View, m *archive.Manifest) ([]*archive.Copy, error) {
	_, copies, err := m.Choose(f.store, m.ThroughUs, nil)
	for _, c := range copies {
		switch t := view.TableNamed(c.Table); {
		case c.Eras == 0: // It has neither receipts nor API keys.
			return nil, fmt.Errorf("the backup at %v is from before data format 6; upgrade its cluster first", f.store)
		case t == nil, t.Standby != nil, t.Dropping:
		case view.Role().GetFollowing() != nil:
			return nil, fmt.Errorf("the backup has a table %q, and the standby has one of that name from before it followed; "+
				"export the standby's if you need it, and drop it", t.Name)
		default:
			return nil, fmt.Errorf("the cluster has a table %q that takes writes; to make a standby of a cluster that has served, "+
				"run `ledgerline demote` there first", t.Name)
		}
	}
	return copies, err
}

func (f *follower) load(ctx context.Context) (*archive.Manifest, error) {
	m, err := archive.Load(ctx, f.store)
	if err == nil && m.ID != f.backup {
		return nil, fmt.Errorf("%v: %w", f.store, errOtherBackup)
	}
	return m, err
}

func (f *follower) takenOver(view *topology.View) bool {
	has := view.Role().GetFollowing().GetFollower()
	return has == 0 || has != f.digest && has != f.proposed
}

// fence is step 1.
func (f *follower) fence(ctx context.Context, view *topology.View, m *archive.Manifest) error {
	if has := view.Role().GetFollowing().GetFollower(); has == f.proposed {
		f.digest = has
	}
	if f.proposed == f.digest { // Otherwise the last request may yet arrive, so this one must be the same.
		f.secret = rand.Uint64() | 1
		f.proposed = schema.FollowerDigest(f.secret)
	}
	following := &api.Following{Backup: m.ID, Cluster: m.Cluster, Place: f.Place, Follower: f.proposed, Promoting: f.promoting}
	follow := &api.FollowBackup{Epoch: view.Role().GetEpoch(), Following: following}
	if f.checksEras = version.Has(view.Format, version.CheckedStandbys); f.checksEras {
		following.ChecksEras, following.Shards, following.CallOffs = true, uint32(f.Shards), uint32(m.CallOffs)
		last := m.Lineage()[0]
		following.After = &api.Promotion{Cluster: last.Cluster, CutUs: last.CutUs}
		follow.UndoesTrial = undoesTrial(view.Cluster, view.Role().GetPromotion(), m)
	}
	err := alter(ctx, f.client, &api.AlterRequest{Change: &api.AlterRequest_FollowBackup{FollowBackup: follow}})
	if f.fenced = err == nil; f.fenced {
		if f.digest = f.proposed; f.checksEras {
			f.tokens.secret.Store(f.secret)
		}
	}
	return asTakeover(err)
}

func asTakeover(err error) error {
	if e, _ := errors.AsType[*api.Error](err); e.GetCode() == api.Error_CONDITION_FAILED && e.Reason == api.Error_STANDBY {
		return ErrTakenOver
	}
	return err
}

// alter is safe for concurrent use.
func (f *follower) alter(ctx context.Context, req *api.AlterRequest) error {
	req.Follower = f.digest
	return asTakeover(alter(ctx, f.client, req))
}

func (f *follower) note(ctx context.Context, step *api.StandbyStep) error {
	if step.Follower = f.digest; f.checksEras && step.ApplyingUs != 0 {
		step.IdsAhead = f.idsAhead
	}
	return asTakeover(persist(ctx, func() error {
		_, err := f.client.StepStandby(ctx, step)
		return err
	}))
}

// noteWithTokens gives a step the tokens, which are those of the standby's last cut once the step has been taken.
func (f *follower) noteWithTokens(ctx context.Context, step *api.StandbyStep, lastCutUs int64) error {
	if step.Tokens = f.tokens.texts(); f.checksEras {
		step.TokensOfUs = &lastCutUs
	} else {
		step.AheadUs = 0
	}
	return f.note(ctx, step)
}

// step takes the standby to a manifest's last cut.
func (f *follower) step(ctx context.Context, m *archive.Manifest) error {
	view, err := readCatalog(ctx, f.client)
	if err != nil {
		return err
	}
	if f.takenOver(view) {
		return ErrTakenOver
	}
	if !f.fenced || !f.checksEras && version.Has(view.Format, version.CheckedStandbys) {
		if err := f.fence(ctx, view, m); err != nil {
			return err
		}
		return f.step(ctx, m)
	}
	if !f.hasTokens {
		if err := f.tokens.load(ctx, view); err != nil {
			return err
		}
		f.hasTokens = true
	}
	following := view.Role().Following
	fromUs := topology.LastCutUs(following)
	if begunUs := max(fromUs, following.ApplyingUs); m.ThroughUs < begunUs {
		return fmt.Errorf("the backup at %v ends at %s, but the standby has already had its changes up to %s", f.store,
			archive.Moment(m.ThroughUs), archive.Moment(begunUs))
	}
	if next := m.Successor; next != nil && next.Cluster != view.Cluster && !f.promoting && time.Since(f.warnedOfSuccessor) >= repeatWarning {
		f.warnedOfSuccessor = time.Now()
		f.Warn(fmt.Errorf("%s, so this standby gets none of its writes; have it follow that cluster's backup", describeSuccessor(m)))
	}
	f.idsAhead, f.keysOfUs = m.IDsAhead, max(f.keysOfUs, following.KeysOfUs)
	// A revocation must not wait for a long restore.
	if err := f.followKeys(ctx, m); err != nil {
		return err
	}
	copies, err := f.copies(view, m)
	if err != nil {
		return err
	}
	// An old cut is applied again if a table has lost writes, or an index has failed.
	moves := m.ThroughUs > fromUs || topology.MayHavePartOfACut(view) || f.needsMending(view)
	if following.WholeInEra != view.History().CatalogEra() { // After a power cut the shards wait for their checks.
		f.tokens.distrust()
	}
	if moves {
		if err := f.note(ctx, &api.StandbyStep{ApplyingUs: m.ThroughUs}); err != nil {
			return err
		}
	}
	tables, err := f.matchTables(ctx, view, m, copies)
	if err != nil {
		return asTakeover(err)
	}
	f.tokens.keepOnly(tables)
	stops, err := f.stops(ctx, tables, m.ThroughUs)
	if err != nil {
		return err
	}
	if fromUs == 0 && len(tables) > 0 {
		// An interrupted restore has left tables of an earlier moment. They serve no get before a first cut, and a handover needs gets.
		if first := slices.MinFunc(tables, func(a, b followed) int { return cmp.Compare(a.fromUs, b.fromUs) }); first.fromUs < stops[0] {
			stops = slices.Insert(stops, 0, first.fromUs)
		}
	}
	for _, toUs := range stops {
		if err := f.advanceAll(ctx, tables, toUs, m.ThroughUs); err != nil {
			return asTakeover(err)
		}
		if moves {
			if err := f.noteWithTokens(ctx, &api.StandbyStep{CutUs: toUs, AheadUs: aheadUs(m, toUs)}, toUs); err != nil {
				return err
			}
		}
		for i := range tables {
			tables[i].fromUs = max(tables[i].fromUs, toUs)
		}
	}
	f.Reached(time.UnixMicro(m.ThroughUs))
	return nil
}

// aheadUs is as in api.ReachedCut. The cuts of a cluster that has been demoted or succeeded go on, but say nothing of the one that takes the writes.
func aheadUs(m *archive.Manifest, cutUs int64) int64 {
	ahead := m.MayBeAheadUs(cutUs)
	if m.DemotedUs != 0 {
		ahead = max(ahead, cutUs-m.DemotedUs)
	}
	if m.BehindUs != 0 { // The switch may have gone by another backup.
		ahead = max(ahead, cutUs-m.BehindUs)
	}
	if m.Successor != nil {
		ahead = max(ahead, cutUs-m.Successor.CutUs)
	}
	return ahead
}

func (f *follower) needsMending(view *topology.View) bool {
	return slices.ContainsFunc(view.Tables(), func(t *api.Table) bool {
		return t.Standby != nil && (f.tokens.loss(t) != nil || slices.ContainsFunc(t.Indexes, hasFailed))
	})
}

func hasFailed(x *api.Index) bool { return x.State == api.Index_FAILED }

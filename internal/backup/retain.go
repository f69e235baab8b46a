package backup

import (
	"context"
	"fmt"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/meta/clustertime"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// One bad time server can mislead both the nodes and the machine that prunes. So a moment's age goes by the cluster's
// agreed time, which follows no jump. A prune may have no cluster to ask, so each cut notes how far it is ahead of that.

// askTimeEvery is how often a backup whose cuts are ahead asks whether an operator has accepted their time.
// One whose cuts are far apart asks as often for the steps of the clocks.
const askTimeEvery = time.Minute

// askStalledEvery takes its place while the cuts fall behind the time that it carries. Its last answer may then have been fast.
const askStalledEvery = 5 * time.Second

// StatusFunc asks a cluster for its status.
type StatusFunc func(context.Context, *api.StatusRequest) (*api.StatusReply, error)

// agreedTime goes by this machine's clock before data format 6, since a cluster then follows any jump itself.
func agreedTime(ctx context.Context, status StatusFunc) (time.Time, error) {
	return agreedTimeIn(status(ctx, &api.StatusRequest{}))
}

func agreedTimeIn(reply *api.StatusReply, err error) (time.Time, error) {
	switch {
	case err != nil:
		return time.Time{}, err
	case version.Lacks(reply.Format, version.TimeCeiling):
		return time.Now(), nil
	case reply.AgreedTimeMs == 0:
		return time.Time{}, api.Errorf(api.Error_UNAVAILABLE, "the catalog has yet to compare the nodes' clocks")
	default:
		return time.UnixMilli(reply.AgreedTimeMs), nil
	}
}

// agreedClock carries the agreed time forward by the monotonic clock, since a status costs a call of every node.
type agreedClock struct {
	// agreed is zero until the cluster has answered.
	agreed, askedAt time.Time
	// steps are those of the last answer. missed says that two cuts since then were far enough apart to hide a jump.
	steps  []*api.ClockStep
	missed bool
}

// aheadUs returns the AheadUs of a manifest's next cut. If the cluster cannot say, no time has passed since the last.
func (c *agreedClock) aheadUs(ctx context.Context, status StatusFunc, m *archive.Manifest, cutUs int64) int64 {
	ahead := func() int64 {
		return clustertime.Error(time.UnixMicro(cutUs), c.agreed.Add(time.Since(c.askedAt))).Microseconds()
	}
	c.missed = c.missed || clustertime.Error(time.UnixMicro(cutUs), time.UnixMicro(m.ThroughUs)) > 0
	since := time.Since(c.askedAt)
	if c.agreed.IsZero() || (c.missed || ahead() > 0) && since >= askTimeEvery || ahead() < 0 && since >= askStalledEvery {
		reply, err := status(ctx, &api.StatusRequest{})
		if agreed, err := agreedTimeIn(reply, err); err == nil {
			*c = agreedClock{agreed: agreed, askedAt: time.Now(), steps: reply.ClockSteps}
		}
	}
	switch {
	case !c.agreed.IsZero():
		return max(ahead(), 0)
	case m.ThroughUs == 0:
		return 0
	}
	return m.AheadUs + cutUs - m.ThroughUs
}

// PruneOlder keeps the moments of some time before now, or before the agreed time at the backup's end if that is earlier.
// So neither wrong clocks nor a backup that has stopped can make it give up more.
func PruneOlder(ctx context.Context, s store.Store, retain time.Duration) (Pruned, error) {
	return pruneOlder(ctx, s, retain, time.Now())
}

func pruneOlder(ctx context.Context, s store.Store, retain time.Duration, now time.Time) (Pruned, error) {
	m, err := archive.Load(ctx, s)
	if err != nil {
		return Pruned{}, err
	}
	if retain == 0 { // That asks for the last moment alone, whatever the time is.
		return Prune(ctx, s, time.UnixMicro(m.ThroughUs))
	}
	return Prune(ctx, s, time.UnixMicro(min(now.UnixMicro(), m.ThroughUs-m.AheadUs)).Add(-retain))
}

// Retain is PruneOlder by the cluster's present agreed time.
func Retain(ctx context.Context, status StatusFunc, s store.Store, retain time.Duration) error {
	var now time.Time
	err := persist(ctx, func() (err error) {
		now, err = agreedTime(ctx, status)
		return err
	})
	if err == nil {
		_, err = pruneOlder(ctx, s, retain, now)
	}
	return err
}

// KeepPruned prunes a backup now and then, until the context ends, so that it has the moments of at least some time.
// Each prune writes the records of the changed tables again, so it waits for a quarter of that time in between.
func KeepPruned(ctx context.Context, status StatusFunc, s store.Store, retain time.Duration, warn func(error)) {
	for ; ctx.Err() == nil; sleep(ctx, retain/4) {
		if err := Retain(ctx, status, s, retain); err != nil && ctx.Err() == nil {
			warn(fmt.Errorf("the backup could not be pruned: %w", err))
		}
	}
}

package backup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// A hold has a table keep its changes for one backup, even after a drop. It is part of the table's definition, and
// lapses by itself. One more hold is on new tables, which begin with a copy of it.

// holdable is a table, or the tables that are yet to be made.
type holdable struct {
	subject *api.SetChanges
	holds   []*api.BackupHold
	// dropped says that its holds can only be ended.
	dropped bool
}

func holdables(view *topology.View) (all []holdable) {
	byID := version.Has(view.Format, version.HoldsByID)
	if byID {
		all = append(all, holdable{subject: &api.SetChanges{NewTables: true}, holds: newTables(view).GetHolds()})
	}
	for _, t := range view.TablesWithDropped() {
		if t.Restoring || topology.Discarded(t) {
			continue
		}
		subject := &api.SetChanges{Table: t.Name}
		if byID {
			subject.TableId = t.Id
		}
		all = append(all, holdable{subject, t.Backups, t.Dropping})
	}
	return all
}

func newTables(view *topology.View) *api.NewTables {
	return view.Shard(api.CatalogShard).GetNewTables()
}

// A follower's holds have an id of their own, so that a single run to the same place does not end them. A manifest's id is odd.
func followerID(backup uint64) uint64 { return backup + 1 }

func isFollowerID(id uint64) bool { return id%2 == 0 }

func (b *Backup) holdID() uint64 {
	if b.Follows {
		return followerID(b.id)
	}
	return b.id
}

// isHeld reports whether any run of a backup holds a table.
func isHeld(t *api.Table, backup uint64) bool {
	return holdOf(t.GetBackups(), backup) != nil || holdOf(t.GetBackups(), followerID(backup)) != nil
}

// holdOf returns a backup's hold, or nil.
func holdOf(holds []*api.BackupHold, backup uint64) *api.BackupHold {
	if at := slices.IndexFunc(holds, func(h *api.BackupHold) bool { return h.Backup == backup }); at >= 0 {
		return holds[at]
	}
	return nil
}

// change ends a backup's hold if keep is nil.
func (h holdable) change(backup uint64, keep *api.ChangeRetention) *api.SetChanges {
	change := h.subject.CloneVT()
	change.Backup, change.Retention = backup, keep
	return change
}

// changeHolds makes its changes side by side, each within a time, since one may wait for a shard that is down. It passes
// over the tables that have been dropped meanwhile.
func changeHolds(ctx context.Context, c *client.Client, changes []*api.SetChanges, timeout time.Duration) error {
	var workers errgroup.Group
	workers.SetLimit(DefaultWorkers)
	for _, change := range changes {
		workers.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			err := alter(ctx, c, &api.AlterRequest{Change: &api.AlterRequest_SetChanges{SetChanges: change}})
			if errors.Is(err, client.ErrNoTable) {
				return nil
			}
			return err
		})
	}
	return workers.Wait()
}

// holdTime is longer than Keep, which counts from when the backup stops. Its last renewal and its last cut are earlier.
func (b *Backup) holdTime() time.Duration {
	return min(b.Keep+b.Keep/4+b.Every+time.Second, schema.MaxKeepSeconds*time.Second).Truncate(time.Second)
}

// dueHolds returns those that are missing or old. That is seldom any, since every shard logs a hold on its table.
func (b *Backup) dueHolds(view *topology.View) (due []*api.SetChanges) {
	keep := &api.ChangeRetention{KeepS: uint32(b.holdTime().Seconds())}
	leastMs := b.client.Now().Add(b.holdTime() - b.Keep/8).UnixMilli()
	for _, h := range holdables(view) {
		if has := holdOf(h.holds, b.holdID()); !h.dropped && (!keep.EqualVT(has.GetRetention()) || has.UntilMs < leastMs) {
			due = append(due, h.change(b.holdID(), keep))
		}
	}
	return due
}

// keepHolds renews the holds until the function that it returns is called.
func (b *Backup) keepHolds(ctx context.Context) (stop func()) {
	var renewer sync.WaitGroup
	done := make(chan struct{})
	renewer.Go(func() {
		for {
			select {
			case <-time.After(b.Keep / 16):
			case <-done:
				return
			}
			if view, err := readPrimary(ctx, b.client); err == nil {
				// It is tried again, and a hold that lapses is noticed.
				_ = changeHolds(ctx, b.client, b.dueHolds(view), max(b.Keep/16, time.Second))
			}
		}
	})
	return func() {
		close(done)
		renewer.Wait()
	}
}

// Grace returns for how long a backup that stops now, with its last cut at some time, can go on without a gap.
func (b *Backup) Grace(throughUs int64) time.Duration {
	left := b.holdTime() - b.Keep/8 - b.client.Now().Sub(time.UnixMicro(throughUs))
	return min(max(left.Truncate(time.Second), 0), b.Keep)
}

// Release lets the cluster stop keeping changes for this backup. A later run then copies the records again, beside what
// is there.
func (b *Backup) Release(ctx context.Context) error {
	view, saved := readCatalog(ctx, b.client)
	if saved == nil && !b.stale {
		for _, c := range b.manifest.Copies {
			// A feed or a follower keeps the changes anyway, so a later run may still be able to go on.
			if t := view.Table(c.TableID); t.GetChanges() == nil && holdOf(t.GetBackups(), followerID(b.id)) == nil {
				c.Cursors = nil
			}
		}
		saved = b.manifest.Save(ctx, b.store)
		if b.stale = saved != nil; errors.Is(saved, store.ErrChanged) {
			saved = nil // Another run goes on with the cursors.
		}
	}
	_, err := release(ctx, b.client, func(backup uint64) bool { return backup == b.holdID() })
	return errors.Join(saved, err)
}

// ReleaseAll ends the holds of all backups, and returns how many there were on tables.
func ReleaseAll(ctx context.Context, c *client.Client) (released int, _ error) {
	return release(ctx, c, func(uint64) bool { return true })
}

func release(ctx context.Context, c *client.Client, chosen func(backup uint64) bool) (released int, _ error) {
	// The holds on new tables end first, since a table that is made meanwhile gets them.
	for _, ofNewTables := range []bool{true, false} {
		view, err := readCatalog(ctx, c)
		if err != nil {
			return 0, err
		}
		var ends []*api.SetChanges
		for _, h := range holdables(view) {
			for _, hold := range h.holds {
				if chosen(hold.Backup) && h.subject.NewTables == ofNewTables {
					ends = append(ends, h.change(hold.Backup, nil))
				}
			}
		}
		if err := changeHolds(ctx, c, ends, outageTimeout); err != nil {
			return 0, err
		}
		released = len(ends)
	}
	return released, nil
}
